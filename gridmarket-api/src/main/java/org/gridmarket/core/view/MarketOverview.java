package org.gridmarket.core.view;

import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.MeasuredFlow;
import org.gridmarket.core.network.NetworkNode;
import org.jspecify.annotations.Nullable;

/**
 * The headline figures of a market, cheap enough to list for all markets every second. Figures cover the subtree.
 *
 * @param quoting whether any slot is open
 * @param ownQueuedWh the unfilled energy of a feeder's queued orders; 0 at a parent
 * @param flowWatts base plus committed net import in the current slot
 * @param price the current slot's price in pence per MWh, or 0 if that slot is not open
 * @param peakLoadingPermille the highest flow over the horizon as a share of the limit in its direction, up to 9,999
 * @param boundaryAgeMillis see {@link Quote}
 * @param cutOff whether the parent's signals are overdue
 * @param forecastRemainingMillis the time until the first gap in the node's own forecast, or else the end of the horizon
 * @param assumedSlotCount the open slots that trade on an assumed base load, because the node's own forecast is missing
 */
public record MarketOverview(
        NetworkNode node,
        boolean quoting,
        long deviceCount,
        long liveOrderCount,
        long queuedOrderCount,
        long ownQueuedWh,
        long flowWatts,
        long importLimitWatts,
        long exportLimitWatts,
        int price,
        int peakLoadingPermille,
        long boundaryAgeMillis,
        boolean cutOff,
        ChangeStatus changeStatus,
        long forecastRemainingMillis,
        int assumedSlotCount,
        boolean currentSlotOpen,
        @Nullable MeasuredFlow measurement,
        boolean retired,
        @Nullable FeederSwitch openSwitch) {
    public boolean hasStaleMeasurement() {
        return measurement != null && measurement.stale();
    }

    /** Returns whether the latest measurement is fresh, and beyond a limit of the current slot. */
    public boolean hasMeasuredOverload() {
        return measurement != null
                && !measurement.stale()
                && (measurement.watts() > importLimitWatts || -measurement.watts() > exportLimitWatts);
    }
}
