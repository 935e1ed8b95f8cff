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

    /** The rows of that many new orders take about 15 MB. */
    private static final long MAX_UNMEASURED_COMMANDS = 50_000;

    private long measuredBytes;
    private long measurementNanos;
    private long admittedBytesAtMeasurement;
    private long unmeasuredCommandCount;
    private long intervalNanos;
    private volatile long bytes;

    MemoryEstimate(long measuredBytes, long admittedBytes, long nowNanos) {
        recordMeasurement(measuredBytes, admittedBytes, nowNanos);
    }

    long getBytes() {
        return bytes;
    }

    /** Accounts for {@code entry}, after which the markets have admitted {@code admittedBytes} in all. */
    void recordEntry(LogEntry entry, long commandCount, long admittedBytes, long nowNanos, LongSupplier measurement) {
        unmeasuredCommandCount += commandCount;
        // admittedBytes counts neither the devices and markets of operations nor the rows of orders.
        if (entry.getOperationBatchesCount() > 0
                || entry.getMemoryState() != MemoryState.MEMORY_OK
                || unmeasuredCommandCount > MAX_UNMEASURED_COMMANDS) {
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
        unmeasuredCommandCount = 0;
        intervalNanos = MAX_INTERVAL_NANOS;
    }
}
