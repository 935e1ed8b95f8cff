package org.gridmarket.server.http;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Counts requests by remote address in one-second windows. It keeps no state from earlier windows. */
final class RateLimiter {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final int maxRequestsPerSecond;
    private final Map<InetAddress, Integer> requestCounts = new HashMap<>();
    private long windowStartNanos;

    RateLimiter(int maxRequestsPerSecond) {
        this.maxRequestsPerSecond = maxRequestsPerSecond;
    }

    synchronized boolean tryAcquire(InetAddress address, long nowNanos) {
        if (requestCounts.isEmpty() || nowNanos - windowStartNanos >= WINDOW_NANOS) {
            requestCounts.clear();
            windowStartNanos = nowNanos;
        }
        return requestCounts.merge(address, 1, Integer::sum) <= maxRequestsPerSecond;
    }
}
