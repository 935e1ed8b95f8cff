package org.gridmarket.control.rebalancing;

import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.gridmarket.control.ControlView;
import org.gridmarket.control.MembershipChanges;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MoveStatus;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.MoveUpdate;

/** The changes that a move makes to the control state. Each returns an empty change if {@code view} already has it. */
final class MoveChanges {
    static final int MAX_MARKETS_PER_MOVE = 1024;

    private MoveChanges() {}

    static ControlChange startMove(ControlView view, StartMoveRequest request) {
        int destinationId = request.getDestinationShardId();
        List<MarketAssignment> markets = listRequestedMarkets(view, request).stream()
                .filter(market -> getFinalShardId(market) != destinationId)
                .toList();
        if (markets.isEmpty()) {
            return ControlChange.getDefaultInstance();
        }
        int sourceId = markets.get(0).getShardId();
        if (markets.stream().anyMatch(market -> market.getShardId() != sourceId)) {
            throw new InvalidInputException(
                    "the markets of one move must be on one shard: " + request.getMarketIdsList());
        }
        checkShardsIdle(view, List.of(sourceId, destinationId));
        MoveStatus move = MoveStatus.newBuilder()
                .setId(computeNextMoveId(view))
                .setSourceShardId(sourceId)
                .setDestinationShardId(destinationId)
                .setRunning(true)
                .setIsUrgent(request.getIsUrgent())
                .build();
        return createChange(view, markets.stream(), market -> market.setMove(move));
    }

    /** Refuses a feeder that is placed but not created, because any recorded move counts as proof that its market exists. */
    static void checkMarketsExist(
            ControlView view, StartMoveRequest request, Map<Integer, List<String>> marketIdsByShardId) {
        for (MarketAssignment market : listRequestedMarkets(view, request)) {
            String marketId = market.getMarket().getId();
            if (market.hasMove()) {
                continue;
            }
            List<String> createdIds = marketIdsByShardId.get(market.getShardId());
            if (createdIds == null) {
                throw Status.UNAVAILABLE
                        .withDescription("market '" + marketId + "' was placed during the call")
                        .asRuntimeException();
            }
            if (!createdIds.contains(marketId)) {
                throw new InvalidInputException(
                        "feeder '" + marketId + "' is placed but not created; repeat its addition first");
            }
        }
    }

    static ControlChange recordUpdate(ControlView view, MoveUpdate update) {
        return update.hasFinalError()
                ? finishMove(view, update.getMove(), update.getFinalError())
                : assignToDestination(view, update.getMove());
    }

    /** One version can start several moves. The version still counts, because a forced recovery can lose ids and skips versions. */
    private static long computeNextMoveId(ControlView view) {
        return 1
                + view.getState().getMarketsList().stream()
                        .mapToLong(market -> market.getMove().getId())
                        .reduce(view.getVersion(), Math::max);
    }

    private static ControlChange assignToDestination(ControlView view, MarketMove move) {
        return createChange(
                view,
                streamRunningMarkets(view, move),
                market -> MembershipChanges.setShard(market, move.getDestinationShardId()));
    }

    private static ControlChange finishMove(ControlView view, MarketMove move, String error) {
        return createChange(
                view,
                streamRunningMarkets(view, move),
                market -> market.setMove(
                        market.getMove().toBuilder().setRunning(false).setError(error)));
    }

    static List<MarketMove> listRunningMoves(ControlView view) {
        Map<Long, MarketMove.Builder> movesById = new TreeMap<>();
        for (MarketAssignment market : view.getState().getMarketsList()) {
            MoveStatus status = market.getMove();
            if (status.getRunning()) {
                movesById
                        .computeIfAbsent(
                                status.getId(),
                                id -> MarketMove.newBuilder()
                                        .setId(id)
                                        .setIsUrgent(status.getIsUrgent())
                                        .setSourceShardId(status.getSourceShardId())
                                        .setDestinationShardId(status.getDestinationShardId()))
                        .addMarketIds(market.getMarket().getId());
            }
        }
        return movesById.values().stream().map(MarketMove.Builder::build).toList();
    }

    static MarketAssignment requireMarket(ControlView view, String marketId) {
        MarketAssignment market = view.findMarket(marketId);
        if (market == null) {
            throw new InvalidInputException("market '" + marketId + "' is unknown");
        }
        return market;
    }

    private static List<MarketAssignment> listRequestedMarkets(ControlView view, StartMoveRequest request) {
        InputBounds.checkRange("market count of a move", request.getMarketIdsCount(), 1, MAX_MARKETS_PER_MOVE);
        if (view.getState().getLoad().getPhase() != Load.Phase.LOADED) {
            throw new InvalidInputException("a market cannot move before the cluster's load has finished");
        }
        if (!view.getMarketShardIds().contains(request.getDestinationShardId())) {
            throw new InvalidInputException("shard " + request.getDestinationShardId() + " is not a market shard");
        }
        return request.getMarketIdsList().stream()
                .distinct()
                .map(id -> requireMarket(view, id))
                .toList();
    }

    private static int getFinalShardId(MarketAssignment market) {
        return market.getMove().getRunning() ? market.getMove().getDestinationShardId() : market.getShardId();
    }

    private static void checkShardsIdle(ControlView view, List<Integer> shardIds) {
        for (MarketMove move : listRunningMoves(view)) {
            if (shardIds.contains(move.getSourceShardId()) || shardIds.contains(move.getDestinationShardId())) {
                throw Status.UNAVAILABLE
                        .withDescription("move " + move.getId() + " from shard " + move.getSourceShardId()
                                + " to shard " + move.getDestinationShardId() + " has not finished")
                        .asRuntimeException();
            }
        }
    }

    private static Stream<MarketAssignment> streamRunningMarkets(ControlView view, MarketMove move) {
        return move.getMarketIdsList().stream()
                .map(id -> requireMarket(view, id))
                .filter(market -> market.getMove().getId() == move.getId()
                        && market.getMove().getRunning());
    }

    private static ControlChange createChange(
            ControlView view, Stream<MarketAssignment> markets, UnaryOperator<MarketAssignment.Builder> edit) {
        ControlChange.Builder change = ControlChange.newBuilder();
        markets.forEach(market -> {
            MarketAssignment edited = edit.apply(market.toBuilder()).build();
            if (!edited.equals(market)) {
                change.setBaseVersion(view.getVersion()).addMarkets(edited);
            }
        });
        return change.build();
    }
}
