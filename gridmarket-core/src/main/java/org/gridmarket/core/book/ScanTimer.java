package org.gridmarket.core.book;

import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/**
 * Schedules a task that reads a feeder's whole queue. On a quiet shard it runs within two ticks. On a busy one, the {@link
 * ScanBudget} decides by urgency.
 */
final class ScanTimer {
    private static final int MILLIS_PER_ORDER = 4;
    private static final int MAX_INTERVAL_MILLIS = 500;

    private Urgency urgency = Urgency.NONE;
    /** The market time of the last scan plus the clock's stalled time, so that either clock can end an interval. */
    private long lastScanMillis;

    void request(Urgency newUrgency) {
        if (newUrgency.compareTo(urgency) > 0) {
            urgency = newUrgency;
        }
    }

    boolean isRequested() {
        return urgency != Urgency.NONE;
    }

    /** Returns the market time from which the requested scan may run. */
    long getDueMillis(Book book) {
        if (urgency == Urgency.NONE) {
            return Long.MAX_VALUE;
        }
        long intervalMillis = Math.min((long) book.orders.getQueuedCount() * MILLIS_PER_ORDER, MAX_INTERVAL_MILLIS);
        return urgency == Urgency.IMMEDIATE || intervalMillis <= ShardClock.TICK_MILLIS
                ? 0
                : lastScanMillis + intervalMillis - book.horizon.getClock().getStalledMillis();
    }

    /** Returns whether the scan is due and {@code budget} allows it, and if so counts it as run. */
    boolean tryStart(Book book, ScanBudget budget) {
        ShardClock clock = book.horizon.getClock();
        if (clock.getMarketMillis() < getDueMillis(book) || !budget.tryStart(urgency)) {
            return false;
        }
        urgency = Urgency.NONE;
        lastScanMillis = clock.getMarketMillis() + clock.getStalledMillis();
        return true;
    }

    void transfer(Codec codec) {
        urgency = Urgency.values()[codec.transfer(urgency.ordinal())];
        lastScanMillis = codec.transfer(lastScanMillis);
    }
}
