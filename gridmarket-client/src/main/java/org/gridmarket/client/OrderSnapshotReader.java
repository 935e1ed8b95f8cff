package org.gridmarket.client;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.OrderSnapshot.ShardCopy;
import org.gridmarket.protocol.v1.OrderScanServiceGrpc;
import org.gridmarket.protocol.v1.ScanOrdersRequest;

/**
 * Completes a scan on every shard, in rounds, until no market has moved between two rounds. Each market is then on exactly one
 * shard at the shards' positions, so no event lies between its copy and the cursor.
 */
final class OrderSnapshotReader {
    private final Queries queries;
    private final Routing routing;
    private final OrderSnapshot.PageStore store;
    private final Map<Integer, ShardCopy> copiesByShardId = new TreeMap<>();

    /** It counts from the last page of a first pass, so it does not limit the size of a fleet. */
    private volatile long deadlineNanos;

    OrderSnapshotReader(Queries queries, Routing routing, OrderSnapshot.PageStore store) {
        this.queries = queries;
        this.routing = routing;
        this.store = store;
        extendDeadline();
    }

    CompletableFuture<OrderSnapshot> readSnapshot() {
        return runRound(Map.of());
    }

    private CompletableFuture<OrderSnapshot> runRound(Map<Integer, String> previousStamps) {
        return queries.getRoutingTable().thenCompose(table -> {
            copiesByShardId.keySet().retainAll(table.shards().keySet());
            return Futures.gather(
                            table.shards().keySet(),
                            shardId -> completeScan(copiesByShardId.computeIfAbsent(shardId, ShardCopy::new)))
                    .thenCompose(stamps -> stamps.equals(previousStamps)
                                    && table.version()
                                            >= routing.getConnections().getMinRoutingVersion()
                            ? CompletableFuture.completedFuture(new OrderSnapshot(copiesByShardId.values()))
                            : runRound(stamps));
        });
    }

    /** Returns the move stamp of the completion. */
    private CompletableFuture<String> completeScan(ShardCopy copy) {
        if (System.nanoTime() - deadlineNanos > 0) {
            throw new ClientException(
                    ClientException.Kind.UNAVAILABLE, "devices or markets changed faster than they could be read");
        }
        ScanOrdersRequest request = copy.createRequest();
        return queries.callShard(request.getShardId(), OrderScanServiceGrpc.getScanOrdersMethod(), id -> request)
                .thenCompose(response -> {
                    copy.addResponse(response, store);
                    if (response.getPagesCount() > 0) {
                        extendDeadline();
                    }
                    return response.hasCompletion()
                            ? CompletableFuture.completedFuture(copy.getMoveStamp())
                            : completeScan(copy);
                });
    }

    private void extendDeadline() {
        deadlineNanos = System.nanoTime()
                + routing.getConnections().getOptions().timeout.toNanos();
    }
}
