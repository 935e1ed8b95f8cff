package org.gridmarket.replication;

import java.io.IOException;
import java.nio.file.Path;

/** A stored snapshot. */
public interface SnapshotSource {
    /** Returns the index of the last entry that the snapshot includes. */
    long getIndex();

    /** Returns the read-only directory with the files that were written to {@link SnapshotSink#getDirectory}. */
    Path getDirectory();

    /**
     * Makes {@code directory} hold exactly the snapshot's append-only files, at their recorded lengths and ready for
     * appending. Everything else in it is deleted, so the caller must close its files first.
     */
    void restoreAppendOnlyFiles(Path directory) throws IOException;
}
