package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.protocol.v1.MarketMove;
import org.junit.jupiter.api.Test;

/** Each market "mN" is on shard N. */
class JointCurtailmentMoverTest {
    private final ControlView view = new ControlView(ChangeBatcherTest.createView().getState().toBuilder()
            .setRulesVersion(MarketShard.RULES_VERSION)
            .build());

    @Test
    void moveHasTheMarketsOfOneOtherShard() {
        assertThat(JointCurtailmentMover.planMove(view, 1, List.of("unknown", "m1", "m2", "m3")))
                .contains(createRequest("m2", 1));
    }

    @Test
    void moveWaitsForTheRunningMovesOfItsShards() {
        ControlView busyView = view.applyChange(MoveChanges.startMove(view, createRequest("m2", 4)));

        assertThat(JointCurtailmentMover.planMove(busyView, 1, List.of("m2", "m3")))
                .contains(createRequest("m3", 1));
        assertThat(MoveChanges.listRunningMoves(busyView)).singleElement().matches(MarketMove::getIsUrgent);
        assertThat(JointCurtailmentMover.planMove(busyView, 4, List.of("m3"))).isEmpty();
    }

    @Test
    void nothingMovesWhileAnUpgradeWaits() {
        assertThat(JointCurtailmentMover.planMove(ChangeBatcherTest.createView(), 1, List.of("m2")))
                .isEmpty();
    }

    private static StartMoveRequest createRequest(String marketId, int shardId) {
        return StartMoveRequest.newBuilder()
                .addMarketIds(marketId)
                .setDestinationShardId(shardId)
                .setIsUrgent(true)
                .build();
    }
}
