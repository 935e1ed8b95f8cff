package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.gridmarket.replication.raft.RaftMessages;
import org.gridmarket.replication.transport.ChannelType;
import org.junit.jupiter.api.Test;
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

    @Test
    void lowerIdWithAPendingRequestGrantsTheMoreCompleteLog() throws IOException {
        startMembers();
        cluster.moveLeadership("a");
        cluster.commitValues(1);
        cluster.assertNoValueLost("b", "c");
        cluster.isolateNode("b");
        cluster.commitValues(1);
        cluster.stopNodes("a");
        CompletableFuture<Void> lowerIdRequest = new CompletableFuture<>();
        CompletableFuture<ByteString> firstResponse = new CompletableFuture<>();
        interceptVotes(cluster.getNode("c"), (senderId, vote, handler) -> {
            lowerIdRequest.complete(null);
            return firstResponse.thenCompose(unused -> handler.get());
        });
        interceptVotes(
                cluster.getNode("b"),
                (senderId, vote, handler) -> lowerIdRequest
                        .thenCompose(unused -> handler.get())
                        .thenApply(response -> {
                            firstResponse.complete(response);
                            return response;
                        }));

        cluster.reconnectNode("b");

        cluster.waitFor(firstResponse::isDone);
        assertThat(RaftMessages.decode(firstResponse.join()))
                .isInstanceOfSatisfying(
                        RequestVoteResponse.class,
                        response -> assertThat(response.getGranted()).isTrue());
    }

    /** A candidate that raised its term at each vote timeout would depose a healthy leader on its return. */
    @Test
    void candidateWithoutVotesReturnsToPreVotesInItsTerm() throws IOException {
        startMembers();
        cluster.moveLeadership("a");
        cluster.commitValues(1);
        cluster.assertNoValueLost("b", "c");
        List<RequestVoteRequest> lostRequests = new CopyOnWriteArrayList<>();
        AtomicBoolean isHealed = new AtomicBoolean();
        for (String nodeId : List.of("b", "c")) {
            interceptVotes(cluster.getNode(nodeId), (senderId, vote, handler) -> {
                if (isHealed.get() || (vote.getPreVote() && lostRequests.isEmpty())) {
                    return handler.get();
                }
                lostRequests.add(vote);
                return CompletableFuture.failedFuture(new IOException("injected loss of a vote request"));
            });
        }

        cluster.stopNodes("a");

        cluster.waitFor(() -> !lostRequests.isEmpty());
        RequestVoteRequest candidacy = lostRequests.get(0);
        Supplier<Optional<RequestVoteRequest>> findRetry = () -> lostRequests.stream()
                .filter(vote ->
                        vote.getServerId().equals(candidacy.getServerId()) && vote.getTerm() > candidacy.getTerm())
                .findFirst();
        cluster.waitFor(() -> findRetry.get().isPresent());
        assertThat(findRetry.get().orElseThrow().getPreVote()).isTrue();
        isHealed.set(true);
        cluster.assertNoValueLost(cluster.commitValues(1));
    }

    /** Delays the requests for pre-votes and votes and their responses, and records the candidates. */
    private void delayVotes(TestCluster.Node node, long delayMillis) throws IOException {
        Executor delayedExecutor = CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS);
        interceptVotes(node, (senderId, vote, handler) -> {
            if (!vote.getPreVote()) {
                candidateIdsByTerm
                        .computeIfAbsent(vote.getTerm(), term -> ConcurrentHashMap.newKeySet())
                        .add(senderId);
            }
            return CompletableFuture.runAsync(() -> {}, delayedExecutor)
                    .thenCompose(unused -> handler.get())
                    .thenApplyAsync(response -> response, delayedExecutor);
        });
    }

    private interface VoteInterceptor {
        /** @param handler passes {@code vote} to the replica */
        CompletableFuture<ByteString> intercept(
                String senderId, RequestVoteRequest vote, Supplier<CompletableFuture<ByteString>> handler);
    }

    private static void interceptVotes(TestCluster.Node node, VoteInterceptor interceptor) throws IOException {
        RaftNode<?> raftNode = ((Replica<?>) node.log()).requireNode();
        node.transport().setRequestHandler(ChannelType.RAFT, (senderId, payload) -> {
            if (payload.equals(RaftMessages.PING)) {
                return CompletableFuture.completedFuture(payload);
            }
            Message request = RaftMessages.decode(payload);
            return request instanceof RequestVoteRequest vote
                    ? interceptor.intercept(
                            senderId, vote, () -> assertDoesNotThrow(() -> raftNode.handleRaftRequest(senderId, vote)))
                    : raftNode.handleRaftRequest(senderId, request);
        });
    }
}
