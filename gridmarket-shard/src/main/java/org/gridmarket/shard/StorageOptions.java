package org.gridmarket.shard;

import java.nio.file.Path;
import java.time.Duration;
import org.gridmarket.core.InputBounds;
import org.gridmarket.replication.SystemProperties;
import org.gridmarket.replication.storage.ExternalArchive;
import org.jspecify.annotations.Nullable;

/**
 * How a node keeps its shards' history.
 *
 * @param statementRetention the market time for which statements reach back, even if their events have expired
 * @param archiveDirectory the external archive, or empty for none. It bounds the disk at any retention, and is off only
 *     because it needs storage outside the node; see journal/external-archive.md
 * @param localArchiveBytes how much of each shard's archived files also stays on the node
 */
public record StorageOptions(Duration statementRetention, String archiveDirectory, long localArchiveBytes) {
    private static final String PREFIX = "gridmarket.storage.";

    /** The system properties {@code gridmarket.storage.<name>} override the values named here. */
    public static final StorageOptions DEFAULTS = new StorageOptions(
            Duration.ofDays(readProperty("statementRetentionDays", 62, 36_500)),
            System.getProperty(PREFIX + "archiveDirectory", ""),
            readProperty("localArchiveMebibytes", 4096, Integer.MAX_VALUE) << 20);

    @Nullable
    ExternalArchive findArchive(int shardId) {
        return archiveDirectory.isEmpty()
                ? null
                : new ExternalArchive(Path.of(archiveDirectory, "shard-" + shardId), localArchiveBytes);
    }

    private static long readProperty(String name, long defaultValue, long maximum) {
        String key = PREFIX + name;
        return InputBounds.checkRange(key, SystemProperties.readLong(key, defaultValue), 0, maximum);
    }
}
