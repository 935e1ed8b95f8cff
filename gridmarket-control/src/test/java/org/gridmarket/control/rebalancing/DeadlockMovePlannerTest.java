package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.control.rebalancing.DeadlockMovePlanner.DEADLOCK_TIMEOUT_MILLIS;
import static org.gridmarket.control.rebalancing.DeadlockMovePlanner.RETRY_DELAY_MILLIS;

import java.util.List;
import java.util.Optional;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.control.ControlState;
import org.junit.jupiter.api.Test;

/** Shard 1 plans, and market "mN" is on shard N. */
class DeadlockMovePlannerTest {
    private final DeadlockMovePlanner planner = new DeadlockMovePlanner(1);
    private final ControlState.Builder state =
            ChangeBatcherTest.createView().getState().toBuilder().setRulesVersion(MarketShard.RULES_VERSION);

    @Test
    void selectsOnlyAMarketThatStaysDeadlockedForTheTimeout() {
        assertThat(selectMarketId(0, "m2", "m3")).isEmpty();
        assertThat(selectMarketId(DEADLOCK_TIMEOUT_MILLIS - 1, "m3")).isEmpty();

        assertThat(selectMarketId(DEADLOCK_TIMEOUT_MILLIS, "m2", "m3")).contains("m3");
    }

    @Test
    void repeatsAMoveOnlyAfterTheRetryDelay() {
        planner.recordStart("m2", 0);
        selectMarketId(0, "m2");

        assertThat(selectMarketId(RETRY_DELAY_MILLIS - 1, "m2")).isEmpty();
        assertThat(selectMarketId(RETRY_DELAY_MILLIS, "m2")).contains("m2");
    }

    @Test
    void successfulMoveDoesNotDelayTheNext() {
        planner.recordStart("m2", 0);
        state.getMarketsBuilder(1).setShardId(1);
        selectMarketId(1000);

        state.getMarketsBuilder(1).setShardId(2);
        selectMarketId(2000, "m2");

        assertThat(selectMarketId(2000 + DEADLOCK_TIMEOUT_MILLIS, "m2")).contains("m2");
    }

    @Test
    void skipsAMarketThatWouldOverloadTheShard() {
        state.getMarketsBuilderList()
                .forEach(market -> market.getMarketBuilder().setDeviceCount(100_000));
        state.getMarketsBuilder(2).getMarketBuilder().setDeviceCount(1000);
        selectMarketId(0, "m2", "m3");

        assertThat(selectMarketId(DEADLOCK_TIMEOUT_MILLIS, "m2", "m3")).contains("m3");
    }

    @Test
    void skipsMarketsThatAreUnknownMovingOrAssignedToTheShard() {
        state.getMarketsBuilder(1).getMoveBuilder().setRunning(true);
        selectMarketId(0, "absent", "m1", "m2");

        assertThat(selectMarketId(DEADLOCK_TIMEOUT_MILLIS, "absent", "m1", "m2"))
                .isEmpty();
    }

    @Test
    void waitsForAnUpgrade() {
        state.setRulesVersion(MarketShard.RULES_VERSION - 1);
        selectMarketId(0, "m2");

        assertThat(selectMarketId(DEADLOCK_TIMEOUT_MILLIS, "m2")).isEmpty();
    }

    private Optional<String> selectMarketId(long nowMillis, String... deadlockedIds) {
        return planner.selectMarketId(new ControlView(state.build()), List.of(deadlockedIds), nowMillis);
    }
}
