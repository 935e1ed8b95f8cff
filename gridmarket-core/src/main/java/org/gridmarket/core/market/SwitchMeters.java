package org.gridmarket.core.market;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.MeteredFeeder;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.time.Horizon;

/** Tells the meters on both paths of a switch which flow its feeder has. See journal/measured-flow.md. */
final class SwitchMeters {
    private SwitchMeters() {}

    /** Must follow a transfer and the upward half of each tick, when the ancestors have the feeder's present flow. An ancestor that is not on its feeder's shard keeps the last values. */
    static void updateMeters(MarketRegistry markets) {
        for (int index = 0; index < markets.getParentCount(); index++) {
            Market ancestor = markets.listParentsFirst()[index];
            if (!ancestor.getSwitches().hasReservations()) {
                continue;
            }
            for (String feederId : ancestor.getSwitches().listReservedFeederIds()) {
                Market feeder = markets.find(feederId);
                FeederSwitch open = feeder == null ? null : feeder.getSwitches().getOwnSwitch();
                if (feeder != null && open != null && feeder.getSwitches().isTransferred()) {
                    Market oldParent = markets.find(open.getOldParentId());
                    updateMeter(ancestor, feeder, oldParent == null ? 0 : getDepartedWatts(oldParent, feeder));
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
        return feeder.getAllowanceState().getCapacity().getBaseWatts(row)
                + feeder.getAllocator().getPosition(row);
    }

    private static void updateMeter(Market ancestor, Market feeder, long departedWatts) {
        String feederId = feeder.getNode().id();
        int sign = feeder.getAncestorIds().contains(ancestor.getNode().id()) ? -1 : 1;
        Horizon horizon = feeder.getAllowanceState().getHorizon();
        NavigableMap<Long, Long> wattsByRowId = new TreeMap<>();
        for (int row = 0; row < horizon.getRowCount(); row++) {
            wattsByRowId.put(horizon.toRowId(row), sign * sumFlowWatts(feeder, row));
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
