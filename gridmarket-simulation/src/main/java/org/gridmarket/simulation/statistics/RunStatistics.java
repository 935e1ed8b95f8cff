package org.gridmarket.simulation.statistics;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.order.ServiceLevel;

/** The statistics of a whole run. The getters are valid after {@link #finish}. */
public final class RunStatistics {
    final ServiceStatistics service = new ServiceStatistics();
    final List<FeederRecord> feeders = new ArrayList<>();
    private final List<ShardStatistics> shards = new ArrayList<>();
    private final MarketParameters parameters;
    private final SlotGrid grid;
    private final EventTotals totals;
    private final NetworkLoading loading;
    private int slotCount;

    public RunStatistics(Network network, MarketParameters parameters, long startMillis) {
        this.parameters = parameters;
        this.grid = SlotGrid.startingAt(startMillis, parameters.getSlotMillis());
        this.totals = new EventTotals(grid);
        this.loading = new NetworkLoading(network, grid);
    }

    public ShardStatistics addShard() {
        ShardStatistics shard = new ShardStatistics(grid, loading, service);
        shards.add(shard);
        return shard;
    }

    /** Counts the remaining orders and merges the shards, which must have stopped at {@code endMillis}. */
    public void finish(long endMillis) {
        slotCount = grid.getSlotIndex(endMillis);
        for (ShardStatistics shard : shards) {
            shard.countOrders(Long.MAX_VALUE, endMillis);
            totals.addAll(shard.totals);
            feeders.addAll(shard.feedersById.values());
            shard.rentByNodeId.forEach((nodeId, rent) -> loading.getNode(nodeId).rent += rent);
        }
        shards.clear();
        feeders.forEach(loading::addFeeder);
    }

    public Summary computeSummary() {
        return SummaryBuilder.buildSummary(this, parameters);
    }

    public SlotGrid getGrid() {
        return grid;
    }

    public int getSlotCount() {
        return slotCount;
    }

    public EventTotals getTotals() {
        return totals;
    }

    public NetworkLoading getLoading() {
        return loading;
    }

    public HomeDistribution computeHomeDistribution(ServiceLevel level) {
        HomeDistribution distribution = new HomeDistribution();
        feeders.forEach(feeder -> feeder.addHomesTo(distribution, level));
        return distribution;
    }
}
