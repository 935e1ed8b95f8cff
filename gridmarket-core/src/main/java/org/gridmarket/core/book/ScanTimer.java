package org.gridmarket.core.book;

import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/**
 * Schedules a task that reads a feeder's whole queue. On a quiet shard it runs within two ticks. On a busy one, the {@link
 * ScanBudget} decides by urgency. Times are {@linkplain ShardClock#getSteadyMillis steady}.
 */
final class ScanTimer {
    /** A longer queue is read in every second tick interval at most. */
    private static final int MAX_SHORT_QUEUE_LENGTH = 62;

    private static final int LONG_QUEUE_INTERVAL_MILLIS = ShardClock.TICK_MILLIS * 3 / 2;

    private final ShardClock clock;
    private final ScanBudget budget;
    private Urgency urgency = Urgency.NONE;
    private long notBeforeMillis;

    ScanTimer(ShardClock clock, ScanBudget budget) {
        this.clock = clock;
        this.budget = budget;
    }

    void request(Urgency newUrgency) {
        if (newUrgency.compareTo(urgency) > 0) {
            urgency = newUrgency;
        }
    }

    boolean isRequested() {
        return urgency != Urgency.NONE;
    }

    /** Returns the time from which the requested scan may run. */
    long getDueMillis() {
        if (urgency == Urgency.NONE) {
            return Long.MAX_VALUE;
        }
        return urgency == Urgency.IMMEDIATE ? 0 : notBeforeMillis;
    }

    boolean canStart() {
        return isRequested() && budget.allows(urgency, clock.getSteadyMillis() - notBeforeMillis);
    }

    /** Counts the requested scan as run. */
    void start(int queuedOrderCount) {
        budget.startScan(urgency);
        urgency = Urgency.NONE;
        notBeforeMillis =
                queuedOrderCount <= MAX_SHORT_QUEUE_LENGTH ? 0 : clock.getSteadyMillis() + LONG_QUEUE_INTERVAL_MILLIS;
    }

    void transfer(Codec codec) {
        urgency = Urgency.values()[codec.transfer(urgency.ordinal())];
        notBeforeMillis = codec.transfer(notBeforeMillis);
    }
}
