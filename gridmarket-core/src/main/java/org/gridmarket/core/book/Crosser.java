package org.gridmarket.core.book;

import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.time.Horizon;

/**
 * Crosses queued buys with queued sells in slots with almost no headroom either way. Both sides take the same power for
 * the rest of the slot, so no flow changes. With more headroom, each side's fills make room for the other's.
 */
final class Crosser {
    private static final int MAX_TOTAL_HEADROOM_WATTS = 5000;

    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;
    private final Trader trader;
    private final Matcher matcher;

    Crosser(Book book, Trader trader, Matcher matcher) {
        this.book = book;
        this.trader = trader;
        this.matcher = matcher;
        orders = book.orders;
        horizon = book.horizon;
    }

    void crossQueues() {
        for (int row = horizon.getFirstTradingRow();
                row < horizon.getRowCount() && hasBothQueues();
                row += Horizon.ROWS_PER_SLOT) {
            if (book.boundary.isOpen(row)
                    && getHeadroom(row) + getHeadroom(Horizon.toOppositeRow(row)) < MAX_TOTAL_HEADROOM_WATTS) {
                crossSlot(Horizon.toSlot(row));
            }
        }
    }

    private boolean hasBothQueues() {
        return orders.getQueuedCount(Direction.IMPORT) > 0 && orders.getQueuedCount(Direction.EXPORT) > 0;
    }

    private long getHeadroom(int row) {
        return Math.max(0, book.boundary.getTradingLimit(row) - book.positions.getWatts(row));
    }

    private void crossSlot(int slot) {
        long start = Math.max(horizon.getStartSecond(slot), horizon.getTradingSecond());
        RankedOrders candidates = book.workspace.rankedOrders;
        candidates.select(book, order -> computeCrossableWatts(order, slot, start) > 0);
        int buyIndex = 0;
        int sellIndex = 0;
        while (buyIndex < candidates.size() && sellIndex < candidates.size()) {
            int buy = candidates.get(buyIndex);
            int sell = candidates.get(sellIndex);
            long buyWatts = orders.getSide(buy) == Side.BUY ? computeCrossableWatts(buy, slot, start) : 0;
            long sellWatts = orders.getSide(sell) == Side.SELL ? computeCrossableWatts(sell, slot, start) : 0;
            buyIndex += buyWatts == 0 ? 1 : 0;
            sellIndex += sellWatts == 0 ? 1 : 0;
            int watts = (int) Math.min(buyWatts, sellWatts);
            if (watts > 0) {
                fill(sell, slot, start, watts);
                fill(buy, slot, start, watts);
            }
        }
    }

    /** Returns the power that the order can add, at the crossing price, in one fill from {@code start} to the slot's end. */
    private long computeCrossableWatts(int order, int slot, long start) {
        long end = horizon.getEndSecond(slot);
        if (!orders.isQueued(order)
                || orders.getEarliestStart(order) > start
                || orders.getDeadline(order) < end
                || book.maker.computeBoundaryCost(Horizon.toRow(slot, orders.getDirection(order)))
                        > orders.getMaxCost(order)) {
            return 0;
        }
        Schedule schedule = book.readSchedule(order);
        int fill = schedule.findFirstEndingAfter(start);
        if (schedule.isFull()
                || (fill < schedule.size() && schedule.getStart(fill) < end && !schedule.givesRelief(fill))) {
            return 0;
        }
        book.workspace.homeBookings.load(book, order);
        return matcher.computeRequestedWatts(order, slot);
    }

    private void fill(int order, int slot, long start, int addedWatts) {
        long end = horizon.getEndSecond(slot);
        trader.begin(order);
        book.workspace.homeBookings.load(book, order);
        trader.increase(
                order,
                slot,
                start,
                (int) (end - start),
                book.workspace.schedule.getPeakWatts(start, end) + addedWatts,
                true);
        trader.commitAndEmitChanges(order, EventType.FILLED);
    }
}
