package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** Releases the fills that no longer fit an order's terms. What others rely on stays firm and waits for headroom. */
final class Releaser {
    /** Stays negative whatever is added, and so equals no sum of free power. */
    private static final long UNEQUAL_WATTS = Long.MIN_VALUE;

    private final Book book;
    private final ScheduleUpdater scheduleUpdater;
    private final OrderTable orders;
    private final Schedule schedule;
    private final ReleasePlan plan;

    /** The rows in which a release waits for headroom. */
    private final BitSet awaitedRows = new BitSet();

    /** The free power that those rows had when a release first failed in them, summed. */
    private long insufficientWatts;

    private boolean retryDue;

    Releaser(Book book, ScheduleUpdater scheduleUpdater) {
        this.book = book;
        this.scheduleUpdater = scheduleUpdater;
        orders = book.orders;
        schedule = book.scratch.schedule;
        plan = book.scratch.releasePlan;
    }

    /** Releases what it can in the open transaction. A release is a trade, so it too waits for a valid quote. */
    void releaseExcess(int order) {
        releaseExcess(order, 0);
    }

    /** @param oldAdvanceLimitWh the order's advance limit before the amendment that is being decided, or 0 */
    void releaseExcess(int order, long oldAdvanceLimitWh) {
        boolean pending = plan.compute(orders, order, schedule);
        boolean exceedsAdvanceLimit = planAdvanceRelease(order, oldAdvanceLimitWh);
        if (pending && !book.horizon.getClock().isCurrentQuoteValid()) {
            retryAll();
        } else if ((pending || exceedsAdvanceLimit) && book.horizon.getClock().isCurrentQuoteValid()) {
            prefetchReleasedSlots();
            // A fill above the advance limit fits the terms, so its release does not wait.
            pending = !releaseFills(order) && (!exceedsAdvanceLimit || plan.compute(orders, order, schedule));
        }
        orders.setReleasePending(order, pending);
    }

    /**
     * Adds to the plan what the order holds in short slots above its advance limit, up to the fall of that limit in the amendment.
     * Returns whether there is any.
     */
    private boolean planAdvanceRelease(int order, long oldAdvanceLimitWh) {
        if (oldAdvanceLimitWh == 0) {
            return false;
        }
        long limitWh = book.policy.computeAdvanceLimitWh(order);
        if (limitWh >= oldAdvanceLimitWh || limitWh >= orders.getEnergyWh(order)) {
            return false;
        }
        IntPredicate isLimited =
                fill -> book.availability.isLimitedByAdvanceShare(Horizon.toOppositeRow(getReleaseRow(order, fill)));
        long heldWh = 0;
        long keptWh = 0;
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (isLimited.test(fill)) {
                heldWh += schedule.getEnergyWh(fill);
                keptWh += plan.getKeptWh(fill);
            }
        }
        long maxKeptWh = limitWh + Math.max(0, heldWh - oldAdvanceLimitWh);
        return plan.releaseDearestEnergy(schedule, keptWh - maxKeptWh, orders.getMinWatts(order), isLimited);
    }

    /** Returns whether all of the plan has executed. */
    private boolean releaseFills(int order) {
        boolean complete = true;
        for (int fill = schedule.size() - 1; fill >= 0; fill--) {
            if (plan.getReleasedWatts(schedule, fill) > 0 && !releaseFill(order, fill)) {
                complete = false;
                awaitHeadroom(order, fill);
            }
        }
        return complete;
    }

    /** Returns whether the headroom allowed all of the planned release. */
    private boolean releaseFill(int order, int fill) {
        boolean shortened = plan.isShortened(schedule, fill);
        if (shortened
                && scheduleUpdater.shorten(
                        order, fill, plan.getKeptStart(fill), plan.getKeptSeconds(fill), plan.getKeptWatts(fill))) {
            return true;
        }
        int watts = schedule.getWatts(fill) - plan.getKeptWatts(fill);
        int releasedWatts = scheduleUpdater.reduce(order, fill, watts, FillKind.RELEASE);
        if (releasedWatts > 0 && releasedWatts < watts) {
            // This release can use any free power, even the amount that was too little for an earlier one.
            insufficientWatts = UNEQUAL_WATTS;
        }
        return releasedWatts >= watts && !shortened;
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
        if (!awaitedRows.get(row)) {
            awaitedRows.set(row);
            insufficientWatts += getFreeWatts(row);
        }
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

    /** Returns whether the feeder needs another visit. Any step after {@link #pollRetry} may have freed an awaited row. */
    boolean isRetryDue() {
        if (retryDue || orders.getReleasePendingCount() == 0) {
            return retryDue;
        }
        long freeWatts = sumAwaitedFreeWatts();
        return freeWatts > 0 && freeWatts != insufficientWatts;
    }

    private long getFreeWatts(int row) {
        return Math.min(book.availability.getFreeWatts(row), book.availability.getReleasableWatts(row));
    }

    private long sumAwaitedFreeWatts() {
        long watts = 0;
        for (int row = awaitedRows.nextSetBit(0); row >= 0; row = awaitedRows.nextSetBit(row + 1)) {
            watts += getFreeWatts(row);
        }
        return watts;
    }

    void retryAll() {
        retryDue = true;
    }

    /** Returns whether the pending releases are worth another attempt, which the caller must then make for all. */
    boolean pollRetry() {
        boolean due = retryDue || sumAwaitedFreeWatts() > 0;
        if (due) {
            retryDue = false;
            awaitedRows.clear();
            insufficientWatts = 0;
        }
        return due;
    }

    /**
     * Leaves the scratch schedule, which must hold the order's undelivered fills, as {@link #releaseExcess} would, without trading.
     *
     * @return the filled energy that would remain, or -1 if a release would have to wait or be priced outside
     *     {@code quoteVersion}
     */
    long previewRelease(int order, long quoteVersion, long oldAdvanceLimitWh) {
        plan.compute(orders, order, schedule);
        planAdvanceRelease(order, oldAdvanceLimitWh);
        long filledWh = (long) orders.getFilledWh(order)
                + orders.computeUndeliveredExcludedWh(order, schedule)
                - plan.sumReleasedWh(schedule);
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
            long energyWh = plan.getReleasedWh(schedule, fill);
            long paidAmount = schedule.getPrices().removeDearestEnergy(fill, energyWh);
            if (watts > scheduleUpdater.getReducibleWatts(order, fill, FillKind.RELEASE)
                    || computeValue(row, releasedWh, energyWh)
                            > Math.max(computeQuotedValue(row, energyWh, quoteVersion), -paidAmount)) {
                return -1;
            }
            releasedWh += energyWh;
            if (plan.isShortened(schedule, fill)) {
                schedule.shorten(fill, plan.getKeptStart(fill), plan.getKeptSeconds(fill));
            }
            schedule.update(fill, plan.getKeptWatts(fill), schedule.getAmount(fill) - paidAmount);
        }
        return filledWh;
    }

    private long computeQuotedValue(int row, long energyWh, long quoteVersion) {
        int price = book.quotes.getPrice(quoteVersion, Horizon.toSlot(row));
        return price == AllowanceState.NO_PRICE
                ? Long.MIN_VALUE
                : energyWh * Horizon.toDirection(row).getSign() * price;
    }

    void readOrWriteFields(Codec codec) {
        codec.readOrWriteBits(awaitedRows);
        retryDue = codec.readOrWriteField(retryDue);
        if (codec.hasFieldsOf(4)) {
            insufficientWatts = codec.readOrWriteField(insufficientWatts);
        }
    }
}
