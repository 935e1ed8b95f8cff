package org.gridmarket.replication;

import java.time.Duration;

/**
 * Settings for the replicas of one node.
 *
 * @param electionTimeout how long a follower waits without a message from the leader before it starts an election
 * @param snapshotLogBytes a snapshot is taken after about this many bytes of entries
 * @param snapshotEntryCount a snapshot is also taken after about this many entries
 * @param archiveRetention the minimum wall-clock time for which compacted entries remain available for replay
 */
public record ReplicationOptions(
        Duration electionTimeout, long snapshotLogBytes, long snapshotEntryCount, Duration archiveRetention) {
    public static final ReplicationOptions DEFAULTS =
            new ReplicationOptions(Duration.ofSeconds(1), 128L << 20, 50_000, Duration.ofDays(7));

    public ReplicationOptions {
        requirePositive("electionTimeout", electionTimeout.toMillis());
        requirePositive("snapshotLogBytes", snapshotLogBytes);
        requirePositive("snapshotEntryCount", snapshotEntryCount);
        requirePositive("archiveRetention", archiveRetention.toMillis());
    }

    public ReplicationOptions withElectionTimeout(Duration timeout) {
        return new ReplicationOptions(timeout, snapshotLogBytes, snapshotEntryCount, archiveRetention);
    }

    public ReplicationOptions withSnapshotThresholds(long logBytes, long entryCount) {
        return new ReplicationOptions(electionTimeout, logBytes, entryCount, archiveRetention);
    }

    public ReplicationOptions withArchiveRetention(Duration retention) {
        return new ReplicationOptions(electionTimeout, snapshotLogBytes, snapshotEntryCount, retention);
    }

    private static void requirePositive(String name, long value) {
        if (value <= 0) {
            throw new IllegalArgumentException(name + " must be positive, but is " + value);
        }
    }
}
