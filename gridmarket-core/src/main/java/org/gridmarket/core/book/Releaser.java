package org.gridmarket.core.book;

import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;

/** Releases the fills that no longer fit an order's terms. What others rely on stays firm and waits for headroom. */
final class Releaser {
    private final Book book;
    private final Trader trader;
    private final OrderTable orders;
    private final Schedule schedule;
    private final ReleasePlan plan;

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
        if (pending && book.horizon.getClock().isCurrentQuoteValid()) {
            pending = false;
            for (int fill = schedule.size() - 1; fill >= 0; fill--) {
                int watts = plan.getReleasedWatts(schedule, fill);
                pending |= watts > 0 && trader.reduce(order, fill, watts, FillKind.RELEASE) < watts;
            }
        }
        orders.setReleasePending(order, pending);
    }

    /** Returns whether {@link #releaseExcess} would release anything, or find that nothing is left to release. */
    boolean canProgress(int order) {
        if (!plan.compute(orders, order, book.readSchedule(order))) {
            return true;
        }
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (plan.getReleasedWatts(schedule, fill) > 0
                    && trader.getReducibleWatts(order, fill, FillKind.RELEASE) > 0) {
                return true;
            }
        }
        return false;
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
}
