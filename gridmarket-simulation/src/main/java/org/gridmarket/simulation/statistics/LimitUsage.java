package org.gridmarket.simulation.statistics;

import com.google.common.collect.Comparators;
import java.util.function.IntToLongFunction;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Direction;

/**
 * How a node's flow compared with its limit in one direction, over a whole run.
 *
 * @param peak the slot with the least headroom or the largest excess
 * @param atLimitMillis the duration of the slots that were at or over the limit
 * @param excessWh the energy that flowed beyond the limit
 */
public record LimitUsage(
        Sample peak,
        double maxLoadingPercent,
        OverloadCause cause,
        long atLimitMillis,
        long overloadedMillis,
        long excessWh) {
    /** The flow and the limit of one slot. The flow is positive in the limit's direction. */
    public record Sample(long startMillis, long flowWatts, long limitWatts) {
        public long getHeadroomWatts() {
            return limitWatts - flowWatts;
        }

        public long getExcessWatts() {
            return Math.max(0, -getHeadroomWatts());
        }

        /** Returns infinity for a flow against a limit of 0. */
        public double getLoadingPercent() {
            return flowWatts <= 0 ? 0 : 100.0 * flowWatts / limitWatts;
        }
    }

    /** Compares {@code importWattsAtSlot}, a net import, with the limits of {@code node}. */
    static LimitUsage compute(
            RunStatistics run, NodeLoading node, Direction direction, IntToLongFunction importWattsAtSlot) {
        SlotGrid grid = run.getGrid();
        Sample peak = new Sample(grid.startMillis(), 0, node.getRatingWatts(direction));
        OverloadCause cause = OverloadCause.NONE;
        double maxLoadingPercent = 0;
        long atLimitCount = 0;
        long overloadedCount = 0;
        long excessJoules = 0;
        for (int slotIndex = 0; slotIndex < run.getSlotCount(); slotIndex++) {
            long startMillis = grid.getSlotStartMillis(slotIndex);
            long flowWatts = direction.getSign() * importWattsAtSlot.applyAsLong(slotIndex);
            long baseWatts = direction.getSign() * node.getBaseWatts(slotIndex);
            NodeLoading.SlotLimit limit = node.computeLimit(slotIndex, direction);
            Sample sample = new Sample(startMillis, flowWatts, limit.meanWatts());
            maxLoadingPercent = Math.max(maxLoadingPercent, sample.getLoadingPercent());
            long meanExcessWatts = sample.getExcessWatts();
            // The mean limit hides a derating that is shorter than the slot, although base load flows throughout.
            if (flowWatts >= baseWatts && baseWatts - limit.lowestWatts() > meanExcessWatts) {
                sample = new Sample(startMillis, baseWatts, limit.lowestWatts());
                meanExcessWatts = Math.max(meanExcessWatts, limit.permittedWatts() - limit.meanWatts());
            }
            maxLoadingPercent = Math.max(maxLoadingPercent, sample.getLoadingPercent());
            if (slotIndex == 0 || sample.getHeadroomWatts() < peak.getHeadroomWatts()) {
                peak = sample;
            }
            boolean isOverloaded = sample.getExcessWatts() > 0;
            if (isOverloaded) {
                OverloadCause baseCause =
                        baseWatts > node.getRatingWatts(direction) ? OverloadCause.BASE_LOAD : OverloadCause.DERATING;
                cause = Comparators.max(
                        cause, flowWatts > limit.permittedWatts() ? OverloadCause.FLEXIBLE_LOAD : baseCause);
                overloadedCount++;
                excessJoules += meanExcessWatts * (grid.slotMillis() / 1000);
            }
            long countedWatts =
                    flowWatts + node.assumedWatts.get(direction.getIndex()).get(slotIndex);
            boolean isDerated = limit.meanWatts() < node.getRatingWatts(direction);
            atLimitCount +=
                    isOverloaded || ((countedWatts > 0 || isDerated) && node.isAtLimit(countedWatts, limit)) ? 1 : 0;
        }
        return new LimitUsage(
                peak,
                maxLoadingPercent,
                cause,
                atLimitCount * grid.slotMillis(),
                overloadedCount * grid.slotMillis(),
                excessJoules / Units.SECONDS_PER_HOUR);
    }

    public boolean isOverloaded() {
        return cause != OverloadCause.NONE;
    }
}
