package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.WorkBudget;

/**
 * Pairs changes that wait for opposite headroom, in slots with almost none either way: a queued buy or the release of a
 * sell, with a queued sell or the release of a buy. Both have the same power for the rest of the slot, so no flow changes.
 * While a release is pending, headroom that is too small for a minimum power counts as none.
 */
final class OppositeOrderMatcher {
    /** A trade costs as much as reading this many orders. */
    private static final int TRADE_COST = 4;

    /** Bounds the search for opposite releases of about equal power. Each step reads the slot's releases once. */
    private static final int MAX_RELEASE_SEARCH_STEPS = 16;

    /** A step in one slot ends after about this many trades. The next step reads the book again, if the budget allows it. */
    private static final int MAX_TRADES_PER_STEP = 8192;

    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;
    private final Schedule schedule;
    private final ScheduleUpdater scheduleUpdater;
    private final Matcher matcher;
    private final Releaser releaser;

    /** The slot at which the budget interrupted the sweep over the slots, or -1. */
    private int nextSlot = -1;

    /** Whether the slots before {@link #nextSlot} need another sweep. */
    private boolean changedDuringSweep;

    /** The trades of the running step. It outlives no input. */
    private int stepTradeCount;

    OppositeOrderMatcher(Book book, ScheduleUpdater scheduleUpdater, Matcher matcher, Releaser releaser) {
        this.book = book;
        this.scheduleUpdater = scheduleUpdater;
        this.matcher = matcher;
        this.releaser = releaser;
        orders = book.orders;
        horizon = book.horizon;
        schedule = book.scratch.schedule;
    }

    /** Starts or continues a sweep over the slots. Each step reads the whole book, so the shard's budget can interrupt it. */
    void crossQueues() {
        WorkBudget budget = book.scratch.crossingBudget;
        changedDuringSweep &= nextSlot > 0;
        nextSlot = findSlot(Math.max(nextSlot, Horizon.toSlot(horizon.getFirstTradingRow())));
        while (nextSlot >= 0 && !budget.isExhausted()) {
            stepTradeCount = 0;
            book.availability.setReleaseAtMinimum(Horizon.toRow(nextSlot, Direction.IMPORT), false);
            book.availability.setReleaseAtMinimum(Horizon.toRow(nextSlot, Direction.EXPORT), false);
            if (mayCross(nextSlot)) {
                crossSlot(nextSlot);
                budget.consume(orders.getRowCount() + stepTradeCount * TRADE_COST);
            }
            if (book.energy.finishCrossing(nextSlot)) {
                book.availability.refresh(nextSlot);
            }
            nextSlot = findSlot(isStepFull() ? nextSlot : nextSlot + 1);
        }
        if (nextSlot < 0 && changedDuringSweep) {
            nextSlot = 0;
        }
    }

    private boolean isStepFull() {
        return stepTradeCount >= MAX_TRADES_PER_STEP;
    }

    private int findSlot(int firstSlot) {
        if (!orders.isAnyWaiting(Direction.IMPORT) || !orders.isAnyWaiting(Direction.EXPORT)) {
            return -1;
        }
        int fullSlot = book.availability.findCrossingSlot(firstSlot);
        int endSlot = fullSlot < 0 ? Horizon.toSlot(horizon.getRowCount()) : fullSlot;
        for (int slot = firstSlot; slot < endSlot && orders.getReleasePendingCount() > 0; slot++) {
            if (book.availability.isBlockedByMinimum(slot)) {
                return slot;
            }
        }
        return fullSlot;
    }

    boolean hasUnfinishedSweep() {
        return nextSlot >= 0;
    }

    /** Notes a change of the orders or the boundary, which an interrupted sweep has not seen in its earlier slots. */
    void recordChange() {
        changedDuringSweep = hasUnfinishedSweep();
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(3)) {
            nextSlot = codec.readOrWriteField(nextSlot);
            changedDuringSweep = codec.readOrWriteField(changedDuringSweep);
        }
    }

    private boolean isClosedToFills(int row) {
        return book.allowanceState.isHeld()
                || book.isOverloaded(row)
                || isCurtailing(row)
                || isCurtailing(Horizon.toOppositeRow(row));
    }

    /** An outage leaves every slot without headroom, for as long as it lasts. */
    private boolean mayCross(int slot) {
        return orders.getReleasePendingCount() > 0
                || !(isClosedToFills(Horizon.toRow(slot, Direction.IMPORT))
                        || isClosedToFills(Horizon.toRow(slot, Direction.EXPORT)));
    }

    private void crossSlot(int slot) {
        long start = Math.max(horizon.getStartSecond(slot), horizon.getTradingSecond());
        RankedOrders candidates = book.scratch.rankedOrders;
        candidates.select(book, order -> computeImportChange(order, slot, start) != 0);
        int importIndex = 0;
        int exportIndex = 0;
        while (importIndex < candidates.size() && exportIndex < candidates.size()) {
            if (isStepFull()) {
                return;
            }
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
        candidates.retainAll(orders::isReleasePending);
        crossReleases(candidates, slot, start);
        IntSet firstSiblings = new IntOpenHashSet(0);
        candidates.retainAll(order -> orders.isReleasePending(order) && orders.hasSiblings(order));
        for (int index = 0; index < candidates.size() && !isStepFull(); index++) {
            int firstSibling = orders.getFirstSibling(candidates.get(index));
            if (firstSiblings.add(firstSibling)) {
                crossSiblings(firstSibling, slot, start);
            }
        }
    }

    /** Crosses groups of opposite releases whose minimum powers match in no pair. The headroom takes their difference. */
    private void crossReleases(RankedOrders candidates, int slot, long start) {
        List<Reduction> buys = new ArrayList<>();
        List<Reduction> sells = new ArrayList<>();
        for (int index = 0; index < candidates.size(); index++) {
            int order = candidates.get(index);
            releaser.collectRelease(order, start, orders.getDirection(order) == Direction.IMPORT ? buys : sells);
        }
        if (Math.max(buys.size(), sells.size()) > MAX_TRADES_PER_STEP) {
            int oldTradeCount = stepTradeCount;
            crossGroups(limitToStep(buys), limitToStep(sells), slot, start);
            if (stepTradeCount > oldTradeCount) {
                stepTradeCount = Math.max(stepTradeCount, MAX_TRADES_PER_STEP);
                return;
            }
        }
        // Groups that offset each other only as a whole cannot be divided into steps.
        crossGroups(buys, sells, slot, start);
    }

    private static List<Reduction> limitToStep(List<Reduction> releases) {
        return releases.subList(0, Math.min(releases.size(), MAX_TRADES_PER_STEP));
    }

    private long getFreeWatts(int row) {
        return IntegerMath.clamp(
                book.partSlotLimits.getCapacityWatts(row) - book.positions.getFloor(row),
                0,
                book.availability.getFreeWatts(row));
    }

    private void crossGroups(List<Reduction> buys, List<Reduction> sells, int slot, long start) {
        long freeImportWatts = getFreeWatts(Horizon.toRow(slot, Direction.IMPORT));
        long freeExportWatts = getFreeWatts(Horizon.toRow(slot, Direction.EXPORT));
        long sellWatts = Reduction.sumWatts(sells, Long.MAX_VALUE);
        for (int step = 0; step < MAX_RELEASE_SEARCH_STEPS && sellWatts > 0; step++) {
            long buyWatts = Reduction.sumWatts(buys, sellWatts + freeExportWatts);
            if (sellWatts <= buyWatts) {
                releaseGroup(sells, start, sellWatts, sellWatts);
                releaseGroup(buys, start, buyWatts, sellWatts);
                return;
            } else if (sellWatts <= buyWatts + freeImportWatts) {
                releaseGroup(buys, start, buyWatts, buyWatts);
                releaseGroup(sells, start, sellWatts, buyWatts);
                return;
            }
            sellWatts = Reduction.sumWatts(sells, buyWatts + freeImportWatts);
        }
    }

    /** Returns the least headroom that this search finds for a group of {@code releases} to cross with opposite ones, or 0. */
    static long computeMinHeadroomWatts(List<Reduction> releases, List<Reduction> oppositeReleases) {
        long minWatts = 0;
        long groupWatts = Reduction.sumWatts(releases, Long.MAX_VALUE);
        for (int step = 0; step < MAX_RELEASE_SEARCH_STEPS; step++) {
            long oppositeWatts = Reduction.sumWatts(oppositeReleases, groupWatts);
            if (oppositeWatts == 0 || oppositeWatts == groupWatts) {
                break;
            }
            minWatts = minWatts == 0 ? groupWatts - oppositeWatts : Math.min(minWatts, groupWatts - oppositeWatts);
            groupWatts = Reduction.sumWatts(releases, oppositeWatts + minWatts - 1);
        }
        return minWatts;
    }

    /**
     * Releases the first {@code crossedWatts} of a group of {@code groupWatts}. The last of those orders takes the rest of its
     * part from the headroom, so the opposite group must be released first. Later orders are left to the {@link Releaser}.
     */
    private void releaseGroup(List<Reduction> releases, long start, long groupWatts, long crossedWatts) {
        long releasedWatts = 0;
        for (int index = 0; releasedWatts < crossedWatts; index++) {
            int order = releases.get(index).order();
            int watts = releases.get(index).limitWatts(groupWatts - releasedWatts);
            if (watts > 0) {
                int surplusWatts = (int) Math.max(0, releasedWatts + watts - crossedWatts);
                release(order, start, watts - surplusWatts, surplusWatts);
                releasedWatts += watts;
            }
        }
    }

    /** Pairs a device's remaining releases with its queued orders, which wait for the rating that those releases hold. */
    private void crossSiblings(int firstSibling, int slot, long start) {
        int releasing = firstSibling;
        int queued = firstSibling;
        while (releasing != OrderTable.NONE && queued != OrderTable.NONE) {
            long releasedWatts = releaser.computePendingWatts(releasing, start);
            if (releasedWatts == 0) {
                releasing = orders.getNextSibling(releasing);
                continue;
            }
            int sign = orders.getDirection(queued).getSign();
            int watts = releaser.computePendingWatts(queued, start) > 0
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
        long releasedWatts = releaser.computePendingWatts(order, start);
        return orders.getDirection(order).getSign()
                * (releasedWatts > 0 ? -releasedWatts : computeAddedWatts(order, slot, 0));
    }

    /** Returns the power that the order would add in {@code slot} once its siblings have released {@code freedWatts}. */
    private long computeAddedWatts(int order, int slot, int freedWatts) {
        int row = Horizon.toRow(slot, orders.getDirection(order));
        if (!orders.isQueued(order)
                || isClosedToFills(row)
                || book.reliefReservations.conflictsWithCommitment(order, slot)
                || book.reliefReservations.sumCommittedWh(order) > 0
                || !book.coversRestOfSlot(order, slot)
                || book.maker.computeBoundaryCost(row) > orders.getMaxCost(order)) {
            return 0;
        }
        book.readSchedule(order);
        book.scratch.homeBookings.load(book, order);
        book.scratch.homeBookings.assumeSiblingRelease(freedWatts);
        return book.lacksFillMemory(order, slot) ? 0 : matcher.computeCrossableWatts(order, slot);
    }

    /** A curtailment can take opposite fills together. Crossing them again would undo it, and it would repeat without end. */
    private boolean isCurtailing(int row) {
        return book.allowanceState.isTargetMandatory(row)
                || book.positions.getFloor(row) > Math.min(book.positions.getWatts(row), book.getCurtailmentLimit(row));
    }

    private void execute(int order, int slot, long start, int importWatts) {
        int watts = orders.getDirection(order).getSign() * importWatts;
        if (watts < 0) {
            release(order, start, -watts, 0);
            return;
        }
        long end = horizon.getEndSecond(slot);
        stepTradeCount++;
        scheduleUpdater.begin(order);
        book.scratch.homeBookings.load(book, order);
        scheduleUpdater.increase(
                order, slot, start, (int) (end - start), schedule.getPeakWatts(start, end) + watts, true);
        scheduleUpdater.commitAndEmitChanges(order, EventType.FILLED);
    }

    private void release(int order, long start, int crossedWatts, int surplusWatts) {
        stepTradeCount++;
        scheduleUpdater.begin(order);
        scheduleUpdater.releaseCrossed(order, schedule.findFirstEndingAfter(start), crossedWatts, surplusWatts);
        orders.setDeferred(order, false);
        releaser.retryAll();
        scheduleUpdater.commitAndEmitChanges(order, EventType.RELEASED);
    }
}
