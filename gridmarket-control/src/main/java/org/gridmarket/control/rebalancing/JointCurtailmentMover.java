package org.gridmarket.control.rebalancing;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.gridmarket.control.ControlProposer;
import org.gridmarket.control.ControlView;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.shard.ShardLeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves markets whose fills can only be curtailed together to their ancestor's shard. Only an upgrade or a recovery leaves such fills. */
public final class JointCurtailmentMover {
    private static final Logger LOGGER = LoggerFactory.getLogger(JointCurtailmentMover.class);

    /** Each attempt copies the market's history, also if it then fails. */
    private static final Duration RETRY_DELAY = Duration.ofSeconds(30);

    private final ControlProposer proposer;
    private final Map<String, Long> retryNanosByMarketId = new HashMap<>();

    public JointCurtailmentMover(ControlProposer proposer) {
        this.proposer = proposer;
    }

    /** Starts a move to the shard of {@code leader} if that needs one. It blocks. */
    public void startDueMove(ShardLeader leader, ControlView view) throws InterruptedException {
        long nowNanos = System.nanoTime();
        retryNanosByMarketId.values().removeIf(nanos -> nanos - nowNanos <= 0);
        List<String> marketIds =
                leader.getState().query(state -> state.queries().listMissingForJointCurtailment()).stream()
                        .filter(id -> !retryNanosByMarketId.containsKey(id))
                        .toList();
        StartMoveRequest request =
                planMove(view, leader.getReplica().getShardId(), marketIds).orElse(null);
        if (request != null) {
            proposer.updateStateWithoutPropagationWait(RebalancingService.createStartPlanner(request));
            request.getMarketIdsList().forEach(id -> retryNanosByMarketId.put(id, nowNanos + RETRY_DELAY.toNanos()));
            LOGGER.info(
                    "Moving markets {} to shard {}, because their fills can only be curtailed together with others there",
                    request.getMarketIdsList(),
                    request.getDestinationShardId());
        }
    }

    /** Returns a move of those of {@code marketIds} that share the first idle source shard. */
    static Optional<StartMoveRequest> planMove(ControlView view, int shardId, List<String> marketIds) {
        if (marketIds.isEmpty() || view.isUpgradePending()) {
            return Optional.empty();
        }
        List<MarketMove> moves = MoveChanges.listRunningMoves(view);
        List<MarketAssignment> markets = marketIds.stream()
                .map(view::findMarket)
                .filter(Objects::nonNull)
                .filter(market ->
                        market.getShardId() != shardId && isIdle(moves, market.getShardId()) && isIdle(moves, shardId))
                .toList();
        return markets.stream()
                .findFirst()
                .map(first -> StartMoveRequest.newBuilder()
                        .setDestinationShardId(shardId)
                        .setIsUrgent(true)
                        .addAllMarketIds(markets.stream()
                                .filter(market -> market.getShardId() == first.getShardId())
                                .limit(MoveChanges.MAX_MARKETS_PER_MOVE)
                                .map(market -> market.getMarket().getId())
                                .toList())
                        .build());
    }

    private static boolean isIdle(List<MarketMove> moves, int shardId) {
        return moves.stream()
                .noneMatch(move -> move.getSourceShardId() == shardId || move.getDestinationShardId() == shardId);
    }
}
