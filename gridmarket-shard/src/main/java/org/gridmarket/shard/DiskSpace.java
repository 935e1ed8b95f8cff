package org.gridmarket.shard;

import java.io.File;
import java.nio.file.Path;
import org.gridmarket.protocol.control.DiskState;

/** The file system that holds a node's replicas. */
public record DiskSpace(long freeBytes, long totalBytes) {
    /** Room for the snapshots of three large shards, and for hours of cancels and ticks. */
    private static final long MAX_RESERVE_BYTES = 2L << 30;

    /** A failed measurement gives zeros, which count as {@code DISK_OK}. */
    public static DiskSpace measure(Path directory) {
        File file = directory.toFile();
        return new DiskSpace(file.getUsableSpace(), file.getTotalSpace());
    }

    public DiskState getState() {
        long reserveBytes = Math.min(MAX_RESERVE_BYTES, totalBytes / 5);
        if (freeBytes >= reserveBytes) {
            return DiskState.DISK_OK;
        }
        return freeBytes >= reserveBytes / 2 ? DiskState.DISK_LOW : DiskState.DISK_CRITICAL;
    }
}
