package org.gridmarket.replication;

import java.util.concurrent.ThreadLocalRandom;

/** Decides when enough entries were applied for a snapshot. Used on the apply thread only. */
final class SnapshotTrigger {
    /** Varies each threshold, so that the replicas of a group do not all write snapshots at the same moment. */
    private static final double JITTER = 0.25;

    private final ReplicationOptions options;
    private long remainingBytes;
    private long remainingEntryCount;

    SnapshotTrigger(ReplicationOptions options) {
        this.options = options;
        resetThresholds();
    }

    void resetThresholds() {
        double factor = ThreadLocalRandom.current().nextDouble(1 - JITTER, 1 + JITTER);
        remainingBytes = (long) (factor * options.snapshotLogBytes());
        remainingEntryCount = (long) (factor * options.snapshotEntryCount());
    }

    void recordEntry(int sizeBytes) {
        remainingBytes -= sizeBytes;
        remainingEntryCount--;
    }

    boolean isDue() {
        return remainingBytes <= 0 || remainingEntryCount <= 0;
    }
}
