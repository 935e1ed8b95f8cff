package org.gridmarket.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.BatchSchedule;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a stream may send its next batch. It is not thread-safe.
 *
 * <p>Batches leave once in a round, timed to arrive just before the node needs them. While the node asks for its shortest
 * interval it has spare CPU, and a stream waits at most 4 ms for each command of its last batch: an idle one not at all.
 */
final class SendPacer {

    private static final long DELAY_PER_COMMAND_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
    private static final long IDLE_NODE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** One delayed batch moves the phase by this fraction of its delay. */
    private static final int PHASE_GAIN_DIVISOR = 8;

    /** An older interval may be that of a load that has ended. */
    private static final long MAX_ROUNDS_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final long maxDelayNanos;
    private BatchSchedule rounds = new BatchSchedule(0, IDLE_NODE_INTERVAL_NANOS);
    private long lastIdealSendNanos;
    private long idleEndNanos;
    private @Nullable Long nextBatchNanos;
    private long resumeNanos;

    SendPacer(Duration maxDelay, long nowNanos) {
        maxDelayNanos = maxDelay.toNanos();
        idleEndNanos = nowNanos;
        resumeNanos = nowNanos;
    }

    /** Follows the node's interval and phase. A value of 0 requests nothing. */
    void adoptRounds(int intervalMillis, long idealSendNanos) {
        if (intervalMillis > 0 && idealSendNanos != 0) {
            long intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis);
            lastIdealSendNanos = idealSendNanos;
            // A longer interval starts from the old start that is nearest to the ideal.
            long errorNanos = new BatchSchedule(rounds.originNanos(), Math.min(intervalNanos, rounds.intervalNanos()))
                    .computePhase(idealSendNanos);
            rounds = new BatchSchedule(idealSendNanos - errorNanos + errorNanos / PHASE_GAIN_DIVISOR, intervalNanos);
        }
    }

    void copyRounds(SendPacer other) {
        rounds = other.rounds;
        lastIdealSendNanos = other.lastIdealSendNanos;
    }

    /** Returns the wait of a batch that has commands, or 0. One that can grow no further waits only for an overload. */
    long computeWaitNanos(boolean batchComplete, long nowNanos) {
        if (nextBatchNanos == null) {
            long waitNanos = Math.min(maxDelayNanos, rounds.findNextStart(nowNanos) - nowNanos);
            nextBatchNanos = nowNanos
                    + (rounds.intervalNanos() > IDLE_NODE_INTERVAL_NANOS
                                    && nowNanos - lastIdealSendNanos < MAX_ROUNDS_AGE_NANOS
                            ? waitNanos
                            : Math.min(waitNanos, idleEndNanos - nowNanos));
        }
        return Math.max(0, Math.max(resumeNanos - nowNanos, batchComplete ? 0 : nextBatchNanos - nowNanos));
    }

    /** @param hasMore whether commands remain, which then keep their time to leave */
    void recordBatch(int commandCount, boolean hasMore, long nowNanos) {
        idleEndNanos = nowNanos + commandCount * DELAY_PER_COMMAND_NANOS;
        nextBatchNanos = hasMore ? nextBatchNanos : null;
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
