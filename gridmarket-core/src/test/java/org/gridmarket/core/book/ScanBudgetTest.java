package org.gridmarket.core.book;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScanBudgetTest {
    private static final int MARKET_COUNT = 1000;

    /** Prompt scans get one unit per millisecond. */
    private final ScanBudget budget = new ScanBudget(1);

    private void runScan(ScanPriority priority, int units) {
        budget.startScan(priority);
        budget.consume(units);
    }

    @Test
    void debtOfOnePriorityDoesNotDelayAnother() {
        runScan(ScanPriority.ELEVATED, 1_000_000);
        budget.renew(MARKET_COUNT, 1000);

        assertThat(budget.allows(ScanPriority.ELEVATED, Long.MAX_VALUE)).isFalse();
        assertThat(budget.allows(ScanPriority.PROMPT, 0)).isTrue();
        assertThat(budget.allows(ScanPriority.ROUTINE, 0)).isTrue();
    }

    @Test
    void unusedBudgetIsKeptForOneTickInterval() {
        budget.renew(MARKET_COUNT, 10_000);
        budget.renew(MARKET_COUNT, 25);

        runScan(ScanPriority.PROMPT, 250 + 25 - 1);
        assertThat(budget.allows(ScanPriority.PROMPT, 0)).isTrue();
        runScan(ScanPriority.PROMPT, 1);
        assertThat(budget.allows(ScanPriority.PROMPT, 0)).isFalse();
        assertThat(budget.allows(ScanPriority.IMMEDIATE, 0)).isTrue();
    }
}
