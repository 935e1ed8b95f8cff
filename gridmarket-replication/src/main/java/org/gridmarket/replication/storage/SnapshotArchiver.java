package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gridmarket.replication.proto.SnapshotFile;

/**
 * Copies a replica's immutable files to its {@link ExternalArchive}, and replaces the oldest by symbolic links. Loading and
 * committing a snapshot follow no such link, so a replica runs without the archive. One thread uses it.
 */
public final class SnapshotArchiver {
    private final SnapshotStore store;
    private final ExternalArchive archive;
    private final Set<Path> copiedFiles = new HashSet<>();
    private boolean stopped;

    public SnapshotArchiver(SnapshotStore store, ExternalArchive archive) {
        this.store = store;
        this.archive = archive;
    }

    public void archiveFiles() throws IOException {
        StoredSnapshot snapshot = store.pinLatest();
        if (snapshot == null) {
            return;
        }
        try {
            List<SnapshotFile> files = listLocalFiles(snapshot);
            long localBytes =
                    files.stream().mapToLong(SnapshotFile::getLengthBytes).sum();
            copiedFiles.retainAll(snapshot.listSharedPaths());
            for (SnapshotFile file : files) {
                Path path = snapshot.getPath(file);
                boolean isExcess = localBytes > archive.localBytes();
                // A copy is verified again before the local file goes, which can be days later.
                if (isExcess || !copiedFiles.contains(path)) {
                    archive.storeFile(path, file);
                    copiedFiles.add(path);
                }
                if (isExcess) {
                    releaseFile(snapshot, path);
                    localBytes -= file.getLengthBytes();
                }
            }
        } finally {
            store.unpinSnapshot(snapshot);
        }
    }

    /** Prevents further changes to the replica's directory, without waiting for the archive. Any thread may call it. */
    public synchronized void stop() {
        stopped = true;
    }

    private synchronized void releaseFile(StoredSnapshot snapshot, Path path) throws IOException {
        if (!stopped) {
            ExternalArchive.replaceByLink(
                    path, archive.getPath(path), snapshot.directory().resolveSibling("link"));
        }
    }

    /** Returns each immutable file that is not yet a link once, oldest first. */
    private static List<SnapshotFile> listLocalFiles(StoredSnapshot snapshot) {
        return snapshot.manifest().getFilesList().stream()
                .filter(file -> file.getKind() == SnapshotFile.Kind.ARCHIVE
                        || (file.getImmutableSinceIndex() > 0
                                && file.getSnapshotIndex()
                                        == snapshot.manifest().getIndex()))
                .filter(file -> !Files.isSymbolicLink(snapshot.getPath(file)))
                .sorted(Comparator.comparingLong(file ->
                        file.getImmutableSinceIndex() > 0 ? file.getImmutableSinceIndex() : file.getSnapshotIndex()))
                .toList();
    }
}
