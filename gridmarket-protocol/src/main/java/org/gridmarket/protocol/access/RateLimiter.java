package org.gridmarket.protocol.access;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Counts permits by key in one-second windows. It keeps no state from earlier windows, and is thread-safe. */
public final class RateLimiter<K> {
    public static final int WINDOW_MILLIS = 1000;

    private final long maxPermitsPerSecond;
    private final Map<K, Count> countsByKey = new HashMap<>();
    private long windowStartNanos;

    private static final class Count {
        long permitCount;
        boolean hasWindowEnded;
    }

    public RateLimiter(long maxPermitsPerSecond) {
        this.maxPermitsPerSecond = maxPermitsPerSecond;
    }

    /** Returns whether {@code key} is still within its limit with {@code permitCount} more permits. */
    public boolean tryAcquire(K key, long permitCount, long nowNanos) {
        return new Account(key).tryAcquire(permitCount, nowNanos);
    }

    /** Returns an account that looks {@code key} up only once in a window. The accounts of one key share its limit. */
    public Account openAccount(K key) {
        return new Account(key);
    }

    /** One user's access to the permits of a key. It needs no closing. */
    public final class Account {
        private final K key;
        private @Nullable Count count;

        private Account(K key) {
            this.key = key;
        }

        /** Returns whether the key is still within its limit with {@code permitCount} more permits. */
        public boolean tryAcquire(long permitCount, long nowNanos) {
            synchronized (RateLimiter.this) {
                if (countsByKey.isEmpty()
                        || nowNanos - windowStartNanos >= TimeUnit.MILLISECONDS.toNanos(WINDOW_MILLIS)) {
                    countsByKey.values().forEach(ended -> ended.hasWindowEnded = true);
                    countsByKey.clear();
                    windowStartNanos = nowNanos;
                }
                if (count == null || count.hasWindowEnded) {
                    count = countsByKey.computeIfAbsent(key, unused -> new Count());
                }
                count.permitCount += permitCount;
                return count.permitCount <= maxPermitsPerSecond;
            }
        }
    }
}
