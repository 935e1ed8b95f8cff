package org.gridmarket.replication;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Settings for the replicas of one node.
 *
 * @param electionTimeout how long a follower waits without a message from the leader before it starts an election
 * @param snapshotLogBytes a snapshot is taken after about this many bytes of entries, or four times as many on a leader
 * @param snapshotEntryCount a snapshot is also taken after about this many entries
 * @param archiveRetention the minimum uptime for which compacted entries remain available for replay
 * @param scrubBytesPerSecond the rate at which each replica verifies its retained files
 * @param maxCatchUpReplay a starting replica copies a peer's snapshot only if its entries would take more CPU time than this
 * @param maxLeaderLag a leader transfers its leadership to a follower that applies entries this much earlier
 */
public record ReplicationOptions(
        Duration electionTimeout,
        long snapshotLogBytes,
        long snapshotEntryCount,
        Duration archiveRetention,
        long scrubBytesPerSecond,
        Duration maxCatchUpReplay,
        Duration maxLeaderLag) {
    /** The system properties {@code gridmarket.replication.<name>} override the values named here. */
    public static final ReplicationOptions DEFAULTS = new ReplicationOptions(
            Duration.ofMillis(readProperty("electionTimeoutMillis", 700)),
            readProperty("snapshotLogBytes", 128L << 20),
            readProperty("snapshotEntryCount", 50_000),
            Duration.ofSeconds(readProperty(
                    "archiveRetentionSeconds", TimeUnit.DAYS.toSeconds(readProperty("archiveRetentionDays", 7)))),
            readProperty("scrubBytesPerSecond", 8 << 20),
            Duration.ofMillis(readProperty("maxCatchUpReplayMillis", 2000)),
            Duration.ofMillis(readProperty("maxLeaderLagMillis", 400)));

    public ReplicationOptions {
        requirePositive("electionTimeout", electionTimeout.toMillis());
        requirePositive("snapshotLogBytes", snapshotLogBytes);
        requirePositive("snapshotEntryCount", snapshotEntryCount);
        requirePositive("archiveRetention", archiveRetention.toMillis());
        requirePositive("scrubBytesPerSecond", scrubBytesPerSecond);
        requirePositive("maxLeaderLag", maxLeaderLag.toMillis());
    }

    public ReplicationOptions withElectionTimeout(Duration timeout) {
        return new ReplicationOptions(
                timeout,
                snapshotLogBytes,
                snapshotEntryCount,
                archiveRetention,
                scrubBytesPerSecond,
                maxCatchUpReplay,
                maxLeaderLag);
    }

    public ReplicationOptions withSnapshotThresholds(long logBytes, long entryCount) {
        return new ReplicationOptions(
                electionTimeout,
                logBytes,
                entryCount,
                archiveRetention,
                scrubBytesPerSecond,
                maxCatchUpReplay,
                maxLeaderLag);
    }

    public ReplicationOptions withArchiveRetention(Duration retention) {
        return new ReplicationOptions(
                electionTimeout,
                snapshotLogBytes,
                snapshotEntryCount,
                retention,
                scrubBytesPerSecond,
                maxCatchUpReplay,
                maxLeaderLag);
    }

    public ReplicationOptions withMaxCatchUpReplay(Duration replay) {
        return new ReplicationOptions(
                electionTimeout,
                snapshotLogBytes,
                snapshotEntryCount,
                archiveRetention,
                scrubBytesPerSecond,
                replay,
                maxLeaderLag);
    }

    private static long readProperty(String name, long defaultValue) {
        return SystemProperties.readLong("gridmarket.replication." + name, defaultValue);
    }

    private static void requirePositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException(name + " must be positive, but is " + value);
        }
    }
}
