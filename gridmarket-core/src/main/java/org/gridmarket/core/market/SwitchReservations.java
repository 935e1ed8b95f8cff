package org.gridmarket.core.market;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.SwitchState;
import org.gridmarket.core.allowance.SwitchState.FeederFlow;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.time.Horizon;

/**
 * Lowers the flow that an old ancestor reserves for a transferred feeder, in the rows where only its siblings' opposite fills make room
 * for it. A curtailment of those fills would otherwise wait for the confirmation, which can itself wait for that curtailment.
 *
 * <p>The feeder's bound falls first, and the reservation follows its fills.
 */
final class SwitchReservations {
    private SwitchReservations() {}

    /** Must end each tick. It skips an ancestor that is not on its feeder's shard. */
    static void lowerReservations(MarketRegistry markets) {
        for (int index = 0; index < markets.getParentCount(); index++) {
            Market ancestor = markets.listParentsFirst()[index];
            if (!ancestor.getSwitches().hasReservations()) {
                continue;
            }
            for (String feederId : ancestor.getSwitches().listDetachedFeederIds()) {
                Market feeder = markets.find(feederId);
                if (feeder != null && feeder.getSwitches().isTransferred()) {
                    lowerReservation(ancestor, feeder);
                }
            }
        }
    }

    private static void lowerReservation(Market ancestor, Market feeder) {
        String feederId = feeder.getNode().id();
        SwitchState switches = ancestor.getSwitches();
        Capacity capacity = ancestor.getAllowanceState().getCapacity();
        Horizon horizon = ancestor.getAllowanceState().getHorizon();
        FeederFlow reservedFlow = switches.getReservedFlow(feederId);
        FeederFlow ownFlow = feeder.getSwitches().getOwnFlow();
        NavigableMap<Long, Long> reservedWattsByRowId = new TreeMap<>(reservedFlow.wattsByRowId());
        NavigableMap<Long, Long> maxWattsByRowId = new TreeMap<>(ownFlow.wattsByRowId());
        for (int row = horizon.getFirstTradingRow(); row < horizon.getRowCount(); row++) {
            long rowId = horizon.toRowId(row);
            Long reservedWatts = reservedWattsByRowId.get(rowId);
            if (reservedWatts == null || !switches.hasExcessFills(row, capacity)) {
                continue;
            }
            long flowWatts =
                    Math.min(reservedWatts, Math.max(0, feeder.getAllocator().getPosition(row)));
            long blockedWatts =
                    ((Clearing) ancestor.getAllocator()).getChildTransfer().computeBlockedWatts(row);
            maxWattsByRowId.merge(rowId, Math.min(flowWatts, Math.max(0, reservedWatts - blockedWatts)), Math::min);
            if (feeder.getAllocator().isDrained(row) && flowWatts == 0) {
                reservedWattsByRowId.remove(rowId);
            } else {
                reservedWattsByRowId.put(rowId, flowWatts);
            }
        }
        if (!maxWattsByRowId.equals(ownFlow.wattsByRowId())) {
            feeder.prepareForChange();
            feeder.getSwitches().setOwnFlow(new FeederFlow(ownFlow.baseLoad(), maxWattsByRowId));
            feeder.applyCapacityChange(CauseKind.UNRESERVED_FLOW);
        }
        if (!reservedWattsByRowId.equals(reservedFlow.wattsByRowId())) {
            ancestor.prepareForChange();
            switches.setReservedFlow(feederId, new FeederFlow(reservedFlow.baseLoad(), reservedWattsByRowId));
            ancestor.review();
        }
    }
}
