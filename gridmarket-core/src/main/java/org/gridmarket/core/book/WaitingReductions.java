package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.time.Horizon;

/** Lists a feeder's releases and curtailments that wait for headroom, and executes them against opposite ones on other feeders. */
public final class WaitingReductions {
    private final Book book;
    private final Trader trader;
    private final Releaser releaser;
    private final Curtailer curtailer;

    WaitingReductions(Book book, Trader trader, Releaser releaser, Curtailer curtailer) {
        this.book = book;
        this.trader = trader;
        this.releaser = releaser;
        this.curtailer = curtailer;
    }

    /** Returns whether the slice of {@code slot} is valid, and no curtailment waits there. */
    public boolean canRelease(int slot) {
        return !book.slices.isSuspended(slot) && listCurtailments(slot).isEmpty();
    }

    public List<Reduction> listReleases(int slot) {
        List<Reduction> releases = new ArrayList<>();
        for (int order = 0; order < book.orders.getRowCount() && book.orders.getReleasePendingCount() > 0; order++) {
            releaser.collectRelease(order, getStartSecond(slot), releases);
        }
        return releases;
    }

    public List<Reduction> listCurtailments(int slot) {
        List<Reduction> curtailments = new ArrayList<>();
        for (Direction direction : Direction.BOTH) {
            int watts = curtailer.getWaitingWatts(Horizon.toRow(slot, direction));
            if (watts > 0) {
                curtailments.add(new Reduction(OrderTable.NONE, direction, watts, watts, 0));
            }
        }
        return curtailments;
    }

    public int getCrossingPrice(int slot) {
        return book.slices.getCrossingPrice(slot);
    }

    /** See {@link Trader#releaseJointly}. */
    public void executeRelease(int slot, Reduction release, int watts, int surplusWatts, int price) {
        int order = release.order();
        trader.begin(order);
        int fill = book.workspace.schedule.findFirstEndingAfter(getStartSecond(slot));
        trader.releaseJointly(order, fill, watts, surplusWatts, price);
        book.slices.closeRelief();
        book.orders.setDeferred(order, false);
        releaser.retryAll();
        trader.commitAndEmitChanges(order, EventType.RELEASED);
    }

    public void executeCurtailment(int slot, Reduction curtailment, int watts) {
        curtailer.curtailWaiting(Horizon.toRow(slot, curtailment.direction()), watts);
    }

    private long getStartSecond(int slot) {
        return Math.max(book.horizon.getStartSecond(slot), book.horizon.getTradingSecond());
    }
}
