package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.gridmarket.replication.storage.RecoveryEpochs;
import org.gridmarket.replication.storage.SingleStartMarker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RejoinTest extends ClusterFixture {
    private static final Duration SEVERAL_ELECTION_TIMEOUTS =
            TestCluster.OPTIONS.electionTimeout().multipliedBy(5);

    /** If b and c elected c, it would overwrite the entries that only a and b had acknowledged. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaThatLostEntriesWaitsForTheOnlyOtherCopy(boolean isDiskEmpty) throws IOException {
        commitWithoutNodeC();
        long oldTerm = cluster.getStatus("c").term();
        cluster.isolateNode("a");
        cluster.stopNodes("b");
        if (isDiskEmpty) {
            cluster.emptyDisk("b");
        } else {
            cluster.rollBackDisk("b");
        }
        cluster.reconnectNode("c");
        cluster.startNodes("b");

        // Node c may still lead its old term until it steps down.
        assertThat(Conditions.pollCondition(
                        SEVERAL_ELECTION_TIMEOUTS,
                        () -> cluster.findLeader()
                                .filter(leader -> leader.log().getStatus().term() != oldTerm)
                                .isPresent()))
                .isFalse();
        cluster.waitFor(() -> cluster.findLeader().isEmpty());
        assertThat(cluster.getStatus("c").term()).isEqualTo(oldTerm);
        cluster.waitFor(() -> cluster.getStatus("b").waitingFor().equals("rejoin reports from [a]"));
        assertFailsWith(cluster.getNode("b").log().requestReadBarrier(), ReplicationException.Reason.UNAVAILABLE);

        cluster.reconnectNode("a");
        cluster.assertNoValueLost("a", "b", "c");
    }

    @Test
    void fullRestartAndReplayUseTheOnlyCompleteLog() throws IOException {
        commitWithoutNodeC();
        cluster.stopNodes("a", "b", "c");
        try (CommittedLog log = cluster.openCommittedLog("a", "b", "c")) {
            assertThat(log.countUnreplicatedEntries()).isZero();
        }
        cluster.rollBackDisk("b");
        try (CommittedLog log = cluster.openCommittedLog("a", "b", "c")) {
            assertThat(log.countUnreplicatedEntries()).isGreaterThanOrEqualTo(3);
        }
        cluster.assertReplayLosesNoValue("a", "b", "c");

        // Node a answers probes but cannot start Raft, so b and c are a running majority without the entries.
        cluster.reconnectNode("c");
        cluster.emptyDisk("a-history");
        Path obstacle = Files.createFile(cluster.getDirectory("a-history"));
        cluster.startNodes("a", "b", "c");
        cluster.waitFor(() ->
                Stream.of("b", "c").noneMatch(id -> cluster.getStatus(id).state() == ReplicaStatus.State.PROBING));
        assertThat(Conditions.pollCondition(
                        SEVERAL_ELECTION_TIMEOUTS, () -> cluster.findLeader().isPresent()))
                .isFalse();
        assertThat(cluster.getStatus("b").waitingFor()).startsWith("the log up to index");

        Files.delete(obstacle);
        cluster.assertNoValueLost("a", "b", "c");
    }

    @Test
    void emptyDirectoriesNeverFormGroup() throws IOException {
        for (String nodeId : TestCluster.MEMBERS) {
            cluster.emptyDisk(nodeId);
            cluster.startNodes(nodeId);
            cluster.getNode(nodeId).log().overrideRejoinGate();
        }

        assertThat(Conditions.pollCondition(
                        SEVERAL_ELECTION_TIMEOUTS, () -> cluster.findLeader().isPresent()))
                .isFalse();
        cluster.waitFor(() -> cluster.getStatus("a").waitingFor().equals("a peer that has this group's log"));
    }

    @Test
    void operatorOverrideRejoinsWithoutTheDeadReplica() throws IOException {
        commitWithoutNodeC();
        cluster.stopNodes("b");
        cluster.startNodes("b");
        cluster.waitFor(() -> cluster.getStatus("b").unresponsiveMembers().equals(List.of("c")));
        assertThat(cluster.getStatus("b").state()).isEqualTo(ReplicaStatus.State.PROBING);

        cluster.getNode("b").log().overrideRejoinGate();

        cluster.commitValues(1);
        cluster.assertNoValueLost("a", "b");
    }

    @Test
    void forcedRecoveryContinuesFromOneReplicaAndQuarantinesTheOthers() throws IOException {
        commitWithoutNodeC();
        cluster.stopNodes("a", "b", "c");
        cluster.reconnectNode("c");
        List<String> abandonedValues = List.copyOf(cluster.acknowledgedValues.subList(1, 4));
        cluster.acknowledgedValues.removeAll(abandonedValues);

        ReplicaDirectories.forceRecovery(cluster.getDirectory("c"), 1);
        cluster.startNodes("c");
        cluster.commitValues(1);
        cluster.startNodes("a", "d");
        cluster.changeMembers("a", "c", "d");
        cluster.commitValues(1);

        cluster.assertNoValueLost("a", "c", "d");
        assertThat(cluster.getNode("a").stateMachine().values).doesNotContainAnyElementsOf(abandonedValues);
        assertThat(cluster.getDirectory("a").resolve("quarantine")).isNotEmptyDirectory();
    }

    @Test
    void survivorWithADiskFromBeforeItsPeersRejoinedWaitsForThem() throws IOException {
        startMembers();
        cluster.assertNoValueLost("c");
        cluster.stopNodes("a", "b", "c");
        ReplicaDirectories.forceRecovery(cluster.getDirectory("c"), 1);
        cluster.backUpDisk("c");
        cluster.startNodes("c");
        cluster.commitValues(1);
        cluster.startNodes("a", "b");
        cluster.changeMembers("a", "b", "c");
        cluster.commitValues(1);
        cluster.stopNodes("a", "b", "c");
        cluster.rollBackDisk("c");

        cluster.startNodes("c");

        cluster.waitFor(() -> cluster.findLeader().isPresent()
                || cluster.getStatus("c").waitingFor().equals("rejoin reports from [a, b]"));
        assertThat(cluster.findLeader()).isEmpty();
        cluster.startNodes("a", "b");
        cluster.assertNoValueLost("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void earlierSurvivorQuarantinesItsDataAfterTheRecoveryOfAnotherReplica(int firstRecoveryCount) throws IOException {

        startMembers();
        cluster.assertNoValueLost("a", "b", "c");
        cluster.stopNodes("a", "b", "c");
        List<String> sharedValues = List.copyOf(cluster.acknowledgedValues);

        for (int count = 0; count < firstRecoveryCount; count++) {
            ReplicaDirectories.forceRecovery(cluster.getDirectory("c"), count + 1);
            cluster.startNodes("c");
            cluster.commitValues(20);
            cluster.stopNodes("c");
        }
        cluster.acknowledgedValues.retainAll(sharedValues);
        ReplicaDirectories.forceRecovery(cluster.getDirectory("a"), firstRecoveryCount + 1);
        cluster.startNodes("a", "b");
        cluster.changeMembers("a", "b");
        cluster.commitValues(1);

        cluster.startNodes("c");

        Path quarantine = cluster.getDirectory("c").resolve("quarantine");
        cluster.waitFor(() -> Files.exists(quarantine) || cluster.getStatus("c").state() == ReplicaStatus.State.LEADER);
        assertThat(quarantine).exists();
        cluster.changeMembers("a", "b", "c");
        cluster.assertNoValueLost("a", "b", "c");
    }

    @Test
    void membersYieldToASurvivorThatTheyHadReplaced() throws IOException {
        startMembers();
        cluster.stopNodes("c");
        cluster.startNodes("d");
        cluster.changeMembers("a", "b", "d");
        cluster.assertNoValueLost("a", "b", "d");
        cluster.stopNodes("a", "b", "d");
        ReplicaDirectories.forceRecovery(cluster.getDirectory("c"), 1);
        cluster.startNodes("c");
        cluster.commitValues(1);

        cluster.startNodes("a", "b", "d");

        assertThat(Conditions.pollCondition(
                        Duration.ofSeconds(10),
                        () -> TestCluster.isSuccessful(
                                cluster.getNode("c").log().changeMembers(Set.of("a", "b", "c")))))
                .isTrue();
        cluster.assertNoValueLost("a", "b", "c");
        assertThat(cluster.getDirectory("a").resolve("quarantine")).isNotEmptyDirectory();
        cluster.waitFor(() -> cluster.getStatus("d").state() != ReplicaStatus.State.LEADER);
    }

    @Test
    void replacedMembersCommitOnlyUntilTheirFirstContactWithTheSurvivor() throws IOException {
        startMembers();
        cluster.stopNodes("c");
        cluster.startNodes("d");
        cluster.changeMembers("a", "b", "d");
        ReplicaDirectories.forceRecovery(cluster.getDirectory("c"), 1);
        // No member has heard of the recovery.
        cluster.commitValues(1);
        cluster.assertNoValueLost("a", "b", "d");

        cluster.memberHint = TestCluster.MEMBERS;
        cluster.startNodes("c");
        cluster.waitFor(() -> Stream.of("a", "b", "d")
                .allMatch(nodeId ->
                        RecoveryEpochs.getEpoch(cluster.getStatus(nodeId).term()) == 1));
        cluster.stopNodes("a", "b", "c", "d");
        cluster.memberHint = List.of("a", "b", "d");
        cluster.startNodes("a", "b", "d");

        Conditions.pollCondition(
                TestCluster.OPTIONS.electionTimeout().multipliedBy(10),
                () -> cluster.findLeader().isPresent());
        assertThat(cluster.findLeader()).isEmpty();
    }

    @Test
    void recoveryRefusesAnEpochThatTheReplicaHasSeen() throws IOException {
        ReplicaDirectories.forceRecovery(cluster.getDirectory("c"), 2);

        assertThatThrownBy(() -> ReplicaDirectories.forceRecovery(cluster.getDirectory("c"), 2))
                .hasMessageContaining("epoch 2 must exceed epoch 2");
    }

    @Test
    void recoveryPermitSurvivesAChangeOfPermissions() throws IOException {
        ReplicaDirectories.forceRecovery(cluster.getDirectory("c"), 1);
        Path vote = cluster.getDirectory("c").resolve("current/vote");
        Object changeTime = Files.getAttribute(vote, "unix:ctime");
        Path probe = Files.createFile(cluster.getDirectory("c").resolve("probe"));
        Files.setLastModifiedTime(probe, FileTime.fromMillis(0));
        assumeThat(Files.getAttribute(probe, "creationTime"))
                .as("the platform's birth time")
                .isNotEqualTo(FileTime.fromMillis(0));

        // That time has the resolution of a kernel tick.
        while (Files.getAttribute(vote, "unix:ctime").equals(changeTime)) {
            Files.setPosixFilePermissions(vote, Files.getPosixFilePermissions(vote));
        }

        assertThat(SingleStartMarker.isValid(cluster.getDirectory("c"))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void usedRecoveryPermitIsNotRestored(boolean usesHardLinks) throws IOException {
        Path survivor = cluster.getDirectory("c");
        ReplicaDirectories.forceRecovery(survivor, 1);
        Path permit = survivor.resolve("recovery-permit");
        Path vote = survivor.resolve("current/vote");
        Path backup = survivor.resolveSibling("permit-backup");
        FileTime voteTime = Files.getLastModifiedTime(vote);
        if (usesHardLinks) {
            Files.createLink(backup, permit);
        } else {
            Files.copy(permit, backup, StandardCopyOption.COPY_ATTRIBUTES);
        }
        cluster.startNodes("c");
        cluster.commitValues(1);
        cluster.stopNodes("c");

        if (usesHardLinks) {
            Files.move(backup, permit);
        } else {
            // Like "cp -a" into the existing directory, this keeps the inodes and restores the modification times.
            Files.write(permit, Files.readAllBytes(backup));
            Files.setLastModifiedTime(permit, Files.getLastModifiedTime(backup));
            Files.setLastModifiedTime(vote, voteTime);
        }

        assertThat(SingleStartMarker.isValid(survivor)).isFalse();
    }

    @Test
    void usedRecoveryPermitIsNotRestoredByADiskImage() throws IOException {
        Path survivor = cluster.getDirectory("c");
        ReplicaDirectories.forceRecovery(survivor, 1);
        Path permit = survivor.resolve("recovery-permit");
        Path image = Files.createLink(survivor.resolveSibling("permit-image"), permit);

        // No start touches the vote file, so every time that the permit holds stays as in an image.
        SingleStartMarker.deleteMarker(survivor);
        Files.move(image, permit);

        assertThat(SingleStartMarker.isValid(survivor)).isFalse();
    }

    @Test
    void restartedSurvivorRunsAloneAfterAnotherForcedRecovery() throws IOException {
        startMembers();
        cluster.assertNoValueLost("c");
        cluster.stopNodes("a", "b");
        for (int startCount = 0; startCount < 2; startCount++) {
            cluster.stopNodes("c");
            ReplicaDirectories.forceRecovery(cluster.getDirectory("c"), startCount + 1);
            cluster.startNodes("c");
            cluster.commitValues(1);
        }

        cluster.assertNoValueLost("c");
    }

    /** Commits one value on all nodes and three on a and b only. The backup of b has none of them. */
    private void commitWithoutNodeC() throws IOException {
        cluster.backUpDisk("b");
        startMembers();
        cluster.isolateNode("c");
        cluster.commitValues(3);
    }
}
