package org.gridmarket.control;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.replication.ReplicaStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a node's replicas to a spare: after a failure, for a drain, or to bring a cell back to three sites. The methods block. */
final class NodeReplacer {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeReplacer.class);

    private final FailureDetector failureDetector = new FailureDetector();
    private final Set<String> failingNodeIds = ConcurrentHashMap.newKeySet();
    private final ControlPeers peers;
    private final ControlProposer proposer;
    private long lastSiteCheckNanos = System.nanoTime();

    NodeReplacer(ControlPeers peers, ControlProposer proposer) {
        this.peers = peers;
        this.proposer = proposer;
    }

    /** Returns before the replicas have moved. Any thread may call it. */
    ControlView drainNode(String nodeId) throws InterruptedException {
        Set<String> spareIds = selectUsableSpares(MembershipChanges.listSpareIds(proposer.readLatestView()));
        return proposer.updateState(view -> Sites.drainNode(view, nodeId, spareIds::contains));
    }

    /** Runs one step for the cell that this node leads. It sends no message while that cell is complete. Used on one thread. */
    void repairCell(Map<Integer, ReplicaStatus> statusesByShardId) throws InterruptedException {
        ControlView view = proposer.getCachedView();
        long nowNanos = System.nanoTime();
        Set<String> candidateIds = new TreeSet<>(failureDetector.listDeadNodeIds(view, statusesByShardId, nowNanos));
        candidateIds.addAll(failingNodeIds);
        failingNodeIds.removeAll(candidateIds);
        for (String nodeId : candidateIds) {
            replaceDeadNode(view, nodeId);
        }
        // A replica that keeps failing answers its leader between two failures, which restarts the delay of its
        // absence.
        for (String nodeId : failureDetector.listAbsentNodeIds()) {
            var unused = peers.requestStatus(nodeId).thenAccept(status -> {
                if (FailureDetector.keepsFailing(view, status)) {
                    failingNodeIds.add(nodeId);
                }
            });
        }
        long delayNanos = view.getReplacementDelay().toNanos();
        if (delayNanos > 0 && nowNanos - lastSiteCheckNanos >= delayNanos) {
            lastSiteCheckNanos = nowNanos;
            for (Map.Entry<Integer, ReplicaStatus> entry : statusesByShardId.entrySet()) {
                ReplicaStatus status = entry.getValue();
                if (status.state() == ReplicaStatus.State.LEADER
                        && status.unresponsiveMembers().isEmpty()) {
                    spreadCell(view, view.getShard(entry.getKey()));
                }
            }
        }
    }

    private void replaceDeadNode(ControlView view, String nodeId) throws InterruptedException {
        CompletableFuture<Boolean> canServe = peers.requestStatus(nodeId)
                .handle((status, failure) ->
                        failure == null && status.getServing() && !FailureDetector.keepsFailing(view, status));
        Set<String> spareIds = selectUsableSpares(MembershipChanges.listSpareIds(view));
        if (!spareIds.isEmpty() && !canServe.join()) {
            LOGGER.warn(
                    "Replacing {}, which has been unreachable or unable to serve for {} s",
                    nodeId,
                    view.getReplacementDelay().toSeconds());
            proposer.updateStateWithoutPropagationWait(
                    latest -> MembershipChanges.replaceNode(latest, nodeId, spareIds::contains));
        }
    }

    private void spreadCell(ControlView view, ShardAssignment shard) throws InterruptedException {
        Set<String> spareIds = selectUsableSpares(Sites.listSpreadingSpareIds(view, shard));
        // The move takes CPU time from the cell, and one of its replicas away.
        if (!spareIds.isEmpty()
                && shard.getReplicaNodeIdsList().stream()
                        .map(peers::fetchStatus)
                        .allMatch(StatusReports::isCaughtUp)) {
            LOGGER.info(
                    "Shard {} has two replicas in one site, so one moves to a spare of {}", shard.getId(), spareIds);
            proposer.updateStateWithoutPropagationWait(latest -> Sites.spreadCell(latest, shard, spareIds::contains));
        }
    }

    /** Asks all of {@code spareIds} at once, so that those of a lost site cost one timeout together. */
    private Set<String> selectUsableSpares(List<String> spareIds) {
        Map<String, CompletableFuture<Boolean>> answers = spareIds.stream()
                .collect(Collectors.toMap(
                        nodeId -> nodeId,
                        nodeId -> peers.requestStatus(nodeId)
                                .handle((status, failure) ->
                                        failure == null && MembershipChanges.canTakeReplicas(status))));
        answers.values().removeIf(answer -> !answer.join());
        return answers.keySet();
    }
}
