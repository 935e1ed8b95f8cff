package org.gridmarket.replication;

import org.gridmarket.replication.storage.LogPosition;

/**
 * Entries whose results a follower has stored instead of applying them.
 *
 * @param position the last of the entries
 * @param leaderCpuNanos what they took on the leader, and would take in a replay
 */
public record StoredResults(LogPosition position, int entryCount, long entryBytes, long leaderCpuNanos) {
    /** The next entry's results have not arrived yet. */
    public static final StoredResults PENDING = new StoredResults(LogPosition.EMPTY, 0, 0, 0);
}
