package org.gridmarket.control;

import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.replication.ReplicatedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the Raft membership of each shard that this node leads to its assignment. It keeps no durable state, so the
 * next leader continues an interrupted change. Used on one thread.
 */
final class MembershipReconciler {
    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipReconciler.class);

    private final ControlPeers peers;
    private final ControlProposer proposer;
    private final Map<Integer, RunningChange> changesByShardId = new HashMap<>();

    /** @param complete whether the new membership is the whole target of {@code shard} */
    private record RunningChange(ShardAssignment shard, boolean complete, CompletableFuture<Void> result) {}

    MembershipReconciler(ControlPeers peers, ControlProposer proposer) {
        this.peers = peers;
        this.proposer = proposer;
    }

    /** Runs one step. It sends no message while the membership equals the assignment. */
    void reconcileShard(ShardAssignment shard, ReplicatedLog<?> log) throws InterruptedException {
        RunningChange change = changesByShardId.get(shard.getId());
        if (change == null) {
            startChangeIfNeeded(shard, log);
        } else if (change.result().isDone()) {
            changesByShardId.remove(shard.getId());
            finishChange(change);
        }
    }

    private void startChangeIfNeeded(ShardAssignment shard, ReplicatedLog<?> log) throws InterruptedException {
        ReplicaStatus status = log.getStatus();
        Set<String> memberIds = Set.copyOf(status.members());
        Set<String> targetIds = Set.copyOf(MembershipChanges.listTargetIds(shard));
        if (status.state() != ReplicaStatus.State.LEADER
                || (memberIds.equals(targetIds) && shard.getRetiringNodeIdsCount() == 0)) {
            return;
        }
        Set<String> readyIds = targetIds.stream()
                .filter(nodeId -> memberIds.contains(nodeId) || canJoin(peers.fetchStatus(nodeId), shard.getId()))
                .collect(Collectors.toSet());
        boolean complete = readyIds.equals(targetIds);
        // After a forced recovery the group has one member, and a second copy should not wait for the third.
        Set<String> newIds = complete ? readyIds : Set.copyOf(Sets.union(readyIds, memberIds));
        boolean grows = shard.getReplicaNodeIdsList().containsAll(memberIds)
                && memberIds.size() < newIds.size()
                && newIds.size() <= targetIds.size();
        // An outdated assignment, or a read from an earlier term, could undo another leader's change.
        if ((complete || grows)
                && proposer.readLatestView().getShard(shard.getId()).equals(shard)
                && log.getStatus().term() == status.term()) {
            LOGGER.info("Changing the members of shard {} from {} to {}", shard.getId(), memberIds, newIds);
            changesByShardId.put(shard.getId(), new RunningChange(shard, complete, log.changeMembers(newIds)));
        }
    }

    /** The library abandons a change whose new member answers no append for an election timeout. */
    static boolean canJoin(NodeStatus node, int shardId) {
        return StatusReports.findReplica(node, shardId)
                .filter(replica -> !replica.getStarting())
                .isPresent();
    }

    private void finishChange(RunningChange change) throws InterruptedException {
        try {
            change.result().get();
            if (change.complete()) {
                proposer.updateState(view -> MembershipChanges.finishReplacement(view, change.shard()));
            }
        } catch (ExecutionException exception) {
            LOGGER.warn(
                    "The membership change of shard {} will be repeated: {}",
                    change.shard().getId(),
                    exception.getMessage());
        }
    }
}
