package org.gridmarket.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WorkBudgetTest {
    private final WorkBudget budget = new WorkBudget(100, 500);

    @Test
    void rateRisesOnlyDuringALongBacklog() {
        assertThat(consumeAll(10)).isEqualTo(100);
        consumeAll(30);
        assertThat(consumeAll(10)).isEqualTo(500);

        for (int second = 0; second < 60; second++) {
            budget.renew(1000);
        }

        consumeAll(1);
        assertThat(consumeAll(10)).isEqualTo(100);
    }

    /** Returns the units per millisecond, rounded down to tens. */
    private long consumeAll(int seconds) {
        long totalUnits = 0;
        for (int tick = 0; tick < seconds * 1000 / ShardClock.TICK_MILLIS; tick++) {
            budget.renew(ShardClock.TICK_MILLIS);
            totalUnits += budget.getRemainingUnits();
            budget.consume((int) budget.getRemainingUnits());
        }
        return totalUnits / seconds / 10_000 * 10;
    }
}
