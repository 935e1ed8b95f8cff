package org.gridmarket.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.gridmarket.protocol.control.ControlChange;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.ControlUpdate;
import org.gridmarket.protocol.control.NodeGroup;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.NodeStatuses;
import org.gridmarket.protocol.control.PeerRequest;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.jspecify.annotations.Nullable;

/** Both ends of the control requests between nodes. A request to the node itself bypasses the transport. */
final class ControlPeers {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

    /** Allows for the transfer of a whole state. */
    private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(5);

    /** Allows for the timeouts of each level below the delegate. The connection to a silent delegate closes sooner. */
    private static final Duration GROUP_TIMEOUT = Duration.ofSeconds(30);

    /** How long after a version's announcement a node expects its long poll to deliver that version. */
    private static final long MAX_POLL_LAG_MILLIS = 200;

    private final NodeTransport transport;
    private final ControlCache cache;
    private final Supplier<@Nullable ControlReplica> localReplica;
    private final Supplier<NodeStatus> localStatus;
    private final SharedRead latestRead;
    private volatile CompletableFuture<String> announcerId = new CompletableFuture<>();

    ControlPeers(
            NodeTransport transport,
            ControlCache cache,
            Supplier<@Nullable ControlReplica> localReplica,
            Supplier<NodeStatus> localStatus) {
        this.transport = transport;
        this.cache = cache;
        this.localReplica = localReplica;
        this.localStatus = localStatus;
        latestRead = new SharedRead(new ControlProposer(cache, this)::readLatestViewThroughTree);
        transport.setRequestHandler(
                ChannelType.CONTROL, (senderId, payload) -> handleRequest(senderId, PeerRequest.parseFrom(payload)));
    }

    String getNodeId() {
        return transport.getNodeId();
    }

    /** Requests the changes that the cache lacks. A peer that has none responds after {@code wait}. */
    CompletableFuture<ControlUpdate> requestUpdate(String nodeId, Duration wait) {
        PeerRequest.Builder request =
                startRequest(cache.getView().getVersion(), wait).setGetUpdate(true);
        return sendRequest(nodeId, request.build(), UPDATE_TIMEOUT.plus(wait), ControlUpdate.parser());
    }

    /** Like {@link #requestUpdate}, but fails if the polls of {@code ancestorId} do not reach the control shard. */
    CompletableFuture<ControlUpdate> requestTreeUpdate(String ancestorId, Duration wait) {
        PeerRequest.Builder request =
                startRequest(cache.getView().getVersion(), wait).setGetTreeUpdate(true);
        return sendRequest(ancestorId, request.build(), UPDATE_TIMEOUT.plus(wait), ControlUpdate.parser());
    }

    /** Requests every change that was committed before the call. */
    CompletableFuture<ControlUpdate> requestLatestUpdate(String ancestorId, Duration timeout) {
        PeerRequest.Builder request =
                startRequest(cache.getView().getVersion(), Duration.ZERO).setGetLatest(true);
        return sendRequest(ancestorId, request.build(), timeout, ControlUpdate.parser());
    }

    /** Completes with the next peer whose announced version does not arrive. Only the latest call's future completes. */
    CompletableFuture<String> awaitMissedVersion() {
        CompletableFuture<String> peerId = new CompletableFuture<>();
        announcerId = peerId;
        return peerId;
    }

    /** Fails unless {@code nodeId} leads the control shard. */
    CompletableFuture<ControlUpdate> proposeChange(String nodeId, ControlChange change) {
        PeerRequest.Builder request =
                startRequest(cache.getView().getVersion(), Duration.ZERO).setProposal(change);
        return sendRequest(nodeId, request.build(), UPDATE_TIMEOUT, ControlUpdate.parser());
    }

    /** Blocks for a node's status. An unreachable node has the default instance. */
    NodeStatus fetchStatus(String nodeId) {
        return requestStatus(nodeId)
                .exceptionally(failure -> NodeStatus.getDefaultInstance())
                .join();
    }

    CompletableFuture<NodeStatus> requestStatus(String nodeId) {
        return requestStatus(nodeId, 1, Duration.ZERO);
    }

    /** Requests a node's status once it has {@code minimumVersion}, or after {@code wait}. */
    CompletableFuture<NodeStatus> requestStatus(String nodeId, long minimumVersion, Duration wait) {
        PeerRequest.Builder request = startRequest(minimumVersion - 1, wait).setGetStatus(true);
        return sendRequest(nodeId, request.build(), STATUS_TIMEOUT.plus(wait), NodeStatus.parser())
                .thenApply(status -> {
                    offerStateIfNeeded(nodeId, status);
                    return status.toBuilder().clearLacksRequester().build();
                });
    }

    /** A node with an old or empty disk may know only nodes that have been removed. */
    @SuppressWarnings("FutureReturnValueIgnored") // The next status request repeats a failed offer.
    private void offerStateIfNeeded(String nodeId, NodeStatus status) {
        ControlView view = cache.getView();
        if (status.getLacksRequester() && cache.isPopulated() && status.getControlVersion() < view.getVersion()) {
            sendRequest(
                    nodeId,
                    PeerRequest.newBuilder().setOfferedState(view.getState()).build(),
                    UPDATE_TIMEOUT,
                    ControlUpdate.parser());
        }
    }

    /** The state may be outdated, so it confirms no tokens. */
    private ByteString acceptState(ControlState state) {
        if (state.getVersion() > cache.getView().getVersion()) {
            cache.applyUpdate(ControlUpdate.newBuilder().setState(state).build());
        }
        return ByteString.EMPTY;
    }

    /** Has {@code delegateId} run a {@link StatusCollector} for {@code nodeIds}. */
    CompletableFuture<Map<String, NodeStatus>> requestStatuses(
            String delegateId, List<String> nodeIds, long minimumVersion, Duration wait) {
        PeerRequest.Builder request = startRequest(minimumVersion - 1, wait)
                .setGetStatuses(NodeGroup.newBuilder().addAllNodeIds(nodeIds));
        return sendRequest(delegateId, request.build(), GROUP_TIMEOUT, NodeStatuses.parser())
                .thenApply(NodeStatuses::getStatusesByNodeIdMap);
    }

    private static PeerRequest.Builder startRequest(long knownVersion, Duration wait) {
        return PeerRequest.newBuilder().setKnownVersion(knownVersion).setWaitMillis((int) wait.toMillis());
    }

    private <T> CompletableFuture<T> sendRequest(
            String nodeId, PeerRequest request, Duration timeout, Parser<T> parser) {
        CompletableFuture<ByteString> response = nodeId.equals(transport.getNodeId())
                ? handleRequest(nodeId, request)
                : transport.sendRequest(nodeId, ChannelType.CONTROL, request.toByteString(), timeout);
        return response.thenApply(payload -> {
            try {
                return parser.parseFrom(payload);
            } catch (InvalidProtocolBufferException exception) {
                throw new CompletionException(exception);
            }
        });
    }

    private CompletableFuture<ByteString> handleRequest(String senderId, PeerRequest request) {
        return switch (request.getKindCase()) {
            case GET_STATUS -> {
                detectMissedVersion(senderId, request.getKnownVersion());
                yield awaitNewerVersion(request)
                        .thenApply(ignored -> localStatus.get().toBuilder()
                                .setLacksRequester(cache.findMember(senderId) == null)
                                .build()
                                .toByteString());
            }
            case GET_STATUSES -> {
                detectMissedVersion(senderId, request.getKnownVersion());
                yield respondWithStatuses(request);
            }
            case GET_TREE_UPDATE ->
                cache.isPopulated() && cache.isFollowingControlShard()
                        ? respondWithUpdate(request, awaitNewerVersion(request))
                        : failRequest("has no recent response from the control shard");
            case GET_LATEST -> respondWithUpdate(request, latestRead.requestLatestView());
            case GET_UPDATE ->
                cache.isPopulated()
                        ? respondWithUpdate(request, awaitNewerVersion(request))
                        : failRequest("has no control state yet");
            case PROPOSAL -> {
                ControlReplica replica = localReplica.get();
                yield replica == null
                        ? failRequest("has no replica of the control shard")
                        : respondWithUpdate(request, replica.proposeChange(request.getProposal()));
            }
            case OFFERED_STATE -> CompletableFuture.supplyAsync(() -> acceptState(request.getOfferedState()));
            case KIND_NOT_SET -> failRequest("does not know this kind of request");
        };
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The wait cannot fail.
    private void detectMissedVersion(String senderId, long outdatedVersion) {
        cache.awaitNewerVersion(outdatedVersion, MAX_POLL_LAG_MILLIS).thenRun(() -> {
            if (cache.getView().getVersion() <= outdatedVersion) {
                announcerId.complete(senderId);
            }
        });
    }

    private CompletableFuture<Void> awaitNewerVersion(PeerRequest request) {
        return cache.awaitNewerVersion(request.getKnownVersion(), request.getWaitMillis());
    }

    /** Waits for an announced version first, because a node of the group that misses it fetches it from this one. */
    private CompletableFuture<ByteString> respondWithStatuses(PeerRequest request) {
        StatusCollector collector =
                new StatusCollector(this, request.getKnownVersion() + 1, Duration.ofMillis(request.getWaitMillis()));
        return awaitNewerVersion(request)
                .thenCompose(ignored ->
                        collector.collectStatuses(request.getGetStatuses().getNodeIdsList()))
                .thenApply(statuses -> NodeStatuses.newBuilder()
                        .putAllStatusesByNodeId(statuses)
                        .build()
                        .toByteString());
    }

    private CompletableFuture<ByteString> respondWithUpdate(PeerRequest request, CompletableFuture<?> ready) {
        return ready.thenApply(
                ignored -> cache.getUpdate(request.getKnownVersion()).toByteString());
    }

    private CompletableFuture<ByteString> failRequest(String reason) {
        return CompletableFuture.failedFuture(new IOException(transport.getNodeId() + " " + reason));
    }
}
