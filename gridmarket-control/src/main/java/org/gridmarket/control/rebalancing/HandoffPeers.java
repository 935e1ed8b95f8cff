package org.gridmarket.control.rebalancing;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import org.gridmarket.control.ControlCache;
import org.gridmarket.control.ControlPlane;
import org.gridmarket.control.ControlProposer;
import org.gridmarket.control.LeaderRequester;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.log.HandoffProgress;
import org.gridmarket.protocol.v1.log.HandoffRequest;
import org.gridmarket.protocol.v1.log.HandoffStep;
import org.gridmarket.protocol.v1.log.MoveUpdate;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;

/** Both ends of the requests that commit a step or an update on a shard's leader. It is thread-safe. */
final class HandoffPeers implements MoveDriver.Cluster, AutoCloseable {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

    private final ControlCache cache;
    private final ControlPlane control;
    private final ControlProposer proposer;
    private final ChangeBatcher updates;
    private final NodeTransport transport;
    private final ShardHost shards;
    private final Map<Integer, LeaderRequester> requestersByShardId = new ConcurrentHashMap<>();

    HandoffPeers(ControlCache cache, ControlPlane control, NodeTransport transport, ShardHost shards) {
        this.cache = cache;
        this.control = control;
        proposer = control.createProposer();
        updates = new ChangeBatcher(proposer::updateStateWithoutPropagationWait);
        this.transport = transport;
        this.shards = shards;
        transport.setRequestHandler(
                ChannelType.HANDOFF, (senderId, payload) -> handleRequest(HandoffRequest.parseFrom(payload)));
    }

    @Override
    public HandoffProgress commitStep(int shardId, HandoffStep step)
            throws IOException, TimeoutException, InterruptedException {
        return HandoffProgress.parseFrom(callLeader(
                HandoffRequest.newBuilder().setShardId(shardId).setStep(step).build()));
    }

    @Override
    public void checkMemory(MarketMove move, long marketBytes) throws IOException {
        control.admitMove(move, marketBytes, MoveChanges.listRunningMoves(cache.getView()));
    }

    @Override
    public void checkLeadership(int shardId) {
        shards.requireLeader(shardId);
    }

    @Override
    public void checkControlShard() throws InterruptedException {
        proposer.readLatestView();
    }

    @Override
    public long commitUpdate(MoveUpdate update) throws IOException, TimeoutException, InterruptedException {
        return Int64Value.parseFrom(callLeader(HandoffRequest.newBuilder()
                        .setShardId(CellLayout.CONTROL_SHARD_ID)
                        .setUpdate(update)
                        .build()))
                .getValue();
    }

    @Override
    public void close() {
        updates.close();
    }

    private ByteString callLeader(HandoffRequest request) throws TimeoutException, InterruptedException {
        return requestersByShardId
                .computeIfAbsent(
                        request.getShardId(),
                        id -> new LeaderRequester(id, () -> cache.getView().getReplicaNodeIds(id)))
                .sendRequest(nodeId -> sendRequest(nodeId, request), LEADER_TIMEOUT);
    }

    private CompletableFuture<ByteString> sendRequest(String nodeId, HandoffRequest request) {
        return nodeId.equals(transport.getNodeId())
                ? handleRequest(request)
                : transport.sendRequest(nodeId, ChannelType.HANDOFF, request.toByteString(), REQUEST_TIMEOUT);
    }

    private CompletableFuture<ByteString> handleRequest(HandoffRequest request) {
        if (request.hasUpdate()) {
            return CompletableFuture.completedFuture(request.getUpdate()).thenCompose(this::proposeUpdate);
        }
        return CompletableFuture.completedFuture(request.getShardId())
                .thenApply(shards::requireLeader)
                .thenCompose(leader -> proposeStep(leader, request.getStep()));
    }

    /** Any node could commit the update safely. Only the leader does, so that all updates share its batches. */
    private CompletableFuture<ByteString> proposeUpdate(MoveUpdate update) {
        ReplicatedLog<?> log = control.getLocalLogs().get(CellLayout.CONTROL_SHARD_ID);
        if (log == null || !transport.getNodeId().equals(log.getLeaderHint())) {
            return CompletableFuture.failedFuture(
                    new IOException(transport.getNodeId() + " does not lead the control shard"));
        }
        return updates.submitChange(view -> MoveChanges.recordUpdate(view, update))
                .thenApply(view -> Int64Value.of(view.getVersion()).toByteString());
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
