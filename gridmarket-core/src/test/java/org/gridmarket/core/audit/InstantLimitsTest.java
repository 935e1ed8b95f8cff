package org.gridmarket.core.audit;

import static org.assertj.core.api.Assertions.assertThat;

import org.gridmarket.core.market.Operation.SetLimit;
import org.gridmarket.core.network.Direction;
import org.junit.jupiter.api.Test;

class InstantLimitsTest {
    private static final long END_MILLIS = 1000;
    private static final long RATING_WATTS = 100;

    private final InstantLimits limits = new InstantLimits(500, Direction.IMPORT);

    @Test
    void remainderOfAnUnplannedLimitIsSupersededWithoutAStart() {
        assertThat(raiseAfterReplacement(0)).isEqualTo(50);
    }

    @Test
    void remainderOfAPlannedLimitIsNot() {
        assertThat(raiseAfterReplacement(50)).isEqualTo(5);
    }

    private long raiseAfterReplacement(long startMillis) {
        limits.applyChange(new SetLimit("f", startMillis, END_MILLIS, 5, 5), 10);
        limits.applyChange(new SetLimit("f", 100, 200, 2, 2, /* replace= */ true), 20);
        limits.applyChange(new SetLimit("f", 0, END_MILLIS, 50, 50), 300);
        return limits.computeWatts(RATING_WATTS);
    }
}
