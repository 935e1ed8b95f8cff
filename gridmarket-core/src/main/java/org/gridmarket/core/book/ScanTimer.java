package org.gridmarket.core.book;

import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/**
 * Schedules a task that reads a feeder's whole queue. On a quiet shard it runs within two ticks. On a busy one, the {@link
 * ScanBudget} decides by priority. Times are {@linkplain ShardClock#getSteadyMillis steady}.
 */
final class ScanTimer {
    /** A longer queue is read in every second tick interval at most. */
    private static final int MAX_SHORT_QUEUE_LENGTH = 62;

    private static final int LONG_QUEUE_INTERVAL_MILLIS = ShardClock.TICK_MILLIS * 3 / 2;

    private final ShardClock clock;
    private final ScanBudget budget;
    private ScanPriority priority = ScanPriority.NONE;
    private long notBeforeMillis;

    ScanTimer(ShardClock clock, ScanBudget budget) {
        this.clock = clock;
        this.budget = budget;
    }

    void request(ScanPriority newPriority) {
        if (newPriority.compareTo(priority) > 0) {
            priority = newPriority;
        }
    }

    boolean isRequested() {
        return priority != ScanPriority.NONE;
    }

    boolean isRoutineOnLongQueue() {
        return priority == ScanPriority.ROUTINE && notBeforeMillis != 0;
    }

    boolean isImmediate() {
        return priority == ScanPriority.IMMEDIATE;
    }

    boolean isPrompt() {
        return priority.compareTo(ScanPriority.PROMPT) >= 0;
    }

    /** Returns the time from which the requested scan may run. */
    long getDueMillis() {
        if (priority == ScanPriority.NONE) {
            return Long.MAX_VALUE;
        }
        return priority == ScanPriority.IMMEDIATE ? 0 : notBeforeMillis;
    }

    boolean canStart() {
        return isRequested() && budget.allows(priority, clock.getSteadyMillis() - notBeforeMillis);
    }

    /** Counts the requested scan as run. */
    void start(int queuedOrderCount) {
        budget.startScan(priority);
        priority = ScanPriority.NONE;
        notBeforeMillis =
                queuedOrderCount <= MAX_SHORT_QUEUE_LENGTH ? 0 : clock.getSteadyMillis() + LONG_QUEUE_INTERVAL_MILLIS;
    }

    void readOrWriteFields(Codec codec) {
        priority = ScanPriority.values()[codec.readOrWriteField(priority.ordinal())];
        notBeforeMillis = codec.readOrWriteField(notBeforeMillis);
    }
}
