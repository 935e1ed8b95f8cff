package org.gridmarket.faultcheck.workload;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.faultcheck.history.Observation;
import org.gridmarket.faultcheck.history.Recorder;
import org.gridmarket.protocol.control.GetMoveRequest;
import org.gridmarket.protocol.control.MoveStatus;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.StartMoveRequest;

/** Moves random markets, parents included, to other shards. */
record MoveTraffic(GridClient client, Recorder recorder, Random random) {
    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final Duration MOVE_TIMEOUT = Duration.ofMinutes(5);

    void moveMarket() throws InterruptedException, ExecutionException, TimeoutException {
        RoutingTable table = client.getQueries().getRoutingTable().get();
        RoutingTable.Market market = List.copyOf(table.markets().values())
                .get(random.nextInt(table.markets().size()));
        List<Integer> shardIds = table.shards().keySet().stream()
                .filter(id -> id != market.shardId())
                .toList();
        recorder.addObservation(new Observation.MoveRequested(market.id()));
        MoveStatus move = client.callAnyNode(
                        RebalancingGrpc.getStartMoveMethod(),
                        StartMoveRequest.newBuilder()
                                .addMarketIds(market.id())
                                .setDestinationShardId(shardIds.get(random.nextInt(shardIds.size())))
                                .build())
                .get();
        long moveId = move.getId();
        long deadlineNanos = System.nanoTime() + MOVE_TIMEOUT.toNanos();
        // A node answers from its cache, which may still show an earlier move.
        while (move.getRunning() || move.getId() < moveId) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new TimeoutException("move " + moveId + " of market '" + market.id() + "' did not end");
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
            move = client.callAnyNode(
                            RebalancingGrpc.getGetMoveMethod(),
                            GetMoveRequest.newBuilder().setMarketId(market.id()).build())
                    .get();
        }
        recorder.addObservation(new Observation.MoveEnded(
                market.id(), move.getSourceShardId(), move.getDestinationShardId(), move.getError()));
    }
}
