package org.gridmarket.core.view;

import java.util.List;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.settlement.Money;
import org.jspecify.annotations.Nullable;

/**
 * The full state of a market, for operators and invariant checks.
 *
 * @param shortfallPpm the mean shortfall of the subtree's homes by {@link ServiceLevel}, in parts per million
 * @param money the subtree's cumulative totals, as last reported by the children
 * @param finalBeforeMillis every market of the subtree has closed the slots that start before this time
 * @param slots every slot of the horizon, from the current one
 * @param hasForecastBelow whether any descendant has had a base-load forecast
 * @param unconfirmedEpoch the epoch of a recovery until whose confirmation the market fills nothing, or 0
 */
public record MarketDetail(
        MarketOverview overview,
        List<String> childIds,
        long marginWatts,
        List<Integer> shortfallPpm,
        Money money,
        long finalBeforeMillis,
        List<Slot> slots,
        List<ScheduledLimit> scheduledLimits,
        boolean hasForecastBelow,
        int unconfirmedEpoch) {
    /** One slot. {@code price} is null until the slot opens. {@code baseLoadWatts} covers the subtree. */
    public record Slot(
            long startMillis, Quote.@Nullable SlotPrice price, long baseLoadWatts, Flow importFlow, Flow exportFlow) {
        public Flow getFlow(Direction direction) {
            return direction == Direction.IMPORT ? importFlow : exportFlow;
        }
    }

    /**
     * One direction of one slot.
     *
     * @param capacityWatts limit minus base load and margin; negative where base load alone exceeds the limit
     * @param allowanceWatts granted minus released; at a root, the capacity that supply covers
     * @param positionWatts committed flexible flow; at a parent, as last reported by the children
     * @param exposureWatts what the market has promised: a feeder's position, or the sum of the children's allowances
     * @param queuedWatts the queue that the parent sees, which is capped at the capacity; see {@link QueuedPower}
     * @param curveWatts the allowance requested at each of the 16 points
     */
    public record Flow(
            long limitWatts,
            long capacityWatts,
            long allowanceWatts,
            long targetWatts,
            long positionWatts,
            long exposureWatts,
            long queuedWatts,
            List<Integer> curveWatts) {}
}
