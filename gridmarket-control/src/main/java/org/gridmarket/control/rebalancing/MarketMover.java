package org.gridmarket.control.rebalancing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.protocol.control.GetMoveRequest;
import org.gridmarket.protocol.control.ListRunningMovesRequest;
import org.gridmarket.protocol.control.MoveStatus;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.StartMoveRequest;

/** Runs moves from outside the cluster, with an operator's client. Its methods block. */
public final class MarketMover {
    private static final long POLL_INTERVAL_MILLIS = 50;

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

    /** Returns {@code moves} without the markets of open switches, which stay on their shard. */
    public List<PlannedMove> removeSwitchingMarkets(List<PlannedMove> moves) {
        Set<String> switchingIds = new HashSet<>();
        for (MarketOverview market : Futures.await(client.getQueries().listMarkets())) {
            FeederSwitch open = market.openSwitch();
            if (open != null) {
                switchingIds.add(market.node().id());
                switchingIds.addAll(open.listInvolvedIds());
            }
        }
        return moves.stream()
                .map(move -> new PlannedMove(
                        move.sourceShardId(),
                        move.destinationShardId(),
                        move.markets().stream()
                                .filter(market -> !switchingIds.contains(market.marketId()))
                                .toList()))
                .filter(move -> !move.markets().isEmpty())
                .toList();
    }

    /**
     * Runs {@code moves}, those without a common shard at the same time, and returns whether all succeeded. If the
     * caller stops, the cluster still completes the moves that have started.
     */
    public boolean runMoves(List<PlannedMove> moves, Consumer<Result> listener) throws InterruptedException {
        List<PlannedMove> waiting = new ArrayList<>(moves);
        Map<PlannedMove, CompletableFuture<MoveStatus>> startsByMove = new LinkedHashMap<>();
        boolean succeeded = true;
        while (!waiting.isEmpty() || !startsByMove.isEmpty()) {
            waiting.removeIf(move -> tryStartMove(move, startsByMove));
            Thread.sleep(POLL_INTERVAL_MILLIS);
            for (Result result : listResults(startsByMove)) {
                startsByMove.keySet().remove(result.move());
                succeeded &= result.error().isEmpty();
                listener.accept(result);
            }
        }
        return succeeded;
    }

    /** Does not wait for the start, so that the node records many in one change. */
    private boolean tryStartMove(PlannedMove move, Map<PlannedMove, CompletableFuture<MoveStatus>> startsByMove) {
        Set<Integer> shardIds = Set.of(move.sourceShardId(), move.destinationShardId());
        if (startsByMove.keySet().stream()
                .anyMatch(other ->
                        shardIds.contains(other.sourceShardId()) || shardIds.contains(other.destinationShardId()))) {
            return false;
        }
        StartMoveRequest request = StartMoveRequest.newBuilder()
                .addAllMarketIds(move.listMarketIds())
                .setDestinationShardId(move.destinationShardId())
                .build();
        startsByMove.put(move, client.callAnyNode(RebalancingGrpc.getStartMoveMethod(), request));
        return true;
    }

    private List<Result> listResults(Map<PlannedMove, CompletableFuture<MoveStatus>> startsByMove) {
        List<Long> runningIds = Futures.await(client.callAnyNode(
                        RebalancingGrpc.getListRunningMovesMethod(), ListRunningMovesRequest.getDefaultInstance()))
                .getMoveIdsList();
        List<Result> results = new ArrayList<>();
        startsByMove.forEach((move, start) -> {
            if (start.isDone() && !runningIds.contains(Futures.await(start).getId())) {
                // The node's cache may also be too old to have the move.
                MoveStatus status = readStatus(move);
                if (status.getId() >= Futures.await(start).getId() && !status.getRunning()) {
                    results.add(new Result(move, status.getError()));
                }
            }
        });
        return results;
    }

    private MoveStatus readStatus(PlannedMove move) {
        return Futures.await(client.callAnyNode(
                RebalancingGrpc.getGetMoveMethod(),
                GetMoveRequest.newBuilder()
                        .setMarketId(move.markets().get(0).marketId())
                        .build()));
    }
}
