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
    /** Entry N has a snapshot at N seconds of uptime, and a quarter of the retention is 8 s. */
    @ParameterizedTest
    @CsvSource({"100, 17 9 0", "2, 19 17 9 0", "3, 19 16 10 0"})
    void twoRecentStatesAreKeptBesideThoseOfTheRetention(
            int recentSeconds, String expectedIndexes, @TempDir Path directory) throws IOException {
        try (ReplicaStorage storage = ReplicaStorage.open(directory, "a", ReplicaStorage.MAX_SEGMENT_BYTES)) {
            for (int index = 1; index <= 20; index++) {
                LogPosition position = new LogPosition(1, index);
                storage.log().appendRecords(List.of(new LogRecord(position, false, ByteBuffer.allocate(10))));
                SnapshotBuilder builder = new SnapshotBuilder(
                        storage,
                        position,
                        GroupMembership.getDefaultInstance(),
                        new RetentionPolicy(
                                Duration.ofSeconds(32), Duration.ofSeconds(recentSeconds), 1000L * index, 0));
                Files.writeString(builder.getDirectory().resolve("state"), "state " + index);
                builder.commitSnapshot();
            }
            SnapshotSource latest =
                    StoredSnapshotSource.openLatestState(storage.snapshots().getLatest());

            List<String> keptIndexes = new ArrayList<>();
            for (SnapshotSource state = latest; state != null && state.hasOlderState(0); ) {
                state = state.openOlderState();
                long keptIndex = state == null ? 0 : state.getIndex();
                keptIndexes.add(Long.toString(keptIndex));
                if (state != null) {
                    assertThat(state.getDirectory().resolve("state")).hasContent("state " + keptIndex);
                }
                List<Long> indexes = new ArrayList<>();
                latest.forEachArchivedEntry(keptIndex + 1, (index, term, data) -> indexes.add(index));
                assertThat(indexes)
                        .isEqualTo(LongStream.rangeClosed(keptIndex + 1, 20)
                                .boxed()
                                .toList());
            }
            assertThat(String.join(" ", keptIndexes)).isEqualTo(expectedIndexes);
        }
    }
}
