package org.gridmarket.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a stream may send its next batch. It is not thread-safe.
 *
 * <p>After a batch of n commands the stream waits 4n milliseconds, up to the maximum delay. Below 250 commands/s
 * batches therefore shrink to single commands that do not wait, and above it they grow until the wait is the maximum.
 */
final class SendPacer {
    private static final long DELAY_PER_COMMAND_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    private final long maxDelayNanos;
    private long nextBatchNanos;
    private long resumeNanos;

    SendPacer(Duration maxDelay, long nowNanos) {
        maxDelayNanos = maxDelay.toNanos();
        nextBatchNanos = nowNanos;
        resumeNanos = nowNanos;
    }

    /** Returns the wait before the next batch, or 0. A batch that can grow no further waits only for an overload. */
    long computeWaitNanos(boolean batchComplete, long nowNanos) {
        return Math.max(0, Math.max(resumeNanos - nowNanos, batchComplete ? 0 : nextBatchNanos - nowNanos));
    }

    void recordBatch(int commandCount, long nowNanos) {
        nextBatchNanos = nowNanos + Math.min(maxDelayNanos, commandCount * DELAY_PER_COMMAND_NANOS);
    }

    /** Pauses for 1 to 1.5 times {@code retryAfterMillis}, so that refused clients do not return together. */
    void recordOverload(int retryAfterMillis, long nowNanos) {
        long pauseNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(1, retryAfterMillis));
        resumeNanos = nowNanos + pauseNanos + ThreadLocalRandom.current().nextLong(pauseNanos / 2);
    }
}
