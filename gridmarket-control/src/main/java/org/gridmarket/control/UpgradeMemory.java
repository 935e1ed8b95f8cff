package org.gridmarket.control;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.protocol.control.UpgradeReport;
import org.gridmarket.shard.MarketMemory;

/**
 * Checks that an upgrade leaves no fills that cannot be curtailed. A release before 0.3.0 netted some in both directions, and only a node
 * that has all of their markets can cut those.
 */
final class UpgradeMemory {
    private final ControlView view;
    private final List<NodeStatus> nodes;
    private final Map<Integer, UpgradeReport> reportsByShardId = new HashMap<>();
    private final ListMultimap<String, MarketAssignment> marketsByParentId;

    UpgradeMemory(ControlView view, List<NodeStatus> nodes) {
        this.view = view;
        this.nodes = nodes;
        nodes.forEach(node -> reportsByShardId.putAll(node.getUpgradeReportsMap()));
        marketsByParentId = Multimaps.index(
                view.getState().getMarketsList(), market -> market.getMarket().getParentId());
    }

    static UpgradeReport describeShard(ShardQueries queries) {
        UpgradeReport.Builder report =
                UpgradeReport.newBuilder().addAllInterdependentMarketIds(queries.listInterdependentMarketIds());
        queries.listMarketIds()
                .forEach(id -> report.putMemoryBytesByMarketId(id, queries.estimateMemoryBytes(List.of(id))));
        return report.build();
    }

    boolean allowsUpgrade() {
        return reportsByShardId.keySet().containsAll(view.getMarketShardIds())
                && findShortage().isEmpty();
    }

    Optional<String> findShortage() {
        for (NodeStatus node : nodes) {
            String nodeId = node.getMember().getId();
            MarketMemory memory = new MarketMemory(node.getMemoryUsedBytes(), node.getMemoryLimitBytes());
            long addedBytes = sumArrivingBytes(nodeId);
            if (addedBytes > 0
                    && memory.limitBytes() > 0
                    && memory.usedBytes() + addedBytes > memory.getOperatorLimitBytes()) {
                return Optional.of(
                        "the upgrade waits, because " + nodeId + " has no memory for the " + (addedBytes >> 10)
                                + " KiB of markets whose fills it may have to curtail together; raise the heap of its cell, or"
                                + " start the earlier release");
            }
        }
        return Optional.empty();
    }

    private long sumArrivingBytes(String nodeId) {
        List<Integer> shardIds = view.listShardsOfNode(nodeId).stream()
                .map(ShardAssignment::getId)
                .toList();
        Deque<String> pendingIds = new ArrayDeque<>();
        shardIds.forEach(shardId -> pendingIds.addAll(getReport(shardId).getInterdependentMarketIdsList()));
        Set<String> visitedIds = new HashSet<>();
        long byteCount = 0;
        while (!pendingIds.isEmpty()) {
            String marketId = pendingIds.remove();
            MarketAssignment market = view.findMarket(marketId);
            if (market != null && visitedIds.add(marketId)) {
                marketsByParentId
                        .get(marketId)
                        .forEach(child -> pendingIds.add(child.getMarket().getId()));
                byteCount += shardIds.contains(market.getShardId())
                        ? 0
                        : getReport(market.getShardId()).getMemoryBytesByMarketIdOrDefault(marketId, 0);
            }
        }
        return byteCount;
    }

    private UpgradeReport getReport(int shardId) {
        return reportsByShardId.getOrDefault(shardId, UpgradeReport.getDefaultInstance());
    }
}
