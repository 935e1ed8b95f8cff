package org.gridmarket.protocol.access;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Counts permits by key in one-second windows. It keeps no state from earlier windows, and is thread-safe. */
public final class RateLimiter<K> {
    public static final int WINDOW_MILLIS = 1000;

    private final long maxPermitsPerSecond;
    private final Map<K, Long> permitCounts = new HashMap<>();
    private long windowStartNanos;

    public RateLimiter(long maxPermitsPerSecond) {
        this.maxPermitsPerSecond = maxPermitsPerSecond;
    }

    /** Returns whether {@code key} is still within its limit with {@code permitCount} more permits. */
    public synchronized boolean tryAcquire(K key, long permitCount, long nowNanos) {
        if (permitCounts.isEmpty() || nowNanos - windowStartNanos >= TimeUnit.MILLISECONDS.toNanos(WINDOW_MILLIS)) {
            permitCounts.clear();
            windowStartNanos = nowNanos;
        }
        return permitCounts.merge(key, permitCount, Long::sum) <= maxPermitsPerSecond;
    }
}
