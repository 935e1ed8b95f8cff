package org.gridmarket.control.rebalancing;

import java.util.Collection;
import org.gridmarket.control.placement.MarketPlacer;

/**
 * The measured load of one market.
 *
 * @param groupId the parent of a feeder, and otherwise the market itself
 * @param parentWeight the cost of serving the market's children
 */
public record MarketLoad(
        String marketId, String groupId, int shardId, long deviceCount, double eventsPerSecond, double parentWeight) {
    /** The design's peak has one command per second for 100 devices, at which size and traffic then weigh the same. */
    private static final int DEVICES_PER_EVENT_PER_SECOND = 100;

    /** Returns the load in units of one idle device. */
    public double computeWeight() {
        return MarketPlacer.MARKET_WEIGHT
                + (double) deviceCount
                + DEVICES_PER_EVENT_PER_SECOND * eventsPerSecond
                + parentWeight;
    }

    MarketLoad withParentWeight(double weight) {
        return new MarketLoad(marketId, groupId, shardId, deviceCount, eventsPerSecond, weight);
    }

    public static double sumWeights(Collection<MarketLoad> markets) {
        return markets.stream().mapToDouble(MarketLoad::computeWeight).sum();
    }
}
