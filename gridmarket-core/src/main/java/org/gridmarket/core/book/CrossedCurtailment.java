package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.time.Horizon;

/**
 * One step that curtails opposite whole-slot fills together, so that no flow changes. On one side are the <i>forced</i> fills, which must
 * go whatever that does to the position: remainders, and all of a row that must be emptied. On the other side are the fills that
 * rely on them and exceed their limit without them, lowest level first. A step covers all slots, and outlives no input.
 */
final class CrossedCurtailment {
    /** One side goes first, and the position between the two must fit an int. */
    private static final long MAX_STEP_WATTS = (long) Integer.MAX_VALUE - InputBounds.MAX_FLEXIBLE_WATTS;

    /** Ranking this many orders costs as much as curtailing one fill. */
    private static final int RANKED_ORDERS_PER_UNIT = 8;

    private final Book book;
    private final Curtailer curtailer;
    private final CurtailmentLimits limits;
    private final ScheduleUpdater scheduleUpdater;
    private final Schedule schedule;
    private final RankedOrders holders;
    private final List<PeriodCurtailment> cuts = new ArrayList<>();
    private final BitSet crossedSlots = new BitSet();
    private final BitSet emptiedRows = new BitSet();

    /** By row of relying fills, the forced power in the opposite row. */
    private final long[] forcedWatts;

    /** By row of relying fills, the power that any of them must lose for the limit of the whole slot. */
    private final long[] excessWatts;

    /** @param remainderWatts the power of the remainders by row */
    CrossedCurtailment(
            Book book,
            ScheduleUpdater scheduleUpdater,
            Curtailer curtailer,
            CurtailmentLimits limits,
            long[] remainderWatts) {
        this.book = book;
        this.scheduleUpdater = scheduleUpdater;
        this.curtailer = curtailer;
        this.limits = limits;
        schedule = book.scratch.schedule;
        holders = book.scratch.rankedOrders;
        forcedWatts = new long[remainderWatts.length];
        excessWatts = new long[remainderWatts.length];
        for (int row = book.horizon.getFirstTradingRow(); row < remainderWatts.length; row++) {
            if (!crossedSlots.get(Horizon.toSlot(row))) {
                planRow(row, remainderWatts[row]);
            }
        }
    }

    private void planRow(int row, long remainderWatts) {
        int oppositeRow = Horizon.toOppositeRow(row);
        long reliefWatts = book.positions.getReliefWatts(row);
        long oppositeReliefWatts = book.positions.getReliefWatts(oppositeRow);
        if (reliefWatts == 0 || oppositeReliefWatts == 0) {
            return;
        }
        emptiedRows.set(row, limits.mustEmpty(row));
        long watts = emptiedRows.get(row) ? reliefWatts : remainderWatts;
        long limitWatts = emptiedRows.get(row)
                ? Math.max(0, limits.getLimitWatts(oppositeRow))
                : Math.min(book.allowanceState.getCapacity().getWatts(oppositeRow), limits.getLimitWatts(oppositeRow));
        long slotWatts = book.positions.getWatts(oppositeRow) + watts - limitWatts;
        long periodWatts =
                limits.getPeriodExcessWatts(oppositeRow, book.horizon.getTradingSecond(), Long.MAX_VALUE, watts);
        if (watts > 0 && Math.max(slotWatts, periodWatts) > 0) {
            crossedSlots.set(Horizon.toSlot(row));
            forcedWatts[oppositeRow] = Math.min(watts, MAX_STEP_WATTS);
            // Any more is the row's own excess, of which a lower level may take more than can be crossed.
            excessWatts[oppositeRow] = Math.min(slotWatts, forcedWatts[oppositeRow]);
        }
    }

    boolean isEmpty() {
        return crossedSlots.isEmpty();
    }

    /** Curtails about {@code maxUnits} of the budget on each side, or all that there is. Returns the whole-slot cuts in their order. */
    List<PeriodCurtailment> curtail(long maxUnits) {
        holders.selectByLevel(
                book,
                order -> book.orders.isLive(order)
                        && hasFill(order, fill -> crossedSlots.get(Horizon.toSlot(curtailer.getRow(order, fill)))));
        book.scratch.curtailmentBudget.consume(book.orders.getRowCount() / RANKED_ORDERS_PER_UNIT);
        long[] cutWatts = curtailFills(selectRelyingFills(maxUnits), true, maxUnits);
        curtailFills(cutWatts, false, Long.MAX_VALUE);
        return cuts;
    }

    /** Selects the lowest fills that cover the excess. It curtails the part-slot ones at once, and returns the others' power by row. */
    private long[] selectRelyingFills(long maxUnits) {
        long[] watts = new long[excessWatts.length];
        long units = 0;
        for (int index = holders.size() - 1; index >= 0 && units < maxUnits; index--) {
            int order = holders.get(index);
            boolean isCut =
                    hasFill(order, fill -> !schedule.givesRelief(fill) && computeExcessWatts(order, fill, watts) > 0);
            if (isCut) {
                curtailer.curtailOrder(order, fill -> curtailPartSlotFill(order, fill, watts));
                book.readSchedule(order);
            }
            for (int fill = 0; fill < schedule.size(); fill++) {
                int row = curtailer.getRow(order, fill);
                if (schedule.givesRelief(fill)) {
                    long cutWatts = IntegerMath.clamp(
                            computeExcessWatts(order, fill, watts),
                            0,
                            Math.min(schedule.getWatts(fill), forcedWatts[row] - watts[row]));
                    watts[row] += cutWatts;
                    excessWatts[row] -= cutWatts;
                    isCut |= cutWatts > 0;
                }
            }
            units += isCut ? Curtailer.countUnits(schedule) : 0;
        }
        return watts;
    }

    /** Returns the excess over any limit in the fill's period, once the forced fills and the {@code selectedWatts} of each row have gone. */
    private long computeExcessWatts(int order, int fill, long[] selectedWatts) {
        int row = curtailer.getRow(order, fill);
        long addedWatts = forcedWatts[row] - selectedWatts[row];
        long startSecond = Math.max(schedule.getStart(fill), book.horizon.getTradingSecond());
        return addedWatts == 0
                ? 0
                : Math.max(
                        computeSlotExcessWatts(row, fill),
                        limits.getPeriodExcessWatts(row, startSecond, schedule.getEnd(fill), addedWatts));
    }

    /** Only the highest of an order's part-slot fills counts in the position. */
    private long computeSlotExcessWatts(int row, int fill) {
        long higherWatts = schedule.givesRelief(fill)
                ? 0
                : scheduleUpdater.getPartSlotWatts(Horizon.toSlot(row)) - schedule.getWatts(fill);
        return Math.max(0, excessWatts[row] - higherWatts);
    }

    private int curtailPartSlotFill(int order, int fill, long[] selectedWatts) {
        long watts = schedule.givesRelief(fill) ? 0 : computeExcessWatts(order, fill, selectedWatts);
        if (watts <= 0) {
            return 0;
        }
        int row = curtailer.getRow(order, fill);
        int oldPeakWatts = scheduleUpdater.getPartSlotWatts(Horizon.toSlot(row));
        int cutWatts = new PeriodCurtailment(book, scheduleUpdater, order, fill)
                .curtail(limits, watts, computeSlotExcessWatts(row, fill), forcedWatts[row] - selectedWatts[row]);
        excessWatts[row] -= oldPeakWatts - scheduleUpdater.getPartSlotWatts(Horizon.toSlot(row));
        return cutWatts;
    }

    /** Curtails whole-slot fills up to the power that {@code oppositeWatts} has in their opposite row, and returns the cuts by row. */
    private long[] curtailFills(long[] oppositeWatts, boolean forcedOnly, long maxUnits) {
        long[] cutWatts = new long[oppositeWatts.length];
        long units = 0;
        for (int index = holders.size() - 1; index >= 0 && units < maxUnits; index--) {
            int order = holders.get(index);
            IntPredicate isCut = fill -> {
                int row = curtailer.getRow(order, fill);
                return schedule.givesRelief(fill)
                        && cutWatts[row] < oppositeWatts[Horizon.toOppositeRow(row)]
                        && (!forcedOnly || emptiedRows.get(row) || curtailer.isRemainder(order, fill));
            };
            if (hasFill(order, isCut)) {
                units += Curtailer.countUnits(schedule);
                curtailer.curtailCrossed(
                        order,
                        fill -> {
                            int row = curtailer.getRow(order, fill);
                            long watts = isCut.test(fill)
                                    ? Math.min(
                                            schedule.getWatts(fill),
                                            oppositeWatts[Horizon.toOppositeRow(row)] - cutWatts[row])
                                    : 0;
                            cutWatts[row] += watts;
                            return watts;
                        },
                        cuts::add);
            }
        }
        return cutWatts;
    }

    private boolean hasFill(int order, IntPredicate filter) {
        book.readSchedule(order);
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (filter.test(fill)) {
                return true;
            }
        }
        return false;
    }
}
