package org.gridmarket.client;

import com.google.common.collect.Sets;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.HistoryEpochs;
import org.gridmarket.protocol.v1.GetLeaderRequest;
import org.gridmarket.protocol.v1.GetLeaderResponse;
import org.gridmarket.protocol.v1.TradingServiceGrpc;

/**
 * Finds the present history position of every shard, so that a stream from the present has a whole cursor from its start.
 *
 * <p>If a leader is silent, the highest position of the shard's followers stands in. It can precede a few past events, but
 * skips no later one. A shard with no reachable replica delays the result.
 *
 * <p>If a position precedes a move and the destination's follows it, the source is asked again. A moved device's events would
 * otherwise have a gap.
 */
public final class PositionSearch {
    /** The first round asks the leaders only, so a follower's position counts after two rounds. */
    private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(125);

    private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final Duration MAX_TABLE_AGE = Duration.ofSeconds(5);

    private record Replica(int shardId, String address) {}

    private final Routing routing;
    private final String token;
    private final CompletableFuture<EventSelection> selection = new CompletableFuture<>();
    private final Set<Integer> pendingShardIds = new ConcurrentSkipListSet<>();
    private final Set<Replica> openRequests = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Long> positionsByShardId = new ConcurrentHashMap<>();
    private final Map<Integer, Long> minOffsetsByShardId = new HashMap<>();
    private volatile List<Integer> silentShardIds = List.of();
    private volatile boolean knowsAllShards;

    @SuppressWarnings("FutureReturnValueIgnored") // The selection receives the failure.
    PositionSearch(Routing routing, String token) {
        this.routing = routing;
        this.token = token;
        // These requests precede the caller's next commands.
        askLeaders(routing.getTable());
        // The cached table may lack a shard, which the selection would read from its start.
        routing.refresh(token).thenAccept(this::startRounds).exceptionally(failure -> {
            selection.completeExceptionally(Futures.unwrap(failure));
            return null;
        });
    }

    /** Returns the selection of all events from the positions on. Completing or cancelling it ends the search. */
    public CompletableFuture<EventSelection> getSelection() {
        return selection;
    }

    /** Returns the shards that had no position at the end of the last round. */
    public List<Integer> listSilentShardIds() {
        return silentShardIds;
    }

    private void askLeaders(RoutingTable table) {
        for (int shardId : Sets.difference(table.shards().keySet(), positionsByShardId.keySet())) {
            pendingShardIds.add(shardId);
            String address = routing.getLeader(shardId).findAddress();
            if (address != null) {
                askReplica(new Replica(shardId, address));
            }
        }
    }

    private void startRounds(RoutingTable refreshedTable) {
        askLeaders(refreshedTable);
        knowsAllShards = true;
        acceptPositions(Set.of());
        routing.getConnections().schedule(this::runRound, ROUND_NANOS);
    }

    private void runRound() {
        acceptPositions(positionsByShardId.keySet());
        silentShardIds = List.copyOf(pendingShardIds);
        if (routing.getConnections().isClosed()) {
            selection.completeExceptionally(ClientException.createClosed());
        }
        if (selection.isDone()) {
            return;
        }
        routing.refreshIfOlderThan(MAX_TABLE_AGE, token);
        for (int shardId : pendingShardIds) {
            routing.getTable()
                    .listReplicas(shardId)
                    .forEach(node -> askReplica(new Replica(shardId, node.grpcAddress())));
        }
        routing.getConnections().schedule(this::runRound, ROUND_NANOS);
    }

    private void askReplica(Replica replica) {
        if (!openRequests.add(replica)) {
            return;
        }
        GetLeaderRequest request =
                GetLeaderRequest.newBuilder().setShardId(replica.shardId()).build();
        routing.getConnections()
                .callUnary(
                        replica.address(),
                        new UnaryRequest<>(token, TradingServiceGrpc.getGetLeaderMethod(), request),
                        REQUEST_TIMEOUT_NANOS,
                        response -> {
                            openRequests.remove(replica);
                            recordPosition(replica.shardId(), response);
                        },
                        status -> {
                            openRequests.remove(replica);
                            if (status.getCode() == Status.Code.UNAUTHENTICATED) {
                                selection.completeExceptionally(ClientException.of(status));
                            }
                        });
    }

    private synchronized void recordPosition(int shardId, GetLeaderResponse response) {
        if (response.hasHistoryPosition() && pendingShardIds.contains(shardId)) {
            positionsByShardId.merge(shardId, response.getHistoryPosition(), Math::max);
            response.getArrivalSourcePositionsMap()
                    .forEach((sourceId, offset) -> minOffsetsByShardId.merge(sourceId, offset, Math::max));
            if (response.getTerm() > 0) {
                acceptPositions(Set.of(shardId));
            }
        }
    }

    private synchronized void acceptPositions(Set<Integer> shardIds) {
        pendingShardIds.removeAll(shardIds);
        positionsByShardId.forEach((shardId, position) -> {
            if (HistoryEpochs.precedesInEpoch(position, minOffsetsByShardId.getOrDefault(shardId, 0L))) {
                pendingShardIds.add(shardId);
            }
        });
        if (knowsAllShards && pendingShardIds.isEmpty()) {
            routing.getConnections()
                    .runCallback(() -> selection.complete(EventSelection.fromPositions(positionsByShardId)));
        }
    }
}
