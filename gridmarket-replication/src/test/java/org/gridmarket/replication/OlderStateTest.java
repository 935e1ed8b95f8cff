package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.gridmarket.replication.proto.GroupMembership;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.LogRecord;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.gridmarket.replication.storage.RetentionPolicy;
import org.gridmarket.replication.storage.SnapshotBuilder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OlderStateTest {
    /** Entry N has a snapshot at N seconds of uptime. Those of entries 3 and 5 are kept. */
    @ParameterizedTest
    @CsvSource({"1, 5", "2, 3", "3, 3", "4, 0", "100, 0"})
    void replayStartsAtTheLatestKeptStateThatIsOldEnough(int minAgeSeconds, long expectedIndex, @TempDir Path directory)
            throws IOException {
        try (ReplicaStorage storage = ReplicaStorage.open(directory, "a", ReplicaStorage.MAX_SEGMENT_BYTES)) {
            for (int index = 1; index <= 6; index++) {
                LogPosition position = new LogPosition(1, index);
                storage.log().appendRecords(List.of(new LogRecord(position, false, ByteBuffer.allocate(10))));
                SnapshotBuilder builder = new SnapshotBuilder(
                        storage,
                        position,
                        GroupMembership.getDefaultInstance(),
                        new RetentionPolicy(Duration.ofSeconds(8), 1000L * index, 0));
                Files.writeString(builder.getDirectory().resolve("state"), "state " + index);
                builder.commitSnapshot();
            }
            SnapshotSource latest =
                    StoredSnapshotSource.openLatestState(storage.snapshots().getLatest());

            SnapshotSource older = latest.openOlderState(Duration.ofSeconds(minAgeSeconds), 0);
            List<Long> indexes = new ArrayList<>();
            latest.forEachArchivedEntry(expectedIndex + 1, (index, term, data) -> indexes.add(index));

            assertThat(
                            older == null
                                    ? "state 0"
                                    : Files.readString(older.getDirectory().resolve("state")))
                    .isEqualTo("state " + expectedIndex);
            assertThat(indexes)
                    .isEqualTo(
                            LongStream.rangeClosed(expectedIndex + 1, 6).boxed().toList());
        }
    }
}
