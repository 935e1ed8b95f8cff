package org.gridmarket.replication.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.replication.proto.KeptSnapshot;
import org.gridmarket.replication.proto.SnapshotFile;
import org.gridmarket.replication.proto.SnapshotManifest;

/**
 * A snapshot: a directory with its manifest and state, and the archive and append-only files that the manifest names.
 * Those lie beside it in one directory for all snapshots, named by content, so a new snapshot does not touch the ones
 * that it retains. Copying a manifest's files to another replica carries everything that replay needs.
 */
public record StoredSnapshot(Path directory, SnapshotManifest manifest) {
    static final String SHARED_DIRECTORY_NAME = "shared";

    private static final String MANIFEST_FILE_NAME = "manifest";

    /** Reads a snapshot. Checks the length of every file, and the checksums of the state that will be restored. */
    static StoredSnapshot load(Path directory) throws IOException {
        Path manifestFile = directory.resolve(MANIFEST_FILE_NAME);
        requireLength(manifestFile, 0);
        SnapshotManifest manifest =
                SnapshotManifest.parseFrom(FileFormat.decodeBlock(manifestFile, LogFiles.readAllBytes(manifestFile)));
        StoredSnapshot snapshot = new StoredSnapshot(directory, manifest);
        for (SnapshotFile file : manifest.getFilesList()) {
            if (!snapshot.isExternal(file)) {
                requireLength(snapshot.getPath(file), file.getLengthBytes());
            }
        }
        snapshot.verifyState(manifest.getIndex());
        return snapshot;
    }

    /** Writes the manifest and fsyncs the directories. The files must be durable already. */
    void saveManifest() throws IOException {
        DurableFiles.syncPath(directory.resolveSibling(SHARED_DIRECTORY_NAME));
        for (Path subdirectory : DurableFiles.listDirectory(directory)) {
            DurableFiles.syncPath(subdirectory);
        }
        DurableFiles.writeAtomically(
                directory.resolve(MANIFEST_FILE_NAME), FileFormat.encodeBlock(manifest.toByteArray()));
    }

    public LogPosition getPosition() {
        return new LogPosition(manifest.getTerm(), manifest.getIndex());
    }

    /** Returns the index of the snapshot after which the archive starts; 0 if it starts at entry 1. */
    public long getBaseIndex() {
        return manifest.getKeptSnapshots(0).getIndex();
    }

    /** Returns the index of the earliest state here after which every entry has {@code rulesVersion}. */
    public long findReplayBaseIndex(int rulesVersion) {
        List<KeptSnapshot> kept = manifest.getKeptSnapshotsList();
        int keptIndex = kept.size();
        while (keptIndex > 0 && kept.get(keptIndex - 1).getRulesVersion() == rulesVersion) {
            keptIndex--;
        }
        return keptIndex == kept.size()
                ? manifest.getIndex()
                : kept.get(keptIndex).getIndex();
    }

    public Path getStateDirectory(long snapshotIndex) {
        return directory.resolve("state-" + snapshotIndex);
    }

    /** Replaces the content of {@code targetDirectory} by hard links to, or copies of, one snapshot's append-only files. */
    public void restoreAppendOnlyFiles(long snapshotIndex, Path targetDirectory, boolean copiesFiles)
            throws IOException {
        DurableFiles.deleteChildren(Files.createDirectories(targetDirectory));
        for (SnapshotFile file : listFiles(SnapshotFile.Kind.APPEND_ONLY, snapshotIndex)) {
            Path target = targetDirectory.resolve(file.getName());
            if (isExternal(file)) {
                Files.createSymbolicLink(target, Files.readSymbolicLink(getPath(file)));
                continue;
            }
            if (copiesFiles) {
                Files.copy(getPath(file), target);
            } else {
                Files.createLink(target, getPath(file));
            }
            try (FileChannel channel = FileChannel.open(target, StandardOpenOption.WRITE)) {
                channel.truncate(file.getLengthBytes());
            }
        }
    }

    public Map<String, Long> getAppendOnlyBytesByFileName() {
        return listFiles(SnapshotFile.Kind.APPEND_ONLY, getPosition().index()).stream()
                .collect(Collectors.toMap(SnapshotFile::getName, SnapshotFile::getLengthBytes));
    }

    List<SnapshotFile> listFiles(SnapshotFile.Kind kind, long snapshotIndex) {
        return manifest.getFilesList().stream()
                .filter(file -> file.getKind() == kind && file.getSnapshotIndex() == snapshotIndex)
                .toList();
    }

    public Path getPath(SnapshotFile file) {
        return isShared(file)
                ? getSharedPath(file)
                : getStateDirectory(file.getSnapshotIndex()).resolve(file.getName());
    }

    /** Returns whether only the {@link ExternalArchive} has the file, so that a failed read says nothing about this replica. */
    public boolean isExternal(SnapshotFile file) {
        return Files.isSymbolicLink(getPath(file));
    }

    static boolean isShared(SnapshotFile file) {
        return file.getKind() != SnapshotFile.Kind.STATE;
    }

    Path getSharedPath(SnapshotFile file) {
        return directory
                .resolveSibling(SHARED_DIRECTORY_NAME)
                .resolve(file.getLengthBytes() + "-" + Integer.toHexString(file.getCrc32C()) + "-" + file.getName());
    }

    Set<Path> listSharedPaths() {
        return manifest.getFilesList().stream()
                .filter(StoredSnapshot::isShared)
                .map(this::getSharedPath)
                .collect(Collectors.toSet());
    }

    /** Replaces any file that an interrupted snapshot left under the same name. */
    void linkFile(SnapshotFile file, Path existingFile) throws IOException {
        Files.createDirectories(DurableFiles.getParent(getPath(file)));
        Files.deleteIfExists(getPath(file));
        Files.createLink(getPath(file), existingFile);
    }

    /** Verifies the state files of the latest or of a kept snapshot. */
    public void verifyState(long snapshotIndex) throws IOException {
        for (SnapshotFile file : listFiles(SnapshotFile.Kind.STATE, snapshotIndex)) {
            verifyFile(file);
        }
    }

    public void verifyFile(SnapshotFile file) throws IOException {
        if (!hasContent(getPath(file), file)) {
            throw new CorruptDataException(getPath(file), "does not match the length and checksum in the manifest");
        }
    }

    static boolean hasContent(Path path, SnapshotFile expected) throws IOException {
        return hasLength(path, expected.getLengthBytes())
                && DirectFiles.computeChecksum(path, expected.getLengthBytes()) == expected.getCrc32C();
    }

    private static boolean hasLength(Path path, long minLengthBytes) throws IOException {
        return !Files.notExists(path) && Files.size(path) >= minLengthBytes;
    }

    private static void requireLength(Path path, long minLengthBytes) throws IOException {
        if (!hasLength(path, minLengthBytes)) {
            throw new CorruptDataException(path, "missing, or shorter than " + minLengthBytes + " bytes");
        }
    }

    /** Reads {@code maxBytes} from {@code offsetBytes}, or fewer at the end of the file. Offset 0 first verifies the file. */
    public ByteBuffer readChunk(SnapshotFile file, long offsetBytes, int maxBytes) throws IOException {
        if (offsetBytes == 0) {
            verifyFile(file);
        }

        ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(maxBytes, file.getLengthBytes() - offsetBytes));
        try (FileChannel channel = FileChannel.open(getPath(file))) {
            return LogFiles.readFully(getPath(file), channel, offsetBytes, chunk);
        }
    }

    /** Visits the archived records from {@code firstIndex}, or none if the archive starts later. */
    public void forEachArchivedRecord(long firstIndex, RecordVisitor visitor) throws IOException {
        if (firstIndex <= getBaseIndex()) {
            return;
        }
        long nextIndex = firstIndex;
        for (SnapshotFile file : listArchiveFiles()) {
            if (file.getSnapshotIndex() >= nextIndex) {
                long startIndex = nextIndex;
                verifyFile(file);
                ArchiveFiles.forEachRecord(getPath(file), record -> {
                    if (record.getIndex() >= startIndex) {
                        visitor.visit(record);
                    }
                });
                nextIndex = file.getSnapshotIndex() + 1;
            }
        }
    }

    /** Returns each file that will not change once, oldest first. */
    List<SnapshotFile> listImmutableFiles() {
        return manifest.getFilesList().stream()
                .filter(file -> file.getKind() == SnapshotFile.Kind.ARCHIVE
                        || (file.getImmutableSinceIndex() > 0 && file.getSnapshotIndex() == manifest.getIndex()))
                .sorted(Comparator.comparingLong(file ->
                        file.getImmutableSinceIndex() > 0 ? file.getImmutableSinceIndex() : file.getSnapshotIndex()))
                .toList();
    }

    List<SnapshotFile> listArchiveFiles() {
        return manifest.getFilesList().stream()
                .filter(file -> file.getKind() == SnapshotFile.Kind.ARCHIVE)
                .toList();
    }
}
