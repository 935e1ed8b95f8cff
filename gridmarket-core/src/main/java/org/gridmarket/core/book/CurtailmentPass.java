package org.gridmarket.core.book;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.time.Horizon;

/**
 * Curtails what one input can, lowest level and rank first. It outlives no input.
 *
 * <p>The cut of a whole-slot fill needs opposite headroom. If it lacks that, its row <i>waits</i>, and the later fills keep their power. The
 * headroom comes from a grant, and otherwise from the opposite fills that rely on the cut. Only when neither gives any are a higher
 * level's part-slot fills curtailed, which need none.
 */
final class CurtailmentPass {
    /** A pass curtails this much before the budget can end it, so that no other work can starve it. */
    private static final int MIN_UNITS = 8192;

    private static final int NOT_WAITING = -1;

    private interface FillWatts {
        long computeWatts(int order, int fill);
    }

    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;
    private final Schedule schedule;
    private final ScheduleUpdater scheduleUpdater;
    private final Curtailer curtailer;
    private final CurtailmentLimits limits;
    private final long initialUnits;

    /** By row, the lowest level whose cut lacks headroom. */
    private final int[] waitingLevels;

    /** By row, the power that would have been curtailed with enough headroom. */
    private final long[] deferredWatts;

    /** The part of that in whole-slot fills. */
    private final long[] deferredReliefWatts;

    /** By row, the power of the remainders that lack headroom. */
    private final long[] remainderWatts;

    /** Whether a part-slot fill has been kept for a lower level that can expect no grant. */
    private boolean hasKeptPartSlotFill;

    private boolean isInterrupted;

    /** The last cut comes first, so a higher level precedes a lower one. */
    private final Deque<PeriodCurtailment> crossedCuts = new ArrayDeque<>();

    CurtailmentPass(Book book, ScheduleUpdater scheduleUpdater, Curtailer curtailer, CurtailmentLimits limits) {
        this.book = book;
        this.scheduleUpdater = scheduleUpdater;
        this.curtailer = curtailer;
        this.limits = limits;
        orders = book.orders;
        horizon = book.horizon;
        schedule = book.scratch.schedule;
        initialUnits = curtailer.getCurtailedUnits();
        waitingLevels = new int[horizon.getRowCount()];
        deferredWatts = new long[waitingLevels.length];
        deferredReliefWatts = new long[waitingLevels.length];
        remainderWatts = new long[waitingLevels.length];
    }

    /** Returns false if the budget ends first. */
    boolean curtailRows() {
        crossFills();
        do {
            curtailExcess(true);
        } while (isAnyRowWaiting() && (crossFills() || curtailRelyingFills()));
        if (hasKeptPartSlotFill) {
            curtailExcess(false);
        }
        return !isInterrupted;
    }

    /** Must follow the requests for headroom, which a refill may not take. */
    void refillCrossedFills() {
        crossedCuts.forEach(PeriodCurtailment::refillCrossed);
    }

    /** Returns the opposite headroom for which the excess of {@code row} waits. */
    long getAwaitedWatts(int row) {
        long excessWatts = limits.getExcessWatts(row);
        return waitingLevels[row] == NOT_WAITING
                ? excessWatts
                : Math.max(remainderWatts[row], Math.min(excessWatts, deferredReliefWatts[row]));
    }

    private boolean isAnyRowWaiting() {
        return !isInterrupted && Arrays.stream(waitingLevels).anyMatch(level -> level != NOT_WAITING);
    }

    /** Must precede each piece of work, and ends the pass if it returns false. */
    private boolean tryContinue() {
        isInterrupted |= book.scratch.curtailmentBudget.isExhausted()
                && curtailer.getCurtailedUnits() - initialUnits >= MIN_UNITS;
        return !isInterrupted;
    }

    /** Curtails the opposite fills that must go together, and returns whether there were any. */
    private boolean crossFills() {
        long oldUnits = curtailer.getCurtailedUnits();
        long stepUnits;
        do {
            stepUnits = curtailer.getCurtailedUnits();
            CrossedCurtailment step = new CrossedCurtailment(
                    book,
                    scheduleUpdater,
                    curtailer,
                    limits,
                    curtailer.hasRemainder() ? curtailer.sumRemainderWatts() : new long[waitingLevels.length]);
            if (!step.isEmpty() && tryContinue()) {
                step.curtail(Math.max(MIN_UNITS, book.scratch.curtailmentBudget.getRemainingUnits() / 2))
                        .forEach(crossedCuts::push);
            }
        } while (curtailer.getCurtailedUnits() > stepUnits);
        return curtailer.getCurtailedUnits() > oldUnits;
    }

    /** @param keepsHigherLevels whether a row that can expect no grant keeps the part-slot fills above its waiting level */
    private void curtailExcess(boolean keepsHigherLevels) {
        Arrays.fill(waitingLevels, NOT_WAITING);
        Arrays.fill(deferredWatts, 0);
        Arrays.fill(deferredReliefWatts, 0);
        Arrays.fill(remainderWatts, 0);
        hasKeptPartSlotFill = false;
        curtailOrders(this::getExcessWatts, (order, fill) -> curtailFill(order, fill, keepsHigherLevels));
    }

    private long curtailFill(int order, int fill, boolean keepsHigherLevels) {
        long excessWatts = getExcessWatts(order, fill);
        if (excessWatts <= 0) {
            return 0;
        }
        int row = curtailer.getRow(order, fill);
        int heldWatts = schedule.getWatts(fill);
        boolean givesRelief = schedule.givesRelief(fill);
        boolean isRemainder = curtailer.isRemainder(order, fill);
        if (waitingLevels[row] != NOT_WAITING && !isRemainder) {
            boolean waitsForHeadroom = givesRelief || limits.canAwaitHeadroom(row);
            if (waitsForHeadroom || (keepsHigherLevels && orders.getLevel(order) < waitingLevels[row])) {
                hasKeptPartSlotFill |= !waitsForHeadroom;
                deferCut(row, Math.min(heldWatts, excessWatts - deferredWatts[row]), givesRelief);
                return 0;
            }
        }
        int cutWatts = isRemainder
                ? scheduleUpdater.reduce(order, fill, excessWatts, FillKind.CURTAILMENT)
                : reduceFill(order, fill, excessWatts, 0);
        int keptWatts = heldWatts - cutWatts;
        isRemainder |= cutWatts > 0 && orders.isBelowMinimum(order, keptWatts);
        long missingWatts = isRemainder ? keptWatts : Math.min(keptWatts, excessWatts - cutWatts);
        if (missingWatts > 0) {
            waitingLevels[row] = Math.max(waitingLevels[row], orders.getLevel(order));
            deferCut(row, missingWatts, true);
            if (isRemainder) {
                remainderWatts[row] += missingWatts;
                curtailer.recordRemainder(row);
            }
        }
        return cutWatts;
    }

    /** Curtails {@code excessWatts}, which has {@code addedWatts} more flow, from the periods that have it. Returns the power that it took. */
    private int reduceFill(int order, int fill, long excessWatts, long addedWatts) {
        int row = curtailer.getRow(order, fill);
        long slotWatts = limits.getSlotExcessWatts(row, getPositionWatts(row, fill), addedWatts);
        return new PeriodCurtailment(book, scheduleUpdater, order, fill)
                .curtail(limits, excessWatts, slotWatts, addedWatts);
    }

    private void deferCut(int row, long watts, boolean givesRelief) {
        if (watts > 0) {
            deferredWatts[row] += watts;
            deferredReliefWatts[row] += givesRelief ? watts : 0;
        }
    }

    /** Curtails the part-slot fills that hold the headroom for which the opposite row waits, and returns whether there were any. */
    private boolean curtailRelyingFills() {
        BitSet rows = new BitSet();
        for (int row = horizon.getFirstTradingRow(); row < waitingLevels.length; row++) {
            int oppositeRow = Horizon.toOppositeRow(row);
            rows.set(
                    oppositeRow,
                    waitingLevels[row] != NOT_WAITING
                            && book.positions.sumSoldWatts(oppositeRow) > book.positions.getReliefWatts(oppositeRow)
                            && !limits.canAwaitHeadroom(row));
        }
        if (rows.isEmpty()) {
            return false;
        }
        FillWatts awaitedWatts = (order, fill) -> {
            int row = curtailer.getRow(order, fill);
            return rows.get(row) && !schedule.givesRelief(fill) ? getAwaitedWatts(Horizon.toOppositeRow(row)) : 0;
        };
        FillWatts relyingWatts = (order, fill) -> {
            long watts = awaitedWatts.computeWatts(order, fill);
            return watts > 0 ? getExcessWatts(order, fill, watts) : 0;
        };
        long oldUnits = curtailer.getCurtailedUnits();
        curtailOrders(
                relyingWatts,
                (order, fill) -> reduceFill(
                        order, fill, relyingWatts.computeWatts(order, fill), awaitedWatts.computeWatts(order, fill)));
        return curtailer.getCurtailedUnits() > oldUnits;
    }

    /** Passes the fills of each order that has any {@code excessWatts} to {@code curtailFill}, which returns the power that it took. */
    private void curtailOrders(FillWatts excessWatts, FillWatts curtailFill) {
        if (isInterrupted) {
            return;
        }
        RankedOrders holders = book.scratch.rankedOrders;
        holders.selectByLevel(book, order -> orders.isLive(order) && holdsExcess(order, excessWatts));
        for (int index = holders.size() - 1; index >= 0 && !isInterrupted; index--) {
            int order = holders.get(index);
            if (holdsExcess(order, excessWatts) && tryContinue()) {
                curtailer.curtailOrder(
                        order, fill -> isTradable(order, fill) ? curtailFill.computeWatts(order, fill) : 0);
            }
        }
    }

    private boolean holdsExcess(int order, FillWatts excessWatts) {
        orders.loadSchedule(order, schedule);
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (isTradable(order, fill) && excessWatts.computeWatts(order, fill) > 0) {
                return true;
            }
        }
        return false;
    }

    private boolean isTradable(int order, int fill) {
        return curtailer.getRow(order, fill) >= horizon.getFirstTradingRow();
    }

    private long getExcessWatts(int order, int fill) {
        return curtailer.isRemainder(order, fill) ? schedule.getWatts(fill) : getExcessWatts(order, fill, 0);
    }

    private long getExcessWatts(int order, int fill, long addedWatts) {
        int row = curtailer.getRow(order, fill);
        long startSecond = Math.max(schedule.getStart(fill), horizon.getTradingSecond());
        return limits.getExcessWatts(row, startSecond, schedule.getEnd(fill), getPositionWatts(row, fill), addedWatts);
    }

    /** Returns the position that a cut of the fill lowers. Only the highest of an order's part-slot fills counts in that of the row. */
    private long getPositionWatts(int row, int fill) {
        int slot = Horizon.toSlot(row);
        return schedule.givesRelief(fill)
                ? book.positions.getWatts(row)
                : (long) book.positions.getWatts(row)
                        - schedule.getPartSlotPeakWatts(horizon.getStartSecond(slot), horizon.getEndSecond(slot))
                        + schedule.getWatts(fill);
    }
}
