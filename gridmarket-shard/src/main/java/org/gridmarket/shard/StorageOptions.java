package org.gridmarket.shard;

import java.time.Duration;
import org.gridmarket.core.Limits;
import org.gridmarket.replication.SystemProperties;

/**
 * How a node keeps its shards' history.
 *
 * @param statementRetention the market time for which statements reach back, even if their events have expired
 */
public record StorageOptions(Duration statementRetention) {
    /** The system properties {@code gridmarket.storage.<name>} override the values named here. */
    public static final StorageOptions DEFAULTS =
            new StorageOptions(Duration.ofDays(readProperty("statementRetentionDays", 62, 36_500)));

    private static long readProperty(String name, long defaultValue, long maximum) {
        String key = "gridmarket.storage." + name;
        return Limits.checkRange(key, SystemProperties.readLong(key, defaultValue), 0, maximum);
    }
}
