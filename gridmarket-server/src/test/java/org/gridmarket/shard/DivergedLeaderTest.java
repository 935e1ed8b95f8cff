package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.shard.ShardCluster.awaitCondition;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;
import static org.gridmarket.shard.TestGrid.createCommands;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Command;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.gridmarket.replication.ReplicaDirectories;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.replication.SnapshotExport;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        restartWithSnapshotOf("c", "b");

        corruptLeaderState();

        awaitCondition().until(() -> isQuarantined("a"));
        client.submit(createCommands("far-0", 1, 1));
        assertThat(isQuarantined("b")).isFalse();
    }

    @Test
    void divergedLeaderRecoversAlthoughItsSnapshotHoldsTheFault() throws IOException {
        assertLeaderLosesWithItsSnapshot(this::corruptLeaderState);
    }

    @Test
    void standbyKeepsNoEventOfADivergedLeadersSnapshot() throws IOException {
        Command command = createCommands("far-1", 1, 1).get(0);
        assertLeaderLosesWithItsSnapshot(() -> applyUnloggedEntry(LogEntry.newBuilder()
                .addCommandBatches(ScopedCommandBatch.newBuilder()
                        .addDeviceIdPrefixes("")
                        .setCommands(CommandBatchWriter.encode(List.of(command))))));

        awaitCondition().until(() -> !getReplica("c").isDisputed());
        client.submit(List.of(command));
        for (String nodeId : ShardCluster.NODE_IDS) {
            cluster.awaitHistory(nodeId, FAR_SHARD);
        }
        assertThat(isQuarantined("b")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void copyOfTheLeadersSnapshotOutvotesNoFollower(String copyId) throws IOException {
        pauseAfterACommand();
        corruptLeaderState();
        getReplica("a").getLog().takeSnapshot().join();
        restartWithSnapshotOf(copyId, "a");

        assertLeaderLosesAfterThePause(copyId.equals("b") ? "c" : "b");
    }

    @Test
    @ExpectedFailure("No hash can show a fault once both peers have replaced their states with the faulty snapshot")
    void faultIsRepairedAfterBothPeersHaveCopiedIt() throws IOException {
        pauseAfterACommand();
        corruptLeaderState();
        getReplica("a").getLog().takeSnapshot().join();
        restartWithSnapshotOf("b", "a");
        restartWithSnapshotOf("c", "a");
        ShardCluster.NODE_IDS.forEach(nodeId -> getReplica(nodeId).setPaused(false));

        awaitCondition().until(() -> getReplica("b").createHashReport().getSourceNodeIdsCount() == 1);

        assertThat(hasUnloggedDevice("b")).as("b has the unlogged device").isFalse();
    }

    /** Without entries, no hash shows a fault or verifies a copy. */
    private void pauseAfterACommand() {
        cluster.takeSnapshots();
        ShardRecoveryTest.moveLeader(cluster, "a");
        client.submit(createCommands("far-0", 1, 1));
        ShardCluster.NODE_IDS.forEach(nodeId -> getReplica(nodeId).setPaused(true));
    }

    private void restartWithSnapshotOf(String nodeId, String sourceId) throws IOException {
        boolean isPaused = getReplica(nodeId).isPaused();
        cluster.stopNode(nodeId);
        Path logDirectory = cluster.getDirectory(nodeId, FAR_SHARD).getLogDirectory();
        MoreFiles.deleteRecursively(logDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
        try (SnapshotExport export =
                getReplica(sourceId).getLog().exportSnapshot().join()) {
            ReplicaDirectories.importSnapshot(logDirectory, nodeId, export);
        }
        cluster.startNode(nodeId);
        getReplica(nodeId).setPaused(isPaused);
        awaitCondition()
                .until(() -> getReplica(nodeId).getLog().getStatus().state() == ReplicaStatus.State.FOLLOWER
                        && getReplica(nodeId).findState() != null);
    }

    private void assertLeaderLosesWithItsSnapshot(Runnable fault) throws IOException {
        pauseAfterACommand();
        restartWithSnapshotOf("c", "b");
        fault.run();
        getReplica("a").getLog().takeSnapshot().join();

        assertLeaderLosesAfterThePause("b");
    }

    private void assertLeaderLosesAfterThePause(String correctId) {
        ShardCluster.NODE_IDS.forEach(nodeId -> getReplica(nodeId).setPaused(false));
        awaitCondition().until(() -> isQuarantined("a") || isQuarantined(correctId));

        assertThat(isQuarantined("a")).isTrue();
        client.submit(createCommands("far-0", 2, 1));
        awaitCondition()
                .ignoreExceptions()
                .until(() -> ShardCluster.NODE_IDS.stream()
                        .noneMatch(nodeId -> getReplica(nodeId).isDisputed() || hasUnloggedDevice(nodeId)));
        assertThat(isQuarantined(correctId)).isFalse();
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shardServesAgainAfterADivergenceWhileTheThirdReplicaIsDown(boolean isFaultInSnapshot) throws IOException {
        pauseAfterACommand();
        cluster.stopNode("c");
        corruptLeaderState();
        if (isFaultInSnapshot) {
            getReplica("a").getLog().takeSnapshot().join();
        }
        List.of("a", "b").forEach(nodeId -> getReplica(nodeId).setPaused(false));
        awaitCondition().until(() -> getReplica("a").isDisputed());

        awaitCondition()
                .until(() -> getReplica("a").createHashReport().getDiverged()
                        && getReplica("b").findLeader() != null
                        && !getReplica("b").isDisputed());

        client.submit(createCommands("far-0", 2, 1));
        assertThat(hasUnloggedDevice("b")).isFalse();
        cluster.startNode("c");
        awaitCondition().until(() -> isQuarantined("a") && !getReplica("a").isDisputed());
        assertThat(isQuarantined("b")).isFalse();
    }

    @Test
    @ExpectedFailure("A leader answers from its own execution, before a follower has repeated it")
    void divergedLeaderGivesNoAnswerThatItsLogContradicts() {
        pauseAfterACommand();
        corruptLeaderState();
        Sequencer sequencer = cluster.getHost("a").requireLeader(FAR_SHARD).getSequencer();
        CompletableFuture<BatchResult> result =
                CompletableFuture.supplyAsync(() -> client.submit(createCommands("far-unlogged", 1, 1)));
        awaitCondition().until(() -> sequencer.getQueuedCommandCount() > 0);

        ShardCluster.NODE_IDS.forEach(nodeId -> getReplica(nodeId).setPaused(false));

        assertThat(result.join().getUndecidedList())
                .as("the refusal of a device that no entry has enrolled")
                .isNotEmpty();
    }

    @Test
    void leaderWithAnotherTickCountRecovers() throws IOException {
        applyUnloggedEntry(LogEntry.newBuilder().setTick(true));

        awaitCondition().until(() -> isQuarantined("a"));
        client.submit(createCommands("far-0", 1, 1));
        assertThat(isQuarantined("b")).isFalse();
    }

    @Test
    void survivorIgnoresTheHashesOfReplicasFromBeforeItsRecovery() throws IOException {
        StateHashReport.Builder staleReport =
                getReplica("b").createHashReport().toBuilder().clearHashes();
        cluster.awaitHistory("a", FAR_SHARD);
        ShardCluster.NODE_IDS.forEach(cluster::stopNode);
        ReplicaDirectories.forceRecovery(cluster.getDirectory("a", FAR_SHARD).getLogDirectory(), 1);
        cluster.startNode("a");
        cluster.startNode("b");
        awaitCondition().until(() -> getReplica("a").findLeader() != null);
        long recoveryIndex = getReplica("a").getLog().getStatus().lastLogIndex();
        cluster.getHost("a").requireLeader(FAR_SHARD).setRecoveryPlan(RecoveryPlan.getDefaultInstance());
        StateHash ownHash = awaitCondition()
                .until(
                        () -> Iterables.getLast(
                                getReplica("a").createHashReport().getHashesList(), StateHash.getDefaultInstance()),
                        hash -> hash.getIndex() > recoveryIndex);
        staleReport.addHashes(ownHash.toBuilder().setHash(~ownHash.getHash()));

        getReplica("a").compareHashes("c", staleReport.build());

        assertThat(getReplica("a").isDisputed()).isFalse();
    }

    @Test
    void auditFindsALoggedHashOfAnEntryThatIsNoCheckpoint() {
        ShardRecoveryTest.moveLeader(cluster, "a");
        Sequencer sequencer = cluster.getHost("a").requireLeader(FAR_SHARD).getSequencer();
        // Entry 1 is the membership.
        StateHash hash = StateHash.newBuilder().setIndex(1).build();
        long startIndex = getReplica("a").getLog().getStatus().lastLogIndex();
        // A checkpoint's own hash can replace one that is not logged yet.
        awaitCondition().until(() -> {
            sequencer.logStateHash(hash);
            return getReplica("a").getLog().getStatus().appliedIndex() > startIndex + 8;
        });
        ShardCluster.NODE_IDS.forEach(cluster::stopNode);

        assertThat(Audit.checkCluster(directory).violations().listExamples(Check.REPLICA_LOGS))
                .contains("after entry 1, the leader of shard " + FAR_SHARD + " had another state than the replay");
    }

    /** Applies an operation that is in no log. */
    private void corruptLeaderState() {
        Operation operation = new Operation.EnrolDevices(
                "far", List.of(new Device("far-unlogged", "unlogged-home", "far", DeviceKind.EV, 7000, 0)));
        applyUnloggedEntry(LogEntry.newBuilder()
                .addOperationBatches(OperationBatch.newBuilder()
                        .addOperations(OperationCodec.encode(operation).toByteString())));
    }

    private void applyUnloggedEntry(LogEntry.Builder entry) {
        ShardRecoveryTest.moveLeader(cluster, "a");
        ShardLeader leader = cluster.getHost("a").requireLeader(FAR_SHARD);
        ShardState state = leader.getState();
        state.callLocked(applier -> {
            entry.setMarketMillis(applier.getView().queries().getMarketMillis())
                    .setMonotonicMillis(applier.getView().monotonicMillis());
            return assertDoesNotThrow(() -> state.apply(0, leader.getTerm(), entry.build()));
        });
    }

    private boolean hasUnloggedDevice(String nodeId) {
        return getReplica(nodeId).findState().query(view -> view.queries().findDevice("far-unlogged") != null);
    }

    private boolean isQuarantined(String nodeId) {
        return Files.exists(
                cluster.getDirectory(nodeId, FAR_SHARD).getLogDirectory().resolve("quarantine"));
    }

    private ShardReplica getReplica(String nodeId) {
        return cluster.getHost(nodeId).requireReplica(FAR_SHARD);
    }
}
