package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicatedLogTest extends ClusterFixture {
    @Test
    void keepsAcknowledgedEntriesThroughFailoverAndFullRestart() throws IOException {
        startMembers();
        String firstLeaderId = cluster.commitValues(5);
        cluster.stopNodes(firstLeaderId);
        cluster.commitValues(5);
        cluster.startNodes(firstLeaderId);
        cluster.assertNoValueLost("a", "b", "c");

        cluster.stopNodes("a", "b", "c");
        cluster.assertReplayLosesNoValue("a", "b", "c");
        cluster.startNodes("a", "b", "c");
        cluster.assertNoValueLost("a", "b", "c");
    }

    @Test
    void isolatedLeaderNeitherAcknowledgesNorReads() throws IOException {
        startMembers();
        String leaderId = cluster.commitValues(1);
        TestCluster.Node leader = cluster.getNode(leaderId);
        cluster.isolateNode(leaderId);

        CompletableFuture<Long> barrier = leader.log().requestReadBarrier();
        assertFailsWith(leader.appendValue("uncommitted"), ReplicationException.Reason.NOT_LEADER);
        assertThat(TestCluster.isSuccessful(barrier)).isFalse();

        cluster.commitValues(2);
        cluster.reconnectNode(leaderId);
        cluster.assertNoValueLost(leaderId);
        assertThat(leader.stateMachine().values).doesNotContain("uncommitted");
    }

    @Test
    void transfersLeadershipOnlyToRunningReplica() throws IOException {
        startMembers();
        cluster.moveLeadership("b");
        cluster.moveLeadership("a");
        cluster.waitFor(() -> "a".equals(cluster.getNode("c").log().getLeaderHint()));

        cluster.stopNodes("c");

        assertThat(TestCluster.isSuccessful(cluster.getNode("a").log().transferLeadership("c")))
                .isFalse();
        cluster.waitFor(() ->
                cluster.getStatus(cluster.commitValues(1)).unresponsiveMembers().equals(List.of("c")));
    }

    @Test
    void refusesAppendInAnotherTermOrAfterClose() throws IOException {
        TestCluster.Node node = startSingleMember();
        assertFailsWith(
                node.appendValue("stale", node.stateMachine().leaderTerm - 1), ReplicationException.Reason.NOT_LEADER);
        assertFailsWith(node.appendValue("wildcard", -1), ReplicationException.Reason.NOT_LEADER);
        assertThatThrownBy(() -> node.appendValue("").join()).hasMessageContaining("but has 0");

        node.log().close();

        assertThat(node.stateMachine().leaderTerm).isZero();
        assertThat(node.log().getStatus().state()).isEqualTo(ReplicaStatus.State.CLOSED);
        assertFailsWith(node.appendValue("late"), ReplicationException.Reason.UNAVAILABLE);
    }

    @Test
    void refusesAppendsBeyondThePendingLimitAndKeepsTheOrderOfTheRest() throws IOException {
        TestCluster.Node node = startSingleMember();
        node.stateMachine().applyPermission = new CompletableFuture<>();
        List<CompletableFuture<Long>> appends = IntStream.range(0, 1100)
                .mapToObj(i -> node.appendValue("burst-" + i))
                .toList();

        assertFailsWith(appends.get(1099), ReplicationException.Reason.BUSY);
        node.stateMachine().applyPermission.complete(null);
        assertThat(appends.subList(0, 1024).stream()
                        .map(CompletableFuture::join)
                        .toList())
                .isSorted();
    }

    @Test
    void appliesEntriesWhileSnapshotIsWritten() throws IOException {
        TestCluster.Node node = startSingleMember();
        node.stateMachine().snapshotPermission = new CompletableFuture<>();
        CompletableFuture<Void> snapshot = node.log().takeSnapshot();
        cluster.waitFor(() -> node.stateMachine().captureCount.get() == 1);

        cluster.commitValues(3);
        assertThat(snapshot).isNotDone();
        node.stateMachine().snapshotPermission.complete(null);
        snapshot.join();

        cluster.stopNodes("a");
        cluster.startNodes("a");
        cluster.assertNoValueLost("a");
        assertThat(cluster.getStatus("a").snapshotIndex()).isPositive();
    }

    @Test
    void offlineOperationsRefuseUnsuitableDirectories() throws IOException {
        startSingleMember();
        assertThatThrownBy(() -> cluster.openCommittedLog("a")).hasMessageContaining("in use");
        assertThatThrownBy(() -> ReplicaDirectories.forceRecovery(cluster.getDirectory("a"), 1))
                .hasMessageContaining("in use");
        assertThatThrownBy(() -> ReplicaDirectories.forceRecovery(cluster.getDirectory("d"), 1))
                .hasMessageContaining("no log");
        assertThatThrownBy(() -> ReplicaDirectories.format(cluster.getDirectory("b"), "b", Set.of("b")))
                .hasMessageContaining("already holds");
        assertThatThrownBy(() -> cluster.openCommittedLog("b", "d")).hasMessageContaining("majority");
    }

    private TestCluster.Node startSingleMember() throws IOException {
        cluster.emptyDisk("a");
        ReplicaDirectories.format(cluster.getDirectory("a"), "a", Set.of("a"));
        cluster.startNodes("a");
        return cluster.getNode(cluster.commitValues(1));
    }
}
