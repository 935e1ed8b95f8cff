package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.ShardCluster.awaitCondition;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;
import static org.gridmarket.shard.TestGrid.createCommands;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node a leads, b stores its results, and c executes. */
class StoredResultsTest {
    private static final String CPU_PROPERTY = "gridmarket.results.minCpuPercent";

    @TempDir
    Path directory;

    private ShardCluster cluster;
    private TestClient client;
    private long sequence;

    @BeforeEach
    void storeResults() throws IOException {
        System.setProperty(CPU_PROPERTY, "0");
        cluster = new ShardCluster(directory);
        client = TestClient.loadGrid(cluster);
        ShardRecoveryTest.moveLeader(cluster, "a");
        awaitCondition().until(() -> {
            long executedCount = getReplica("b").getLoad().commandCount();
            submitCommand();
            cluster.awaitHistory("b", FAR_SHARD);
            return getReplica("b").getLoad().commandCount() == executedCount;
        });
    }

    @AfterEach
    void stopCluster() {
        System.clearProperty(CPU_PROPERTY);
        cluster.close();
    }

    @Test
    void followerTakesOverFromStoredResults() {
        submitCommand();

        ShardRecoveryTest.moveLeader(cluster, "b");
        submitCommand();

        assertThat(client.listEvents("far-0", 0, 1000)).hasSizeGreaterThanOrEqualTo((int) sequence);
        assertAuditPasses();
    }

    @Test
    void snapshotOfStoredResultsRestores() throws IOException {
        getReplica("b").getLog().takeSnapshot().join();

        cluster.stopNode("b");
        cluster.startNode("b");
        ShardRecoveryTest.moveLeader(cluster, "b");
        submitCommand();

        assertAuditPasses();
    }

    /** This is the design's price. With an executing follower, the leader is outvoted: see {@link DivergedLeaderTest}. */
    @Test
    void faultOfTheLeaderIsCopiedUnnoticed() {
        Operation operation = new Operation.EnrolDevices(
                "far", List.of(new Device("far-unlogged", "unlogged-home", "far", DeviceKind.EV, 7000, 0)));
        cluster.stopNode("c");
        ShardLeader leader = cluster.getHost("a").requireLeader(FAR_SHARD);
        leader.getState()
                .callLocked(applier -> applier.apply(
                        0,
                        leader.getTerm(),
                        LogEntry.newBuilder()
                                .addOperationBatches(OperationBatch.newBuilder()
                                        .addOperations(
                                                OperationCodec.encode(operation).toByteString()))
                                .setMarketMillis(applier.getView().queries().getMarketMillis())
                                .setMonotonicMillis(applier.getView().monotonicMillis())
                                .build()));

        client.submit(createCommands("far-unlogged", 1, 1));
        cluster.awaitHistory("b", FAR_SHARD);
        ShardRecoveryTest.moveLeader(cluster, "b");

        assertThat(client.listEvents("far-unlogged", 0, 10)).isNotEmpty();
        assertThat(Files.exists(
                        cluster.getDirectory("a", FAR_SHARD).getLogDirectory().resolve("quarantine")))
                .isFalse();
    }

    private void submitCommand() {
        client.submit(createCommands("far-0", (int) ++sequence, 1));
    }

    private void assertAuditPasses() {
        ShardCluster.NODE_IDS.forEach(cluster::stopNode);
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    private ShardReplica getReplica(String nodeId) {
        return cluster.getHost(nodeId).requireReplica(FAR_SHARD);
    }
}
