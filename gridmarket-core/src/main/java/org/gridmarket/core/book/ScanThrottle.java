package org.gridmarket.core.book;

import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.ShardClock;

/**
 * Spaces out a task that reads a feeder's whole queue, in proportion to the queue's length, so that its cost per second
 * does not grow with the queue. A short queue is read on every tick. A long one means a shortage, in which one more order
 * changes little.
 */
final class ScanThrottle {
    private final int millisPerOrder;
    private final int maxIntervalMillis;
    private long lastScanMillis;

    ScanThrottle(int millisPerOrder, int maxIntervalMillis) {
        this.millisPerOrder = millisPerOrder;
        this.maxIntervalMillis = maxIntervalMillis;
    }

    /** Returns whether a scan may run at the book's market time, and if so counts it as run. */
    boolean tryAcquire(Book book) {
        long nowMillis = book.horizon.getClock().getMarketMillis();
        long intervalMillis = Math.min((long) book.orders.getQueuedCount() * millisPerOrder, maxIntervalMillis);
        if (intervalMillis > ShardClock.TICK_MILLIS && nowMillis < lastScanMillis + intervalMillis) {
            return false;
        }
        lastScanMillis = nowMillis;
        return true;
    }

    /** Lets the next scan run at once. */
    void reset() {
        lastScanMillis = 0;
    }

    void transfer(Codec codec) {
        lastScanMillis = codec.transfer(lastScanMillis);
    }
}
