package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Releases the fills that no longer fit an order's terms. What others rely on stays firm and waits for headroom. What the
 * feeder's slice would value below its worth at the supply point waits for depth.
 */
final class Releaser {
    /** 0.1p: a smaller loss on the release of one fill is not worth a balancing round. */
    private static final long MAX_IGNORED_LOSS = 100_000;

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
        if (!orders.isReleasePending(order)) {
            book.releaseCredits.closeAccounts(order);
            book.releaseWait.resetTimeout(order);
        }
        boolean pending = plan.compute(orders, order, schedule);
        if (pending && !book.horizon.getClock().isCurrentQuoteValid()) {
            retryAll();
        } else if (pending) {
            prefetchReleasedSlots();
            pending = !releaseFills(order);
        }
        orders.setReleasePending(order, pending);
    }

    /** Returns whether all of the plan has executed. */
    private boolean releaseFills(int order) {
        boolean complete = true;
        int waitingRow = -1;
        long waitingWh = 0;
        for (int fill = schedule.size() - 1; fill >= 0; fill--) {
            if (plan.getReleasedWatts(schedule, fill) == 0) {
                continue;
            }
            int row = getReleaseRow(order, fill);
            long plannedFilledWh = orders.getFilledWh(order) - plan.getReleasedWh(schedule, fill);
            boolean waiting = awaitDepth(order, fill);
            if (!releaseFill(order, fill)) {
                complete = false;
                awaitHeadroom(order, fill);
            }
            if (waiting) {
                complete = false;
                waitingWh = (row == waitingRow ? waitingWh : 0) + orders.getFilledWh(order) - plannedFilledWh;
                waitingRow = row;
                book.slices.requestReleaseDepth(order, row, Math.max(0, waitingWh));
            }
        }
        return complete;
    }

    /** Returns whether the headroom allowed all of the planned release. */
    private boolean releaseFill(int order, int fill) {
        boolean shortened = plan.isShortened(schedule, fill);
        int watts = schedule.getWatts(fill) - plan.getKeptWatts(fill);
        return trader.reduce(order, fill, watts, FillKind.RELEASE) >= watts
                && (!shortened || trader.shorten(order, fill, plan.getKeptSeconds(fill)));
    }

    /** Takes the part of the fill's release that waits for a balancing round out of the plan, and returns whether there is one. */
    private boolean awaitDepth(int order, int fill) {
        int row = getReleaseRow(order, fill);
        long energyWh = computeReleasableWh(order, fill);
        long deferredWh = deferExcess(order, row, energyWh);
        if (deferredWh == 0) {
            return false;
        }
        book.releaseCredits.openAccount(order, book.horizon.toEpochSlot(Horizon.toSlot(row)));
        plan.deferRelease(
                schedule, fill, plan.getReleasedWh(schedule, fill) - energyWh + deferredWh, orders.getMinWatts(order));
        return true;
    }

    /** Returns the part of a release of {@code energyWh} in {@code row} that waits for depth. */
    long deferExcess(int order, int row, long energyWh) {
        // Even if the refund is capped at what was paid, the next fill would get the tranche that the release reaches.
        return book.releaseWait.deferExcess(
                order, row, energyWh, book.maker.computeSpread(row, energyWh) > MAX_IGNORED_LOSS);
    }

    /** Returns the part of the fill's planned release that the headroom allows. The rest would take depth that it cannot use. */
    private long computeReleasableWh(int order, int fill) {
        long reducibleWatts = trader.getReducibleWatts(order, fill, FillKind.RELEASE);
        if (reducibleWatts >= plan.getReleasedWatts(schedule, fill)) {
            return plan.getReleasedWh(schedule, fill);
        }
        int heldWatts = schedule.getWatts(fill);
        int minWatts = orders.isBelowMinimum(order, heldWatts) ? 0 : orders.getMinWatts(order);
        long keptWatts = Math.max(heldWatts - reducibleWatts, Math.max(minWatts, plan.getKeptWatts(fill)));
        return schedule.getEnergyWh(fill) - Units.computeEnergyWh(keptWatts, schedule.getSeconds(fill));
    }

    /** Returns whether the slice would lower the refund of the fill's planned release, after {@code releasedWh} in its slot. */
    private boolean losesRefund(int order, int row, int fill, long releasedWh) {
        long energyWh = plan.getReleasedWh(schedule, fill);
        return book.maker.computeSpread(row, releasedWh + energyWh) - book.maker.computeSpread(row, releasedWh)
                        > MAX_IGNORED_LOSS
                && computeValue(row, releasedWh, energyWh)
                                + schedule.getPrices().computePaidAmount(fill, energyWh, orders.getMaxCost(order))
                        > MAX_IGNORED_LOSS;
    }

    private long computeValue(int row, long releasedWh, long energyWh) {
        return book.maker.computeValue(row, releasedWh + energyWh) - book.maker.computeValue(row, releasedWh);
    }

    private int getReleaseRow(int order, int fill) {
        return Horizon.toRow(
                book.horizon.getSlot(schedule.getStart(fill)),
                orders.getDirection(order).getOpposite());
    }

    private void prefetchReleasedSlots() {
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (plan.getReleasedWatts(schedule, fill) > 0) {
                book.prefetchSlot(book.horizon.getSlot(schedule.getStart(fill)));
            }
        }
    }

    private void awaitHeadroom(int order, int fill) {
        int row = getReleaseRow(order, fill);
        awaitedRows.set(row);
        if (!book.hasReportedQueue(row)) {
            book.curveTimer.request(ScanPriority.PROMPT);
        }
    }

    /** Returns the power that the order waits to release from {@code startSecond} to the end of that slot. It loads the schedule. */
    int computePendingWatts(int order, long startSecond) {
        if (!orders.isReleasePending(order)) {
            return 0;
        }
        plan.compute(orders, order, book.readSchedule(order));
        int fill = schedule.findFirstEndingAfter(startSecond);
        return fill < schedule.size() && schedule.getStart(fill) == startSecond && schedule.givesRelief(fill)
                ? schedule.getWatts(fill) - plan.getKeptWatts(fill)
                : 0;
    }

    /** Adds that release to {@code releases}, if the order has one. */
    void collectRelease(int order, long startSecond, List<Reduction> releases) {
        int watts = computePendingWatts(order, startSecond);
        if (watts > 0) {
            releases.add(new Reduction(
                    order,
                    orders.getDirection(order),
                    watts,
                    schedule.getReliefWatts(startSecond),
                    orders.getMinWatts(order)));
        }
    }

    /** Returns the releases that wait for headroom over the rest of {@code slot}. */
    List<Reduction> listReleases(int slot) {
        long startSecond = Math.max(book.horizon.getStartSecond(slot), book.horizon.getTradingSecond());
        List<Reduction> releases = new ArrayList<>();
        for (int order = 0; order < orders.getRowCount() && orders.getReleasePendingCount() > 0; order++) {
            collectRelease(order, startSecond, releases);
        }
        return releases;
    }

    boolean isRetryDue() {
        return retryDue;
    }

    void retryAll() {
        retryDue = true;
    }

    /** Returns whether the pending releases are worth another attempt, which the caller must then make for all. */
    boolean pollRetry() {
        boolean due = book.releaseWait.pollRetry() || retryDue;
        for (int row = awaitedRows.nextSetBit(0); row >= 0 && !due; row = awaitedRows.nextSetBit(row + 1)) {
            due = book.offers.getFreeWatts(row) > 0;
        }
        if (due) {
            retryDue = false;
            awaitedRows.clear();
            book.slices.beginReleasePass();
        }
        return due;
    }

    /**
     * Leaves the workspace's schedule as {@link #releaseExcess} would, without trading.
     *
     * @return the filled energy that would remain, or -1 if a release would have to wait or be priced outside
     *     {@code quoteVersion}
     */
    long previewRelease(int order, long quoteVersion) {
        plan.compute(orders, order, book.readSchedule(order));
        long filledWh = orders.getFilledWh(order) - plan.sumReleasedWh(schedule);
        int previousRow = -1;
        long releasedWh = 0;
        for (int fill = schedule.size() - 1; fill >= 0; fill--) {
            int watts = plan.getReleasedWatts(schedule, fill);
            if (watts == 0) {
                continue;
            }
            int row = getReleaseRow(order, fill);
            releasedWh = row == previousRow ? releasedWh : 0;
            previousRow = row;
            if (watts > trader.getReducibleWatts(order, fill, FillKind.RELEASE)
                    || !canReleaseAtQuote(order, row, fill, releasedWh, quoteVersion)) {
                return -1;
            }
            releasedWh += plan.getReleasedWh(schedule, fill);
            schedule.getPrices().beginTrade(fill, plan.getReleasedWh(schedule, fill), orders.getMaxCost(order));
            if (plan.isShortened(schedule, fill)) {
                schedule.shorten(fill, plan.getKeptSeconds(fill), 0);
            }
            schedule.update(fill, plan.getKeptWatts(fill), 0);
        }
        return filledWh;
    }

    /** Returns whether the release executes at once, and no worse than at the fill's own price or the quote's. */
    private boolean canReleaseAtQuote(int order, int row, int fill, long releasedWh, long quoteVersion) {
        long energyWh = plan.getReleasedWh(schedule, fill);
        int price = book.quotes.getPrice(quoteVersion, Horizon.toSlot(row));
        long quotedValue = price == Boundary.NO_PRICE
                ? Long.MIN_VALUE
                : energyWh * Horizon.toDirection(row).getSign() * price;
        return !book.slices.isSuspended(Horizon.toSlot(row))
                && !losesRefund(order, row, fill, releasedWh)
                && computeValue(row, releasedWh, energyWh)
                        <= Math.max(
                                quotedValue,
                                -schedule.getPrices().computePaidAmount(fill, energyWh, orders.getMaxCost(order)));
    }

    void transfer(Codec codec) {
        codec.transferBits(awaitedRows);
        retryDue = codec.transfer(retryDue);
    }
}
