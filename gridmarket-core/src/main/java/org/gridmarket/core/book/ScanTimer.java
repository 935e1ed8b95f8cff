package org.gridmarket.core.book;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/**
 * Schedules a task that reads a feeder's whole queue. The interval grows with the queue, so that the cost per second does
 * not. A long queue means a shortage, in which one more order changes little.
 */
final class ScanTimer {
    /** Up to this length, a queue may be read on every tick. */
    private static final int SHORT_QUEUE_LENGTH = 16;

    private static final int PROMPT_MILLIS_PER_ORDER = 4;
    private static final int MAX_PROMPT_MILLIS = 750;
    /** Beyond this length, the routine interval stops growing. */
    private static final int LONG_QUEUE_LENGTH = 300;

    private final int routineMillisPerOrder;
    private Urgency urgency = Urgency.NONE;
    /** The market time of the last scan plus the clock's stalled time, so that either clock can end an interval. */
    private long lastScanMillis;

    ScanTimer(int routineMillisPerOrder) {
        this.routineMillisPerOrder = routineMillisPerOrder;
    }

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
        long length = IntegerMath.clamp(book.orders.getQueuedCount(), SHORT_QUEUE_LENGTH, LONG_QUEUE_LENGTH)
                - SHORT_QUEUE_LENGTH;
        long intervalMillis = urgency == Urgency.ROUTINE
                ? length * routineMillisPerOrder
                : Math.min(length * PROMPT_MILLIS_PER_ORDER, MAX_PROMPT_MILLIS);
        return urgency == Urgency.IMMEDIATE || intervalMillis <= ShardClock.TICK_MILLIS
                ? 0
                : lastScanMillis + intervalMillis - book.horizon.getClock().getStalledMillis();
    }

    /** Returns whether the scan is due and {@code budget} allows it, and if so counts it as run. */
    boolean tryStart(Book book, ScanBudget budget) {
        ShardClock clock = book.horizon.getClock();
        if (clock.getMarketMillis() < getDueMillis(book) || !budget.allows(urgency)) {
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
