package org.gridmarket.control.placement;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketDefinition;

/**
 * Assigns markets to shards, balanced by device count and {@link ParentCosts}. A group, which is a parent with its feeders, goes whole to the
 * least loaded shard if it fits there, largest group first. A group that does not fit fills that shard and continues
 * on the next least loaded one.
 */
public final class MarketPlacer {
    /** The weight of a market's own slot tables and price rounds, in devices. */
    public static final int MARKET_WEIGHT = 20;

    /** The load, relative to the mean, that a shard may reach in order to keep a group whole. */
    private static final double MAX_RELATIVE_LOAD = 1.05;

    private final Map<Integer, ShardLoad> loadsByShardId = new LinkedHashMap<>();
    private final Map<String, ShardLoad> shardsByMarketId = new HashMap<>();
    private final double meanWeight;
    private final double meanOwnWeight;
    private final ParentCosts parentCosts;

    private static final class ShardLoad {
        final int shardId;
        long weight;
        int marketCount;

        ShardLoad(int shardId) {
            this.shardId = shardId;
        }
    }

    private MarketPlacer(List<Integer> shardIds, List<MarketDefinition> markets) {
        shardIds.forEach(shardId -> loadsByShardId.put(shardId, new ShardLoad(shardId)));
        parentCosts = new ParentCosts(shardIds.size());
        markets.forEach(
                market -> parentCosts.addChild(market.getParentId(), market.getKind() == MarketDefinition.Kind.FEEDER));
        meanOwnWeight = markets.stream().mapToDouble(MarketPlacer::getOwnWeight).sum() / shardIds.size();
        meanWeight = (double) sumWeights(markets) / shardIds.size();
    }

    /** Returns an assignment for each of {@code markets}, in the same order. The result is deterministic. */
    public static List<MarketAssignment> placeNetwork(List<MarketDefinition> markets, List<Integer> shardIds) {
        Map<String, List<MarketDefinition>> groupsByParentId = new LinkedHashMap<>();
        for (MarketDefinition market : markets) {
            if (market.getKind() == MarketDefinition.Kind.FEEDER) {
                groupsByParentId
                        .computeIfAbsent(market.getParentId(), id -> new ArrayList<>())
                        .add(market);
            } else {
                groupsByParentId
                        .computeIfAbsent(market.getId(), id -> new ArrayList<>())
                        .add(0, market);
            }
        }
        MarketPlacer placer = new MarketPlacer(shardIds, markets);
        groupsByParentId.values().stream()
                .map(group -> Map.entry(placer.sumWeights(group), group))
                .sorted(Map.Entry.comparingByKey(Comparator.reverseOrder()))
                .forEachOrdered(entry -> placer.placeGroup(entry.getValue(), entry.getKey()));
        return markets.stream().map(placer::getAssignment).toList();
    }

    /** Assigns one more market: to its parent's shard if it fits there, and otherwise to the least loaded shard. */
    public static MarketAssignment placeMarket(
            MarketDefinition market, Collection<MarketAssignment> assignments, List<Integer> shardIds) {
        MarketPlacer placer = new MarketPlacer(
                shardIds,
                Stream.concat(assignments.stream().map(MarketAssignment::getMarket), Stream.of(market))
                        .toList());
        for (MarketAssignment assignment : assignments) {
            placer.assignMarket(
                    assignment.getMarket(), Objects.requireNonNull(placer.loadsByShardId.get(assignment.getShardId())));
        }
        ShardLoad shard = placer.shardsByMarketId.get(market.getParentId());
        if (shard == null || !placer.hasCapacity(shard, placer.getWeight(market))) {
            shard = placer.findLeastLoadedShard();
        }
        placer.assignMarket(market, shard);
        return placer.getAssignment(market);
    }

    private void placeGroup(List<MarketDefinition> group, long groupWeight) {
        ShardLoad shard = findLeastLoadedShard();
        boolean fitsWhole = hasCapacity(shard, groupWeight);
        for (MarketDefinition market : group) {
            if (!fitsWhole && shard.weight + getWeight(market) / 2.0 > meanWeight) {
                shard = findLeastLoadedShard();
            }
            assignMarket(market, shard);
        }
    }

    private void assignMarket(MarketDefinition market, ShardLoad shard) {
        if (++shard.marketCount > InputBounds.MAX_MARKETS_PER_SHARD) {
            throw new InvalidInputException("market '" + market.getId() + "' exceeds the limit of "
                    + InputBounds.MAX_MARKETS_PER_SHARD + " markets per shard; the network needs more nodes");
        }
        shard.weight += getWeight(market);
        shardsByMarketId.put(market.getId(), shard);
    }

    private boolean hasCapacity(ShardLoad shard, long weight) {
        return shard.weight + weight <= meanWeight * MAX_RELATIVE_LOAD;
    }

    private ShardLoad findLeastLoadedShard() {
        return Collections.min(loadsByShardId.values(), Comparator.comparingLong(shard -> shard.weight));
    }

    private MarketAssignment getAssignment(MarketDefinition market) {
        return MarketAssignment.newBuilder()
                .setMarket(market)
                .setShardId(Objects.requireNonNull(shardsByMarketId.get(market.getId())).shardId)
                .build();
    }

    private long sumWeights(List<MarketDefinition> markets) {
        return markets.stream().mapToLong(this::getWeight).sum();
    }

    private long getWeight(MarketDefinition market) {
        return getOwnWeight(market) + (long) (meanOwnWeight * parentCosts.computeShardShare(market.getId()));
    }

    /** Returns the weight of {@code market} in devices, without the cost of its children. */
    public static long getOwnWeight(MarketDefinition market) {
        return MARKET_WEIGHT + Integer.toUnsignedLong(market.getDeviceCount());
    }
}
