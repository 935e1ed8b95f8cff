package org.gridmarket.replication;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The destination of a snapshot. The log checksums and fsyncs every file after the {@link SnapshotTask} returns. */
public interface SnapshotSink {
    /** Returns an empty directory for the state files. Subdirectories are not allowed. */
    Path getDirectory();

    /** Creates a state file in that directory. The snapshot fails if the disk returns other bytes than the stream received. */
    OutputStream createFile(String name) throws IOException;

    /**
     * Includes the first {@code lengthBytes} of {@code file} by hard link, without copying. Those bytes must already be
     * written and must never change; the file may grow or be deleted. It must be on the file system of the replica's
     * directory, and its name must be unique in the snapshot. A file that this snapshot omits is also dropped from the kept ones.
     *
     * @return how many leading bytes the previous snapshot's checksum covers. The checksum of the others is computed from the disk
     *     during this call, so the caller must verify them afterwards
     */
    long addAppendOnlyFile(Path file, long lengthBytes) throws IOException;

    /** As {@link #addAppendOnlyFile}, for a file that will not grow. It may be replaced by a link to the external archive. Returns whether it is new. */
    boolean addImmutableFile(Path file) throws IOException;

    /**
     * Returns the verified state files of the snapshot at which the archive starts, or null if that is the start of the log. What
     * preceded it has passed the archive retention.
     */
    @Nullable
    Path findBaseDirectory() throws IOException;
}
