package org.gridmarket.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.replication.Conditions;
import org.gridmarket.replication.ListStateMachine;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.replication.ReplicationHost;
import org.gridmarket.replication.ReplicationOptions;
import org.gridmarket.replication.TestTransports;
import org.gridmarket.replication.proto.GroupMembership;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.proto.ProbeRequest;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plays the peers of one replica with an empty disk, to check each voting rule with exact messages. */
class RejoinVotingTest {
    private static final long REPORTED_TERM = 7;
    private static final LogPosition REPORTED_POSITION = new LogPosition(5, 10);

    private final TestTransports transports = new TestTransports();
    private NodeTransport peer;
    private ReplicationHost host;

    @BeforeEach
    void startEmptyReplica(@TempDir Path directory) throws IOException {
        peer = transports.startTransport("cluster", "a", null);
        peer.setRequestHandler(ChannelType.REJOIN, RejoinVotingTest::answerProbe);
        transports
                .startTransport("cluster", "c", null)
                .setRequestHandler(ChannelType.REJOIN, RejoinVotingTest::answerProbe);
        host = new ReplicationHost(
                transports.startTransport("cluster", "b", null),
                ReplicationOptions.DEFAULTS.withElectionTimeout(Duration.ofMinutes(1)));
        ReplicatedLog<?> log = host.openLog(
                "group",
                directory.resolve("log"),
                () -> List.of("a"),
                new ListStateMachine(directory.resolve("history")));
        Conditions.waitUntil(
                () -> log.getStatus().toString(), () -> log.getStatus().state() == ReplicaStatus.State.CATCHING_UP);
    }

    @AfterEach
    void stopReplica() {
        host.close();
        transports.close();
    }

    @Test
    void grantsNoVoteInReportedTerm() throws IOException {
        assertThat(requestVote(REPORTED_TERM, REPORTED_POSITION.index())).isFalse();
        assertThat(requestVote(REPORTED_TERM + 1, REPORTED_POSITION.index())).isTrue();
    }

    @Test
    void refusesCandidateWithLessCompleteLog() {
        assertThatThrownBy(() -> requestVote(REPORTED_TERM + 1, REPORTED_POSITION.index() - 1))
                .hasMessageContaining("rejoin gate");
    }

    @Test
    void rejectsOlderLeaderAndDoesNotVoteWhileFollowing() throws IOException {
        assertThat(sendHeartbeat(REPORTED_TERM - 1)).isFalse();
        assertThat(sendHeartbeat(REPORTED_TERM)).isTrue();
        assertThatThrownBy(() -> requestVote(REPORTED_TERM + 1, REPORTED_POSITION.index()))
                .hasMessageContaining("rejoin gate");
    }

    private boolean requestVote(long term, long lastLogIndex) throws IOException {
        Message request = RequestVoteRequest.newBuilder()
                .setGroupId("group")
                .setServerId("a:1")
                .setPeerId("b:1")
                .setTerm(term)
                .setLastLogTerm(REPORTED_POSITION.term())
                .setLastLogIndex(lastLogIndex)
                .setPreVote(false)
                .build();
        return ((RequestVoteResponse) sendRequest(request)).getGranted();
    }

    private boolean sendHeartbeat(long term) throws IOException {
        Message request = AppendEntriesRequest.newBuilder()
                .setGroupId("group")
                .setServerId("a:1")
                .setPeerId("b:1")
                .setTerm(term)
                .setPrevLogTerm(0)
                .setPrevLogIndex(0)
                .setCommittedIndex(0)
                .build();
        return ((AppendEntriesResponse) sendRequest(request)).getSuccess();
    }

    private Message sendRequest(Message request) throws IOException {
        return RaftMessages.decode(
                peer.sendRequest("b", ChannelType.RAFT, RaftMessages.encode(request), Duration.ofSeconds(30))
                        .join());
    }

    private static CompletableFuture<ByteString> answerProbe(String senderId, ByteString payload) throws IOException {
        return CompletableFuture.completedFuture(ProbeReport.newBuilder()
                .setNonce(ProbeRequest.parseFrom(payload).getNonce())
                .setTerm(REPORTED_TERM)
                .setLastLogTerm(REPORTED_POSITION.term())
                .setLastLogIndex(REPORTED_POSITION.index())
                .setMembership(GroupMembership.newBuilder().addAllMembers(List.of("a", senderId, "c")))
                .build()
                .toByteString());
    }
}
