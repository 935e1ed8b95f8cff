package org.gridmarket.core.book;

import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.time.Horizon;

/** One pass over what waits at a feeder: first the pending releases, then the queued orders by rank. */
final class QueueServer {
    private final Book book;
    private final OrderTable orders;
    private final Trader trader;
    private final Matcher matcher;
    private final Releaser releaser;
    private final OrderCloser closer;

    QueueServer(Book book, Trader trader, Matcher matcher, Releaser releaser, OrderCloser closer) {
        this.book = book;
        this.trader = trader;
        this.matcher = matcher;
        this.releaser = releaser;
        this.closer = closer;
        orders = book.orders;
    }

    void servePendingReleases() {
        for (int order = 0; order < orders.getRowCount() && orders.getReleasePendingCount() > 0; order++) {
            if (orders.isReleasePending(order) && releaser.canProgress(order)) {
                trader.begin(order);
                releaser.releaseExcess(order);
                trader.commitAndEmitChanges(order, EventType.RELEASED);
                book.markWindowImproved(order);
                closer.closeIfReleased(order);
            }
        }
    }

    void serveOrders() {
        int[] openRows = book.offers.reopenImprovedRows();
        if (openRows.length == 0) {
            return;
        }
        RankedOrders candidates = book.workspace.rankedOrders;
        candidates.select(book, order -> orders.isQueued(order) && canBookAny(order, openRows));
        for (int index = 0; index < candidates.size(); index++) {
            int order = candidates.get(index);
            if (canBookAny(order, openRows)) {
                trader.begin(order);
                matcher.fill(order, Command.NO_QUOTE);
                trader.commitAndEmitChanges(order, EventType.FILLED);
            }
        }
    }

    private boolean canBookAny(int order, int[] rows) {
        for (int row : rows) {
            int slot = Horizon.toSlot(row);
            if (book.offers.isOpenTo(row, orders.getLevel(order))
                    && Horizon.toDirection(row) == orders.getDirection(order)
                    && book.offers.getCost(row) <= orders.getMaxCost(order)
                    && book.horizon.getStartSecond(slot) < orders.getDeadline(order)
                    && book.horizon.getEndSecond(slot) > orders.getEarliestStart(order)) {
                return true;
            }
        }
        return false;
    }
}
