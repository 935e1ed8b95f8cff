package org.gridmarket.simulation.statistics;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;

/** The statistics of a whole run. The getters are valid after {@link #finish}. */
public final class RunStatistics {
    private static final int MAX_SKIPPED_ROW_EXAMPLES = 10;

    final ServiceStatistics service = new ServiceStatistics();
    final List<FeederRecord> feeders = new ArrayList<>();
    private final List<ShardStatistics> shards = new ArrayList<>();
    private final MarketParameters parameters;
    private final SlotGrid grid;
    private final EventTotals totals;
    private final NetworkLoading loading;
    private final NavigableSet<String> skippedRowExamples = new TreeSet<>();
    private long skippedRowCount;
    private List<AssetLoading> rankedAssets = List.of();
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

    /** Counts an input row that no market decided. The examples are sorted, so thread order does not affect them. */
    public synchronized void addSkippedRow(String reason) {
        skippedRowCount++;
        skippedRowExamples.add(reason);
        if (skippedRowExamples.size() > MAX_SKIPPED_ROW_EXAMPLES) {
            skippedRowExamples.pollLast();
        }
    }

    synchronized Summary.SkippedRows getSkippedRows() {
        return new Summary.SkippedRows(skippedRowCount, List.copyOf(skippedRowExamples));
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
        loading.addAssumedLoads(slotCount);
        rankedAssets = AssetLoading.rankAssets(this);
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

    /** Returns both directions of every node, the most in need of reinforcement first. */
    public List<AssetLoading> getRankedAssets() {
        return rankedAssets;
    }

    public HomeDistribution computeHomeDistribution(Side side, ServiceLevel level) {
        HomeDistribution distribution = new HomeDistribution();
        feeders.forEach(feeder -> feeder.addHomesTo(distribution, side, level));
        return distribution;
    }
}
