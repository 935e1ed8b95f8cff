package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.replication.transport.ChannelType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node a leads, and the election timeout exceeds every wait of a test, so silence causes no election. */
class LeaderSuspicionTest extends ClusterFixture {
    private long term;

    @BeforeEach
    void electFirstMember() throws IOException {
        cluster.options = TestCluster.OPTIONS.withElectionTimeout(Duration.ofSeconds(70));
        cluster.startNodes("a", "b", "c");
        cluster.waitFor(() -> TestCluster.MEMBERS.stream()
                .allMatch(nodeId -> cluster.getStatus(nodeId).state() == ReplicaStatus.State.FOLLOWER));
        sendToFirstMember(TimeoutNowRequest.newBuilder()
                        .setGroupId("group")
                        .setServerId("b:1")
                        .setPeerId("a:1")
                        .setTerm(cluster.getStatus("a").term())
                        .build())
                .join();
        cluster.commitValues(1);
        cluster.waitFor(() -> TestCluster.MEMBERS.stream()
                .allMatch(nodeId -> "a".equals(cluster.getNode(nodeId).log().getLeaderHint())));
        term = cluster.getStatus("a").term();
    }

    @Test
    void deadLeaderIsReplacedBeforeTheElectionTimeout() {
        cluster.stopNodes("a");

        cluster.assertNoValueLost(cluster.commitValues(1));
    }

    @Test
    void closedConnectionOfALiveLeaderCausesNoElection() throws IOException, InterruptedException {
        getRaftNode("b").getLeaderMonitor().handleDisconnect("a");
        getRaftNode("c").getLeaderMonitor().handleDisconnect("a");

        assertTermContinues();
    }

    @Test
    void starvedLeaderIsReplacedOnlyIfBothFollowersSuspectIt() throws InterruptedException {
        sendStarvationNotice("b");
        assertTermContinues();

        sendStarvationNotice("c");

        cluster.waitFor(() -> cluster.getStatus("a").term() > term);
        String leaderId = cluster.commitValues(1);
        assertThat(leaderId).isNotEqualTo("a");
        cluster.assertNoValueLost(leaderId);
    }

    @Test
    void leaderGrantsNoPreVote() throws IOException {
        CompletableFuture<?> response = sendToFirstMember(RequestVoteRequest.newBuilder()
                .setGroupId("group")
                .setServerId("b:1")
                .setPeerId("a:1")
                .setTerm(term + 1)
                .setLastLogTerm(term)
                .setLastLogIndex(Long.MAX_VALUE)
                .setPreVote(true)
                .build());

        assertThatThrownBy(response::join).hasMessageContaining("is the leader");
    }

    private void assertTermContinues() throws InterruptedException {
        Thread.sleep(500);
        assertThat(cluster.commitValues(1)).isEqualTo("a");
        assertThat(cluster.getStatus("a").term()).isEqualTo(term);
    }

    private void sendStarvationNotice(String followerId) {
        cluster.getNode("a").transport().sendMessage(followerId, ChannelType.RAFT, ReplicationHost.STARVATION_NOTICE);
    }

    private CompletableFuture<?> sendToFirstMember(Message request) throws IOException {
        return getRaftNode("a").handleRaftRequest("b", request);
    }

    private RaftNode<?> getRaftNode(String nodeId) throws IOException {
        return ((Replica<?>) cluster.getNode(nodeId).log()).requireNode();
    }
}
