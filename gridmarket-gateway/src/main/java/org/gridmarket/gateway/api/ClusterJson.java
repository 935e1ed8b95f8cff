package org.gridmarket.gateway.api;

import java.util.List;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ShardStatus;
import org.jspecify.annotations.Nullable;

/** The state of the nodes and shards. {@code healthy} means that all nodes answer and no shard has a problem. */
record ClusterJson(String clusterId, boolean healthy, Load.Phase loadPhase, List<Node> nodes, List<Shard> shards) {
    static ClusterJson of(ClusterStatus status) {
        List<Node> nodes = status.getNodesList().stream().map(Node::of).toList();
        List<Shard> shards = status.getShardsList().stream().map(Shard::of).toList();
        boolean healthy = nodes.stream().allMatch(Node::reachable)
                && shards.stream().allMatch(shard -> shard.problems().isEmpty());
        return new ClusterJson(status.getClusterId(), healthy, status.getLoad().getPhase(), nodes, shards);
    }

    record Node(String nodeId, String host, int httpPort, boolean reachable) {
        static Node of(NodeStatus node) {
            return new Node(
                    node.getMember().getId(),
                    node.getMember().getHost(),
                    node.getMember().getHttpPort(),
                    node.getReachable());
        }
    }

    record Shard(
            int shardId,
            @Nullable String leaderNodeId,
            List<String> replicaNodeIds,
            int marketCount,
            List<String> problems) {
        static Shard of(ShardStatus shard) {
            return new Shard(
                    shard.getAssignment().getId(),
                    shard.getLeaderNodeId().isEmpty() ? null : shard.getLeaderNodeId(),
                    shard.getAssignment().getReplicaNodeIdsList(),
                    shard.getMarketCount(),
                    shard.getProblemsList());
        }
    }
}
