package org.gridmarket.simulation.statistics;

import com.google.common.collect.Comparators;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Direction;

/**
 * How a node's flow compared with its limit in one direction, over a whole run.
 *
 * @param peak the period with the least headroom or the largest excess
 * @param atLimitMillis the duration of the periods that were at or over the limit
 * @param excessWh the energy that flowed beyond the limit
 */
public record LimitUsage(
        Sample peak,
        double maxLoadingPercent,
        OverloadCause cause,
        long atLimitMillis,
        long overloadedMillis,
        long excessWh) {
    /** The mean flow and the limit of a slot, or of its part with one limit. The flow is positive in the limit's direction. */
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

    /** Compares base load plus {@code importJoules} with the limits of {@code node}. */
    static LimitUsage compute(RunStatistics run, NodeLoading node, Direction direction, EnergySeries importJoules) {
        SlotGrid grid = run.getGrid();
        Sample peak = new Sample(grid.startMillis(), 0, node.getRatingWatts(direction));
        OverloadCause cause = OverloadCause.NONE;
        double maxLoadingPercent = 0;
        long atLimitMillis = 0;
        long overloadedMillis = 0;
        long excessJoules = 0;
        for (int slotIndex = 0; slotIndex < run.getSlotCount(); slotIndex++) {
            long baseWatts = direction.getSign() * node.getBaseWatts(slotIndex);
            long assumedWatts = node.assumedWatts.get(direction.getIndex()).get(slotIndex);
            for (NodeLoading.Period period : node.listPeriods(slotIndex, direction)) {
                long periodMillis = period.endMillis() - period.startMillis();
                long permittedWatts = Math.max(period.limitWatts(), baseWatts);
                long flowWatts = Math.min(
                        baseWatts
                                + direction.getSign()
                                        * importJoules.getMeanWatts(period.startMillis(), period.endMillis()),
                        period.isCurtailing() ? permittedWatts : Long.MAX_VALUE);
                Sample sample = new Sample(period.startMillis(), flowWatts, period.limitWatts());
                maxLoadingPercent = Math.max(maxLoadingPercent, sample.getLoadingPercent());
                if (period.startMillis() == grid.startMillis() || sample.getHeadroomWatts() < peak.getHeadroomWatts()) {
                    peak = sample;
                }
                boolean isOverloaded = sample.getExcessWatts() > 0;
                if (isOverloaded) {
                    OverloadCause baseCause = baseWatts > node.getRatingWatts(direction)
                            ? OverloadCause.BASE_LOAD
                            : OverloadCause.DERATING;
                    cause = Comparators.max(
                            cause, flowWatts > permittedWatts ? OverloadCause.FLEXIBLE_LOAD : baseCause);
                    overloadedMillis += periodMillis;
                    excessJoules += sample.getExcessWatts() * periodMillis / 1000;
                }
                long countedWatts = flowWatts + assumedWatts;
                boolean isDerated = period.limitWatts() < node.getRatingWatts(direction);
                if (isOverloaded
                        || ((countedWatts > 0 || isDerated) && node.isAtLimit(countedWatts, period.limitWatts()))) {
                    atLimitMillis += periodMillis;
                }
            }
        }
        return new LimitUsage(
                peak, maxLoadingPercent, cause, atLimitMillis, overloadedMillis, excessJoules / Units.SECONDS_PER_HOUR);
    }

    public boolean isOverloaded() {
        return cause != OverloadCause.NONE;
    }
}
