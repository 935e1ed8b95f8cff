package org.gridmarket.replication;

import java.io.IOException;

/** Writes a captured state. Runs exactly once, on a background thread, while later entries are being applied. */
@FunctionalInterface
public interface SnapshotTask {
    void writeTo(SnapshotSink sink) throws IOException;

    /** Returns how many parts of the state later entries have had to copy so far. Called on the apply thread. */
    default long getCopyOnWriteCount() {
        return 0;
    }
}
