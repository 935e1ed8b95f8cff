package org.gridmarket.server.grpc;

import org.gridmarket.shard.BatchOutcome;
import org.jspecify.annotations.Nullable;

/** The unsent answer to a batch. {@code outcome} is null if the batch was not admitted. */
record Reply(long batchId, long idealSendNanos, @Nullable BatchOutcome outcome) {
    private static final int OBJECT_BYTES = 256;

    /** Estimates the memory that the reply holds. Its decisions stay in the history until they are sent. */
    long estimateBytes() {
        return OBJECT_BYTES * (1L + (outcome == null ? 0 : outcome.commandCount() - outcome.getDecidedCount()));
    }
}
