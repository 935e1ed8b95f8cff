package org.gridmarket.control;

import java.util.List;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.shard.ShardRouting;

/** Answers the shard host's questions about placement from the cache. */
public record CachedRouting(ControlCache cache) implements ShardRouting {
    @Override
    public int findShardId(String marketId) {
        MarketAssignment assignment = cache.getView().findMarket(marketId);
        return assignment == null ? NO_SHARD : assignment.getShardId();
    }

    @Override
    public long getVersion() {
        return cache.getView().getVersion();
    }

    @Override
    public List<Integer> listShardIds() {
        return cache.getView().getMarketShardIds();
    }

    @Override
    public List<MarketAssignment> listMarkets(int shardId) {
        return cache.getView().getState().getMarketsList().stream()
                .filter(market -> market.getShardId() == shardId)
                .toList();
    }

    @Override
    public List<String> getReplicaNodeIds(int shardId) {
        return cache.getView().getReplicaNodeIds(shardId);
    }

    @Override
    public List<String> getNodeIds() {
        return cache.getView().getNodeIds();
    }

    @Override
    public List<String> getCellNodeIds(String nodeId) {
        ControlView view = cache.getView();
        List<ShardAssignment> shards = view.listShardsOfNode(nodeId);
        if (!shards.isEmpty()) {
            return shards.get(shards.size() - 1).getReplicaNodeIdsList();
        }
        List<Integer> shardIds = view.getMarketShardIds();
        return shardIds.isEmpty()
                ? List.of()
                : view.getReplicaNodeIds(shardIds.get(Math.floorMod(nodeId.hashCode(), shardIds.size())));
    }

    @Override
    public String getSite(String nodeId) {
        return Sites.getSite(cache.getView(), nodeId);
    }

    @Override
    public boolean isClockStarted() {
        return cache.getView().getState().getLoad().getPhase() == Load.Phase.LOADED;
    }

    @Override
    public boolean isUpgradePending() {
        return cache.getView().isUpgradePending();
    }
}
