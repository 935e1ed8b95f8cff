package org.gridmarket.replication;

import java.io.IOException;

/** Writes a captured state. Runs exactly once, on a background thread, while later entries are being applied. */
@FunctionalInterface
public interface SnapshotTask {
    /** Precedes {@link #writeTo}, at normal thread priority. It is for short work that later entries may wait for. */
    default void prepareState() {}

    void writeTo(SnapshotSink sink) throws IOException;

    /** Returns how many parts of the state later entries have had to copy so far. Called on the apply thread. */
    default long getCopyOnWriteCount() {
        return 0;
    }
}
