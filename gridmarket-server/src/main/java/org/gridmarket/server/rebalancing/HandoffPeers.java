package org.gridmarket.server.rebalancing;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.protocol.v1.log.HandoffRequest;
import org.gridmarket.protocol.v1.log.HandoffStep;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.server.control.ControlCache;
import org.gridmarket.server.control.ControlProposer;
import org.gridmarket.server.control.ControlView;
import org.gridmarket.server.control.LeaderRequester;
import org.gridmarket.server.shard.ShardHost;
import org.gridmarket.server.shard.ShardLeader;

/** Both ends of the requests that commit a step on a shard's leader. It is thread-safe. */
final class HandoffPeers implements MoveDriver.Cluster {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

    private final ControlCache cache;
    private final ControlProposer proposer;
    private final NodeTransport transport;
    private final ShardHost shards;
    private final Map<Integer, LeaderRequester> requestersByShardId = new ConcurrentHashMap<>();

    HandoffPeers(ControlCache cache, ControlProposer proposer, NodeTransport transport, ShardHost shards) {
        this.cache = cache;
        this.proposer = proposer;
        this.transport = transport;
        this.shards = shards;
        transport.setRequestHandler(
                ChannelType.HANDOFF, (senderId, payload) -> handleRequest(HandoffRequest.parseFrom(payload)));
    }

    @Override
    public HandoffProgress commitStep(int shardId, HandoffStep step)
            throws IOException, TimeoutException, InterruptedException {
        HandoffRequest request =
                HandoffRequest.newBuilder().setShardId(shardId).setStep(step).build();
        LeaderRequester requester = requestersByShardId.computeIfAbsent(
                shardId, id -> new LeaderRequester(id, () -> cache.getView().getReplicaNodeIds(id)));
        return HandoffProgress.parseFrom(
                requester.<ByteString>sendRequest(nodeId -> sendRequest(nodeId, request), LEADER_TIMEOUT));
    }

    @Override
    public void checkControlShard() throws InterruptedException {
        proposer.readLatestView();
    }

    @Override
    public ControlView updateControlState(Function<ControlView, ControlChange> planner) throws InterruptedException {
        return proposer.updateStateWithoutPropagationWait(planner);
    }

    private CompletableFuture<ByteString> sendRequest(String nodeId, HandoffRequest request) {
        return nodeId.equals(transport.getNodeId())
                ? handleRequest(request)
                : transport.sendRequest(nodeId, ChannelType.HANDOFF, request.toByteString(), REQUEST_TIMEOUT);
    }

    private CompletableFuture<ByteString> handleRequest(HandoffRequest request) {
        return CompletableFuture.completedFuture(request.getShardId())
                .thenApply(shards::requireLeader)
                .thenCompose(leader -> proposeStep(leader, request.getStep()));
    }

    private static CompletableFuture<ByteString> proposeStep(ShardLeader leader, HandoffStep step) {
        CompletableFuture<ApplyOperationsResponse> applied = new CompletableFuture<>();
        // Attached before the offer, this runs on the apply thread and never sees an entry that is half applied.
        CompletableFuture<ByteString> response = applied.thenApply(
                result -> leader.getState().getHandoffProgress().toByteString());
        if (!leader.offerOperations(
                OperationBatch.newBuilder().setHandoffStep(step).build(), applied)) {
            applied.completeExceptionally(new IOException("the operation queue is full"));
        }
        return response;
    }
}
