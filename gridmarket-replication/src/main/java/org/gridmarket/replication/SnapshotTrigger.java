package org.gridmarket.replication;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Decides when enough entries were applied for a snapshot. Used on the apply thread, except where stated. */
final class SnapshotTrigger {
    /** Varies each threshold, so that the replicas of a group do not all write snapshots at the same moment. */
    private static final double JITTER = 0.25;

    /** A restart applies the entries after the snapshot again, and their size and count do not tell how long that takes. */
    private static final long REPLAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Bounds the cost of a large state's snapshots, at the price of a longer replay. */
    static final int MIN_REPLAY_TO_SNAPSHOT_RATIO = 10;

    private static final int LEADER_BYTES_FACTOR = 4;

    /** A minute of replay, which is needed only if no follower's snapshot is available. */
    private static final int LEADER_REPLAY_FACTOR = 12;
    /** A transfer writes, copies and loads the state. */
    private static final int TRANSFER_TO_SNAPSHOT_RATIO = 3;

    private static final int OVERDUE_FACTOR = 16;

    private final ReplicationOptions options;
    private double jitterFactor;
    private long byteCount;
    private long entryCount;
    private long applyNanos;
    private volatile long snapshotNanos;
    private long meanEntryNanos;
    /** What the entries that copied state have taken beyond the mean before the last capture. */
    private volatile long excessNanos;

    SnapshotTrigger(ReplicationOptions options) {
        this.options = options;
        resetThresholds();
    }

    void resetThresholds() {
        jitterFactor = ThreadLocalRandom.current().nextDouble(1 - JITTER, 1 + JITTER);
        meanEntryNanos = applyNanos / Math.max(1, entryCount);
        excessNanos = 0;
        byteCount = 0;
        entryCount = 0;
        applyNanos = 0;
    }

    /** Returns whether the log is too long for a snapshot to be postponed. */
    boolean isOverdue() {
        return byteCount / OVERDUE_FACTOR >= options.snapshotLogBytes()
                || entryCount / OVERDUE_FACTOR >= options.snapshotEntryCount();
    }

    void recordEntry(int sizeBytes, long cpuNanos) {
        byteCount += sizeBytes;
        entryCount++;
        applyNanos += cpuNanos;
    }

    /** Records that an entry, which took {@code cpuNanos}, has copied state for the snapshot in progress. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the apply thread writes excessNanos.
    void recordCopyOnWrite(long cpuNanos) {
        excessNanos += cpuNanos - meanEntryNanos;
    }

    /** Records the CPU time for writing or loading the state. Any thread may call it. */
    void recordSnapshot(long cpuNanos) {
        // The usual cost of entries must not count, or a snapshot that was short of CPU would postpone the next one.
        snapshotNanos = cpuNanos + Math.max(0, excessNanos);
    }

    /** Estimates the time for which a peer would wait for this replica's state. Any thread may call it. */
    long estimateTransferNanos() {
        return Math.max(options.maxCatchUpReplay().toNanos(), TRANSFER_TO_SNAPSHOT_RATIO * snapshotNanos);
    }

    /** A leader's snapshot stalls its clients, so a leader accepts a longer replay. */
    boolean isDue(boolean leading) {
        long replayNanos = Math.max(
                REPLAY_NANOS * (leading ? LEADER_REPLAY_FACTOR : 1), MIN_REPLAY_TO_SNAPSHOT_RATIO * snapshotNanos);
        return byteCount >= jitterFactor * options.snapshotLogBytes() * (leading ? LEADER_BYTES_FACTOR : 1)
                || entryCount >= jitterFactor * options.snapshotEntryCount()
                || applyNanos >= jitterFactor * replayNanos;
    }
}
