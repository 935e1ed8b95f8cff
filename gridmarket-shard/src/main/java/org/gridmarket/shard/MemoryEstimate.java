package org.gridmarket.shard;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.shard.handoff.ShardHandoff;

/**
 * The memory of a replica's markets: the last measurement, plus what the entries have admitted since. A measurement visits every
 * order, so it is rare while memory is ample and little changes. One thread updates it, and any may read it.
 */
final class MemoryEstimate {
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** About 50,000 events. Each new order and each fill is one, also a fill that no command causes. */
    private static final long MAX_UNMEASURED_HISTORY_BYTES = 3_000_000;

    private long measuredBytes;
    private long measurementNanos;
    private long admittedBytesAtMeasurement;
    private long unmeasuredHistoryBytes;
    private long intervalNanos;
    private volatile long bytes;

    MemoryEstimate(long measuredBytes, long admittedBytes, long nowNanos) {
        recordMeasurement(measuredBytes, admittedBytes, nowNanos);
    }

    long getBytes() {
        return bytes;
    }

    /** Accounts for {@code entry}, which has added {@code historyBytes} to the history, and after which the markets have admitted {@code admittedBytes} in all. */
    void recordEntry(LogEntry entry, long historyBytes, long admittedBytes, long nowNanos, LongSupplier measurement) {
        unmeasuredHistoryBytes += historyBytes;
        // admittedBytes counts neither the rows of orders nor the fills beyond their reservations.
        if (entry.getOperationBatchesCount() > 0
                || entry.getMemoryState() != MemoryState.MEMORY_OK
                || unmeasuredHistoryBytes > MAX_UNMEASURED_HISTORY_BYTES) {
            intervalNanos = MIN_INTERVAL_NANOS;
        }
        boolean importsMarkets = entry.getOperationBatchesList().stream()
                .anyMatch(batch -> ShardHandoff.needsTick(batch.getHandoffStep()));
        if (importsMarkets || nowNanos - measurementNanos > intervalNanos) {
            recordMeasurement(measurement.getAsLong(), admittedBytes, nowNanos);
        } else {
            bytes = measuredBytes + admittedBytes - admittedBytesAtMeasurement;
        }
    }

    private void recordMeasurement(long newBytes, long admittedBytes, long nowNanos) {
        measuredBytes = newBytes;
        bytes = newBytes;
        admittedBytesAtMeasurement = admittedBytes;
        measurementNanos = nowNanos;
        unmeasuredHistoryBytes = 0;
        intervalNanos = MAX_INTERVAL_NANOS;
    }
}
