package org.gridmarket.replication.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import org.gridmarket.replication.proto.SnapshotFile;
import org.gridmarket.replication.proto.SnapshotManifest;

/**
 * Stores another replica's snapshot, fetching only the files that this replica lacks. Fetched files are named by their
 * content and outlive a failed attempt, so a retry continues where it stopped, even for a newer snapshot.
 */
public final class SnapshotImporter {
    /** Writes the content of the manifest's file number {@code fileIndex}. */
    @FunctionalInterface
    public interface FileFetcher {
        void fetchFile(int fileIndex, OutputStream output) throws IOException;
    }

    private final SnapshotStore store;
    private final FileFetcher fetcher;

    public SnapshotImporter(SnapshotStore store, FileFetcher fetcher) {
        this.store = store;
        this.fetcher = fetcher;
    }

    public StoredSnapshot importSnapshot(SnapshotManifest manifest) throws IOException {
        StoredSnapshot local = store.getLatest();
        if (local != null && local.manifest().getIndex() == manifest.getIndex()) {
            return local;
        }
        Set<Path> localPaths = local == null ? Set.of() : local.listSharedPaths();
        StoredSnapshot staged = store.stageSnapshot(manifest);
        for (int fileIndex = 0; fileIndex < manifest.getFilesCount(); fileIndex++) {
            SnapshotFile file = manifest.getFiles(fileIndex);
            checkName(file);
            Path downloadPath = staged.getSharedPath(file);
            if (!localPaths.contains(downloadPath) && !StoredSnapshot.hasContent(downloadPath, file)) {
                downloadFile(file, fileIndex, downloadPath);
            }
            if (!StoredSnapshot.isShared(file)) {
                staged.linkFile(file, downloadPath);
            }
        }
        return store.commitSnapshot(staged);
    }

    private void downloadFile(SnapshotFile file, int fileIndex, Path downloadPath) throws IOException {
        Path partialFile = downloadPath.resolveSibling("partial");
        try (OutputStream output = Files.newOutputStream(partialFile)) {
            fetcher.fetchFile(fileIndex, output);
        }
        if (!StoredSnapshot.hasContent(partialFile, file)) {
            throw new IOException(downloadPath + ": checksum mismatch after the download");
        }
        DurableFiles.syncPath(partialFile);
        Files.move(partialFile, downloadPath, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void checkName(SnapshotFile file) throws IOException {
        if (file.getName().contains("/") || file.getName().contains("\\")) {
            throw new IOException("snapshot file name '" + file.getName() + "' contains a path separator");
        }
    }
}
