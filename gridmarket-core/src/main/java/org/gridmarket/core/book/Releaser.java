package org.gridmarket.core.book;

import java.util.BitSet;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** Releases the fills that no longer fit an order's terms. What others rely on stays firm and waits for headroom. */
final class Releaser {
    private final Book book;
    private final Trader trader;
    private final OrderTable orders;
    private final Schedule schedule;
    private final ReleasePlan plan;

    /** The rows in which a release waits for headroom. */
    private final BitSet awaitedRows = new BitSet();

    private boolean retryDue;

    Releaser(Book book, Trader trader) {
        this.book = book;
        this.trader = trader;
        orders = book.orders;
        schedule = book.workspace.schedule;
        plan = book.workspace.releasePlan;
    }

    /** Releases what it can in the open transaction. A release is a trade, so it too waits for a valid quote. */
    void releaseExcess(int order) {
        boolean pending = plan.compute(orders, order, schedule);
        if (pending && !book.horizon.getClock().isCurrentQuoteValid()) {
            retryAll();
        } else if (pending) {
            pending = false;
            prefetchReleasedSlots();
            for (int fill = schedule.size() - 1; fill >= 0; fill--) {
                int watts = plan.getReleasedWatts(schedule, fill);
                if (watts > 0 && trader.reduce(order, fill, watts, FillKind.RELEASE) < watts) {
                    pending = true;
                    awaitHeadroom(order, fill);
                }
            }
        }
        orders.setReleasePending(order, pending);
    }

    private void prefetchReleasedSlots() {
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (plan.getReleasedWatts(schedule, fill) > 0) {
                book.prefetchSlot(book.horizon.getSlot(schedule.getStart(fill)));
            }
        }
    }

    private void awaitHeadroom(int order, int fill) {
        int row = Horizon.toRow(
                book.horizon.getSlot(schedule.getStart(fill)),
                orders.getDirection(order).getOpposite());
        awaitedRows.set(row);
        if (!book.hasReportedQueue(row)) {
            book.curveTimer.request(ScanPriority.PROMPT);
        }
    }

    boolean isRetryDue() {
        return retryDue;
    }

    void retryAll() {
        retryDue = true;
    }

    /** Returns whether the pending releases are worth another attempt, which the caller must then make for all. */
    boolean pollRetry() {
        boolean due = retryDue;
        for (int row = awaitedRows.nextSetBit(0); row >= 0 && !due; row = awaitedRows.nextSetBit(row + 1)) {
            due = book.offers.getFreeWatts(row) > 0;
        }
        if (due) {
            retryDue = false;
            awaitedRows.clear();
        }
        return due;
    }

    /**
     * Leaves the workspace's schedule as {@link #releaseExcess} would, without trading.
     *
     * @return the filled energy that would remain, or -1 if a release would have to wait
     */
    long previewRelease(int order) {
        plan.compute(orders, order, book.readSchedule(order));
        long filledWh = orders.getFilledWh(order) - plan.sumReleasedWh(schedule);
        for (int fill = schedule.size() - 1; fill >= 0; fill--) {
            int watts = plan.getReleasedWatts(schedule, fill);
            if (watts > trader.getReducibleWatts(order, fill, FillKind.RELEASE)) {
                return -1;
            }
            schedule.update(fill, schedule.getWatts(fill) - watts, 0);
        }
        return filledWh;
    }

    void transfer(Codec codec) {
        codec.transferBits(awaitedRows);
        retryDue = codec.transfer(retryDue);
    }
}
