package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.LogRecord;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** None of the logs has a snapshot. */
class LogComparisonTest {
    @TempDir
    Path directory;

    @Test
    void findsLogsWhoseLeadersCommittedDifferentEntries() throws IOException {
        appendTerm("a", 2, 3);
        appendTerm("b", 3, 3);

        assertThat(listDisagreements()).singleElement().asString().endsWith("differ at entry 2");
    }

    @Test
    void acceptsTheUncommittedEntriesOfADeposedLeader() throws IOException {
        appendTerm("a", 2, 5);
        appendTerm("b", 2, 1);
        appendTerm("b", 3, 5);

        assertThat(listDisagreements()).isEmpty();
    }

    @Test
    void acceptsALeaderThatNeverCommitted() throws IOException {
        appendTerm("a", 2, 0);
        appendTerm("b", 3, 3);

        assertThat(listDisagreements()).isEmpty();
    }

    @Test
    void acceptsATermThatAForcedRecoveryLost() throws IOException {
        appendTerm("a", 2, 3);
        appendTerm("b", RecoveryEpochs.getFirstTerm(1), 3);

        assertThat(listDisagreements()).isEmpty();
    }

    /** Appends the membership with which a leader starts its term, and then {@code entryCount} entries. */
    private void appendTerm(String nodeId, long term, int entryCount) throws IOException {
        Path replica = directory.resolve(nodeId);
        if (!ReplicaDirectories.hasReplica(replica)) {
            ReplicaDirectories.format(replica, nodeId, Set.of("a", "b", "c"));
        }
        try (ReplicaStorage storage = ReplicaStorage.open(replica, nodeId, ReplicaStorage.MAX_SEGMENT_BYTES)) {
            long firstIndex = storage.getLastPosition().index() + 1;
            storage.log()
                    .appendRecords(List.of(
                            LogRecord.ofMembership(new LogPosition(term, firstIndex), storage.getMembership())));
            for (long index = firstIndex + 1; index <= firstIndex + entryCount; index++) {
                storage.log()
                        .appendRecords(
                                List.of(new LogRecord(new LogPosition(term, index), false, ByteBuffer.allocate(1))));
            }
        }
    }

    private List<String> listDisagreements() throws IOException {
        return LogComparison.listDisagreements(List.of(directory.resolve("a"), directory.resolve("b")));
    }
}
