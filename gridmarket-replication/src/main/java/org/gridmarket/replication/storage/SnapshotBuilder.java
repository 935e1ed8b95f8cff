package org.gridmarket.replication.storage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Checksum;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.replication.proto.GroupMembership;
import org.gridmarket.replication.proto.SnapshotFile;
import org.gridmarket.replication.proto.SnapshotManifest;
import org.jspecify.annotations.Nullable;

/** Builds a snapshot from the state machine's files, the log since the previous snapshot, and what that one retains. */
public final class SnapshotBuilder {
    private final ReplicaStorage storage;
    private final long index;
    private final StoredSnapshot previous;
    private final StoredSnapshot staged;
    private final Map<String, SnapshotFile> previousAppendOnlyFiles = new HashMap<>();
    private final List<SnapshotFile> files = new ArrayList<>();
    private final Map<Path, Checksum> writtenChecksums = new HashMap<>();

    public SnapshotBuilder(
            ReplicaStorage storage, LogPosition position, GroupMembership membership, RetentionPolicy policy)
            throws IOException {
        this.storage = storage;
        this.index = position.index();
        this.previous = Objects.requireNonNullElse(
                storage.snapshots().getLatest(),
                new StoredSnapshot(Path.of(""), SnapshotManifest.getDefaultInstance()));
        this.staged = storage.snapshots()
                .stageSnapshot(SnapshotManifest.newBuilder()
                        .setIndex(index)
                        .setTerm(position.term())
                        .setMembership(membership)
                        .setUptimeMillis(policy.uptimeMillis())
                        .addAllKeptSnapshots(policy.selectKeptSnapshots(previous.manifest(), index))
                        .build());
        for (SnapshotFile file : previous.listFiles(
                SnapshotFile.Kind.APPEND_ONLY, previous.manifest().getIndex())) {
            previousAppendOnlyFiles.put(file.getName(), file);
        }
    }

    /** Returns the directory for the state machine's files. */
    public Path getDirectory() {
        return staged.getStateDirectory(index);
    }

    /** Creates a state file. The commit fails if the disk returns other bytes than the stream received. */
    public OutputStream createStateFile(String name) throws IOException {
        return createCheckedFile(getDirectory().resolve(name));
    }

    private OutputStream createCheckedFile(Path path) throws IOException {
        Checksum checksum = new CRC32C();
        writtenChecksums.put(path, checksum);
        return new CheckedOutputStream(DirectFiles.createFile(path), checksum);
    }

    /** Returns the verified state files of the oldest kept snapshot, or null if the archive starts at entry 1. */
    public @Nullable Path findBaseDirectory() throws IOException {
        long baseIndex = staged.getBaseIndex();
        previous.verifyState(baseIndex);
        return baseIndex == 0 ? null : previous.getStateDirectory(baseIndex);
    }

    /** Hard-links a file, of which the first {@code lengthBytes} belong to the snapshot. Returns its length in the previous one, or 0. */
    public long addAppendOnlyFile(Path path, long lengthBytes) throws IOException {
        SnapshotFile known = previousAppendOnlyFiles.get(path.getFileName().toString());
        if (known != null && known.getLengthBytes() == lengthBytes) {
            files.add(known.toBuilder().setSnapshotIndex(index).build());
            return lengthBytes;
        }
        if (known != null) {
            // The new checksum must not legitimize damage to the bytes that the old one covered.
            previous.verifyFile(known);
        }
        SnapshotFile file = syncFile(SnapshotFile.Kind.APPEND_ONLY, path, lengthBytes);
        staged.linkFile(file, path);
        files.add(file);
        return known == null ? 0 : known.getLengthBytes();
    }

    /** Hard-links a file that will not grow. Once only the external archive has it, {@code path} becomes a link to that. Returns whether it is new. */
    public boolean addImmutableFile(Path path) throws IOException {
        SnapshotFile known = previousAppendOnlyFiles.get(path.getFileName().toString());
        if (known == null) {
            SnapshotFile file = syncFile(SnapshotFile.Kind.APPEND_ONLY, path, Files.size(path));
            staged.linkFile(file, path);
            files.add(file.toBuilder().setImmutableSinceIndex(index).build());
            return true;
        }
        if (previous.isExternal(known) && !Files.isSymbolicLink(path)) {
            ExternalArchive.replaceByLink(
                    path,
                    Files.readSymbolicLink(previous.getPath(known)),
                    staged.directory().resolve("link"));
        }
        files.add(known.toBuilder().setSnapshotIndex(index).build());
        return false;
    }

    /** Completes the snapshot. The log must hold its last entry durably. */
    public void commitSnapshot() throws IOException {
        for (Path path : DurableFiles.listDirectory(getDirectory())) {
            files.add(syncFile(SnapshotFile.Kind.STATE, path, Files.size(path)));
        }
        files.add(archiveLog());
        SnapshotManifest manifest = staged.manifest().toBuilder()
                .addAllFiles(linkRetainedFiles())
                .addAllFiles(files)
                .build();
        storage.snapshots().commitSnapshot(new StoredSnapshot(staged.directory(), manifest));
    }

    private SnapshotFile archiveLog() throws IOException {

        long firstIndex = previous.manifest().getIndex() + 1;
        Path path = staged.directory().resolve(LogFiles.formatIndex(firstIndex) + ArchiveFiles.SUFFIX);
        try (OutputStream output = createCheckedFile(path)) {
            ArchiveFiles.writeRecords(output, storage.log(), firstIndex, index);
        }
        SnapshotFile file = syncFile(SnapshotFile.Kind.ARCHIVE, path, Files.size(path));
        DurableFiles.moveAtomically(path, staged.getPath(file));
        return file;
    }

    private List<SnapshotFile> linkRetainedFiles() throws IOException {
        Set<String> currentNames = files.stream().map(SnapshotFile::getName).collect(Collectors.toSet());
        List<SnapshotFile> retained = previous.manifest().getFilesList().stream()
                .filter(file ->
                        RetentionPolicy.isRetained(file, staged.manifest().getKeptSnapshotsList()))
                .filter(file ->
                        file.getKind() != SnapshotFile.Kind.APPEND_ONLY || currentNames.contains(file.getName()))
                .toList();
        for (SnapshotFile file : retained) {
            if (!StoredSnapshot.isShared(file)) {
                staged.linkFile(file, previous.getPath(file));
            }
        }
        return retained;
    }

    /** Fsyncs a file and returns its manifest entry. */
    private SnapshotFile syncFile(SnapshotFile.Kind kind, Path path, long lengthBytes) throws IOException {
        DurableFiles.syncPath(path);
        int checksum = DirectFiles.computeChecksum(path, lengthBytes);
        Checksum written = writtenChecksums.get(path);
        if (written != null && (int) written.getValue() != checksum) {
            throw new IOException(path + " was damaged after it was written");
        }
        return SnapshotFile.newBuilder()
                .setKind(kind)
                .setSnapshotIndex(index)
                .setName(path.getFileName().toString())
                .setLengthBytes(lengthBytes)
                .setCrc32C(checksum)
                .build();
    }
}
