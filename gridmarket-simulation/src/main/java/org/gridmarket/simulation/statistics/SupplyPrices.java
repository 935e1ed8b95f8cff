package org.gridmarket.simulation.statistics;

import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.Map;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.pricing.SlotSupply;

/** The range of the prices that were ever published for each slot of one root. */
final class SupplyPrices {
    private final SlotGrid grid;
    private final Map<Long, IntSummaryStatistics> pricesByStartMillis = new HashMap<>();

    SupplyPrices(SlotGrid grid) {
        this.grid = grid;
    }

    void addSupply(SlotSupply supply) {
        IntSummaryStatistics prices =
                pricesByStartMillis.computeIfAbsent(supply.startMillis(), start -> new IntSummaryStatistics());
        supply.tranches().forEach(tranche -> prices.accept(tranche.price()));
    }

    boolean hasSupply(int slotIndex) {
        return pricesByStartMillis.containsKey(grid.getSlotStartMillis(slotIndex));
    }

    /** Returns whether any tranche of the slot was acceptable to an order with {@code limitPrice}. */
    boolean isAcceptable(int slotIndex, Direction direction, int limitPrice) {
        IntSummaryStatistics prices = pricesByStartMillis.get(grid.getSlotStartMillis(slotIndex));
        return prices != null
                && (limitPrice == OrderTerms.NO_LIMIT_PRICE
                        || (direction == Direction.IMPORT
                                ? prices.getMin() <= limitPrice
                                : prices.getMax() >= limitPrice));
    }
}
