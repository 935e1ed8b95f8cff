package org.gridmarket.core.market;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.MeteredFeeder;
import org.gridmarket.core.allowance.PresentFlows;
import org.gridmarket.core.clearing.ChildTransfer;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.time.Horizon;

/** Tells the meters on both paths of a switch which flow its feeder has. See journal/measured-flow.md. */
final class SwitchMeters {
    private SwitchMeters() {}

    /** Must follow a transfer and the upward half of each tick. An ancestor that is not on its feeder's shard keeps the last values. */
    static void updateMeters(MarketRegistry markets) {
        for (int index = 0; index < markets.getParentCount(); index++) {
            Market ancestor = markets.listParentsFirst()[index];
            if (!ancestor.getSwitches().hasReservations()) {
                continue;
            }
            for (String feederId : ancestor.getSwitches().listReservedFeederIds()) {
                Market feeder = markets.find(feederId);
                FeederSwitch open = feeder == null ? null : feeder.getSwitches().getOwnSwitch();
                if (feeder == null || open == null || !feeder.getSwitches().isTransferred()) {
                    continue;
                }
                Market oldParent = markets.find(open.getOldParentId());
                Market newParent = markets.find(open.getNewParentId());
                long departedWatts = oldParent == null ? 0 : getDepartedWatts(oldParent, feeder);
                if (!feeder.getAncestorIds().contains(ancestor.getNode().id())) {
                    updateMeter(ancestor, feederId, row -> sumFlowWatts(feeder, row), departedWatts);
                } else if (newParent != null && newParent.findLink(feederId) != null) {
                    // The ancestor's flow contains the feeder's last summary, which can lag its fills.
                    ChildTransfer transfer = ((Clearing) newParent.getAllocator()).getChildTransfer();
                    updateMeter(
                            ancestor, feederId, row -> -transfer.getReportedFlowWatts(feederId, row), departedWatts);
                }
            }
        }
    }

    private static long getDepartedWatts(Market oldParent, Market feeder) {
        Direction direction =
                sumFlowWatts(feeder, Horizon.toRow(0, Direction.IMPORT)) >= 0 ? Direction.IMPORT : Direction.EXPORT;
        return oldParent.getAllowanceState().getCapacity().getMeter().getDepartedWatts(direction);
    }

    private static long sumFlowWatts(Market feeder, int row) {
        AllowanceState allowanceState = feeder.getAllowanceState();
        return allowanceState.getCapacity().getBaseWatts(row)
                + PresentFlows.readOutgoing(allowanceState.getLink(), allowanceState.getHorizon(), row);
    }

    private static void updateMeter(
            Market ancestor, String feederId, IntToLongFunction getAddedWatts, long departedWatts) {
        Horizon horizon = ancestor.getAllowanceState().getHorizon();
        NavigableMap<Long, Long> wattsByRowId = new TreeMap<>();
        for (int row = 0; row < horizon.getRowCount(); row++) {
            wattsByRowId.put(horizon.toRowId(row), getAddedWatts.applyAsLong(row));
        }
        MeteredFeeder meteredFeeder = new MeteredFeeder(wattsByRowId, departedWatts);
        if (!meteredFeeder.equals(ancestor.getSwitches().getMeteredFeeder(feederId))) {
            ancestor.prepareForChange();
            Capacity capacity = ancestor.getAllowanceState().getCapacity();
            if (capacity.setMeteredFeeder(feederId, meteredFeeder)) {
                ancestor.applyMeasuredExcess();
            }
        }
    }
}
