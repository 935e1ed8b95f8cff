package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.junit.jupiter.api.Test;

class MemoryEstimateTest {
    private static final long MEASURED_BYTES = 100_000_000;
    private static final LogEntry ORDINARY_ENTRY = LogEntry.getDefaultInstance();

    private final MemoryEstimate estimate = new MemoryEstimate(MEASURED_BYTES, 0, 0);
    private long nowMillis;
    private long admittedBytes;
    private int measurementCount;

    @Test
    void addsAdmittedBytesBetweenRareMeasurements() {
        applyEntries(ORDINARY_ENTRY, 80, 250);

        assertThat(measurementCount).isZero();
        assertThat(estimate.getBytes()).isEqualTo(MEASURED_BYTES + 20 * 80 * 250);

        applyEntries(ORDINARY_ENTRY, 1, 250);

        assertThat(measurementCount).isEqualTo(1);
        assertThat(estimate.getBytes()).isEqualTo(MEASURED_BYTES);
    }

    @Test
    void measuresEverySecondUnderManyCommands() {
        applyEntries(ORDINARY_ENTRY, 33, 5000);

        assertThat(measurementCount).isEqualTo(3);
    }

    @Test
    void measuresEverySecondWhileMemoryIsLow() {
        applyEntries(
                LogEntry.newBuilder().setMemoryState(MemoryState.MEMORY_LOW).build(), 33, 0);

        assertThat(measurementCount).isEqualTo(3);
    }

    @Test
    void measuresWithinASecondOfAnOperation() {
        LogEntry.Builder entry = LogEntry.newBuilder();
        entry.addOperationBatchesBuilder();
        applyEntries(entry.build(), 1, 0);
        applyEntries(ORDINARY_ENTRY, 10, 0);

        assertThat(measurementCount).isEqualTo(1);
    }

    /** The entries are 100 ms apart, and each command admits 20 bytes and has an event of 60. */
    private void applyEntries(LogEntry entry, int entryCount, long commandsPerEntry) {
        for (int index = 0; index < entryCount; index++) {
            nowMillis += 100;
            admittedBytes += 20 * commandsPerEntry;
            estimate.recordEntry(
                    entry, 60 * commandsPerEntry, admittedBytes, TimeUnit.MILLISECONDS.toNanos(nowMillis), () -> {
                        measurementCount++;
                        return MEASURED_BYTES;
                    });
        }
    }
}
