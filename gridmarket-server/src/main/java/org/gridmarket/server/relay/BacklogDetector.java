package org.gridmarket.server.relay;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether one call's batches wait behind a standing backlog at their leader. The late answers after one pause arrive
 * together, and do not count. It is not thread-safe.
 */
final class BacklogDetector {
    private static final long MIN_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    /** Longer than a client's pause after a refusal. */
    private static final long EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

    private boolean isLate;
    private long firstLateNanos;
    private long lastLateNanos;

    void recordAnswer(boolean isLateAnswer, long nowNanos) {
        if (!hasRecentLateAnswer(nowNanos)) {
            firstLateNanos = nowNanos;
        }
        isLate = isLateAnswer;
        lastLateNanos = nowNanos;
    }

    boolean hasBacklog(long nowNanos) {
        return hasRecentLateAnswer(nowNanos) && lastLateNanos - firstLateNanos >= MIN_DURATION_NANOS;
    }

    private boolean hasRecentLateAnswer(long nowNanos) {
        return isLate && nowNanos - lastLateNanos < EXPIRY_NANOS;
    }
}
