package org.gridmarket.shard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PriorityBudgetTest {
    private final PriorityBudget budget = new PriorityBudget(0);

    @Test
    void endsSoonUnderHeavyLoadAndReturnsSoonAfterIt() {
        assertThat(recordUsage(1000, 10_000)).as("a tenth of a core").isTrue();
        assertThat(recordUsage(1500, 11_000)).as("half a core").isFalse();
        assertThat(recordUsage(6500, 21_000)).as("half a core for 10 s").isFalse();
        assertThat(recordUsage(6700, 23_000)).as("a tenth again").isTrue();
    }

    private boolean recordUsage(long totalCpuMillis, long nowMillis) {
        return budget.recordUsage(MILLISECONDS.toNanos(totalCpuMillis), MILLISECONDS.toNanos(nowMillis));
    }
}
