package org.gridmarket.server.rebalancing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.protocol.control.GetMoveRequest;
import org.gridmarket.protocol.control.ListMarketLoadsRequest;
import org.gridmarket.protocol.control.ListMarketLoadsResponse;
import org.gridmarket.protocol.control.MarketCounters;
import org.gridmarket.protocol.control.MoveStatus;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.StartMoveRequest;

/** Measures load and runs moves from outside the cluster, with an operator's client. Its methods block. */
public final class MarketMover {
    private static final long POLL_INTERVAL_MILLIS = 25;

    private final GridClient client;

    /** A move that has ended. {@code error} is empty if its markets moved. */
    public record Result(PlannedMove move, String error) {}

    public MarketMover(GridClient client) {
        this.client = client;
    }

    /** Returns each market's size, and its event rate over {@code interval}, in the order of the routing table. */
    public List<MarketLoad> measureLoads(Duration interval) throws InterruptedException {
        RoutingTable table = Futures.await(client.getQueries().getRoutingTable());
        Map<String, MarketCounters> before = readCounters(table);
        long startNanos = System.nanoTime();
        Thread.sleep(interval.toMillis());
        Map<String, MarketCounters> after = interval.isZero() ? before : readCounters(table);
        double elapsedSeconds = (double) (System.nanoTime() - startNanos + 1) / 1e9;
        List<MarketLoad> loads = new ArrayList<>();
        for (RoutingTable.Market market : table.markets().values()) {
            // A market that is in transit at either reading counts as idle.
            MarketCounters last = after.getOrDefault(
                    market.id(), before.getOrDefault(market.id(), MarketCounters.getDefaultInstance()));
            long eventCount = Math.max(
                    0,
                    last.getEventCount()
                            - before.getOrDefault(market.id(), last).getEventCount());
            String groupId = market.kind() == NodeKind.FEEDER
                    ? Objects.requireNonNullElse(market.parentId(), market.id())
                    : market.id();
            loads.add(new MarketLoad(
                    market.id(),
                    groupId,
                    market.shardId(),
                    last.getDeviceCount(),
                    (double) eventCount / elapsedSeconds));
        }
        return loads;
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
        List<MarketLoad> markets = measureLoads(Duration.ZERO).stream()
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

    private Map<String, MarketCounters> readCounters(RoutingTable table) {
        List<CompletableFuture<ListMarketLoadsResponse>> responses = table.shards().keySet().stream()
                .map(shardId -> client.callLeader(
                        shardId,
                        RebalancingGrpc.getListMarketLoadsMethod(),
                        ListMarketLoadsRequest.newBuilder().setShardId(shardId).build()))
                .toList();
        Map<String, MarketCounters> countersByMarketId = new HashMap<>();
        responses.forEach(response -> Futures.await(response)
                .getMarketsList()
                .forEach(counters -> countersByMarketId.put(counters.getMarketId(), counters)));
        return countersByMarketId;
    }
}
