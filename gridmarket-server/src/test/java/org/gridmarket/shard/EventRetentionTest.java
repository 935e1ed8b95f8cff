package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.shard.ShardCluster.awaitCondition;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;
import static org.gridmarket.shard.TestGrid.createCommands;

import com.google.common.io.MoreFiles;
import io.grpc.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.client.EventPage;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.BillingServiceGrpc;
import org.gridmarket.protocol.v1.ChargePosition;
import org.gridmarket.protocol.v1.DeviceStatement;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.GetDeviceStatementRequest;
import org.gridmarket.protocol.v1.ListDeviceEventsRequest;
import org.gridmarket.protocol.v1.ListDeviceEventsResponse;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.PlanChargesRequest;
import org.gridmarket.protocol.v1.QueryServiceGrpc;
import org.gridmarket.protocol.v1.ReadChargesRequest;
import org.gridmarket.protocol.v1.SubscribeEvents;
import org.gridmarket.protocol.v1.TradingServiceGrpc;
import org.gridmarket.replication.ReplicationOptions;
import org.gridmarket.shard.audit.Audit;
import org.gridmarket.shard.audit.Replay;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventRetentionTest {
    private static final String FIRST_SEGMENT_PATTERN = ".*0{19}(.v1.history|-\\d+.v2.compressed)";
    private static final ReplicationOptions OPTIONS = ReplicationOptions.DEFAULTS
            .withArchiveRetention(Duration.ofMillis(1))
            .withSnapshotThresholds(100_000, 50_000);

    @TempDir
    Path directory;

    @Test
    void oldEventsLeaveEveryDiskAndTheirReadersGetErrors(@TempDir Path outputDirectory) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory, OPTIONS, nodeId -> ShardObserver.NONE)) {
            TestClient client = TestClient.loadGrid(cluster);
            client.submit(createCommands("far-1", 1, 1));
            client.advanceToSlot(1);
            List<SettlementRow> settledRows = listSettledRows(client);
            DeviceStatement statement = readFirstSlotStatement(client);
            assertThat(statement.getLinesList()).isNotEmpty();
            // The first batch fills a segment, so the second starts the next.
            client.submit(createCommands("far-0", 1, 1000));
            client.submit(createCommands("far-0", 1001, 5));
            awaitCondition().ignoreExceptions().untilAsserted(() -> {
                cluster.takeSnapshots();
                for (String nodeId : ShardCluster.NODE_IDS) {
                    assertThat(listFileNames(
                                    cluster.getDirectory(nodeId, FAR_SHARD).path()))
                            .noneMatch(name -> name.matches(FIRST_SEGMENT_PATTERN));
                }
            });
            checkReaders(client);

            ShardCluster.NODE_IDS.forEach(cluster::stopNode);
            MoreFiles.deleteRecursively(directory.resolve("a"));
            for (String nodeId : ShardCluster.NODE_IDS) {
                cluster.startNode(nodeId);
            }
            ShardRecoveryTest.moveLeader(cluster, "a");

            checkReaders(client);
            assertThat(readFirstSlotStatement(client)).isEqualTo(statement);
            assertThat(listSettledRows(client)).isNotEmpty().isEqualTo(settledRows);
            assertThat(client.submit(createCommands("far-1", 2, 1)).getUndecidedList())
                    .isEmpty();
        }

        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
        assertThat(Replay.writeResults(directory, outputDirectory).expiredBeforeMillis())
                .isGreaterThan(TestGrid.START_MILLIS);
    }

    @Test
    void chargesAreRefusedOnceTheirStatementsExpire() throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory, OPTIONS, nodeId -> ShardObserver.NONE)) {
            TestClient client = TestClient.loadGrid(cluster);
            client.submit(createCommands("far-0", 1, 1000));
            client.submit(createCommands("far-0", 1001, 5));
            client.advanceToSlot(1);
            BillingServiceGrpc.BillingServiceBlockingStub billing = BillingServiceGrpc.newBlockingStub(
                    cluster.connect(cluster.awaitLeaderId(FAR_SHARD), TestClient.OPERATOR));
            PlanChargesRequest period = PlanChargesRequest.newBuilder()
                    .setShardId(FAR_SHARD)
                    .setFromMillis(TestGrid.START_MILLIS)
                    .setToMillis(TestGrid.START_MILLIS + Duration.ofMinutes(30).toMillis())
                    .build();
            ReadChargesRequest plan = billing.planCharges(period);
            assertThat(billing.readCharges(plan).getEventsList()).isNotEmpty();
            ReadChargesRequest pastTheEnd =
                    plan.toBuilder().setEndOffset(Long.MAX_VALUE).build();
            assertThatThrownBy(() -> billing.readCharges(pastTheEnd)).hasMessageStartingWith("INVALID_ARGUMENT");
            ReadChargesRequest insideARecord = plan.toBuilder()
                    .setPosition(ChargePosition.newBuilder().setHistoryOffset(plan.getEndOffset() - 1))
                    .build();
            assertThatThrownBy(() -> billing.readCharges(insideARecord))
                    .hasMessageContaining("not the position of a record");

            cluster.advanceClock(TestGrid.START_MILLIS + Duration.ofDays(70).toMillis());

            awaitCondition().untilAsserted(() -> {
                cluster.takeSnapshots();
                assertThatThrownBy(() -> billing.planCharges(period))
                        .hasMessageStartingWith("OUT_OF_RANGE: the earlier charges are no longer retained");
            });
            assertThatThrownBy(() -> billing.readCharges(plan)).hasMessageContaining("no longer retained");
        }
    }

    private static void checkReaders(TestClient client) {
        BatchResult repeats = client.submit(createCommands("far-0", 1000, 2));
        assertThat(repeats.getUndecided(0).getDecisionExpired()).isTrue();
        long retainedSequence = DecodedEvent.decode(repeats.getUndecided(1).getRepeatedDecision())
                .getSequence();

        Channel channel = client.cluster().connect(client.cluster().awaitLeaderId(FAR_SHARD), TestClient.OPERATOR);
        assertThatThrownBy(() -> listEvents(channel, 10))
                .hasMessage("OUT_OF_RANGE: event 11 of device 'far-0' is no longer retained");
        ListDeviceEventsResponse page = listEvents(channel, EventPage.OLDEST_RETAINED);
        assertThat(page.getExpiredBeforeMillis()).isGreaterThan(TestGrid.START_MILLIS);
        assertThat(DecodedEvent.decodeBatch(page.getEvents()))
                .map(DecodedEvent::getSequence)
                .contains(retainedSequence)
                .endsWith(page.getLastSequence());

        assertThatThrownBy(() -> subscribeFromStart(channel, "far"))
                .hasMessageStartingWith("OUT_OF_RANGE: the events from history position");
        assertThat(subscribeFromStart(channel, "near").getWatermark())
                .as("a feeder that has lost no event")
                .isGreaterThan(OPTIONS.snapshotLogBytes() / 2);
    }

    private static DeviceStatement readFirstSlotStatement(TestClient client) {
        return QueryServiceGrpc.newBlockingStub(
                        client.cluster().connect(client.cluster().awaitLeaderId(FAR_SHARD), TestClient.OPERATOR))
                .getDeviceStatement(GetDeviceStatementRequest.newBuilder()
                        .setShardId(FAR_SHARD)
                        .setDeviceId("far-1")
                        .setToMillis(
                                TestGrid.START_MILLIS + Duration.ofMinutes(30).toMillis())
                        .build());
    }

    private static ListDeviceEventsResponse listEvents(Channel channel, long afterSequence) {
        return TradingServiceGrpc.newBlockingStub(channel)
                .listDeviceEvents(ListDeviceEventsRequest.newBuilder()
                        .setShardId(FAR_SHARD)
                        .setDeviceId("far-0")
                        .setAfterSequence(afterSequence)
                        .build());
    }

    private static EventBatch subscribeFromStart(Channel channel, String feederId) {
        SubscribeEvents.Builder events =
                SubscribeEvents.newBuilder().setFromPosition(0).addFeederIds(feederId);
        try (TestStream stream = new TestStream(
                channel, OpenStream.newBuilder().setShardId(FAR_SHARD).setEvents(events))) {
            return stream.readItem().getEvents();
        }
    }

    private static List<SettlementRow> listSettledRows(TestClient client) {
        return client.listSettlement(FAR_SHARD).stream()
                .filter(row -> row.slotStartMillis() == TestGrid.START_MILLIS)
                .toList();
    }

    private static List<String> listFileNames(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.map(Path::toString).toList();
        }
    }
}
