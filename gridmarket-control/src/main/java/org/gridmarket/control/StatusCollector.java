package org.gridmarket.control;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.Futures;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.NodeStatus;

/**
 * One request for the statuses of many nodes. Beyond {@link ControlTree#FAN_OUT} of them it forms groups, and a delegate in
 * each asks the rest of its group in the same way. A node that its delegate cannot reach counts as unreachable.
 */
final class StatusCollector {
    /** Each attempt to find a delegate can cost a timeout, so the next one probes this many times more nodes. */
    private static final int PROBE_COUNT_FACTOR = 8;

    private final ControlPeers peers;
    private final long minimumVersion;
    private final Duration wait;

    /** Each node responds once it has {@code minimumVersion}, or after {@code wait}. */
    StatusCollector(ControlPeers peers, long minimumVersion, Duration wait) {
        this.peers = peers;
        this.minimumVersion = minimumVersion;
        this.wait = wait;
    }

    /** Returns the statuses by node id, without the unreachable nodes. It cannot fail. */
    CompletableFuture<Map<String, NodeStatus>> collectStatuses(List<String> nodeIds) {
        List<String> otherIds = new ArrayList<>(nodeIds);
        List<CompletableFuture<Map<String, NodeStatus>>> parts = new ArrayList<>();
        if (otherIds.remove(peers.getNodeId())) {
            parts.add(askNode(peers.getNodeId()));
        }
        if (otherIds.size() <= ControlTree.FAN_OUT) {
            otherIds.forEach(nodeId -> parts.add(askNode(nodeId)));
        } else {
            int groupSize = Math.max(
                    ControlTree.FAN_OUT, IntMath.divide(otherIds.size(), ControlTree.FAN_OUT, RoundingMode.CEILING));
            Lists.partition(otherIds, groupSize).forEach(groupIds -> parts.add(askGroup(groupIds, 1)));
        }
        return mergeParts(parts);
    }

    private CompletableFuture<Map<String, NodeStatus>> askNode(String nodeId) {
        return peers.requestStatus(nodeId, minimumVersion, wait)
                .handle((status, failure) -> failure == null ? Map.of(nodeId, status) : Map.of());
    }

    /** Probes for a delegate first, because the timeout of a whole group's request is long. */
    private CompletableFuture<Map<String, NodeStatus>> askGroup(List<String> groupIds, int probeCount) {
        if (groupIds.isEmpty()) {
            return CompletableFuture.completedFuture(Map.of());
        }
        int endIndex = Math.min(probeCount, groupIds.size());
        return findReachableNode(groupIds.subList(0, endIndex))
                .thenCompose(delegateId -> delegateId.isPresent()
                        ? askDelegate(delegateId.get(), groupIds)
                        : askGroup(groupIds.subList(endIndex, groupIds.size()), probeCount * PROBE_COUNT_FACTOR));
    }

    /** A delegate fails if it has stopped since the probe, or runs an earlier release. */
    private CompletableFuture<Map<String, NodeStatus>> askDelegate(String delegateId, List<String> groupIds) {
        return peers.requestStatuses(delegateId, groupIds, minimumVersion, wait).exceptionallyCompose(failure -> {
            List<String> otherIds = new ArrayList<>(groupIds);
            otherIds.remove(delegateId);
            return mergeParts(List.of(askNode(delegateId), askGroup(otherIds, 1)));
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    private CompletableFuture<Optional<String>> findReachableNode(List<String> nodeIds) {
        CompletableFuture<Optional<String>> firstId = new CompletableFuture<>();
        Futures.gather(
                        nodeIds,
                        nodeId -> peers.requestStatus(nodeId).thenRun(() -> firstId.complete(Optional.of(nodeId))))
                .whenComplete((ignored, failure) -> firstId.complete(Optional.empty()));
        return firstId;
    }

    private static CompletableFuture<Map<String, NodeStatus>> mergeParts(
            List<CompletableFuture<Map<String, NodeStatus>>> parts) {
        return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new)).thenApply(ignored -> {
            Map<String, NodeStatus> statusesByNodeId = new HashMap<>();
            parts.forEach(part -> statusesByNodeId.putAll(part.join()));
            return statusesByNodeId;
        });
    }

    /** Asks every node for its status. It does not need the control shard. */
    static CompletableFuture<ClusterStatus> collectClusterStatus(ControlPeers peers, ControlView view) {
        return new StatusCollector(peers, 1, Duration.ZERO)
                .collectStatuses(view.getNodeIds())
                .thenApply(statuses -> StatusReports.describeCluster(
                        view,
                        view.getState().getMembersList().stream()
                                .map(member ->
                                        statuses
                                                .getOrDefault(member.getId(), NodeStatus.getDefaultInstance())
                                                .toBuilder()
                                                .setMember(member)
                                                .build())
                                .toList()));
    }
}
