package org.gridmarket.core.book;

/** How soon a feeder must read its queue again. */
enum Urgency {
    NONE,
    /** The queue or the position has drifted, and nobody waits for the result. */
    ROUTINE,
    /** An order or another market waits for the result. */
    PROMPT,
    /** A curtailment or a review waits, so the scan is exempt from the tick's budget. */
    IMMEDIATE
}
