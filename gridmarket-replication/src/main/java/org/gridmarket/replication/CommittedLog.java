package org.gridmarket.replication;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.gridmarket.replication.proto.GroupMembership;
import org.gridmarket.replication.storage.CorruptDataException;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.LogRecord;
import org.gridmarket.replication.storage.Memberships;
import org.gridmarket.replication.storage.RecordVisitor;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.gridmarket.replication.storage.StoredSnapshot;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the committed entries of a stopped group, without modifying its directories.
 *
 * <p>The result is the most complete log among the replicas. It contains every acknowledged entry, even if another
 * replica's disk was rolled back. Any entries after the last acknowledged one commit when the group restarts from these
 * directories, because the rejoin gate lets no less complete log win the election.
 */
public final class CommittedLog implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(CommittedLog.class);

    /** Receives the same entries as {@link StateMachine#apply}. */
    @FunctionalInterface
    public interface EntryVisitor {
        void visit(long index, long term, ByteBuffer data) throws IOException;
    }

    /** Sorted from the most complete log to the least. */
    private final List<ReplicaStorage> replicas = new ArrayList<>();

    private @Nullable SnapshotSource baseSnapshot;

    private CommittedLog() {}

    /**
     * Opens a group, given all of its replicas' directories. Missing, empty, damaged and retired ones may be included.
     *
     * @throws IOException if a replica is running, or if no majority of the members is readable
     */
    public static CommittedLog open(Collection<Path> replicaDirectories) throws IOException {
        CommittedLog log = new CommittedLog();
        try {
            log.loadReplicas(replicaDirectories);
            log.requireQuorum(replicaDirectories);
            log.loadBaseSnapshot(StoredSnapshot::getBaseIndex);
            return log;
        } catch (IOException e) {
            log.close();
            throw e;
        }
    }

    private void loadReplicas(Collection<Path> directories) throws IOException {
        for (Path directory : directories) {
            try {
                if (ReplicaStorage.hasReplica(directory)) {
                    replicas.add(ReplicaStorage.openReadOnly(directory));
                }
            } catch (CorruptDataException e) {
                LOG.warn("Ignoring a damaged replica: {}", e.getMessage());
            }
        }
        replicas.sort(Comparator.comparing(ReplicaStorage::getLastPosition).reversed());
    }

    private void requireQuorum(Collection<Path> directories) throws IOException {
        List<String> readableNodeIds = replicas.stream()
                .filter(replica -> replica.getLastPosition().index() > 0)
                .map(replica -> replica.vote().getState().getNodeId())
                .toList();
        if (readableNodeIds.isEmpty()) {
            throw new IOException("no readable log in " + directories);
        }
        GroupMembership membership = replicas.get(0).getMembership();
        // A backup holds only a snapshot, whose entries are all committed.
        boolean isBackup = readableNodeIds.equals(List.of(ReplicaDirectories.BACKUP_OWNER_ID));
        if (!isBackup && !Memberships.isQuorum(membership, readableNodeIds::contains)) {
            throw new IOException("a majority of the members " + Memberships.listMembers(membership)
                    + " is needed, but only " + readableNodeIds + " have a readable log in " + directories);
        }
    }

    /** Moves the base snapshot past the entries of every {@link StateMachine#getRulesVersion rules version} but this one. */
    public void skipToRulesVersion(int rulesVersion) throws IOException {
        loadBaseSnapshot(snapshot -> snapshot.findReplayBaseIndex(rulesVersion));
    }

    /** Returns the epoch of the last entry. */
    public int getRecoveryEpoch() {
        return RecoveryEpochs.getEpoch(replicas.get(0).getLastPosition().term());
    }

    private void loadBaseSnapshot(ToLongFunction<StoredSnapshot> baseIndex) throws IOException {
        StoredSnapshot latest = replicas.get(0).snapshots().getLatest();
        if (latest != null && baseIndex.applyAsLong(latest) > (baseSnapshot == null ? 0 : baseSnapshot.getIndex())) {
            baseSnapshot = openIntactState(baseIndex, baseIndex.applyAsLong(latest));
        }
    }

    private SnapshotSource openIntactState(ToLongFunction<StoredSnapshot> baseIndex, long index) throws IOException {
        CorruptDataException damage = null;
        for (ReplicaStorage replica : replicas) {
            StoredSnapshot snapshot = replica.snapshots().getLatest();
            try {
                if (snapshot != null && baseIndex.applyAsLong(snapshot) == index) {
                    return StoredSnapshotSource.openBaseState(snapshot, index);
                }
            } catch (CorruptDataException e) {
                LOG.warn("Ignoring a damaged snapshot: {}", e.getMessage());
                damage = e;
            }
        }
        throw Objects.requireNonNull(damage);
    }

    /** Returns the snapshot at which the retained entries start, or null if they start at entry 1. */
    public @Nullable SnapshotSource getBaseSnapshot() {
        return baseSnapshot;
    }

    /** Copies the append-only files of the latest snapshot, if there is one, into the empty {@code directory}. */
    public void copyAppendOnlyFiles(Path directory) throws IOException {
        StoredSnapshot latest = replicas.get(0).snapshots().getLatest();
        if (latest != null) {
            latest.restoreAppendOnlyFiles(latest.getPosition().index(), directory, /* copiesFiles= */ true);
        }
    }

    /**
     * Returns how many entries at the end are in no majority of the directories. Either they were in flight at the stop, or
     * they were acknowledged and another copy is missing; the directories cannot tell which.
     */
    public long countUnreplicatedEntries() throws IOException {
        ReplicaStorage best = replicas.get(0);
        long index = best.getLastPosition().index();
        while (index > best.snapshots().getLatestPosition().index()
                && !isOnQuorum(
                        Objects.requireNonNull(best.log().readRecord(index)).position())) {
            index--;
        }
        return best.getLastPosition().index() - index;
    }

    private boolean isOnQuorum(LogPosition position) throws IOException {
        List<String> nodeIds = new ArrayList<>();
        for (ReplicaStorage replica : replicas) {
            if (replica.snapshots().getLatestPosition().index() >= position.index()
                    || replica.log().containsPosition(position)) {
                nodeIds.add(replica.vote().getState().getNodeId());
            }
        }
        return Memberships.isQuorum(replicas.get(0).getMembership(), nodeIds::contains);
    }

    /** Visits every entry after the base snapshot, in order. A damaged archive file is read from another replica. */
    public void forEachEntry(EntryVisitor visitor) throws IOException {
        Cursor cursor = new Cursor(baseSnapshot == null ? 1 : baseSnapshot.getIndex() + 1, visitor);
        while (true) {
            try {
                replicas.get(0).forEachRecord(cursor.nextIndex, cursor);
                return;
            } catch (CorruptDataException damage) {
                long damagedIndex = cursor.nextIndex;
                readOtherArchives(cursor, damage);
                if (cursor.nextIndex == damagedIndex) {
                    throw damage;
                }
                LOG.warn("Read around a damaged file: {}", damage.getMessage());
            }
        }
    }

    private void readOtherArchives(Cursor cursor, CorruptDataException damage) throws IOException {
        for (ReplicaStorage replica : replicas.subList(1, replicas.size())) {
            StoredSnapshot snapshot = replica.snapshots().getLatest();
            try {
                if (snapshot != null) {
                    snapshot.forEachArchivedRecord(cursor.nextIndex, cursor);
                }
                // A log that contains a committed position is committed up to it.
                LogPosition committed = replicas.get(0).snapshots().getLatestPosition();
                if (replica.log().containsPosition(committed) && replica.log().getFirstIndex() <= cursor.nextIndex) {
                    replica.log().forEachRecord(cursor.nextIndex, committed.index(), cursor);
                }
            } catch (CorruptDataException e) {
                damage.addSuppressed(e);
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (ReplicaStorage replica : replicas) {
            replica.close();
        }
    }

    /** Checks that records are consecutive, and passes on those of the state machine. */
    static final class Cursor implements RecordVisitor {
        private final EntryVisitor visitor;
        private long nextIndex;

        Cursor(long firstIndex, EntryVisitor visitor) {
            this.nextIndex = firstIndex;
            this.visitor = visitor;
        }

        @Override
        public void visit(LogRecord record) throws IOException {
            if (record.getIndex() != nextIndex) {
                throw new IOException("expected log index " + nextIndex + ", but found " + record.getIndex());
            }
            nextIndex++;
            if (!record.isMembership()) {
                visitor.visit(record.getIndex(), record.position().term(), record.payload());
            }
        }
    }
}
