package org.gridmarket.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gridmarket.replication.raft.RaftMessages;
import org.gridmarket.replication.transport.ChannelType;
import org.junit.jupiter.api.Test;

/** Compacts the leader's log while a follower's rejections of a probe and of a heartbeat are in flight. */
class CompactionDuringProbeTest extends ClusterFixture {
    private final CompletableFuture<Void> installReceived = new CompletableFuture<>();

    @Test
    void followerCatchesUpAfterRejectingProbeDuringInstall() throws IOException {
        cluster.options = TestCluster.OPTIONS.withElectionTimeout(Duration.ofSeconds(1));
        startMembers();
        cluster.moveLeadership("a");
        cluster.stopNodes("c");
        cluster.backUpDisk("c");
        cluster.startNodes("c");
        cluster.commitValues(3);
        cluster.assertNoValueLost("c");
        cluster.stopNodes("c");
        cluster.rollBackDisk("c");
        cluster.commitValues(3);
        // The first snapshot removes no entry. A second request at the same index removes them all.
        cluster.callLeader(leader -> leader.log().takeSnapshot());

        cluster.isolateNode("c");
        cluster.startNodes("c");
        delayResponses(cluster.getNode("c"));
        cluster.reconnectNode("c");
        cluster.waitFor(installReceived::isDone);

        cluster.commitValues(1);
        cluster.assertNoValueLost("c");
    }

    /** Delays responses to probes until an install starts, and those to later heartbeats until the log is compacted. */
    private void delayResponses(TestCluster.Node follower) {
        AtomicBoolean probeReceived = new AtomicBoolean();
        follower.transport().setRequestHandler(ChannelType.RAFT, (senderId, payload) -> {
            if (payload.equals(RaftMessages.PING)) {
                return CompletableFuture.completedFuture(payload);
            }
            Message request = RaftMessages.decode(payload);
            CompletableFuture<ByteString> response =
                    ((Replica<?>) follower.log()).requireNode().handleRaftRequest(senderId, request);
            if (request instanceof InstallSnapshotRequest) {
                installReceived.complete(null);
            } else if (request instanceof AppendEntriesRequest append && !installReceived.isDone()) {
                if (append.hasData()) {
                    probeReceived.set(true);
                    return installReceived.thenCompose(ignored -> response);
                }
                if (probeReceived.get()) {
                    return cluster.getNode(senderId).log().takeSnapshot().thenCompose(ignored -> response);
                }
            }
            return response;
        });
    }
}
