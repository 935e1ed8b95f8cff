package org.gridmarket.core.supply;

import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;

/** The sums of money that the tests of supply compare. */
final class GridAccounts {
    private GridAccounts() {}

    static Money sumSettlement(TestGrid grid) {
        return grid.listSettlement().stream().map(SettlementRow::money).reduce(Money.ZERO, Money::plus);
    }

    /** Makes the slots before {@code endSlot} final, so that the root corrects the supplier's payment. No queued order reaches a gate. */
    static Money closeSlots(TestGrid grid, int endSlot) {
        grid.advanceTo(TestGrid.toSlotMillis(endSlot));
        return sumSettlement(grid);
    }

    static long sumAmounts(TestGrid grid, String deviceId) {
        return grid.listEvents(deviceId).stream()
                .mapToLong(RecordedEvent::sumAmounts)
                .sum();
    }
}
