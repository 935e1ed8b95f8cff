package org.gridmarket.replication;

import java.io.IOException;

/** Writes a captured state. Runs exactly once, on a background thread, while later entries are being applied. */
@FunctionalInterface
public interface SnapshotTask {
    void writeTo(SnapshotSink sink) throws IOException;
}
