package org.gridmarket.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of itself and its group.
 *
 * @param members the newest membership in this replica's log, sorted; during a change, the union of old and new
 * @param unresponsiveMembers on a leader, the followers that do not respond; while probing, the peers yet to report
 * @param appliedIndex the last applied entry, including those of elections, which the state machine does not see
 * @param hasDeferredEntries whether the replica is a standby that has left committed entries in its log
 * @param waitingFor what keeps the replica from serving, for an operator; empty if nothing does
 */
public record ReplicaStatus(
        String groupId,
        State state,
        long term,
        @Nullable String leaderId,
        List<String> members,
        List<String> unresponsiveMembers,
        long lastLogIndex,
        long appliedIndex,
        long snapshotIndex,
        boolean hasDeferredEntries,
        String waitingFor) {

    /** The life cycle of a replica. */
    public enum State {
        /** Loading its data, or waiting for its peers to report their terms and last entries. */
        PROBING,
        /** Accepting entries, but still behind the best log that a peer reported. */
        CATCHING_UP,
        FOLLOWER,
        LEADER,
        /** Stopped by a storage or state machine error. It restarts by itself. */
        FAILED,
        CLOSED
    }
}
