package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.protocol.control.DiskState;
import org.gridmarket.protocol.control.MemoryState;
import org.junit.jupiter.api.Test;

class DiskMonitorTest {
    private final DiskMonitor monitor = new DiskMonitor("a", () -> new DiskSpace(100L << 30, 100L << 30));

    @Test
    void oneFullDiskStopsNothingBeforeItsReplacementHasReported() {
        monitor.recordState("b", DiskState.DISK_OK, MemoryState.MEMORY_OK);
        monitor.recordState("c", DiskState.DISK_LOW, MemoryState.MEMORY_OK);

        assertThat(monitor.getQuorumState(List.of("a", "b", "d", "c"))).isEqualTo(DiskState.DISK_OK);
    }

    @Test
    void oneFullDiskCountsWhileAPeerIsDown() {
        monitor.recordState("c", DiskState.DISK_LOW, MemoryState.MEMORY_OK);

        assertThat(monitor.getQuorumState(List.of("a", "b", "d", "c"))).isEqualTo(DiskState.DISK_LOW);
    }
}
