package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.replication.Conditions.waitUntil;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.gridmarket.replication.raft.ReplicaContext;
import org.gridmarket.replication.rejoin.ElectionBarrier;
import org.gridmarket.replication.storage.LogPosition;
import org.gridmarket.replication.storage.ReplicaStorage;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The library never answers a query for the last log entry that is queued behind a failed write. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Isolated("It inspects all threads")
@SuppressWarnings("FutureReturnValueIgnored")
class FailedWriteElectionTest {
    private static final String GROUP_ID = "failed-write";

    /** Without a request for a vote, the query comes from the replica's own pre-vote. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stopReleasesTheVoteHandlerAndTheElectionTimer(boolean requestsVote, @TempDir Path directory) throws Exception {
        try (TestTransports transports = new TestTransports();
                ReplicaStorage storage = ReplicaStorage.open(directory, "b", ReplicaStorage.MAX_SEGMENT_BYTES)) {
            ReplicaContext context = new ReplicaContext(
                    GROUP_ID,
                    transports.startTransport("cluster", "b", null),
                    TestCluster.OPTIONS.electionTimeout(),
                    ForkJoinPool.commonPool(),
                    storage,
                    1,
                    null,
                    new CompletableFuture<>());
            RaftNode<?> node = new RaftNode<>(
                    context,
                    TestCluster.OPTIONS,
                    new ElectionBarrier(LogPosition.EMPTY, storage::getLastPosition),
                    new ListStateMachine(directory.resolve("history")),
                    new LeadershipBackoff(),
                    new LeaderPrecedence(1));
            CompletableFuture<ByteString> vote = null;
            // The log's monitor delays the write until the query waits behind it.
            synchronized (storage.log()) {
                node.start();
                node.handleRaftRequest("a", createAppendRequest());
                if (requestsVote) {
                    vote = node.handleRaftRequest("c", createVoteRequest());
                }
                waitUntil(() -> "a thread queries the log", () -> countQueryingThreads() == 1);
                FileUtils.deleteDirectory(directory.resolve("current/log").toFile());
            }
            assertThat(context.termination().join()).isInstanceOf(IOException.class);

            node.stop();

            if (vote != null) {
                assertThat(vote).isCompletedExceptionally();
            }
            waitUntil(() -> "no thread still queries the log", () -> countQueryingThreads() == 0);
        }
    }

    private static long countQueryingThreads() {
        return Thread.getAllStackTraces().values().stream()
                .filter(frames ->
                        Stream.of(frames).anyMatch(frame -> frame.getClassName().endsWith("LastLogIdClosure")))
                .count();
    }

    private static AppendEntriesRequest createAppendRequest() {
        return AppendEntriesRequest.newBuilder()
                .setGroupId(GROUP_ID)
                .setServerId("a:1")
                .setPeerId("b:1")
                .setTerm(1)
                .setPrevLogTerm(0)
                .setPrevLogIndex(0)
                .setCommittedIndex(0)
                .addEntries(EntryMeta.newBuilder()
                        .setTerm(1)
                        .setType(EntryType.ENTRY_TYPE_CONFIGURATION)
                        .addAllPeers(List.of("a:1", "b:1", "c:1")))
                .build();
    }

    private static RequestVoteRequest createVoteRequest() {
        return RequestVoteRequest.newBuilder()
                .setGroupId(GROUP_ID)
                .setServerId("c:1")
                .setPeerId("b:1")
                .setTerm(2)
                .setLastLogTerm(1)
                .setLastLogIndex(1)
                .setPreVote(false)
                .build();
    }
}
