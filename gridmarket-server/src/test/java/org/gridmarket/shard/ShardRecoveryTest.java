package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.ShardCluster.awaitCondition;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;
import static org.gridmarket.shard.TestGrid.createCommand;
import static org.gridmarket.shard.TestGrid.createCommands;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.ListSettlementRequest;
import org.gridmarket.protocol.v1.QueryServiceGrpc;
import org.gridmarket.protocol.v1.UndecidedCommand;
import org.gridmarket.replication.ReplicationOptions;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardRecoveryTest {
    @TempDir
    Path directory;

    private int expectedDroppedCount;

    @AfterEach
    void auditCluster() {
        Violations violations = Audit.checkCluster(directory).violations();
        assertThat(violations.listExamples()).hasSize(expectedDroppedCount);
        assertThat(violations.getCount(Check.DROPPED_INPUTS)).isEqualTo(expectedDroppedCount);
    }

    @Test
    void keepsDecisionsAndTimeAcrossARestartWithOneEmptyDisk() throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            client.submit(createCommands("far-0", 1, 50));
            cluster.takeSnapshots();
            client.advanceToSlot(1);
            cluster.takeSnapshots();
            client.submit(createCommands("far-0", 51, 50));
            List<DecodedEvent> events = client.listEvents("far-0", 0, 0);
            List<SettlementRow> settlement = client.listSettlement(FAR_SHARD);
            long quoteVersion = client.getQuoteVersion("far");

            ShardCluster.NODE_IDS.forEach(cluster::stopNode);
            MoreFiles.deleteRecursively(directory.resolve("a"));
            for (String nodeId : ShardCluster.NODE_IDS) {
                cluster.startNode(nodeId);
            }
            moveLeader(cluster, "a");

            assertThat(client.listEvents("far-0", 0, 0))
                    .usingRecursiveComparison()
                    .isEqualTo(events);
            assertThat(client.listSettlement(FAR_SHARD)).isNotEmpty().isEqualTo(settlement);
            assertThat(client.submit(createCommands("far-0", 1, 100)).getUndecidedList())
                    .hasSize(100)
                    .allMatch(UndecidedCommand::hasRepeatedDecision);
            Command onOldQuote = new Command(
                    "far-1",
                    1,
                    Action.PLACE,
                    "order",
                    createCommand("far-1", 1, 1000).terms(),
                    quoteVersion);
            client.submit(List.of(onOldQuote));
            DecodedEvent refusal = client.listEvents("far-1", 0, 0).get(0);
            assertThat(refusal.getRefusalReason()).isEqualTo(RefusalReason.QUOTE_EXPIRED);
            assertThat(cluster.getHost("a").getClock().findMarketMillis().getAsLong())
                    .isGreaterThan(events.get(99).getTimeMillis());
        }
    }

    @Test
    void emptySettlementPageSkipsToTheFirstRowsBeforeAndAfterTheirSlotSettles() throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            client.submit(createCommands("far-1", 1, 1));
            assertThat(client.listSettlement(FAR_SHARD))
                    .map(SettlementRow::slotStartMillis)
                    .contains(TestGrid.START_MILLIS);
            assertThat(readNextPageMillis(cluster, 1)).isEqualTo(TestGrid.START_MILLIS);

            client.advanceToSlot(2);

            assertThat(readNextPageMillis(cluster, 1)).isEqualTo(TestGrid.START_MILLIS);
        }
    }

    private static long readNextPageMillis(ShardCluster cluster, long toMillis) {
        return QueryServiceGrpc.newBlockingStub(cluster.connect(cluster.awaitLeaderId(FAR_SHARD), TestClient.OPERATOR))
                .listSettlement(ListSettlementRequest.newBuilder()
                        .setShardId(FAR_SHARD)
                        .setToMillis(toMillis)
                        .build())
                .getNextFromMillis();
    }

    @Test
    void undoesAndQuarantinesACommandThatMakesTheEngineThrow() throws IOException {
        Command poison = createCommand("far-0", 2, 6666);
        AtomicInteger failureCount = new AtomicInteger();
        // The event follows the changes to the book, so the exception leaves the command half applied.
        ShardObserver defect = new ShardObserver() {
            @Override
            public void onEvent(DeviceEvent event) {
                if (poison.equals(event.getCommand())) {
                    throw new IllegalStateException("planted failure " + failureCount.incrementAndGet());
                }
            }
        };
        try (ShardCluster cluster = new ShardCluster(directory, ReplicationOptions.DEFAULTS, nodeId -> defect)) {
            TestClient client = TestClient.loadGrid(cluster);

            BatchResult retry =
                    client.submit(List.of(createCommand("far-0", 1, 1000), poison, createCommand("far-1", 1, 1000)));
            client.submit(List.of(createCommand("far-0", 2, 2000)));

            assertThat(retry.getUndecided(0).hasRepeatedDecision()).isTrue();
            assertThat(retry.getUndecided(1).getMalformed()).isEqualTo(FailedInputFilter.QUARANTINE_MESSAGE);
            assertThat(retry.getUndecided(2).hasRepeatedDecision()).isTrue();
            assertThat(client.listEvents("far-0", 0, 0))
                    .extracting(event -> event.getCommand().terms().energyWh())
                    .containsExactly(1000L, 2000L);
            ShardCluster.NODE_IDS.forEach(nodeId -> cluster.awaitHistory(nodeId, FAR_SHARD));
            assertThat(failureCount).hasValue(ShardCluster.NODE_IDS.size());
        }
        assertThat(Audit.checkCluster(directory).totals().skippedInputCount()).isEqualTo(1);
        expectedDroppedCount = 1;
    }

    @Test
    void replacesTheStateOfAReplicaThatDiverges() throws IOException {
        AtomicReference<String> faultyNodeId = new AtomicReference<>("");
        // A failure on one replica alone makes it skip a command that the others execute.
        Function<String, ShardObserver> observers = nodeId -> new ShardObserver() {
            @Override
            public void onEvent(DeviceEvent event) {
                if (nodeId.equals(faultyNodeId.get())) {
                    faultyNodeId.set("");
                    throw new IllegalStateException("planted failure");
                }
            }
        };
        try (ShardCluster cluster = new ShardCluster(directory, ReplicationOptions.DEFAULTS, observers)) {
            TestClient client = TestClient.loadGrid(cluster);
            String followerId = cluster.awaitLeaderId(FAR_SHARD).equals("a") ? "b" : "a";
            faultyNodeId.set(followerId);

            client.submit(createCommands("far-0", 1, 1));

            cluster.awaitHistory(followerId, FAR_SHARD);
            assertThat(faultyNodeId).hasValue("");
        }
        assertThat(Audit.checkCluster(directory).totals().decisionCount()).isEqualTo(1);
    }

    @Test
    void recoversFromItsPeersInsteadOfSavingADamagedHistoryRecord() throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            client.submit(createCommands("far-0", 1, 1));
            cluster.awaitHistory("b", FAR_SHARD);
            ShardDirectory files = cluster.getDirectory("b", FAR_SHARD);
            Path segment = files.getHistoryDirectory().resolve("0000000000000000000.v1.history");
            try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
                int firstByte = file.read();
                file.seek(0);
                file.write(firstByte ^ 1);
            }

            assertThat(cluster.getHost("b")
                            .requireReplica(FAR_SHARD)
                            .getLog()
                            .takeSnapshot()
                            .handle((result, failure) -> failure)
                            .join())
                    .as("the failure of the snapshot")
                    .isNotNull();

            awaitCondition().until(() -> Files.exists(files.getLogDirectory().resolve("quarantine")));
            moveLeader(cluster, "b");
            assertThat(client.listEvents("far-0", 0, 0)).isNotEmpty();
        }
    }

    static void moveLeader(ShardCluster cluster, String nodeId) {
        awaitCondition().ignoreExceptions().until(() -> {
            String leaderId = cluster.awaitLeaderId(FAR_SHARD);
            if (!leaderId.equals(nodeId)) {
                cluster.getHost(leaderId)
                        .requireReplica(FAR_SHARD)
                        .getLog()
                        .transferLeadership(nodeId)
                        .join();
            }
            return leaderId.equals(nodeId);
        });
    }
}
