package org.gridmarket.shard;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's present role in its shard, which decides its share of the node's CPU. It is thread-safe. */
final class ReplicaRole {
    private final ShardReplica replica;
    private final NodeContext node;

    ReplicaRole(ShardReplica replica, NodeContext node) {
        this.replica = replica;
        this.node = node;
    }

    /** A cell rotates its shards' assignments, so each of its nodes comes last in one. */
    @Nullable
    String findStandbyNodeId() {
        List<String> nodeIds = node.routing().getReplicaNodeIds(replica.getShardId());
        return nodeIds.size() == 3 ? nodeIds.get(2) : null;
    }

    boolean isStandby() {
        return node.nodeId().equals(findStandbyNodeId());
    }

    /**
     * Clients wait for a leader and for an elected replica. A follower uses the CPU that they leave, and competes with them
     * only if it is to lead: as the preferred leader, or as the successor that has fallen behind.
     */
    boolean hasPriority() {
        if (replica.findLeader() != null || isElected(replica)) {
            return true;
        }
        return (isPreferredLeader() || isLaggingSuccessor())
                && node.replicas().stream().noneMatch(ReplicaRole::isTakingOver);
    }

    private boolean isPreferredLeader() {
        return node.routing().getReplicaNodeIds(replica.getShardId()).indexOf(node.nodeId()) == 0;
    }

    /** Returns whether this replica needs more than its node's spare CPU to stay ready for a failover. */
    private boolean isLaggingSuccessor() {
        return replica.hasOpenedLog() && replica.getLog().getBacklog().needsPriority() && !isStandby();
    }

    private static boolean isElected(ShardReplica replica) {
        return replica.hasOpenedLog() && replica.getLog().isElected();
    }

    /** Returns whether clients wait for {@code replica} to apply its log. */
    private static boolean isTakingOver(ShardReplica replica) {
        return replica.findLeader() == null && isElected(replica);
    }
}
