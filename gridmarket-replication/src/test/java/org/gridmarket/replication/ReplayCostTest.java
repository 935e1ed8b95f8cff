package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReplayCostTest {
    @Test
    void anAtypicalEntryCountsInTheTotalButNotInTheEstimateOfABacklog() {
        long entryNanos = TimeUnit.MILLISECONDS.toNanos(8);
        ReplayCost cost = new ReplayCost();
        for (int index = 1; index <= 100; index++) {
            cost.recordEntry(index, entryNanos, /* isTypical= */ true);
        }
        Backlog expectedBacklog = cost.estimateBacklog(50);

        cost.recordEntry(101, 20 * entryNanos, /* isTypical= */ false);

        assertThat(cost.getTotalNanos()).isEqualTo(120 * entryNanos);
        assertThat(cost.estimateBacklog(50)).isEqualTo(expectedBacklog);
    }
}
