package org.gridmarket.replication;

import java.util.concurrent.TimeUnit;

/**
 * The period for which a node that was a slow leader does not get its shards back. It lasts while the cause does, and grows if the
 * node is soon a slow leader again. Waiting costs little, because the same two replicas execute a shard whichever of them leads. It
 * is thread-safe.
 */
final class LeadershipBackoff {
    private static final long MIN_DURATION_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final int GROWTH_FACTOR = 4;
    private static final long MAX_DURATION_NANOS = TimeUnit.MINUTES.toNanos(16);
    private static final long MIN_HEALTHY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private long durationNanos;
    private long endNanos;

    synchronized void start(long nowNanos) {
        if (!isActive(nowNanos)) {
            boolean isRepeat = durationNanos > 0 && nowNanos - endNanos < MAX_DURATION_NANOS;
            durationNanos = isRepeat ? Math.min(GROWTH_FACTOR * durationNanos, MAX_DURATION_NANOS) : MIN_DURATION_NANOS;
        }
        endNanos = nowNanos + durationNanos;
    }

    /** Extends an active backoff, because the node's disk is slow or it is short of CPU time. */
    synchronized void recordSlowness(long nowNanos) {
        if (isActive(nowNanos) && endNanos - nowNanos < MIN_HEALTHY_NANOS) {
            endNanos = nowNanos + MIN_HEALTHY_NANOS;
        }
    }

    synchronized boolean isActive(long nowNanos) {
        return durationNanos > 0 && nowNanos - endNanos < 0;
    }
}
