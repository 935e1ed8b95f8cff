package org.gridmarket.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.replication.ReplicatedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Returns each shard that this node leads to its preferred leader, once that node stays caught up and has ended its warm-up and its backoff. */
final class LeaderBalancer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderBalancer.class);

    /** A follower learns of a commit with the next message, so it trails by the entries in flight. */
    private static final long MAX_LAG_ENTRIES = 16;

    private static final int REQUIRED_CHECK_COUNT = 2;

    /** A transfer pauses the shard, so one that did not succeed is not repeated at once. */
    private static final int BACKOFF_CHECK_COUNT = 20;

    private final String nodeId;
    private final ControlPeers peers;
    private final Map<Integer, Integer> passedChecksByShardId = new HashMap<>();

    LeaderBalancer(String nodeId, ControlPeers peers) {
        this.nodeId = nodeId;
        this.peers = peers;
    }

    /** Runs one check. It sends no message while the shard has its preferred leader. */
    void checkShard(int shardId, ReplicatedLog<?> log, List<String> replicaNodeIds) throws InterruptedException {
        if (replicaNodeIds.isEmpty() || replicaNodeIds.get(0).equals(nodeId)) {
            return;
        }
        String preferredId = replicaNodeIds.get(0);
        int passedCount = passedChecksByShardId.getOrDefault(shardId, 0);
        // A negative count is the remainder of a backoff.
        passedCount = passedCount < 0 || canTakeOver(preferredId, shardId, log.getStatus()) ? passedCount + 1 : 0;
        if (passedCount >= REQUIRED_CHECK_COUNT) {
            passedCount = -BACKOFF_CHECK_COUNT;
            try {
                log.transferLeadership(preferredId).get();
                LOGGER.info("Returning shard {} to its preferred leader {}", shardId, preferredId);
            } catch (ExecutionException exception) {
                LOGGER.warn("Cannot return shard {} to {}: {}", shardId, preferredId, exception.getMessage());
            }
        }
        passedChecksByShardId.put(shardId, passedCount);
    }

    private boolean canTakeOver(String preferredId, int shardId, ReplicaStatus local) throws InterruptedException {
        if (local.state() != ReplicaStatus.State.LEADER
                || !local.members().contains(preferredId)
                || local.unresponsiveMembers().contains(preferredId)) {
            return false;
        }
        NodeStatus preferredNode;
        try {
            preferredNode = peers.requestStatus(preferredId).get();
        } catch (ExecutionException exception) {
            return false;
        }
        return preferredNode.getServing()
                && !preferredNode.getPaused()
                && StatusReports.findReplica(preferredNode, shardId)
                        .filter(replica -> replica.getWaitingFor().isEmpty()
                                && !replica.getInLeadershipBackoff()
                                && !replica.getWarmingUp()
                                && replica.getTerm() == local.term()
                                && replica.getAppliedIndex() + MAX_LAG_ENTRIES >= local.appliedIndex())
                        .isPresent();
    }
}
