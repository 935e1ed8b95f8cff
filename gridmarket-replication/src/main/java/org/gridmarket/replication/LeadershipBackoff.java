package org.gridmarket.replication;

import java.util.concurrent.TimeUnit;

/**
 * The period for which a replica that was a slow leader declines leadership transfers. It restarts whenever the replica
 * falls behind as a follower, and doubles if the replica is soon a slow leader again. It is thread-safe.
 */
final class LeadershipBackoff {
    private static final long MIN_DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_DURATION_NANOS = 32 * MIN_DURATION_NANOS;

    /** Longer than a healthy follower defers and batches its entries. */
    private static final long MAX_FOLLOWER_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long durationNanos;
    private long startNanos;
    private long dueIndex;
    private long dueNanos;

    synchronized void start(long nowNanos) {
        if (!isActive(nowNanos)) {
            boolean isRepeat = durationNanos > 0 && nowNanos - startNanos < durationNanos + MAX_DURATION_NANOS;
            durationNanos = isRepeat ? Math.min(2 * durationNanos, MAX_DURATION_NANOS) : MIN_DURATION_NANOS;
        }
        startNanos = nowNanos;
        dueNanos = nowNanos;
    }

    synchronized void recordFollowerProgress(long completedIndex, long commitIndex, long nowNanos) {
        if (isActive(nowNanos) && nowNanos - dueNanos >= 0) {
            if (completedIndex < dueIndex) {
                startNanos = nowNanos;
            }
            dueIndex = commitIndex;
            dueNanos = nowNanos + MAX_FOLLOWER_LAG_NANOS;
        }
    }

    synchronized boolean isActive(long nowNanos) {
        return durationNanos > 0 && nowNanos - startNanos < durationNanos;
    }
}
