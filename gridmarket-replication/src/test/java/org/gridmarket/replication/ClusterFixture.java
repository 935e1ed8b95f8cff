package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gridmarket.replication.raft.RaftMessages;
import org.gridmarket.replication.transport.ChannelType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Gives each test a formatted cluster whose nodes are not started yet. The tests mostly wait, so they run concurrently. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Execution(ExecutionMode.CONCURRENT)
abstract class ClusterFixture {
    /** Takes a snapshot about every five values, and starts a segment for nearly every batch. */
    static final ReplicationOptions FREQUENT_SNAPSHOTS = TestCluster.OPTIONS.withSnapshotThresholds(200, 5);

    TestCluster cluster;

    @BeforeEach
    void formatCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
    }

    @AfterEach
    void closeCluster() throws IOException {
        cluster.close();
    }

    /** Starts a, b and c, and waits until each has rejoined and applied one value. */
    void startMembers() throws IOException {
        cluster.startNodes("a", "b", "c");
        cluster.commitValues(1);
        cluster.assertNoValueLost("a", "b", "c");
    }

    static void assertFailsWith(CompletableFuture<?> future, ReplicationException.Reason expectedReason) {
        assertThatThrownBy(future::join)
                .cause()
                .isInstanceOfSatisfying(
                        ReplicationException.class,
                        cause -> assertThat(cause.getReason()).isEqualTo(expectedReason));
    }

    /** Commits values until each node has taken three more snapshots, so that its earlier log is compacted. */
    void commitUntilCompacted(String... nodeIds) {
        for (int round = 0; round < 3; round++) {
            long index = cluster.getStatus(cluster.commitValues(1)).appliedIndex();
            cluster.waitFor(() -> {
                cluster.commitValues(1);
                return Stream.of(nodeIds)
                        .allMatch(nodeId -> cluster.getStatus(nodeId).snapshotIndex() > index);
            });
        }
    }

    /** Leaves c as the only running member. */
    void recoverAlone() throws IOException {
        startMembers();
        cluster.stopNodes("a", "b", "c");
        ReplicaDirectories.forceRecovery(cluster.getDirectory("c"), 1);
        cluster.startNodes("c");
        cluster.commitValues(1);
    }

    static void dropEntries(TestCluster.Node follower, Predicate<AppendEntriesRequest> isDropped) {
        follower.transport().setRequestHandler(ChannelType.RAFT, (senderId, payload) -> {
            if (payload.equals(RaftMessages.PING)) {
                return CompletableFuture.completedFuture(payload);
            }
            Message request = RaftMessages.decode(payload);
            if (request instanceof AppendEntriesRequest append
                    && append.getEntriesCount() > 0
                    && isDropped.test(append)) {
                throw new IOException("injected loss of entries");
            }
            return ((Replica<?>) follower.log()).requireNode().handleRaftRequest(senderId, request);
        });
    }
}
