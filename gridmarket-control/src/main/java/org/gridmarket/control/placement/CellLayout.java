package org.gridmarket.control.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.protocol.control.ShardAssignment;

/**
 * Assigns shards to nodes. A cell is three nodes that host the same three shards and lead one each, so a node has two
 * replication peers at any cluster size. The nodes after the last cell are spares. The first cell also hosts the
 * control shard.
 */
public final class CellLayout {
    public static final int CONTROL_SHARD_ID = 0;
    public static final int CELL_SIZE = 3;
    public static final int MAX_NODE_COUNT = 10_000;

    private CellLayout() {}

    /**
     * Returns the control shard and the market shards, in order of id. Consecutive market shards are in different
     * cells, so markets that are spread over consecutive shards load different machines.
     */
    public static List<ShardAssignment> assignShards(List<String> nodeIds, int minimumSpareCount) {
        Limits.checkRange("node count", nodeIds.size(), CELL_SIZE, MAX_NODE_COUNT);
        Limits.checkRange("spare node count", minimumSpareCount, 0, nodeIds.size() - CELL_SIZE);
        int cellCount = (nodeIds.size() - minimumSpareCount) / CELL_SIZE;
        List<ShardAssignment> shards = new ArrayList<>();
        shards.add(createAssignment(CONTROL_SHARD_ID, nodeIds, 0, 0));
        for (int leaderIndex = 0; leaderIndex < CELL_SIZE; leaderIndex++) {
            for (int cellIndex = 0; cellIndex < cellCount; cellIndex++) {
                shards.add(createAssignment(shards.size(), nodeIds, cellIndex, leaderIndex));
            }
        }
        return shards;
    }

    /** Returns the market shards of new cells, with consecutive ids from {@code firstShardId}. */
    public static List<ShardAssignment> assignNewCells(List<String> nodeIds, int firstShardId) {
        if (nodeIds.size() % CELL_SIZE != 0) {
            throw new InvalidInputException(
                    "new cells need a multiple of " + CELL_SIZE + " nodes, not " + nodeIds.size());
        }
        return assignShards(nodeIds, 0).stream()
                .skip(1)
                .map(shard -> shard.toBuilder()
                        .setId(firstShardId + shard.getId() - 1)
                        .setForming(true)
                        .build())
                .toList();
    }

    private static ShardAssignment createAssignment(int shardId, List<String> nodeIds, int cellIndex, int leaderIndex) {
        List<String> replicas = new ArrayList<>(nodeIds.subList(cellIndex * CELL_SIZE, (cellIndex + 1) * CELL_SIZE));
        Collections.rotate(replicas, -leaderIndex);
        return ShardAssignment.newBuilder()
                .setId(shardId)
                .addAllReplicaNodeIds(replicas)
                .build();
    }
}
