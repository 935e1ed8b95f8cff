package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.gridmarket.replication.raft.RaftMessages;
import org.gridmarket.replication.transport.ChannelType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SplitVoteTest extends ClusterFixture {
    private final Map<Long, Set<String>> candidateIdsByTerm = new ConcurrentHashMap<>();

    /** The delays exceed the interval between pre-votes, as on busy cores, so the followers' requests always cross. */
    @ParameterizedTest
    @ValueSource(longs = {40, 100})
    void followersWithDelayedVotesNeverCampaignInTheSameTerm(long delayMillis) throws IOException {
        cluster.options = ReplicationOptions.DEFAULTS;
        startMembers();
        cluster.moveLeadership("a");
        cluster.commitValues(1);
        cluster.assertNoValueLost("b", "c");
        delayVotes(cluster.getNode("b"), delayMillis);
        delayVotes(cluster.getNode("c"), delayMillis);

        cluster.stopNodes("a");

        cluster.assertNoValueLost(cluster.commitValues(1));
        assertThat(candidateIdsByTerm.values())
                .isNotEmpty()
                .allSatisfy(candidateIds -> assertThat(candidateIds).hasSize(1));
    }

    /** Delays the requests for pre-votes and votes and their responses, and records the candidates. */
    private void delayVotes(TestCluster.Node node, long delayMillis) throws IOException {
        RaftNode<?> raftNode = ((Replica<?>) node.log()).requireNode();
        Executor delayedExecutor = CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS);
        node.transport().setRequestHandler(ChannelType.RAFT, (senderId, payload) -> {
            if (payload.equals(RaftMessages.PING)) {
                return CompletableFuture.completedFuture(payload);
            }
            Message request = RaftMessages.decode(payload);
            if (!(request instanceof RequestVoteRequest vote)) {
                return raftNode.handleRaftRequest(senderId, request);
            }
            if (!vote.getPreVote()) {
                candidateIdsByTerm
                        .computeIfAbsent(vote.getTerm(), term -> ConcurrentHashMap.newKeySet())
                        .add(senderId);
            }
            return CompletableFuture.runAsync(() -> {}, delayedExecutor)
                    .thenCompose(unused -> assertDoesNotThrow(() -> raftNode.handleRaftRequest(senderId, vote)))
                    .thenApplyAsync(response -> response, delayedExecutor);
        });
    }
}
