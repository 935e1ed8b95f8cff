package org.gridmarket.server.launcher;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.Map;
import java.util.stream.Stream;
import org.gridmarket.protocol.control.ShardStatus;

/**
 * Selects the replica from which a backup copies each shard. Replicas cut their logs at different entries, so a damaged file of
 * the external archive may concern only one of them. It is thread-safe.
 */
final class BackupSources {
    private final Table<Integer, String, String> failuresByShardAndNodeId = HashBasedTable.create();

    synchronized void excludeReplica(int shardId, String nodeId, String failure) {
        failuresByShardAndNodeId.put(shardId, nodeId, failure);
    }

    /** Returns the leader unless it is excluded. Throws {@link ClusterException} if every replica is. */
    synchronized String selectNodeId(ShardStatus shard) {
        int shardId = shard.getAssignment().getId();
        Map<String, String> failuresByNodeId = failuresByShardAndNodeId.row(shardId);
        return Stream.concat(Stream.of(shard.getLeaderNodeId()), shard.getAssignment().getReplicaNodeIdsList().stream())
                .filter(nodeId -> !failuresByNodeId.containsKey(nodeId))
                .findFirst()
                .orElseThrow(() -> new ClusterException(
                        "no replica of shard " + shardId + " can read all of its files: " + failuresByNodeId));
    }
}
