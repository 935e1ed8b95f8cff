package org.gridmarket.control.placement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.Member;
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
        int cellCount = countCells(nodeIds.size(), minimumSpareCount);
        List<ShardAssignment> shards = new ArrayList<>();
        shards.add(createAssignment(CONTROL_SHARD_ID, nodeIds, 0, 0));
        for (int leaderIndex = 0; leaderIndex < CELL_SIZE; leaderIndex++) {
            for (int cellIndex = 0; cellIndex < cellCount; cellIndex++) {
                shards.add(createAssignment(shards.size(), nodeIds, cellIndex, leaderIndex));
            }
        }
        return shards;
    }

    /**
     * Returns the ids of {@code members} in the order for {@link #assignShards}, so that each cell has three sites. Taking each cell from
     * the three largest remaining sites succeeds whenever any choice does, and spreads the spares too. Without sites the order is kept.
     */
    public static List<String> arrangeBySite(List<Member> members, int minimumSpareCount) {
        List<String> nodeIds = members.stream().map(Member::getId).toList();
        if (members.stream().allMatch(member -> member.getSite().isEmpty())) {
            return nodeIds;
        }
        Map<String, Deque<String>> idsBySite = new LinkedHashMap<>();
        members.forEach(member -> idsBySite
                .computeIfAbsent(member.getSite(), site -> new ArrayDeque<>())
                .add(member.getId()));
        Set<String> arrangedIds = new LinkedHashSet<>();
        int cellCount = countCells(members.size(), minimumSpareCount);
        for (int cellIndex = 0; cellIndex < cellCount; cellIndex++) {
            List<Deque<String>> largestSites = idsBySite.values().stream()
                    .filter(ids -> !ids.isEmpty())
                    .sorted(Comparator.comparing(ids -> -ids.size()))
                    .limit(CELL_SIZE)
                    .toList();
            if (largestSites.size() < CELL_SIZE) {
                throw new InvalidInputException("each cell needs nodes in three sites, but the node counts "
                        + members.stream()
                                .collect(Collectors.groupingBy(Member::getSite, TreeMap::new, Collectors.counting()))
                        + " allow " + cellIndex + " of " + cellCount
                        + " cells; change the sites, or keep more nodes as spares");
            }
            largestSites.stream()
                    .map(Deque::remove)
                    .sorted(Comparator.comparing(nodeIds::indexOf))
                    .forEach(arrangedIds::add);
        }
        arrangedIds.addAll(nodeIds);
        return List.copyOf(arrangedIds);
    }

    private static int countCells(int nodeCount, int minimumSpareCount) {
        InputBounds.checkRange("node count", nodeCount, CELL_SIZE, MAX_NODE_COUNT);
        InputBounds.checkRange("spare node count", minimumSpareCount, 0, nodeCount - CELL_SIZE);
        return (nodeCount - minimumSpareCount) / CELL_SIZE;
    }

    /** Returns the market shards of new cells, with consecutive ids from {@code firstShardId}. */
    public static List<ShardAssignment> assignNewCells(List<Member> members, int firstShardId) {
        if (members.size() % CELL_SIZE != 0) {
            throw new InvalidInputException(
                    "new cells need a multiple of " + CELL_SIZE + " nodes, not " + members.size());
        }
        return assignShards(arrangeBySite(members, 0), 0).stream()
                .skip(1)
                .map(shard -> shard.toBuilder()
                        .setId(firstShardId + shard.getId() - 1)
                        .setForming(true)
                        .build())
                .toList();
    }

    /** Returns the shards of the cells of which no shard has begun to open, and which therefore have never held a market. */
    public static List<ShardAssignment> listUnopenedShards(List<ShardAssignment> shards) {
        Set<String> startedNodeIds = shards.stream()
                .filter(shard -> !shard.getForming() || shard.getOpening())
                .flatMap(shard -> shard.getReplicaNodeIdsList().stream())
                .collect(Collectors.toSet());
        return shards.stream()
                .filter(shard -> Collections.disjoint(shard.getReplicaNodeIdsList(), startedNodeIds))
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
