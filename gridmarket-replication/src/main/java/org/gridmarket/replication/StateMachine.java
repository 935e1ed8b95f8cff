package org.gridmarket.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.gridmarket.replication.storage.ExternalArchive;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic consumer of a {@link ReplicatedLog}.
 *
 * <p>Except where stated, calls never overlap and each happens-before the next, although the thread can
 * change. An exception stops the replica, which restarts later with {@link #restore}.
 *
 * @param <C> the context that a proposer attaches to an entry
 */
public interface StateMachine<C> {
    /**
     * Replaces the whole state. Called before the first entry, when the leader installs a snapshot, and when the replica
     * restarts after a failure. The entries after the snapshot follow, even if they were applied before.
     *
     * @param snapshot null for the state before entry 1, in which case existing append-only files must be discarded
     */
    void restore(@Nullable SnapshotSource snapshot) throws IOException;

    /**
     * Applies a committed entry. Indexes have gaps, because Raft's own entries are not delivered.
     *
     * @param data the entry, which may be retained but whose bytes must not be modified
     * @param context the proposer's context; null on other replicas, after a restart, or if the append was reported failed
     */
    void apply(long index, long term, ByteBuffer data, @Nullable C context) throws IOException;

    /**
     * Returns whether a follower should apply entries only a few times a second. Long runs find code and data in the
     * processor's cache, but leave the follower's state older. Such a follower also waits for its node's leaders.
     */
    default boolean prefersBatchedApply() {
        return false;
    }

    /** Returns the one member that may {@linkplain #getMaxDeferredEntries defer entries}, or null. Called on any thread. */
    default @Nullable String getStandbyNodeId() {
        return null;
    }

    /**
     * Returns how many entries this replica may now leave unapplied, while both its peers execute. Called on any thread.
     *
     * @param needsRestore whether it has stored a snapshot that is newer than its state
     */
    default long getMaxDeferredEntries(boolean needsRestore) {
        return 0;
    }

    /**
     * Returns the count of deferred entries beyond which a standby stores the other follower's snapshot, so that a {@link #restore}
     * precedes its next entry. The default leaves a quarter of {@code maxDeferredEntries} for those that arrive during the copy.
     */
    default long getCopyThreshold(long maxDeferredEntries) {
        return maxDeferredEntries - maxDeferredEntries / 4;
    }

    /** Returns the CPU time of deferred entries beyond which a standby stores a snapshot, however few they are. */
    default Duration getMaxDeferredReplay() {
        return Duration.ofSeconds(15);
    }

    /**
     * Returns the rate at which a deferring standby downloads a snapshot. The default takes about 4% of each core on both nodes. At full
     * speed their event loops take a fifth of a core from the leaders; see journal/background-work.md.
     */
    default long getDeferredCopyBytesPerSecond() {
        return (24L << 20) * Runtime.getRuntime().availableProcessors();
    }

    /** Names the meaning of entries. Those of another version are neither replayed nor sent to a follower. */
    default int getRulesVersion() {
        return 0;
    }

    /** Returns where older log entries and immutable files go, or null to keep them all on the replica's disk. */
    default @Nullable ExternalArchive getExternalArchive() {
        return null;
    }

    /** Returns whether the state may be wrong. It is then neither saved nor offered to a peer. Called on any thread. */
    default boolean isDisputed() {
        return false;
    }

    /** Returns the time in which a fault in the state shows. A state of at least this age is kept, and at most twice as old. */
    default Duration getVerificationPeriod() {
        return ChronoUnit.FOREVER.getDuration();
    }

    /** Returns whether a snapshot may be written now. A request for one fails otherwise. */
    default boolean allowsSnapshot() {
        return true;
    }

    /** Captures the state after the last applied entry. Must be quick: slow work belongs in the returned task. */
    SnapshotTask captureSnapshot() throws IOException;

    /** This replica leads {@code term}, and has applied all earlier terms. A failed transfer repeats the same term. */
    void onLeaderStart(long term);

    /** Follows each {@link #onLeaderStart} once, also when the replica fails or closes. */
    void onLeaderStop();

    /**
     * This replica will never lead {@code term} again. Unlike {@link #onLeaderStop}, which still follows, it does not wait
     * for the entries before it, so a slow replica can redirect its clients. Called on any thread, any number of times.
     */
    default void onTermEnd(long term) {}

    /**
     * An append will not come back with its context. The entry may still commit under another leader. Called on any
     * thread, including the one inside {@link ReplicatedLog#append}.
     */
    void onAppendFailed(C context, ReplicationException cause);
}
