package org.gridmarket.core.book;

import java.util.BitSet;
import java.util.List;
import org.gridmarket.core.allowance.CurtailmentCauses;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.WaitColumns;
import org.jspecify.annotations.Nullable;

/** Names the causes of a feeder's curtailments and expiries. */
final class EventCauses {
    private final Book book;
    private final List<String> pathIds;
    private final BitSet excessRows = new BitSet(0);

    EventCauses(Book book, List<String> pathIds) {
        this.book = book;
        this.pathIds = pathIds;
    }

    /** Notes the rows that exceed their capacity before a pass, in which one side of a crossed cut exceeds it until the other follows. */
    void beginCurtailment() {
        for (int row = 0; row < book.horizon.getRowCount(); row++) {
            excessRows.set(
                    row,
                    book.positions.getWatts(row)
                                    > book.allowanceState.getCapacity().getWatts(row)
                            || book.partSlotLimits.getExcessWatts(
                                            row, book.horizon.getTradingSecond(), Long.MAX_VALUE, 0)
                                    > 0);
        }
    }

    /** Returns the packed cause of curtailing the order's fill of {@code watts} in {@code row}. */
    int findCurtailmentCause(int order, int row, int watts) {
        int cause =
                book.allowanceState.getCapacity().getCauses().findCause(book.allowanceState, row, excessRows.get(row));
        if (cause != CurtailmentCauses.NONE) {
            return cause;
        }
        return CurtailmentCauses.pack(
                book.orders.isBelowMinimum(order, watts) ? CauseKind.MINIMUM_POWER : CauseKind.LOST_OFFSET,
                book.allowanceState.getDepth());
    }

    EventCause describeCurtailment(int order, int cause) {
        CauseKind kind = CurtailmentCauses.getKind(cause);
        return describeCause(
                order, kind, kind == CauseKind.MINIMUM_POWER ? null : getMarketId(CurtailmentCauses.getDepth(cause)));
    }

    /**
     * Headroom is the cause if it accounts for half of the unfilled energy. Otherwise the cause is the reason that accounts for the most.
     * The order's terms account for what it has not waited for.
     */
    EventCause describeExpiry(int order) {
        OrderTable orders = book.orders;
        WaitColumns waits = orders.getWaits();
        long unfilledWh = orders.getUnfilledWh(order);
        long deniedWh = Math.min(unfilledWh, orders.getDeniedWh(order));
        long unsuppliedWh = Math.min(unfilledWh, waits.getUnsuppliedWh(order));
        long overpricedWh = orders.hasLimitPrice(order) ? Math.min(unfilledWh, waits.getOverpricedWh(order)) : 0;
        long termsWh = unfilledWh - deniedWh - unsuppliedWh - overpricedWh;
        long maxOtherWh = Math.max(termsWh, Math.max(unsuppliedWh, overpricedWh));
        if (2 * deniedWh >= unfilledWh || deniedWh >= maxOtherWh) {
            int depth = book.allowanceState.getDepth() - waits.getDenialHeight(order);
            return depth < 0
                    ? describeCause(order, CauseKind.NO_SUPPLY, null)
                    : describeCause(order, CauseKind.NO_HEADROOM, getMarketId(depth));
        }
        if (unsuppliedWh == maxOtherWh) {
            return describeCause(order, CauseKind.NO_SUPPLY, null);
        }
        return describeCause(order, overpricedWh == maxOtherWh ? CauseKind.LIMIT_PRICE : CauseKind.TERMS, null);
    }

    private String getMarketId(long depth) {
        return pathIds.get((int) Math.min(depth, pathIds.size() - 1));
    }

    private EventCause describeCause(int order, CauseKind kind, @Nullable String bindingMarketId) {
        return new EventCause(
                kind,
                bindingMarketId,
                book.policy.computeHomeShortfallPpm(order),
                book.policy.getLevelShortfallPpm(order));
    }
}
