package org.gridmarket.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a stream may send its next batch. It is not thread-safe.
 *
 * <p>After a batch of n commands the stream waits 4n milliseconds, up to the interval that the leader requests, or the
 * maximum delay if that is shorter. Below 250 commands/s
 * batches therefore shrink to single commands that do not wait, and above it they grow until the wait reaches its limit.
 */
final class SendPacer {
    private static final long DELAY_PER_COMMAND_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final int INITIAL_INTERVAL_MILLIS = 10;

    private final long maxDelayNanos;
    private long intervalNanos;
    private long nextBatchNanos;
    private long resumeNanos;

    SendPacer(Duration maxDelay, long nowNanos) {
        maxDelayNanos = maxDelay.toNanos();
        nextBatchNanos = nowNanos;
        resumeNanos = nowNanos;
        setRequestedInterval(INITIAL_INTERVAL_MILLIS);
    }

    /** Sets the interval that the leader requests. The value 0 requests nothing. */
    void setRequestedInterval(int intervalMillis) {
        if (intervalMillis > 0) {
            intervalNanos = Math.min(maxDelayNanos, TimeUnit.MILLISECONDS.toNanos(intervalMillis));
        }
    }

    /** Returns the wait before the next batch, or 0. A batch that can grow no further waits only for an overload. */
    long computeWaitNanos(boolean batchComplete, long nowNanos) {
        return Math.max(0, Math.max(resumeNanos - nowNanos, batchComplete ? 0 : nextBatchNanos - nowNanos));
    }

    /** Starts the next wait. A full batch that left before the present wait ended does not extend it. */
    void recordBatch(int commandCount, long nowNanos) {
        if (nowNanos - nextBatchNanos >= 0) {
            nextBatchNanos = nowNanos + Math.min(intervalNanos, commandCount * DELAY_PER_COMMAND_NANOS);
        }
    }

    void recordOverload(int retryAfterMillis, long nowNanos) {
        resumeNanos = nowNanos + drawPauseNanos(retryAfterMillis);
    }

    /** Returns 1 to 1.5 times {@code retryAfterMillis}, so that refused clients do not return together. */
    static long drawPauseNanos(int retryAfterMillis) {
        long pauseNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(1, retryAfterMillis));
        return pauseNanos + ThreadLocalRandom.current().nextLong(pauseNanos / 2);
    }
}
