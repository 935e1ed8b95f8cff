package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.shard.ShardCluster.awaitCondition;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;
import static org.gridmarket.shard.TestGrid.createCommand;
import static org.gridmarket.shard.TestGrid.createCommands;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.ChangeFeeds;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.SubscribeEvents;
import org.gridmarket.replication.ReplicationOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first history segment of every replica is a link into an archive that is unreachable. */
class ArchiveOutageTest {
    private static final SubscribeEvents FROM_START =
            SubscribeEvents.newBuilder().setFromPosition(0).build();

    @TempDir
    Path directory;

    private ShardCluster cluster;

    @BeforeEach
    void archiveFirstSegment() throws IOException {
        cluster = new ShardCluster(
                directory,
                ReplicationOptions.DEFAULTS.withSnapshotThresholds(100_000, 50_000),
                nodeId -> ShardObserver.NONE);
        TestClient client = TestClient.loadGrid(cluster);
        // Each batch fills a segment, and the last two segments stay raw.
        for (String deviceId : List.of("far-0", "far-10", "far-11")) {
            client.submit(createCommands(deviceId, 1, 1000));
        }
        for (String nodeId : ShardCluster.NODE_IDS) {
            Path segment = awaitCondition().until(() -> findCompressedSegment(nodeId), Objects::nonNull);
            Files.delete(segment);
            Files.createSymbolicLink(segment, directory.resolve("unreachable"));
        }
        // A new leader has no recent records in memory.
        ShardRecoveryTest.moveLeader(cluster, cluster.awaitLeaderId(FAR_SHARD).equals("a") ? "b" : "a");
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void repeatOfAnArchivedDecisionFailsAlone() {
        try (TestStream stream = openStream(OpenStream.newBuilder())) {
            BatchResult result =
                    stream.submit(List.of(createCommands("far-0", 1, 1).get(0), createCommand("far-2", 1, 1000)));

            assertThat(result.getUndecided(0).getDecisionUnavailable()).contains("external archive");
            assertThat(DecodedEvent.decodeBatch(result.getDecisions())).hasSize(1);
        }
    }

    @Test
    void subscriptionToArchivedEventsEndsItsStreamOnlyAfterTheCommands() {
        // A batch that takes over a second to commit loses its stream, and is sent again.
        awaitCondition().ignoreException(StatusRuntimeException.class).untilAsserted(() -> {
            try (TestStream stream = openStream(OpenStream.newBuilder().setEvents(FROM_START))) {
                stream.submit(createCommands("far-2", 1, 1));

                assertThatThrownBy(stream::readItem).hasMessageContaining("UNAVAILABLE: the external archive");
            }
        });
    }

    @Test
    void feedOfArchivedEventsFailsAlone() {
        try (TestStream stream = openStream(OpenStream.newBuilder())) {
            stream.changeFeeds(ChangeFeeds.newBuilder()
                    .addOpened(ChangeFeeds.Feed.newBuilder()
                            .setId(1)
                            .addDeviceIdPrefixes("far-0")
                            .setEvents(FROM_START)));

            assertThat(stream.readItem().getFeedFailure().getCode()).isEqualTo(Status.Code.UNAVAILABLE.value());
            assertThat(stream.submit(createCommands("far-2", 1, 1)).getUndecidedList())
                    .isEmpty();
        }
    }

    private TestStream openStream(OpenStream.Builder open) {
        return new TestStream(
                cluster.connect(cluster.awaitLeaderId(FAR_SHARD), TestClient.OPERATOR), open.setShardId(FAR_SHARD));
    }

    private Path findCompressedSegment(String nodeId) throws IOException {
        cluster.takeSnapshots();
        try (Stream<Path> files =
                Files.list(cluster.getDirectory(nodeId, FAR_SHARD).getHistoryDirectory())) {
            return files.filter(file -> file.toString().endsWith(".compressed"))
                    .findAny()
                    .orElse(null);
        }
    }
}
