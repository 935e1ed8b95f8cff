package org.gridmarket.simulation.statistics;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.market.Operation.SetLimit;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;

/** A node's net import and limits by slot. Every power is the mean over its slot and covers the subtree. */
public final class NodeLoading {
    final List<SetLimit> limitChanges = new ArrayList<>();
    final SlotSeries baseWatts;
    final SlotSeries importJoules;
    final SlotSeries unmanagedImportJoules;
    long deviceCount;
    long rent;
    private final NetworkNode node;
    private final SlotGrid grid;

    NodeLoading(NetworkNode node, SlotGrid grid) {
        this.node = node;
        this.grid = grid;
        this.baseWatts = new SlotSeries(grid);
        this.importJoules = new SlotSeries(grid);
        this.unmanagedImportJoules = new SlotSeries(grid);
    }

    public NetworkNode getNode() {
        return node;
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

    public long getLimitWatts(int slotIndex, Direction direction) {
        return computeMeanLimitWatts(slotIndex, direction, 0);
    }

    /** Returns the most flow that is not an overload by flexible load: the limit, or the base load where that is more. */
    public long getPermittedWatts(int slotIndex, Direction direction) {
        return computeMeanLimitWatts(slotIndex, direction, direction.getSign() * getBaseWatts(slotIndex));
    }

    private long computeMeanLimitWatts(int slotIndex, Direction direction, long minimumWatts) {
        boolean isImport = direction == Direction.IMPORT;
        long slotEndMillis = grid.getSlotStartMillis(slotIndex + 1);
        double meanWatts = 0;
        for (long fromMillis = grid.getSlotStartMillis(slotIndex); fromMillis < slotEndMillis; ) {
            long watts = isImport ? node.importLimitWatts() : node.exportLimitWatts();
            long toMillis = slotEndMillis;
            for (SetLimit change : limitChanges) {
                if (change.startMillis() > fromMillis) {
                    toMillis = Math.min(toMillis, change.startMillis());
                } else if (change.endMillis() > fromMillis) {
                    toMillis = Math.min(toMillis, change.endMillis());
                    watts = isImport ? change.importLimitWatts() : change.exportLimitWatts();
                }
            }
            meanWatts += (double) Math.max(watts, minimumWatts) * (toMillis - fromMillis) / grid.slotMillis();
            fromMillis = toMillis;
        }
        return Math.round(meanWatts);
    }
}
