package org.gridmarket.replication.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.replication.proto.GroupMembership;

/**
 * Everything that a replica stores, under {@code current/} in its directory. The getters do no I/O, and still describe
 * the durable state after {@link #close}.
 */
public record ReplicaStorage(VoteFile vote, SnapshotStore snapshots, SegmentedLog log) implements Closeable {
    public static final long MAX_SEGMENT_BYTES = 16 << 20;

    private static final String CURRENT = "current";
    private static final String QUARANTINE = "quarantine";
    static final String VOTE = CURRENT + "/vote";
    private static final String SNAPSHOTS = CURRENT + "/snapshots";
    private static final String LOG = CURRENT + "/log";

    /** Opens the storage for writing, creating an empty one if there is none. The caller holds the directory's lock. */
    public static ReplicaStorage open(Path directory, String nodeId, long segmentBytes) throws IOException {
        DurableFiles.createDirectories(directory.resolve(SNAPSHOTS));
        DurableFiles.createDirectories(directory.resolve(LOG));
        if (!hasReplica(directory)) {
            VoteFile.create(directory.resolve(VOTE), nodeId);
        }
        String ownerId = readNodeId(directory);
        if (!ownerId.equals(nodeId)) {
            throw new IOException(directory + " belongs to node " + ownerId + ", not to node " + nodeId);
        }
        return load(directory, segmentBytes, true);
    }

    public static ReplicaStorage openReadOnly(Path directory) throws IOException {
        DirectoryLock.requireUnlocked(directory);
        return load(directory, MAX_SEGMENT_BYTES, false);
    }

    public static boolean hasReplica(Path directory) {
        return !Files.notExists(directory.resolve(VOTE));
    }

    public static String readNodeId(Path directory) throws IOException {
        return new VoteFile(directory.resolve(VOTE)).getState().getNodeId();
    }

    /** Returns the last position of which a storage that does not load has an intact trace. */
    public static LogEnd findEnd(Path directory) throws IOException {
        long hiddenBytes = 0;
        try {
            for (Path file : LogFiles.listByIndex(directory.resolve(LOG), Segment.SUFFIX)
                    .descendingMap()
                    .values()) {
                LogEnd end = SegmentTail.findEnd(file);
                hiddenBytes += end.hiddenBytes();
                if (end.position().index() > 0) {
                    return new LogEnd(end.position(), hiddenBytes);
                }
            }
            return new LogEnd(new SnapshotStore(directory.resolve(SNAPSHOTS)).getLatestPosition(), hiddenBytes);
        } catch (CorruptDataException e) {
            return new LogEnd(LogPosition.EMPTY, e.isReadFailure() ? Long.MAX_VALUE : hiddenBytes);
        }
    }

    /** Atomically empties a closed storage. Its files move to a new, numbered directory in {@code quarantine/}, which only an operator deletes. */
    public static void quarantineData(Path directory) throws IOException {
        if (Files.exists(directory.resolve(CURRENT))) {
            moveToQuarantine(directory.resolve(CURRENT), directory);
        }
    }

    /** Atomically moves {@code source} to {@code parent/quarantine/N}, for the lowest unused N, and returns that path. */
    public static Path moveToQuarantine(Path source, Path parent) throws IOException {
        Path quarantine = parent.resolve(QUARANTINE);
        DurableFiles.createDirectories(quarantine);
        int number = 1;
        while (Files.exists(quarantine.resolve(Integer.toString(number)))) {
            number++;
        }
        Path target = quarantine.resolve(Integer.toString(number));
        DurableFiles.moveAtomically(source, target);
        return target;
    }

    public static boolean hasQuarantine(Path directory) {
        return Files.exists(directory.resolve(QUARANTINE));
    }

    private static ReplicaStorage load(Path directory, long segmentBytes, boolean writable) throws IOException {
        ReplicaStorage storage = new ReplicaStorage(
                new VoteFile(directory.resolve(VOTE)),
                new SnapshotStore(directory.resolve(SNAPSHOTS)),
                SegmentedLog.open(directory.resolve(LOG), segmentBytes, writable));
        try {
            long nextIndex = storage.snapshots.getLatestPosition().index() + 1;
            if (storage.log.getFirstIndex() > nextIndex) {
                throw new CorruptDataException(
                        directory,
                        "the records from index " + nextIndex + " to " + (storage.log.getFirstIndex() - 1)
                                + " are missing");
            }
            if (writable) {
                storage.removeObsoleteFiles();
            }
            return storage;
        } catch (IOException e) {
            storage.close();
            throw e;
        }
    }

    /** Deletes an unfinished snapshot, and a log that an imported snapshot has superseded. Raft must not be running. */
    public void removeObsoleteFiles() throws IOException {
        snapshots.deleteStagedSnapshot();
        if (!isLogContinuingSnapshot()) {
            log.truncateSuffix(0);
        }
    }

    private boolean isLogContinuingSnapshot() throws IOException {
        LogPosition snapshot = snapshots.getLatestPosition();
        return !log.isEmpty() && (log.getFirstIndex() == snapshot.index() + 1 || log.containsPosition(snapshot));
    }

    public long getTerm() {
        return Math.max(vote.getState().getTerm(), getLastPosition().term());
    }

    /** Returns the position of the last durable entry, in the log or the snapshot. */
    public LogPosition getLastPosition() {
        LogPosition logPosition = log.getLastPosition();
        LogPosition snapshotPosition = snapshots.getLatestPosition();
        return logPosition.isAtLeast(snapshotPosition) ? logPosition : snapshotPosition;
    }

    /** Returns the membership at the last durable entry, which has no members if the storage is empty. */
    public GroupMembership getMembership() {
        return getMembershipAt(Long.MAX_VALUE);
    }

    /** Returns the membership after the entry at {@code index}, which must not precede the latest snapshot. */
    public GroupMembership getMembershipAt(long index) {
        LogRecord newest = log.findMembershipRecord(index);
        StoredSnapshot snapshot = snapshots.getLatest();
        if (newest != null && (snapshot == null || newest.position().isAtLeast(snapshot.getPosition()))) {
            return newest.parseMembership();
        }
        return snapshot == null
                ? GroupMembership.getDefaultInstance()
                : snapshot.manifest().getMembership();
    }

    /** Visits the archive and then the log, from {@code firstIndex} to the last durable entry. */
    public void forEachRecord(long firstIndex, RecordVisitor visitor) throws IOException {
        StoredSnapshot snapshot = snapshots.getLatest();
        if (snapshot != null) {
            snapshot.forEachArchivedRecord(firstIndex, visitor);
        }
        log.forEachRecord(
                Math.max(firstIndex, snapshots.getLatestPosition().index() + 1),
                getLastPosition().index(),
                visitor);
    }

    @Override
    public void close() throws IOException {
        log.close();
    }
}
