package org.gridmarket.server.grpc;

import java.util.concurrent.TimeUnit;
import org.gridmarket.server.grpc.TradeChannel.ResponseKind;
import org.gridmarket.shard.BatchOutcome;
import org.jspecify.annotations.Nullable;

/**
 * The unsent answer to a batch.
 *
 * @param outcome null if the batch was not admitted
 * @param waitNanos the time from the batch's arrival to its outcome
 */
record Reply(long batchId, long idealSendNanos, @Nullable BatchOutcome outcome, long waitNanos) {
    private static final int OBJECT_BYTES = 256;

    /** Above a commit between distant sites. */
    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    ResponseKind getKind() {
        return outcome == null || waitNanos > LATE_NANOS ? ResponseKind.LATE_ANSWER : ResponseKind.ANSWER;
    }

    /** Estimates the memory that the reply holds. Its decisions stay in the history until they are sent. */
    long estimateBytes() {
        return OBJECT_BYTES * (1L + (outcome == null ? 0 : outcome.commandCount() - outcome.getDecidedCount()));
    }
}
