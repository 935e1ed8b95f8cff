package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
    private final ArchiveMarker marker;
    private boolean stopped;

    /** Whether the last call of {@link #archiveFiles} succeeded, so that the links need no check. */
    private boolean areLinksVerified;

    public SnapshotArchiver(SnapshotStore store, ExternalArchive archive, Path replicaDirectory) {
        this.store = store;
        this.archive = archive;
        marker = new ArchiveMarker(replicaDirectory, archive);
    }

    /** Throws if the archive is unusable, or lacks a file that only it should have. */
    public void archiveFiles() throws IOException {
        StoredSnapshot snapshot = store.pinLatest();
        if (snapshot == null) {
            return;
        }
        boolean mustVerifyLinks = !areLinksVerified;
        areLinksVerified = false;
        try {
            marker.identifyArchive(snapshot);
            storeFiles(snapshot);
            if (mustVerifyLinks) {
                verifyLinks(snapshot);
            }
            areLinksVerified = true;
        } finally {
            store.unpinSnapshot(snapshot);
        }
    }

    private void storeFiles(StoredSnapshot snapshot) throws IOException {
        List<SnapshotFile> files = snapshot.listImmutableFiles().stream()
                .filter(file -> !snapshot.isExternal(file))
                .toList();
        Set<SnapshotFile> excessFiles = archive.selectExcessFiles(files);
        copiedFiles.retainAll(snapshot.listSharedPaths());
        for (SnapshotFile file : files) {
            Path path = snapshot.getPath(file);
            boolean isExcess = excessFiles.contains(file);
            // A copy is verified again before the local file goes, which can be days later.
            if (isExcess || !copiedFiles.contains(path)) {
                archive.storeFile(path, file);
                marker.requireCopy(archive.getPath(path));
                copiedFiles.add(path);
            }
            if (isExcess) {
                releaseFile(snapshot, path);
            }
        }
    }

    private static void verifyLinks(StoredSnapshot snapshot) throws IOException {
        List<Path> danglingLinks = snapshot.listSharedPaths().stream()
                .filter(Files::isSymbolicLink)
                .filter(link -> !Files.exists(link))
                .sorted()
                .toList();
        if (!danglingLinks.isEmpty()) {
            throw new IOException("the archive lacks " + danglingLinks.size() + " linked files, such as "
                    + Files.readSymbolicLink(danglingLinks.get(0)));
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
}
