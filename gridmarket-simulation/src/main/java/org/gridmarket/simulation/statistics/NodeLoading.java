package org.gridmarket.simulation.statistics;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.gridmarket.core.market.Operation.SetLimit;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;

/** A node's net import and limits by slot. Every power is the mean over its slot and covers the subtree. */
public final class NodeLoading {
    /** A full node's mean flow is slightly below its limit, because windows begin and end inside slots. */
    private static final double AT_LIMIT_SHARE = 0.98;

    /**
     * The limit in one slot and direction.
     *
     * @param permittedWatts the most flow that is not an overload by flexible load: the mean of the limit, or of the
     *     base load where that is more
     */
    public record SlotLimit(long meanWatts, long lowestWatts, long permittedWatts) {}

    final List<SetLimit> limitChanges = new ArrayList<>();
    final SlotSeries baseWatts;
    final SlotSeries importJoules;
    final SlotSeries unmanagedImportJoules;

    /** The net import of the fills as the markets book them: for the whole slot, however short they are. */
    final SlotSeries bookedImportWatts;

    /** By direction, the load that the markets assumed for the subtree's gaps in base load. */
    final List<SlotSeries> assumedWatts;

    /** The slots for which the node has a base load of its own, and the extremes of that load. */
    final BitSet forecastSlots = new BitSet();

    final LongSummaryStatistics forecastWatts = new LongSummaryStatistics();

    /** Empty unless the node is a root. */
    final SupplyPrices supplyPrices;

    boolean hasForecastGap;
    long deviceCount;
    long rent;
    long marginWatts;
    private final NetworkNode node;
    private final SlotGrid grid;

    NodeLoading(NetworkNode node, SlotGrid grid) {
        this.node = node;
        this.grid = grid;
        this.baseWatts = new SlotSeries(grid);
        this.importJoules = new SlotSeries(grid);
        this.unmanagedImportJoules = new SlotSeries(grid);
        this.bookedImportWatts = new SlotSeries(grid);
        this.assumedWatts = List.of(new SlotSeries(grid), new SlotSeries(grid));
        this.supplyPrices = new SupplyPrices(grid);
    }

    public NetworkNode getNode() {
        return node;
    }

    /** Returns whether the node's own base load lacks a slot that had supply. */
    public boolean hasForecastGap() {
        return hasForecastGap;
    }

    public long getDeviceCount() {
        return deviceCount;
    }

    /** Returns the rent that this node's market earned, in 10^-8 pounds. */
    public long getRent() {
        return rent;
    }

    public long getBaseWatts(int slotIndex) {
        return baseWatts.get(slotIndex);
    }

    /** Returns base load plus the firm schedules. */
    public long getFlowWatts(int slotIndex) {
        return baseWatts.get(slotIndex) + grid.toMeanWatts(importJoules.get(slotIndex));
    }

    /** Returns base load plus every order at full power from the start of its window. */
    public long getUnmanagedFlowWatts(int slotIndex) {
        return baseWatts.get(slotIndex) + grid.toMeanWatts(unmanagedImportJoules.get(slotIndex));
    }

    /** Returns the limit that applies without events. */
    public long getRatingWatts(Direction direction) {
        return direction == Direction.IMPORT ? node.importLimitWatts() : node.exportLimitWatts();
    }

    /** Returns whether {@code flowWatts}, which is positive in the direction of {@code limit}, leaves nothing to sell. */
    boolean isAtLimit(long flowWatts, SlotLimit limit) {
        return flowWatts >= AT_LIMIT_SHARE * limit.lowestWatts() - marginWatts;
    }

    /** Returns the flow that the market counted against the limit. It is positive in {@code direction}. */
    long computeCountedWatts(int slotIndex, Direction direction) {
        long bookedWatts = getBaseWatts(slotIndex) + bookedImportWatts.get(slotIndex);
        return Math.max(direction.getSign() * getFlowWatts(slotIndex), direction.getSign() * bookedWatts)
                + assumedWatts.get(direction.getIndex()).get(slotIndex);
    }

    long computeUnsoldWatts(int slotIndex, Direction direction) {
        long flowWatts = computeCountedWatts(slotIndex, direction);
        return Math.max(0, computeLimit(slotIndex, direction).lowestWatts() - marginWatts - flowWatts);
    }

    public SlotLimit computeLimit(int slotIndex, Direction direction) {
        long directedBaseWatts = direction.getSign() * getBaseWatts(slotIndex);
        boolean isImport = direction == Direction.IMPORT;
        long slotEndMillis = grid.getSlotStartMillis(slotIndex + 1);
        double meanWatts = 0;
        double permittedWatts = 0;
        long lowestWatts = Long.MAX_VALUE;
        for (long fromMillis = grid.getSlotStartMillis(slotIndex); fromMillis < slotEndMillis; ) {
            long watts = getRatingWatts(direction);
            long toMillis = slotEndMillis;
            for (SetLimit change : limitChanges) {
                if (change.startMillis() > fromMillis) {
                    toMillis = Math.min(toMillis, change.startMillis());
                } else if (change.endMillis() > fromMillis) {
                    toMillis = Math.min(toMillis, change.endMillis());
                    watts = isImport ? change.importLimitWatts() : change.exportLimitWatts();
                }
            }
            double share = (double) (toMillis - fromMillis) / grid.slotMillis();
            meanWatts += share * watts;
            permittedWatts += share * Math.max(watts, directedBaseWatts);
            lowestWatts = Math.min(lowestWatts, watts);
            fromMillis = toMillis;
        }
        return new SlotLimit(Math.round(meanWatts), lowestWatts, Math.round(permittedWatts));
    }
}
