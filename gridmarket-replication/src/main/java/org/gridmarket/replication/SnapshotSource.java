package org.gridmarket.replication;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A stored snapshot. */
public interface SnapshotSource {
    /** Returns the index of the last entry that the snapshot includes. */
    long getIndex();

    /** Returns the read-only directory with the files that were written to {@link SnapshotSink#getDirectory}. */
    Path getDirectory();

    /** Returns whether an older state is kept, after which all entries have {@code rulesVersion}. */
    boolean hasOlderState(int rulesVersion);

    /** Returns the kept state before this one. Null is the state before entry 1. */
    @Nullable
    SnapshotSource openOlderState() throws IOException;

    /** Visits the entries from {@code firstIndex}, which must follow a kept state, up to this snapshot. */
    void forEachArchivedEntry(long firstIndex, CommittedLog.EntryVisitor visitor) throws IOException;

    /**
     * Makes {@code directory} hold exactly the snapshot's append-only files, at their recorded lengths and ready for
     * appending. Everything else in it is deleted, so the caller must close its files first.
     */
    void restoreAppendOnlyFiles(Path directory) throws IOException;
}
