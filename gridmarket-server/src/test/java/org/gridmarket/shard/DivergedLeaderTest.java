package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node a leads, b follows and c is the standby. */
class DivergedLeaderTest {
    @TempDir
    Path directory;

    private ShardCluster cluster;
    private TestClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new ShardCluster(directory);
        client = TestClient.loadGrid(cluster);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void divergedLeaderRecoversAlthoughTheStandbyHasLoadedASnapshot() throws IOException {
        cluster.takeSnapshots();
        cluster.stopNode("c");
        cluster.startNode("c");
        awaitCondition().until(() -> getReplica("c").createHashReport().getUnverifiedCopy());

        corruptLeaderState();

        awaitCondition().until(() -> isQuarantined("a"));
        client.submit(createCommands("far-0", 1, 1));
        assertThat(isQuarantined("b")).isFalse();
    }

    @Test
    void disputedLeaderAnswersNothingUntilTheThirdReplicaDecides() throws IOException {
        cluster.stopNode("c");

        corruptLeaderState();

        awaitCondition()
                .untilAsserted(
                        () -> assertThatThrownBy(() -> cluster.getHost("a").requireLeader(FAR_SHARD))
                                .hasMessageContaining("differs from another replica's"));
        assertThatThrownBy(() -> getReplica("a").getLog().takeSnapshot().join())
                .hasMessageContaining("allows no snapshot");
        cluster.startNode("c");
        awaitCondition().until(() -> isQuarantined("a"));
        client.submit(createCommands("far-0", 1, 1));
        assertThat(isQuarantined("b")).isFalse();
    }

    @Test
    void leaderWithAnotherTickCountRecovers() throws IOException {
        applyUnloggedEntry(LogEntry.newBuilder().setTick(true));

        awaitCondition().until(() -> isQuarantined("a"));
        client.submit(createCommands("far-0", 1, 1));
        assertThat(isQuarantined("b")).isFalse();
    }

    /** Applies an operation that is in no log. */
    private void corruptLeaderState() {
        Operation operation = new Operation.EnrolDevices(
                "far", List.of(new Device("unlogged", "unlogged-home", "far", DeviceKind.EV, 7000, 0)));
        applyUnloggedEntry(LogEntry.newBuilder()
                .addOperationBatches(OperationBatch.newBuilder()
                        .addOperations(OperationCodec.encode(operation).toByteString())));
    }

    private void applyUnloggedEntry(LogEntry.Builder entry) {
        ShardRecoveryTest.moveLeader(cluster, "a");
        ShardLeader leader = cluster.getHost("a").requireLeader(FAR_SHARD);
        leader.getState()
                .callLocked(applier -> applier.apply(
                        0,
                        leader.getTerm(),
                        entry.setMarketMillis(applier.getView().queries().getMarketMillis())
                                .setMonotonicMillis(applier.getView().monotonicMillis())
                                .build()));
    }

    private boolean isQuarantined(String nodeId) {
        return Files.exists(
                cluster.getDirectory(nodeId, FAR_SHARD).getLogDirectory().resolve("quarantine"));
    }

    private ShardReplica getReplica(String nodeId) {
        return cluster.getHost(nodeId).requireReplica(FAR_SHARD);
    }
}
