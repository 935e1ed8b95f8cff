package org.gridmarket.core.book;

/** How soon a feeder must read its queue again. */
enum ScanPriority {
    NONE(0),
    /** The queue or the position has drifted, and nobody waits for the result. */
    ROUTINE(7),
    /** A little headroom has arrived in a shortage. Hundreds of siblings get theirs at the same time. */
    ELEVATED(20),
    /** An order or another market waits for the result. */
    PROMPT(100),
    /** A curtailment or a review waits, so the scan needs no budget. */
    IMMEDIATE(0);

    /** What scans of this priority may use, relative to the rate of their {@link ScanBudget}. */
    final int budgetPercent;

    ScanPriority(int budgetPercent) {
        this.budgetPercent = budgetPercent;
    }
}
