package org.gridmarket.server.rebalancing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.GetMoveRequest;
import org.gridmarket.protocol.control.MoveStatus;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.StartMoveRequest;

/** Runs moves from outside the cluster, with an operator's client. Its methods block. */
public final class MarketMover {
    private static final long POLL_INTERVAL_MILLIS = 25;

    private final GridClient client;

    /** A move that has ended. {@code error} is empty if its markets moved. */
    public record Result(PlannedMove move, String error) {}

    public MarketMover(GridClient client) {
        this.client = client;
    }

    /** Plans the moves of named markets, and with {@code includesFeeders} of their feeders, to one shard. */
    public List<PlannedMove> planMoves(Collection<String> marketIds, boolean includesFeeders, int destinationShardId)
            throws InterruptedException {
        RoutingTable table = Futures.await(client.getQueries().getRoutingTable());
        if (!table.shards().containsKey(destinationShardId)) {
            throw new InvalidInputException("shard " + destinationShardId + " is not a market shard");
        }
        Set<String> ids = Set.copyOf(marketIds);
        for (String marketId : marketIds) {
            if (!table.markets().containsKey(marketId)) {
                throw new InvalidInputException("market '" + marketId + "' is unknown");
            }
        }
        List<MarketLoad> markets = LoadSampler.measureLoad(client, Duration.ZERO).markets().stream()
                .filter(market ->
                        ids.contains(market.marketId()) || (includesFeeders && ids.contains(market.groupId())))
                .toList();
        return PlannedMove.createMoves(markets, market -> destinationShardId);
    }

    /**
     * Runs {@code moves}, those without a common shard at the same time, and returns whether all succeeded. If the
     * caller stops, the cluster still completes the moves that have started.
     */
    public boolean runMoves(List<PlannedMove> moves, Consumer<Result> listener) throws InterruptedException {
        List<PlannedMove> waiting = new ArrayList<>(moves);
        Map<PlannedMove, Long> runningIds = new LinkedHashMap<>();
        boolean succeeded = true;
        while (!waiting.isEmpty() || !runningIds.isEmpty()) {
            waiting.removeIf(move -> tryStartMove(move, runningIds));
            Thread.sleep(POLL_INTERVAL_MILLIS);
            for (Map.Entry<PlannedMove, Long> entry : Map.copyOf(runningIds).entrySet()) {
                MoveStatus status = readStatus(entry.getKey());
                if (status.getId() >= entry.getValue() && !status.getRunning()) {
                    runningIds.remove(entry.getKey());
                    succeeded &= status.getError().isEmpty();
                    listener.accept(new Result(entry.getKey(), status.getError()));
                }
            }
        }
        return succeeded;
    }

    private boolean tryStartMove(PlannedMove move, Map<PlannedMove, Long> runningIds) {
        Set<Integer> shardIds = Set.of(move.sourceShardId(), move.destinationShardId());
        if (runningIds.keySet().stream()
                .anyMatch(other ->
                        shardIds.contains(other.sourceShardId()) || shardIds.contains(other.destinationShardId()))) {
            return false;
        }
        StartMoveRequest request = StartMoveRequest.newBuilder()
                .addAllMarketIds(move.listMarketIds())
                .setDestinationShardId(move.destinationShardId())
                .build();
        runningIds.put(
                move,
                Futures.await(client.callAnyNode(RebalancingGrpc.getStartMoveMethod(), request))
                        .getId());
        return true;
    }

    private MoveStatus readStatus(PlannedMove move) {
        return Futures.await(client.callAnyNode(
                RebalancingGrpc.getGetMoveMethod(),
                GetMoveRequest.newBuilder()
                        .setMarketId(move.markets().get(0).marketId())
                        .build()));
    }
}
