package org.gridmarket.replication;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import org.gridmarket.replication.proto.GroupMembership;
import org.gridmarket.replication.proto.SnapshotFile;
import org.gridmarket.replication.proto.SnapshotManifest;
import org.gridmarket.replication.storage.CorruptDataException;
import org.gridmarket.replication.storage.DirectoryLock;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.LogRecord;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.gridmarket.replication.storage.SingleStartMarker;
import org.gridmarket.replication.storage.SnapshotImporter;
import org.gridmarket.replication.storage.StoredSnapshot;

/** Offline operations on the directory of a stopped replica. */
public final class ReplicaDirectories {
    /** The node id of an imported snapshot that belongs to no member. */
    public static final String BACKUP_OWNER_ID = "backup";

    private ReplicaDirectories() {}

    /**
     * Creates the replica of a new group. Call it once for each of {@code members}. If the group already exists on other
     * nodes, the result is merely a replica with an old disk, which catches up.
     *
     * @throws IOException if {@code directory} already holds a replica
     */
    public static void format(Path directory, String nodeId, Set<String> members) throws IOException {
        if (!members.contains(nodeId)) {
            throw new IllegalArgumentException("members " + members + " must include nodeId " + nodeId);
        }
        try (DirectoryLock lock = DirectoryLock.acquire(directory)) {
            if (ReplicaStorage.hasReplica(directory)) {
                throw new IOException(directory + " already holds a replica");
            }
            appendEntries(directory, nodeId, members, 1, List.of());
        }
    }

    /**
     * Recovers from a lost majority: makes this replica the only member of its group, with the log that it has. Start
     * it, then add replicas with {@link ReplicatedLog#changeMembers}. Entries that it lacks are lost. Call it on one
     * replica only, while the others are stopped; when they return, they quarantine their data.
     *
     * @param epoch must exceed that of every earlier recovery, also of one from another replica
     * @param firstEntries the state machine's first entries of the epoch
     */
    public static void forceRecovery(Path directory, int epoch, ByteBuffer... firstEntries) throws IOException {
        if (readLastIndex(directory) == 0) {
            throw new IOException(directory + " holds no log to recover from");
        }
        try (DirectoryLock lock = DirectoryLock.acquire(directory)) {
            String nodeId = ReplicaStorage.readNodeId(directory);
            appendEntries(directory, nodeId, Set.of(nodeId), RecoveryEpochs.getFirstTerm(epoch), List.of(firstEntries));
            SingleStartMarker.writeMarker(directory);
        }
    }

    /** Returns the highest epoch that a stopped replica or a backup has seen, or 0 if {@code directory} holds neither. */
    public static int readEpoch(Path directory) throws IOException {
        if (!hasReplica(directory)) {
            return 0;
        }
        try (ReplicaStorage storage = ReplicaStorage.openReadOnly(directory)) {
            return RecoveryEpochs.getEpoch(storage.getTerm());
        }
    }

    /** Returns the epoch of the last entry of a stopped replica, or empty if it has no readable entry. */
    public static OptionalInt findLogEpoch(Path directory) throws IOException {
        if (!hasReplica(directory)) {
            return OptionalInt.empty();
        }
        try (ReplicaStorage storage = ReplicaStorage.openReadOnly(directory)) {
            return storage.getLastPosition().index() == 0
                    ? OptionalInt.empty()
                    : OptionalInt.of(
                            RecoveryEpochs.getEpoch(storage.getLastPosition().term()));
        } catch (CorruptDataException exception) {
            return OptionalInt.empty();
        }
    }

    /** Returns whether a stopped replica has a quarantined or damaged log, or one of another epoch than {@code groupEpoch}. */
    public static boolean mayHaveOwnEntries(Path directory, int groupEpoch) throws IOException {
        try {
            return ReplicaStorage.hasQuarantine(directory)
                    || (readLastIndex(directory) > 0 && findLogEpoch(directory).orElseThrow() != groupEpoch);
        } catch (CorruptDataException exception) {
            return true;
        }
    }

    /** Returns the index of the replica's last entry, or 0 if {@code directory} holds no replica. */
    public static long readLastIndex(Path directory) throws IOException {
        if (!hasReplica(directory)) {
            return 0;
        }
        try (ReplicaStorage storage = ReplicaStorage.openReadOnly(directory)) {
            return storage.getLastPosition().index();
        }
    }

    public static boolean isBackup(Path directory) throws IOException {
        return hasReplica(directory) && ReplicaStorage.readNodeId(directory).equals(BACKUP_OWNER_ID);
    }

    /** Returns a description of each file of a backup that a restore would refuse. */
    public static List<String> listDamagedFiles(Path backupDirectory) throws IOException {
        List<String> descriptions = new ArrayList<>();
        try (ReplicaStorage storage = ReplicaStorage.openReadOnly(backupDirectory)) {
            StoredSnapshot snapshot = storage.snapshots().getLatest();
            if (snapshot != null) {
                for (SnapshotFile file : snapshot.manifest().getFilesList()) {
                    try {
                        snapshot.verifyFile(file);
                    } catch (CorruptDataException exception) {
                        descriptions.add(String.valueOf(exception.getMessage()));
                    }
                }
            }
        }
        return descriptions.stream().distinct().toList();
    }

    public static boolean hasReplica(Path directory) {
        return ReplicaStorage.hasReplica(directory);
    }

    /** Stores a snapshot in an empty directory, and verifies the checksum of each file. */
    public static void importSnapshot(Path directory, String nodeId, SnapshotSupplier source) throws IOException {
        try (DirectoryLock lock = DirectoryLock.acquire(directory);
                ReplicaStorage storage = ReplicaStorage.open(directory, nodeId, ReplicaStorage.MAX_SEGMENT_BYTES)) {
            SnapshotImporter importer = new SnapshotImporter(storage.snapshots(), null, (fileIndex, output) -> {
                long offsetBytes = 0;
                for (ByteString chunk = source.readChunk(fileIndex, 0);
                        !chunk.isEmpty();
                        chunk = source.readChunk(fileIndex, offsetBytes)) {
                    chunk.writeTo(output);
                    offsetBytes += chunk.size();
                }
            });
            importer.importSnapshot(SnapshotManifest.parseFrom(source.getManifest()));
        }
    }

    /** Returns the directory with the state machine's files of the latest snapshot, after verifying them. */
    public static Path findStateDirectory(Path directory) throws IOException {
        try (ReplicaStorage storage = ReplicaStorage.openReadOnly(directory)) {
            StoredSnapshot latest = storage.snapshots().getLatest();
            if (latest == null) {
                throw new IOException(directory + " holds no snapshot");
            }
            return latest.getStateDirectory(latest.getPosition().index());
        }
    }

    /** Creates the replica of a new group from an imported snapshot. Call it once for each of {@code members}. */
    public static void restoreReplica(
            Path backupDirectory, Path directory, String nodeId, Set<String> members, int epoch) throws IOException {
        try (ReplicaStorage backup = ReplicaStorage.openReadOnly(backupDirectory);
                SnapshotExport export = new SnapshotExport(backup.snapshots(), damage -> {})) {
            importSnapshot(directory, nodeId, export);
        }
        appendEntries(directory, nodeId, members, RecoveryEpochs.getFirstTerm(epoch), List.of());
    }

    /** Starts {@code term} with the membership {@code members}, which {@code entries} follow in the same write. */
    private static void appendEntries(
            Path directory, String nodeId, Set<String> members, long term, List<ByteBuffer> entries)
            throws IOException {
        try (ReplicaStorage storage = ReplicaStorage.open(directory, nodeId, ReplicaStorage.MAX_SEGMENT_BYTES)) {
            if (term <= storage.getTerm()) {
                throw new IOException("epoch " + RecoveryEpochs.getEpoch(term) + " must exceed epoch "
                        + RecoveryEpochs.getEpoch(storage.getTerm()) + " of " + directory);
            }
            long firstIndex = storage.getLastPosition().index() + 1;
            GroupMembership membership = GroupMembership.newBuilder()
                    .addAllMembers(new TreeSet<>(members))
                    .build();
            List<LogRecord> records = new ArrayList<>();
            records.add(LogRecord.ofMembership(new LogPosition(term, firstIndex), membership));
            for (ByteBuffer entry : entries) {
                records.add(new LogRecord(new LogPosition(term, firstIndex + records.size()), false, entry));
            }
            storage.log().appendRecords(records);
        }
    }

    /** Returns the lengths of the append-only files in the latest snapshot of a stopped replica. Other bytes may lack an fsync. */
    public static Map<String, Long> readDurableBytesByFileName(Path directory) throws IOException {
        if (!ReplicaStorage.hasReplica(directory)) {
            return Map.of();
        }
        try (ReplicaStorage storage = ReplicaStorage.openReadOnly(directory)) {
            StoredSnapshot latest = storage.snapshots().getLatest();
            return latest == null ? Map.of() : latest.getAppendOnlyBytesByFileName();
        } catch (CorruptDataException exception) {
            // LogComparison reports the damage.
            return Map.of();
        }
    }
}
