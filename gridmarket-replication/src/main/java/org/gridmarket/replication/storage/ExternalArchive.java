package org.gridmarket.replication.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.replication.proto.SnapshotFile;

/**
 * A directory outside the replicas' disks for the immutable files of one group. Files are named by their content, so
 * replicas may share it. Nothing is deleted from it.
 *
 * @param directory is created with the first {@link ArchiveMarker}, but its parent is not
 * @param localBytes how much of its newest immutable files a replica also keeps on its own disk
 */
public record ExternalArchive(Path directory, long localBytes) {
    Path getPath(Path localFile) {
        return directory.toAbsolutePath().resolve(localFile.getFileName());
    }

    /** Returns the oldest of {@code files}, which are in order of age, without which the others fit {@link #localBytes}. */
    Set<SnapshotFile> selectExcessFiles(List<SnapshotFile> files) {
        long remainingBytes =
                files.stream().mapToLong(SnapshotFile::getLengthBytes).sum();
        int count = 0;
        while (remainingBytes > localBytes) {
            remainingBytes -= files.get(count++).getLengthBytes();
        }
        return Set.copyOf(files.subList(0, count));
    }

    /** Returns whether the archive's copy of {@code localFile} is readable and matches {@code expected}. */
    boolean hasIntactCopy(Path localFile, SnapshotFile expected) {
        try {
            return StoredSnapshot.hasContent(getPath(localFile), expected);
        } catch (IOException unreadable) {
            return false;
        }
    }

    /** Returns once the archive has a durable and verified copy of {@code localFile}. */
    void storeFile(Path localFile, SnapshotFile expected) throws IOException {
        if (StoredSnapshot.hasContent(getPath(localFile), expected)) {
            return;
        }
        Path partialFile = directory.resolve("partial-" + UUID.randomUUID());
        try {
            try (OutputStream output = DirectFiles.createFile(partialFile)) {
                Files.copy(localFile, output);
            }
            if (!StoredSnapshot.hasContent(partialFile, expected)) {
                throw new IOException(localFile + ": checksum mismatch after the copy to " + directory);
            }
            DurableFiles.moveAtomically(partialFile, getPath(localFile));
        } finally {
            Files.deleteIfExists(partialFile);
        }
    }

    /** Atomically replaces or creates {@code file} as a symbolic link, by way of {@code temporaryFile}. */
    static void replaceByLink(Path file, Path target, Path temporaryFile) throws IOException {
        Files.deleteIfExists(temporaryFile);
        DurableFiles.moveAtomically(Files.createSymbolicLink(temporaryFile, target), file);
    }
}
