package org.gridmarket.replication;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a Raft group. All methods are thread-safe, and only {@link #close} blocks. Futures fail with {@link
 * ReplicationException} and complete on internal threads, which their callbacks must not block.
 *
 * @param <C> the context that a proposer attaches to an entry
 */
public interface ReplicatedLog<C> extends AutoCloseable {
    int MAX_ENTRY_BYTES = 16 << 20;

    /**
     * Proposes an entry. Entries from one thread keep their order. {@code context} comes back exactly once: in {@link
     * StateMachine#apply} or in {@link StateMachine#onAppendFailed}.
     *
     * @param data 1 to {@link #MAX_ENTRY_BYTES} remaining bytes, which are not copied and must never change
     * @param expectedTerm the term from {@link StateMachine#onLeaderStart}; in any other term the append fails
     */
    void append(ByteBuffer data, long expectedTerm, C context);

    /**
     * Completes, with a log index, when this replica has applied every entry that was committed before the call. Works
     * on followers too, and costs one round trip to a majority. The caller must still keep its read from overlapping
     * a later {@link StateMachine#apply} or {@link StateMachine#restore}.
     */
    CompletableFuture<Long> requestReadBarrier();

    /** Returns the node that this replica believes to be the leader. */
    @Nullable
    String getLeaderHint();

    /** Returns whether this replica still leads, although its followers have been silent for long enough to elect another. */
    boolean isCutOffLeader();

    ReplicaStatus getStatus();

    Backlog getBacklog();

    /** Returns why the last use of the external archive failed, or an empty string. */
    String getArchiveProblem();

    /**
     * Returns whether this leader has applied much more than any of its followers. It should then postpone its appends, or a
     * failover would wait for a growing backlog. That leaves it at least 30% of a core.
     */
    boolean isTooFarAhead();

    /** Returns whether {@link #isTooFarAhead} holds or soon will. The leader should then append only its periodic entries. */
    boolean isNearBacklogLimit();

    /** Returns whether this replica has won the present term, even if it has not applied the earlier entries yet. */
    boolean isElected();

    /** Returns whether this node was recently too slow to lead a group. It should then get no leadership that another node can keep. */
    boolean isInLeadershipBackoff();

    /**
     * Returns whether this replica is under two minutes old, and its node has no idle time. The node is then still compiling, and as
     * a leader it would make clients wait for seconds.
     */
    boolean isWarmingUp();

    /** On the leader, starts a leadership transfer. Completion means that the transfer began, not that it succeeded. */
    CompletableFuture<Void> transferLeadership(String nodeId);

    /**
     * On the leader, changes the membership by joint consensus. Each new member must already have opened the log on an
     * empty directory. Completes when they have caught up and the new membership is committed.
     */
    CompletableFuture<Void> changeMembers(Set<String> nodeIds);

    /** Takes a snapshot now, in addition to those that {@link ReplicationOptions} triggers. */
    CompletableFuture<Void> takeSnapshot();

    /** Protects the files of the latest snapshot from deletion until the result is closed. */
    CompletableFuture<SnapshotExport> exportSnapshot();

    /**
     * Operator override: stops waiting for the peers that have not answered the rejoin probe. Acknowledged entries can
     * be lost if this replica's disk is old or empty and the only other copy is on such a peer.
     */
    void overrideRejoinGate();

    /**
     * Reports that the state machine's state or files are damaged. The replica stops, sets its data aside once its peers
     * can replace it, and recovers from them.
     */
    default void reportCorruption(String reason) {
        reportCorruption(reason, null);
    }

    /** As {@link #reportCorruption(String)}. With a {@code readFailure}, the replica runs on while a peer is absent, and otherwise loads its data again unless its peers replace it soon. */
    void reportCorruption(String reason, @Nullable Throwable readFailure);

    /** Returns for how long each restart of the replica has soon failed again. It is zero for the first five failures. */
    Duration getFailureDuration();

    /** Restarts the replica with its data, so that the state machine is restored and applies the log again. That needs only one peer. */
    void restoreState(String reason);

    /** Stops the replica and waits for its threads. Must not be called from a {@link StateMachine} callback. */
    @Override
    void close();
}
