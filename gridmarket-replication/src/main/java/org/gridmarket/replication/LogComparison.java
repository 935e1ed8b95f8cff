package org.gridmarket.replication;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.gridmarket.replication.storage.CorruptDataException;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.gridmarket.replication.storage.StoredSnapshot;

/** Compares the retained entries of a stopped group's replicas. It keeps 8 bytes per entry and replica in memory. */
public final class LogComparison {
    private LogComparison() {}

    /**
     * One replica's log. A digest holds the entry's term in its high half and its checksum in its low half.
     *
     * @param termStartIndex the first entry of the last term that has a state machine's entry, or 0. A leader proposes none until
     *     that first entry has committed
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record DigestedLog(
            Path directory,
            long firstIndex,
            long snapshotIndex,
            long termStartIndex,
            int recoveryEpoch,
            long[] digests) {
        /** Returns an index up to which {@code other} cannot have committed different entries. A forced recovery can lose a whole term. */
        long getCommittedIndex(DigestedLog other) {
            return Math.max(snapshotIndex, recoveryEpoch == other.recoveryEpoch ? termStartIndex : 0);
        }

        long getEndIndex() {
            return firstIndex + digests.length;
        }

        long getDigest(long index) {
            return digests[(int) (index - firstIndex)];
        }
    }

    /** Describes each damaged replica, and each pair whose logs differ in more than an uncommitted suffix. */
    public static List<String> listDisagreements(Collection<Path> replicaDirectories) throws IOException {
        List<String> disagreements = new ArrayList<>();
        List<DigestedLog> logs = new ArrayList<>();
        for (Path directory :
                replicaDirectories.stream().filter(ReplicaStorage::hasReplica).toList()) {
            try {
                DigestedLog log = digestLog(directory);
                for (DigestedLog other : logs) {
                    findConflict(log, other)
                            .ifPresent(index -> disagreements.add("the logs in " + other.directory() + " and "
                                    + directory + " differ at entry " + index));
                }
                logs.add(log);
            } catch (CorruptDataException exception) {
                disagreements.add("the log in " + directory + " is damaged: " + exception.getMessage());
            }
        }
        return disagreements;
    }

    private static DigestedLog digestLog(Path directory) throws IOException {
        try (ReplicaStorage storage = ReplicaStorage.openReadOnly(directory)) {
            StoredSnapshot snapshot = storage.snapshots().getLatest();
            long firstIndex = snapshot == null ? 1 : snapshot.getBaseIndex() + 1;
            LongStream.Builder digests = LongStream.builder();
            Map<Long, Long> startIndexesByTerm = new HashMap<>();
            AtomicLong termStartIndex = new AtomicLong();
            storage.forEachRecord(firstIndex, record -> {
                long startIndex =
                        startIndexesByTerm.computeIfAbsent(record.position().term(), term -> record.getIndex());
                // The term of the first retained entry may have started earlier.
                if (!record.isMembership() && startIndex > firstIndex) {
                    termStartIndex.set(startIndex);
                }
                CRC32C crc = new CRC32C();
                crc.update(record.payload());
                digests.add(record.position().term() << Integer.SIZE | crc.getValue());
            });
            return new DigestedLog(
                    directory,
                    firstIndex,
                    storage.snapshots().getLatestPosition().index(),
                    termStartIndex.get(),
                    RecoveryEpochs.getEpoch(storage.getLastPosition().term()),
                    digests.build().toArray());
        }
    }

    /** Checks Raft's log matching property: logs with the same term at an index are equal up to that index. So are logs that have both committed it. */
    private static OptionalLong findConflict(DigestedLog first, DigestedLog second) {
        OptionalLong firstDifference = OptionalLong.empty();
        long endIndex = Math.min(first.getEndIndex(), second.getEndIndex());
        for (long index = Math.max(first.firstIndex(), second.firstIndex()); index < endIndex; index++) {
            long differingBits = first.getDigest(index) ^ second.getDigest(index);
            if (differingBits != 0 && firstDifference.isEmpty()) {
                firstDifference = OptionalLong.of(index);
            }
            boolean isCommitted = index <= Math.min(first.getCommittedIndex(second), second.getCommittedIndex(first));
            if ((isCommitted || differingBits >>> Integer.SIZE == 0) && firstDifference.isPresent()) {
                return firstDifference;
            }
        }
        return OptionalLong.empty();
    }
}
