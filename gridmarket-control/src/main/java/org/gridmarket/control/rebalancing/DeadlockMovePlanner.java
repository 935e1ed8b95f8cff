package org.gridmarket.control.rebalancing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.gridmarket.control.ControlView;
import org.gridmarket.control.placement.MarketPlacer;
import org.gridmarket.protocol.control.MarketAssignment;
import org.jspecify.annotations.Nullable;

/** Decides which deadlocked market one shard takes from another. Clients can cause deadlocks, so it bounds the moves. */
final class DeadlockMovePlanner {
    /** Releases and curtailments with headroom for their turns usually end sooner. */
    static final long DEADLOCK_TIMEOUT_MILLIS = 5000;

    /** The delay after a failed attempt, which copies the market's history all the same. */
    static final long RETRY_DELAY_MILLIS = 600_000;

    /** The load, relative to the mean, that these moves may give the shard. */
    private static final double MAX_RELATIVE_LOAD = 1.25;

    /** The weight, in devices, that they may give it whatever the mean. */
    private static final long MIN_WEIGHT_LIMIT = 20_000;

    private final int shardId;
    private final Map<String, Long> retryMillisByMarketId = new HashMap<>();
    private Map<String, Long> dueMillisByMarketId = Map.of();

    DeadlockMovePlanner(int shardId) {
        this.shardId = shardId;
    }

    /** Returns the first of {@code deadlockedIds} that has been in every call for the timeout, and that the shard can take. */
    Optional<String> selectMarketId(ControlView view, List<String> deadlockedIds, long nowMillis) {
        Map<String, Long> dueMillis = new HashMap<>();
        deadlockedIds.forEach(
                id -> dueMillis.put(id, dueMillisByMarketId.getOrDefault(id, nowMillis + DEADLOCK_TIMEOUT_MILLIS)));
        dueMillisByMarketId = dueMillis;
        retryMillisByMarketId
                .entrySet()
                .removeIf(retry -> retry.getValue() <= nowMillis || hasArrived(view.findMarket(retry.getKey())));
        if (deadlockedIds.isEmpty() || view.isUpgradePending()) {
            return Optional.empty();
        }
        double freeWeight = computeFreeWeight(view);
        return deadlockedIds.stream()
                .filter(id -> dueMillis.getOrDefault(id, Long.MAX_VALUE) <= nowMillis
                        && !retryMillisByMarketId.containsKey(id))
                .filter(id -> {
                    MarketAssignment market = view.findMarket(id);
                    return market != null
                            && market.getShardId() != shardId
                            && !market.getMove().getRunning()
                            && getWeight(market) <= freeWeight;
                })
                .findFirst();
    }

    void recordStart(String marketId, long nowMillis) {
        retryMillisByMarketId.put(marketId, nowMillis + RETRY_DELAY_MILLIS);
    }

    private boolean hasArrived(@Nullable MarketAssignment market) {
        return market != null
                && market.getShardId() == shardId
                && !market.getMove().getRunning();
    }

    private double computeFreeWeight(ControlView view) {
        long totalWeight = 0;
        long shardWeight = 0;
        for (MarketAssignment market : view.getState().getMarketsList()) {
            totalWeight += getWeight(market);
            shardWeight += market.getShardId() == shardId ? getWeight(market) : 0;
        }
        return Math.max(
                        MIN_WEIGHT_LIMIT,
                        MAX_RELATIVE_LOAD
                                * totalWeight
                                / view.getMarketShardIds().size())
                - shardWeight;
    }

    private static long getWeight(MarketAssignment market) {
        return MarketPlacer.getOwnWeight(market.getMarket());
    }
}
