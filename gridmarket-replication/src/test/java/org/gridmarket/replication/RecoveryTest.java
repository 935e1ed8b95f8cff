package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.gridmarket.files.DurableFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest extends ClusterFixture {
    @Test
    void replaysFromTheFirstEntryAfterEveryReplicaWasReplaced() throws IOException {
        cluster.options = FREQUENT_SNAPSHOTS;
        startMembers();
        List<String> nodeIds = List.of("a", "b", "c", "d", "e", "f");
        for (int i = 0; i < 3; i++) {
            cluster.stopNodes(nodeIds.get(i));
            commitUntilCompacted(nodeIds.get(i + 1), nodeIds.get(i + 2));
            cluster.startNodes(nodeIds.get(i + 3));
            cluster.changeMembers(nodeIds.subList(i + 1, i + 4).toArray(String[]::new));
            cluster.assertNoValueLost(nodeIds.get(i + 3));
        }
        cluster.stopNodes("d", "e", "f");

        try (CommittedLog log = cluster.openCommittedLog("d", "e", "f")) {
            assertThat(log.getBaseSnapshot()).isNull();
        }
        cluster.assertReplayLosesNoValue("d", "e", "f");
        cluster.assertReplayLosesNoValue(nodeIds.toArray(String[]::new));

        cluster.memberHint = TestCluster.MEMBERS;
        cluster.startNodes("a", "b", "c");
        cluster.waitFor(() -> cluster.getStatus("a").waitingFor().equals("a running majority of [c, d, e]"));
        assertThat(cluster.findLeader())
                .as("a leader among the retired replicas")
                .isEmpty();
    }

    @Test
    void retainedArchiveStartsAtKeptSnapshot() throws IOException {
        cluster.options = FREQUENT_SNAPSHOTS.withArchiveRetention(Duration.ofMillis(1));
        startMembers();
        commitUntilCompacted("a", "b", "c");
        cluster.isolateNode("c");
        commitUntilCompacted("a", "b");
        cluster.reconnectNode("c");
        cluster.assertNoValueLost("c");
        cluster.stopNodes("a", "b", "c");

        try (CommittedLog log = cluster.openCommittedLog("c", "b", "a")) {
            assertThat(log.getBaseSnapshot().getIndex()).isPositive();
        }
        cluster.assertReplayLosesNoValue("c", "b", "a");
        cluster.startNodes("a", "b", "c");
        cluster.assertNoValueLost("a", "b", "c");
        assertThat(cluster.getDirectory("c").resolve("quarantine")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"vote", ".log", "manifest", "count", ".zst"})
    void damagedReplicaRecoversFromItsPeers(String fileSuffix) throws IOException {
        cluster.options = FREQUENT_SNAPSHOTS;
        startMembers();
        commitUntilCompacted("a", "b", "c");
        cluster.stopNodes("b");
        damageFiles("b", fileSuffix);

        cluster.startNodes("b");

        Path quarantine = cluster.getDirectory("b").resolve("quarantine");
        if (fileSuffix.equals(".zst")) {
            // A start reads no archive file. The scrubber finds the damage after the rejoin.
            cluster.waitFor(() -> Files.exists(quarantine));
        }
        cluster.assertNoValueLost("b");
        assertThat(quarantine).isNotEmptyDirectory();
    }

    @Test
    void twoDamagedReplicasKeepTheirDataAndWait() throws IOException {
        damageFiles("a", ".log");
        damageFiles("b", ".log");

        cluster.startNodes("a", "b", "c");

        cluster.waitFor(() -> cluster.getStatus("a").waitingFor().startsWith("rejoin reports from [b], to repair"));
        assertThat(Conditions.pollCondition(
                        Duration.ofSeconds(1),
                        () -> Files.exists(cluster.getDirectory("a").resolve("quarantine"))))
                .isFalse();
    }

    @Test
    void damagedReplicaKeepsTheOnlyCopyOfAcknowledgedEntries() throws IOException {
        leaveOnlyCopyOnA();
        cluster.getNode("a").log().reportCorruption("a damaged history record");
        // The replica stops asynchronously, and until then could still send its entries to c.
        cluster.waitFor(() -> cluster.getStatus("a").waitingFor().contains(", to repair"));

        assertDamagedReplicaWaits();
    }

    @ParameterizedTest
    @ValueSource(strings = {"vote", ".log"})
    void unloadableLogKeepsTheOnlyCopyOfAcknowledgedEntries(String fileSuffix) throws IOException {
        leaveOnlyCopyOnA(40);

        assertUnloadableReplicaWaits(fileSuffix);
    }

    @Test
    void unloadableLogKeepsAShortTailIfAPeerHasLostItsDisk() throws IOException {
        leaveOnlyCopyOnA();
        DurableFiles.deleteRecursively(cluster.getDirectory("b"));

        assertUnloadableReplicaWaits(".log");
    }

    @Test
    void unloadableLogKeepsAShortTailIfAPeerWasRolledBack() throws IOException {
        leaveOnlyCopyOnA();

        assertUnloadableReplicaWaits(".log");
    }

    @Test
    void unloadableLogKeepsAShortTailIfAPeerWasRolledBackWithinItsTerm() throws IOException {
        rollBackPeerWithinTerm(70);

        assertUnloadableReplicaWaits(".log");
    }

    @Test
    void unloadableLogKeepsAShortTailIfAPeerHasLostOnlyThatTail() throws IOException {
        rollBackPeerWithinTerm(0);

        assertUnloadableReplicaWaits(".log");
    }

    /** Like {@link #leaveOnlyCopyOnA}, with a copy of b's disk that has the last term and lacks {@code sharedValueCount} of c's values. */
    private void rollBackPeerWithinTerm(int sharedValueCount) throws IOException {
        startMembers();
        cluster.moveLeadership("a");
        cluster.commitValues(1);
        cluster.assertNoValueLost("b", "c");
        cluster.backUpDisk("b");
        cluster.commitValues(sharedValueCount);
        cluster.assertNoValueLost("b", "c");

        cluster.isolateNode("c");
        cluster.commitValues(3);
        cluster.stopNodes("b");
        cluster.rollBackDisk("b");
    }

    @Test
    void unloadableLogWithAnUnacknowledgedTailWaitsForAnOperatorAfterAllMembersStop() throws IOException {
        startMembers();

        assertUnacknowledgedTailIsDropped(".log");
    }

    @Test
    void damagedArchiveWithAnUnacknowledgedTailRecoversAfterAllMembersStop() throws IOException {
        startMembers();
        cluster.getNode("a").log().takeSnapshot().join();

        assertUnacknowledgedTailIsDropped(".zst");
    }

    private void assertUnacknowledgedTailIsDropped(String damagedFileSuffix) throws IOException {
        cluster.moveLeadership("a");
        cluster.commitValues(1);
        cluster.stopNodes("b", "c");
        assertThat(TestCluster.isSuccessful(cluster.getNode("a").appendValue("unacknowledged")))
                .isFalse();
        cluster.stopNodes("a");
        damageFiles("a", damagedFileSuffix);

        cluster.startNodes("a", "b", "c");
        // Only the scrubber finds a damaged archive, and by then the peers may have the tail.
        cluster.waitFor(() -> cluster.getStatus("a").waitingFor().startsWith("a peer with a log as complete")
                || (damagedFileSuffix.equals(".zst")
                        && Files.exists(cluster.getDirectory("a").resolve("quarantine"))));
        cluster.getNode("a").log().overrideRejoinGate();

        cluster.assertNoValueLost("a", "b", "c");
    }

    @Test
    void secondQuarantineKeepsTheFirst() throws IOException {
        startMembers();
        Path quarantine = cluster.getDirectory("b").resolve("quarantine");

        for (String name : List.of("1", "2")) {
            cluster.getNode("b").log().reportCorruption("report " + name);
            cluster.waitFor(() -> Files.exists(quarantine.resolve(name)));
            cluster.commitValues(1);
            cluster.assertNoValueLost("b");
        }

        assertThat(quarantine.resolve("1/log")).isNotEmptyDirectory();
        assertThat(quarantine.resolve("2/log")).isNotEmptyDirectory();
    }

    private void assertUnloadableReplicaWaits(String damagedFileSuffix) throws IOException {
        cluster.stopNodes("a");
        damageFiles("a", damagedFileSuffix);
        cluster.reconnectNode("c");
        cluster.startNodes("a", "b");

        Path quarantine = cluster.getDirectory("a").resolve("quarantine");
        cluster.waitFor(() -> Files.exists(quarantine)
                || cluster.getStatus("a").waitingFor().startsWith("a peer with a log as complete"));
        assertThat(quarantine).doesNotExist();
    }

    @Test
    void secondCorruptionReportKeepsTheOnlyCopyOfAcknowledgedEntries() throws IOException {
        leaveOnlyCopyOnA();
        for (String reason : List.of("first report", "second report")) {
            cluster.getNode("a").log().reportCorruption(reason);
            cluster.waitFor(() -> cluster.getStatus("a").waitingFor().matches(".*, to repair .*" + reason));
        }

        assertDamagedReplicaWaits();
    }

    @Test
    void damagedReplicaRecoversIfAPeerReceivedItsEntriesFirst() throws IOException {
        leaveOnlyCopyOnA();
        cluster.reconnectNode("c");
        cluster.assertNoValueLost("c");
        cluster.getNode("a").log().reportCorruption("a damaged history record");
        cluster.startNodes("b");

        cluster.assertNoValueLost("a", "b", "c");
        assertThat(cluster.getDirectory("a").resolve("quarantine")).isNotEmptyDirectory();
    }

    private void leaveOnlyCopyOnA() throws IOException {
        leaveOnlyCopyOnA(3);
    }

    /** Commits values on a and b, and then rolls b back. It leaves b stopped and c isolated. */
    private void leaveOnlyCopyOnA(int valueCount) throws IOException {
        cluster.backUpDisk("b");
        startMembers();
        cluster.isolateNode("c");
        cluster.commitValues(valueCount);
        cluster.stopNodes("b");
        cluster.rollBackDisk("b");
    }

    private void assertDamagedReplicaWaits() throws IOException {
        cluster.reconnectNode("c");
        cluster.startNodes("b");

        cluster.waitFor(() -> cluster.getStatus("a").waitingFor().startsWith("a peer with a log as complete"));
        assertThat(cluster.getDirectory("a").resolve("quarantine")).doesNotExist();
    }

    @Test
    void replayReadsAroundDamagedArchive() throws IOException {
        startMembers();
        for (String nodeId : TestCluster.MEMBERS) {
            cluster.getNode(nodeId).log().takeSnapshot().join();
        }
        cluster.stopNodes("c");
        cluster.commitValues(1);
        cluster.stopNodes("a", "b");
        damageFiles("a", ".zst");
        damageFiles("b", ".zst");

        cluster.assertReplayLosesNoValue("a", "b", "c");
    }

    @Test
    void failedLogWriteIsNotAcknowledgedAndTheReplicaRestarts() throws IOException {
        cluster.options = TestCluster.OPTIONS.withSnapshotThresholds(100, 100);
        startMembers();
        cluster.moveLeadership("a");
        cluster.assertNoValueLost("b");
        cluster.isolateNode("c");
        // Every batch starts a segment, whose creation fails while its temporary file's name is taken.
        Path obstacle = Files.createDirectory(cluster.getDirectory("b").resolve("current/log/write.tmp"));

        assertThat(TestCluster.isSuccessful(cluster.getNode("a").appendValue("unwritten")))
                .isFalse();
        cluster.waitFor(() -> cluster.getStatus("b").state() == ReplicaStatus.State.PROBING);

        Files.delete(obstacle);
        cluster.reconnectNode("c");
        cluster.commitValues(1);
        cluster.assertNoValueLost("b");
    }

    @Test
    void recoversFromStateMachineFailureAndReportedCorruption() throws IOException {
        startMembers();
        cluster.moveLeadership("a");
        TestCluster.Node follower = cluster.getNode("b");
        Path quarantine = cluster.getDirectory("b").resolve("quarantine");

        follower.stateMachine().failNextApply.set(true);
        cluster.commitValues(2);
        cluster.assertNoValueLost("b");
        assertThat(follower.stateMachine().failNextApply).isFalse();
        assertThat(quarantine).doesNotExist();

        follower.stateMachine().values.clear();
        follower.log().reportCorruption("state hash mismatch");
        cluster.assertNoValueLost("b");
        assertThat(quarantine).isNotEmptyDirectory();
    }

    private void damageFiles(String nodeId, String suffix) throws IOException {
        List<Path> files = TestFiles.findFiles(cluster.getDirectory(nodeId), suffix);
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            TestFiles.invertByte(file, 0);
        }
    }
}
