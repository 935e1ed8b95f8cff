package org.gridmarket.replication.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.replication.proto.SnapshotFile;
import org.gridmarket.replication.proto.SnapshotManifest;
import org.jspecify.annotations.Nullable;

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
    private final @Nullable ExternalArchive archive;
    private final FileFetcher fetcher;

    public SnapshotImporter(SnapshotStore store, @Nullable ExternalArchive archive, FileFetcher fetcher) {
        this.store = store;
        this.archive = archive;
        this.fetcher = fetcher;
    }

    public StoredSnapshot importSnapshot(SnapshotManifest remoteManifest) throws IOException {
        StoredSnapshot local = store.getLatest();
        if (local != null && local.manifest().getIndex() == remoteManifest.getIndex()) {
            return local;
        }
        SnapshotManifest manifest = local == null ? remoteManifest : reuseArchive(local, remoteManifest);
        Set<Path> localPaths = local == null ? Set.of() : local.listSharedPaths();
        StoredSnapshot staged = store.stageSnapshot(manifest);
        Set<SnapshotFile> neededFiles = Set.copyOf(manifest.getFilesList());
        Set<Path> excessPaths = archive == null
                ? Set.of()
                : archive.selectExcessFiles(staged.listImmutableFiles()).stream()
                        .map(staged::getSharedPath)
                        .collect(Collectors.toSet());
        for (int fileIndex = 0; fileIndex < remoteManifest.getFilesCount(); fileIndex++) {
            SnapshotFile file = remoteManifest.getFiles(fileIndex);
            if (!neededFiles.contains(file)) {
                continue;
            }
            checkName(file);
            Path downloadPath = staged.getSharedPath(file);
            if (!localPaths.contains(downloadPath)) {
                obtainFile(file, fileIndex, downloadPath, excessPaths.contains(downloadPath));
            }
            if (!StoredSnapshot.isShared(file)) {
                staged.linkFile(file, downloadPath);
            }
        }
        return store.commitSnapshot(staged);
    }

    /** Substitutes local archive files for the entries that they hold, because each replica cuts its archive elsewhere. */
    private static SnapshotManifest reuseArchive(StoredSnapshot local, SnapshotManifest manifest) {
        StoredSnapshot remote = new StoredSnapshot(local.directory(), manifest);
        // The remote files up to this index hold entries from before the local archive.
        long prefixEndIndex = local.getBaseIndex() <= remote.getBaseIndex()
                ? remote.getBaseIndex()
                : remote.listArchiveFiles().stream()
                        .mapToLong(SnapshotFile::getSnapshotIndex)
                        .filter(index -> index >= local.getBaseIndex())
                        .min()
                        .orElse(Long.MAX_VALUE);
        long localEndIndex = local.manifest().getIndex();
        if (localEndIndex > manifest.getIndex()) {
            return manifest;
        }
        Predicate<SnapshotFile> isReplaceable = file -> file.getKind() == SnapshotFile.Kind.ARCHIVE
                && file.getSnapshotIndex() > prefixEndIndex
                && file.getSnapshotIndex() <= localEndIndex;
        List<SnapshotFile> files = Stream.concat(
                        manifest.getFilesList().stream().filter(isReplaceable.negate()),
                        local.listArchiveFiles().stream().filter(isReplaceable))
                .sorted(Comparator.comparingLong(SnapshotFile::getSnapshotIndex))
                .toList();
        return manifest.toBuilder().clearFiles().addAllFiles(files).build();
    }

    /** @param isExcess whether the file is beyond the local budget, so that a link to an archived copy suffices */
    private void obtainFile(SnapshotFile file, int fileIndex, Path downloadPath, boolean isExcess) throws IOException {
        if (StoredSnapshot.hasContent(downloadPath, file)) {
            // An interrupted snapshot may have left it without an fsync.
            DurableFiles.syncPath(downloadPath);
            return;
        }
        Path partialFile = downloadPath.resolveSibling("partial");
        Path archivedCopy =
                archive != null && archive.hasIntactCopy(downloadPath, file) ? archive.getPath(downloadPath) : null;
        if (archivedCopy != null && isExcess) {
            ExternalArchive.replaceByLink(downloadPath, archivedCopy, partialFile);
            return;
        }
        Files.deleteIfExists(partialFile);
        try (OutputStream output = DirectFiles.createFile(partialFile)) {
            if (archivedCopy != null) {
                Files.copy(archivedCopy, output);
            } else {
                fetcher.fetchFile(fileIndex, output);
            }
        }
        if (!StoredSnapshot.hasContent(partialFile, file)) {
            throw new IOException(downloadPath + ": checksum mismatch after the download");
        }
        DurableFiles.moveAtomically(partialFile, downloadPath);
    }

    private static void checkName(SnapshotFile file) throws IOException {
        if (file.getName().contains("/") || file.getName().contains("\\")) {
            throw new IOException("snapshot file name '" + file.getName() + "' contains a path separator");
        }
    }
}
