package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.replication.proto.SnapshotReadRequest;
import org.gridmarket.replication.raft.RaftSettings;
import org.gridmarket.replication.transport.ChannelType;
import org.junit.jupiter.api.Test;

class FailoverTest extends ClusterFixture {
    @Test
    void leaderKeepsItsLogWhileAFollowerInstallsASnapshot() throws IOException {
        cluster.options = FREQUENT_SNAPSHOTS;
        startMembers();
        cluster.moveLeadership("a");
        CompletableFuture<Void> readPermission = new CompletableFuture<>();
        RaftNode<?> source = ((Replica<?>) cluster.getNode("a").log()).requireNode();
        cluster.getNode("a").transport().setRequestHandler(ChannelType.SNAPSHOT, (senderId, payload) -> {
            SnapshotReadRequest request = SnapshotReadRequest.parseFrom(payload);
            return readPermission.thenApplyAsync(unused -> source.readSnapshot(request));
        });
        cluster.isolateNode("c");
        // Until then the leader keeps its log and its pending requests for c, which would need no snapshot.
        cluster.waitFor(() ->
                cluster.getStatus(cluster.commitValues(1)).unresponsiveMembers().contains("c"));
        commitUntilCompacted("a", "b");
        cluster.reconnectNode("c");
        cluster.waitFor(() -> cluster.getStatus("c").waitingFor().startsWith("a snapshot"));

        cluster.waitFor(() -> {
            ReplicaStatus leader = cluster.getStatus(cluster.commitValues(1));
            return leader.appliedIndex() - leader.snapshotIndex() > 12 * FREQUENT_SNAPSHOTS.snapshotEntryCount();
        });

        readPermission.complete(null);
        cluster.assertNoValueLost("c");
        cluster.waitFor(() -> cluster.getStatus("c").waitingFor().isEmpty());
    }

    @Test
    void blockedLeaderYieldsAndStartsItsBackoff() throws IOException {
        // The longer timeout excludes an election that is unrelated to the blocked apply thread.
        cluster.options = ReplicationOptions.DEFAULTS;
        startMembers();
        String slowId = cluster.commitValues(1);
        ListStateMachine slow = cluster.getNode(slowId).stateMachine();
        slow.applyPermission = new CompletableFuture<>();
        var unused = cluster.getNode(slowId).appendValue("blocked");

        cluster.waitFor(() -> slow.endedTerm >= slow.leaderTerm);
        assertThat(cluster.commitValues(1)).isNotEqualTo(slowId);

        slow.applyPermission.complete(null);
        cluster.assertNoValueLost("a", "b", "c");
        assertThat(cluster.getNode(slowId).log().isInLeadershipBackoff()).isTrue();
    }

    @Test
    void isolatedLeaderKnowsThatItIsCutOffBeforeItStepsDown() throws IOException {
        cluster.options = TestCluster.OPTIONS.withElectionTimeout(Duration.ofSeconds(2));
        startMembers();
        String leaderId = cluster.commitValues(1);
        ReplicatedLog<?> leader = cluster.getNode(leaderId).log();
        assertThat(leader.isCutOffLeader()).isFalse();

        cluster.isolateNode(leaderId);

        cluster.waitFor(leader::isCutOffLeader);
    }

    @Test
    void electedReplicaWithAnApplyBacklogYieldsToACurrentPeer() throws IOException {
        startMembers();
        cluster.moveLeadership("a");
        cluster.getNode("b").stateMachine().applyPermission = new CompletableFuture<>();
        cluster.commitValues(RaftSettings.MAX_CAUGHT_UP_LAG + 1);
        cluster.assertNoValueLost("c");
        // With the longer log, only b can win the election.
        cluster.isolateNode("c");
        cluster.commitValues(1);

        cluster.stopNodes("a");
        cluster.reconnectNode("c");

        assertThat(cluster.commitValues(1)).isEqualTo("c");
        cluster.assertNoValueLost("c");
    }
}
