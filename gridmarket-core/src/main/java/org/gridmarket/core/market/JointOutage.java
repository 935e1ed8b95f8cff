package org.gridmarket.core.market;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.SwitchState;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.time.Horizon;

/**
 * Empties a slot that is in an outage and has pledges in both rows, which an upgrade or a recovery can leave. Each feeder's cut then
 * waits for another's. If the subtree is on one shard, one input can make them all, after which no flow is left to exceed a limit.
 */
final class JointOutage {
    private JointOutage() {}

    static void curtailSlots(MarketRegistry markets) {
        Market[] parentsFirst = markets.listParentsFirst();
        for (int index = 0; index < markets.getParentCount(); index++) {
            if (parentsFirst[index].getAllocator() instanceof Clearing clearing) {
                List<Integer> slots = clearing.listTwoSidedSlots();
                // An iterator would allocate in every tick.
                for (int slotIndex = 0; slotIndex < slots.size(); slotIndex++) {
                    curtailSlot(markets, parentsFirst[index], slots.get(slotIndex));
                }
            }
        }
    }

    private static void curtailSlot(MarketRegistry markets, Market parent, int slot) {
        boolean isPledged = Direction.BOTH.stream()
                .anyMatch(direction -> parent.getAllowanceState().getAllowance(Horizon.toRow(slot, direction)) < 0);
        List<Market> feeders = new ArrayList<>();
        long tradingSecond = parent.getAllowanceState().getHorizon().getTradingSecond();
        if (!isPledged
                && collectFeeders(markets, parent, slot, feeders)
                // In the running slot, all fills must end in the same second.
                && feeders.stream()
                        .allMatch(market ->
                                market.getAllowanceState().getHorizon().getTradingSecond() == tradingSecond)) {
            for (Market market : feeders) {
                market.prepareForChange();
                ((Feeder) market.getAllocator()).curtailSlot(slot);
            }
        }
    }

    /** Adds the subtree's feeders that have fills in {@code slot}. Returns false if any flow there is unknown, remote or still firm. */
    private static boolean collectFeeders(MarketRegistry markets, Market market, int slot, List<Market> feeders) {
        SwitchState switches = market.getSwitches();
        if (market.isRecovering() || switches.hasReservations() || switches.getOwnSwitch() != null) {
            return false;
        }
        if (market.getAllocator() instanceof Feeder feeder) {
            int row = Horizon.toRow(slot, Direction.IMPORT);
            int oppositeRow = Horizon.toOppositeRow(row);
            if (feeder.isDrained(row) && feeder.isDrained(oppositeRow)) {
                return true;
            }
            feeders.add(market);
            AllowanceState allowanceState = market.getAllowanceState();
            // With fills on one side only, no position overflows during the cut.
            return allowanceState.mustCurtailAll(row)
                    && allowanceState.mustCurtailAll(oppositeRow)
                    && (feeder.isDrained(row) || feeder.isDrained(oppositeRow));
        }
        return market.listChildIds().stream()
                .map(markets::find)
                .allMatch(child -> child != null && collectFeeders(markets, child, slot, feeders));
    }
}
