package org.gridmarket.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.replication.ReplicaStatus;

/**
 * Finds the nodes that have been absent, without interruption, from the groups that this node leads. Only a leader has a
 * majority, so a node on the minority side of a partition, or in a cell that is restarting, reports none.
 */
final class FailureDetector {
    private final Map<String, Long> absentSinceNanosByNodeId = new HashMap<>();

    /** Records one observation of the local replicas, and returns the nodes absent for the replacement delay. */
    List<String> listDeadNodeIds(ControlView view, Map<Integer, ReplicaStatus> statusesByShardId, long nowNanos) {
        Set<String> absentIds = new TreeSet<>();
        statusesByShardId.forEach((shardId, status) -> {
            if (status.state() == ReplicaStatus.State.LEADER) {
                MembershipChanges.listTargetIds(view.getShard(shardId)).stream()
                        .filter(id -> status.unresponsiveMembers().contains(id)
                                || !status.members().contains(id))
                        .forEach(absentIds::add);
            }
        });
        absentSinceNanosByNodeId.keySet().retainAll(absentIds);
        long delayNanos = view.getReplacementDelay().toNanos();
        return absentIds.stream()
                .filter(id -> nowNanos - absentSinceNanosByNodeId.computeIfAbsent(id, key -> nowNanos) >= delayNanos
                        && delayNanos > 0)
                .toList();
    }

    /** Returns the nodes that were absent in the last observation. */
    Set<String> listAbsentNodeIds() {
        return Set.copyOf(absentSinceNanosByNodeId.keySet());
    }

    /** Returns whether a replica of {@code node} has failed after each restart for the replacement delay. */
    static boolean keepsFailing(ControlView view, NodeStatus node) {
        long delayMillis = view.getReplacementDelay().toMillis();
        return delayMillis > 0
                && node.getReplicasList().stream().anyMatch(replica -> replica.getFailureMillis() >= delayMillis);
    }
}
