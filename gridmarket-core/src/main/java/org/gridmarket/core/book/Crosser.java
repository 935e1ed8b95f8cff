package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Pairs changes that wait for opposite headroom, in slots with almost none either way: a queued buy or the release of a
 * sell, with a queued sell or the release of a buy. Both have the same power for the rest of the slot, so no flow changes.
 */
final class Crosser {
    /** A trade costs as much as reading this many orders. */
    private static final int TRADE_COST = 4;

    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;
    private final Schedule schedule;
    private final Trader trader;
    private final Matcher matcher;
    private final Releaser releaser;

    /** The slot at which the budget interrupted the sweep over the slots, or -1. */
    private int nextSlot = -1;

    /** Whether the slots before {@link #nextSlot} need another sweep. */
    private boolean changedDuringSweep;

    Crosser(Book book, Trader trader, Matcher matcher, Releaser releaser) {
        this.book = book;
        this.trader = trader;
        this.matcher = matcher;
        this.releaser = releaser;
        orders = book.orders;
        horizon = book.horizon;
        schedule = book.workspace.schedule;
    }

    /** Starts or continues a sweep over the slots. Each slot reads the whole book, so the shard's budget can interrupt it. */
    void crossQueues() {
        WorkBudget budget = book.workspace.crossingBudget;
        changedDuringSweep &= nextSlot > 0;
        nextSlot = findSlot(Math.max(nextSlot, Horizon.toSlot(horizon.getFirstTradingRow())));
        for (; nextSlot >= 0 && !budget.isExhausted(); nextSlot = findSlot(nextSlot + 1)) {
            budget.consume(orders.getRowCount());
            crossSlot(nextSlot);
        }
        if (nextSlot < 0 && changedDuringSweep) {
            nextSlot = 0;
        }
    }

    private int findSlot(int firstSlot) {
        return orders.isAnyWaiting(Direction.IMPORT) && orders.isAnyWaiting(Direction.EXPORT)
                ? book.offers.findCrossingSlot(firstSlot)
                : -1;
    }

    boolean hasUnfinishedSweep() {
        return nextSlot >= 0;
    }

    /** Notes a change of the orders or the boundary, which an interrupted sweep has not seen in its earlier slots. */
    void recordChange() {
        changedDuringSweep = hasUnfinishedSweep();
    }

    void transfer(Codec codec) {
        if (codec.getVersion() > 2) {
            nextSlot = codec.transfer(nextSlot);
            changedDuringSweep = codec.transfer(changedDuringSweep);
        }
    }

    private void crossSlot(int slot) {
        long start = Math.max(horizon.getStartSecond(slot), horizon.getTradingSecond());
        RankedOrders candidates = book.workspace.rankedOrders;
        candidates.select(book, order -> computeImportChange(order, slot, start) != 0);
        int importIndex = 0;
        int exportIndex = 0;
        while (importIndex < candidates.size() && exportIndex < candidates.size()) {
            long importWatts = computeImportChange(candidates.get(importIndex), slot, start);
            long exportWatts = -computeImportChange(candidates.get(exportIndex), slot, start);
            int watts = (int) Math.min(importWatts, exportWatts);
            if (watts > 0 && fallsBelowMinimum(candidates.get(importIndex), start, watts)) {
                importIndex++;
            } else if (watts > 0 && fallsBelowMinimum(candidates.get(exportIndex), start, -watts)) {
                exportIndex++;
            } else if (watts > 0) {
                execute(candidates.get(exportIndex), slot, start, -watts);
                execute(candidates.get(importIndex), slot, start, watts);
                // A release can raise its partner's request again, so each pair trades only once.
                importIndex += importWatts == watts ? 1 : 0;
                exportIndex += exportWatts == watts ? 1 : 0;
            }
            importIndex += importWatts <= 0 ? 1 : 0;
            exportIndex += exportWatts <= 0 ? 1 : 0;
        }
        IntSet firstSiblings = new IntOpenHashSet(0);
        candidates.retainAll(order -> orders.isReleasePending(order) && orders.hasSiblings(order));
        for (int index = 0; index < candidates.size(); index++) {
            int firstSibling = orders.getFirstSibling(candidates.get(index));
            if (firstSiblings.add(firstSibling)) {
                crossSiblings(firstSibling, slot, start);
            }
        }
    }

    /** Pairs a device's remaining releases with its queued orders, which wait for the rating that those releases hold. */
    private void crossSiblings(int firstSibling, int slot, long start) {
        int releasing = firstSibling;
        int queued = firstSibling;
        while (releasing != OrderTable.NONE && queued != OrderTable.NONE) {
            long releasedWatts = computeReleasedWatts(releasing, start);
            if (releasedWatts == 0) {
                releasing = orders.getNextSibling(releasing);
                continue;
            }
            int sign = orders.getDirection(queued).getSign();
            int watts = computeReleasedWatts(queued, start) > 0
                    ? 0
                    : (int) Math.min(releasedWatts, computeAddedWatts(queued, slot, (int) releasedWatts));
            boolean crosses = watts > 0
                    && computeAddedWatts(queued, slot, watts) >= watts
                    && !fallsBelowMinimum(releasing, start, -sign * watts)
                    && !fallsBelowMinimum(queued, start, sign * watts);
            if (crosses) {
                execute(releasing, slot, start, -sign * watts);
                execute(queued, slot, start, sign * watts);
            }
            if (crosses && watts == releasedWatts) {
                releasing = orders.getNextSibling(releasing);
            } else {
                queued = orders.getNextSibling(queued);
            }
        }
    }

    private boolean fallsBelowMinimum(int order, long start, int importWatts) {
        int heldWatts = book.readSchedule(order).getReliefWatts(start);
        return orders.isBelowMinimum(
                order, heldWatts + orders.getDirection(order).getSign() * importWatts);
    }

    /** Returns the signed change in import, from {@code start} to the slot's end, that the order waits to make. */
    private long computeImportChange(int order, int slot, long start) {
        long releasedWatts = computeReleasedWatts(order, start);
        return orders.getDirection(order).getSign()
                * (releasedWatts > 0 ? -releasedWatts : computeAddedWatts(order, slot, 0));
    }

    private long computeReleasedWatts(int order, long start) {
        if (!orders.isReleasePending(order)) {
            return 0;
        }
        ReleasePlan plan = book.workspace.releasePlan;
        plan.compute(orders, order, book.readSchedule(order));
        int fill = schedule.findFirstEndingAfter(start);
        return fill < schedule.size() && schedule.getStart(fill) == start && schedule.givesRelief(fill)
                ? schedule.getWatts(fill) - plan.getKeptWatts(fill)
                : 0;
    }

    /** Returns the power that the order would add in {@code slot} once its siblings have released {@code freedWatts}. */
    private long computeAddedWatts(int order, int slot, int freedWatts) {
        if (!orders.isQueued(order)
                || book.isOverloaded(Horizon.toRow(slot, orders.getDirection(order)))
                || orders.getLockedHomes().get(orders.getHome(order))
                || !book.coversRestOfSlot(order, slot)
                || book.maker.computeBoundaryCost(Horizon.toRow(slot, orders.getDirection(order)))
                        > orders.getMaxCost(order)) {
            return 0;
        }
        book.readSchedule(order);
        book.workspace.homeBookings.load(book, order);
        book.workspace.homeBookings.assumeSiblingRelease(freedWatts);
        return matcher.computeCrossableWatts(order, slot);
    }

    private void execute(int order, int slot, long start, int importWatts) {
        int watts = orders.getDirection(order).getSign() * importWatts;
        long end = horizon.getEndSecond(slot);
        book.workspace.crossingBudget.consume(TRADE_COST);
        trader.begin(order);
        if (watts > 0) {
            book.workspace.homeBookings.load(book, order);
            trader.increase(order, slot, start, (int) (end - start), schedule.getPeakWatts(start, end) + watts, true);
        } else {
            trader.releaseCrossed(order, schedule.findFirstEndingAfter(start), -watts);
            orders.setDeferred(order, false);
            releaser.retryAll();
        }
        trader.commitAndEmitChanges(order, watts > 0 ? EventType.FILLED : EventType.RELEASED);
    }
}
