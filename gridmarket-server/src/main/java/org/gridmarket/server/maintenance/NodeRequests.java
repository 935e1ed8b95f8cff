package org.gridmarket.server.maintenance;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import org.gridmarket.control.ControlPlane;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.DeviceSearch;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.server.grpc.EnrolmentGuard;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.rpc.CallExecutors;

/** Both ends of a {@link NodeRequest}. A request to the node itself bypasses the transport. */
public final class NodeRequests implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);
    private static final int THREAD_COUNT = 4;

    private final NodeTransport transport;
    private final ControlPlane control;
    private final ShardHost shards;
    private final DeviceReservations reservations;
    private final ExecutorService executor = CallExecutors.createExecutor("node-request", THREAD_COUNT);
    private final SnapshotExports exports = new SnapshotExports();

    public NodeRequests(NodeTransport transport, ControlPlane control, ShardHost shards) {
        this.transport = transport;
        this.control = control;
        this.shards = shards;
        reservations = new DeviceReservations(control::getView, this::sendRequest, executor);
        transport.setRequestHandler(
                ChannelType.MAINTENANCE,
                (senderId, payload) ->
                        handleRequest(NodeRequest.parseFrom(payload)).thenApply(NodeResponse::toByteString));
    }

    public EnrolmentGuard getEnrolmentGuard() {
        return reservations;
    }

    /** Fails with {@code UNAVAILABLE} if the node is unreachable or cannot serve the request now. */
    public CompletableFuture<NodeResponse> sendRequest(NodeRequest request) {
        CompletableFuture<NodeResponse> response = request.getNodeId().equals(transport.getNodeId())
                ? handleRequest(request)
                : transport
                        .sendRequest(
                                request.getNodeId(), ChannelType.MAINTENANCE, request.toByteString(), REQUEST_TIMEOUT)
                        .thenApply(NodeRequests::parseResponse);
        return response.exceptionally(failure -> {
            throw Status.UNAVAILABLE
                    .withDescription(request.getNodeId() + ": "
                            + Throwables.getRootCause(failure).getMessage())
                    .asRuntimeException();
        });
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private CompletableFuture<NodeResponse> handleRequest(NodeRequest request) {
        return CompletableFuture.completedFuture(request).thenComposeAsync(this::dispatchRequest, executor);
    }

    private CompletableFuture<NodeResponse> dispatchRequest(NodeRequest request) {
        NodeResponse.Builder response = NodeResponse.newBuilder();
        switch (request.getKindCase()) {
            case EXPORT_SHARD_ID -> {
                return exports.exportSnapshot(
                        shards.requireReplica(request.getExportShardId()).getLog(), request);
            }
            case FIND_DEVICES -> {
                DeviceSearch search = request.getFindDevices();
                return reservations.findDevices(shards.requireLeader(search.getShardId()), search);
            }
            case LIST_MARKETS_SHARD_ID -> {
                ShardLeader leader = shards.requireLeader(request.getListMarketsShardId());
                return leader.getReplica()
                        .getLog()
                        .requestReadBarrier()
                        .thenApplyAsync(
                                index -> RecoveryReconciler.describeMarkets(leader, request.getStaySelection()),
                                executor);
            }
            case CONFIRM_RECOVERY_SHARD_ID -> {
                return RecoveryConfirmer.confirmMarkets(
                        shards.requireLeader(request.getConfirmRecoveryShardId()), request);
            }
            case LIST_COPIES_SHARD_ID ->
                response.mergeFrom(
                        shards.requireReplica(request.getListCopiesShardId()).describeMarketCopies());
            case OVERRIDE_REJOIN_GATE -> control.getLocalLogs().values().forEach(log -> overrideGate(log, response));
            case SET_PAUSED ->
                control.getPause()
                        .setPaused(
                                request.getSetPaused(),
                                request.hasPause()
                                        ? request.getPause().getResumeCount()
                                        : control.getView().getState().getResumeCount());
            case READ_EXPORT -> exports.readChunk(request.getReadExport(), response);
            case CLOSE_EXPORT_ID -> exports.closeExport(request.getCloseExportId());
            case KIND_NOT_SET -> throw new InvalidInputException("the node request has no known kind");
        }
        return CompletableFuture.completedFuture(response.build());
    }

    private static void overrideGate(ReplicatedLog<?> log, NodeResponse.Builder response) {
        ReplicaStatus status = log.getStatus();
        if (status.state() != ReplicaStatus.State.PROBING && status.state() != ReplicaStatus.State.CATCHING_UP) {
            return;
        }
        // Entry 1 is the membership that formatting writes.
        if (status.lastLogIndex() <= 1) {
            response.addResults(status.groupId() + ": not overridden, because this replica has no data");
        } else {
            log.overrideRejoinGate();
            response.addResults(status.groupId() + ": no longer waits for " + status.waitingFor());
        }
    }

    private static NodeResponse parseResponse(ByteString payload) {
        try {
            return NodeResponse.parseFrom(payload);
        } catch (InvalidProtocolBufferException exception) {
            throw new CompletionException(exception);
        }
    }
}
