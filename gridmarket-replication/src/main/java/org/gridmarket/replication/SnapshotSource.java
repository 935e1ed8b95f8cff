package org.gridmarket.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A stored snapshot. */
public interface SnapshotSource {
    /** Returns the index of the last entry that the snapshot includes. */
    long getIndex();

    /** Returns the read-only directory with the files that were written to {@link SnapshotSink#getDirectory}. */
    Path getDirectory();

    /**
     * Returns the latest kept state that is at least {@code minAge} of uptime older than this one, or else the oldest from which the entries
     * of {@code rulesVersion} start. Null is the state before entry 1.
     */
    @Nullable
    SnapshotSource openOlderState(Duration minAge, int rulesVersion) throws IOException;

    /** Visits the entries from {@code firstIndex}, which must follow a kept state, up to this snapshot. */
    void forEachArchivedEntry(long firstIndex, CommittedLog.EntryVisitor visitor) throws IOException;

    /**
     * Makes {@code directory} hold exactly the snapshot's append-only files, at their recorded lengths and ready for
     * appending. Everything else in it is deleted, so the caller must close its files first.
     */
    void restoreAppendOnlyFiles(Path directory) throws IOException;
}
