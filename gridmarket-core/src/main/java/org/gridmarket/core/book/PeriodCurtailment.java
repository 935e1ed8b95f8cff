package org.gridmarket.core.book;

import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.PartSlotLimit;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.time.Horizon;

/**
 * Curtails a fill for limits that cover only part of it. A fill has one power, so it loses that power for its whole length, and the same
 * event fills the other periods again at the price that it had paid. That needs no headroom, and the order loses only what the limits cover.
 */
final class PeriodCurtailment {
    private final Book book;
    private final OrderTable orders;
    private final Schedule schedule;
    private final ScheduleUpdater scheduleUpdater;
    private final int order;
    private final int fill;
    private final int slot;
    private final int row;
    private final long startSecond;
    private final long endSecond;
    private final long paidAmount;
    private final int paidWh;
    private int crossedWatts;

    /** @param fill an index of the open transaction's schedule */
    PeriodCurtailment(Book book, ScheduleUpdater scheduleUpdater, int order, int fill) {
        this.book = book;
        this.scheduleUpdater = scheduleUpdater;
        this.order = order;
        this.fill = fill;
        orders = book.orders;
        schedule = book.scratch.schedule;
        startSecond = schedule.getStart(fill);
        endSecond = schedule.getEnd(fill);
        slot = book.horizon.getSlot(startSecond);
        row = Horizon.toRow(slot, orders.getDirection(order));
        paidAmount = schedule.getAmount(fill);
        paidWh = schedule.getEnergyWh(fill);
    }

    /**
     * Lowers the fill by {@code periodWatts} in the periods whose limits it exceeds, and by {@code slotWatts} elsewhere, as far as the
     * opposite headroom allows.
     *
     * @param addedWatts the flow that opposite cuts are about to add
     * @return the power that the fill has lost in the periods
     */
    int curtail(CurtailmentLimits limits, long periodWatts, long slotWatts, long addedWatts) {
        if (periodWatts <= slotWatts) {
            return scheduleUpdater.reduce(order, fill, periodWatts, FillKind.CURTAILMENT);
        }
        List<PartSlotLimit> periods = limits.listExceededPeriods(row, slotWatts, addedWatts);
        int heldWatts = schedule.getWatts(fill);
        long outsideWatts = roundToMinimum(heldWatts - slotWatts);
        if (outsideWatts == 0 || !canFill() || !hasTimeOutside(periods)) {
            return scheduleUpdater.reduce(order, fill, periodWatts, FillKind.CURTAILMENT);
        }
        int cutWatts;
        long remainingWatts;
        if (schedule.givesRelief(fill)) {
            // What goes on top of the rest must reach the minimum power by itself.
            long watts = Math.max(periodWatts, slotWatts + orders.getMinWatts(order));
            cutWatts = scheduleUpdater.reduce(order, fill, watts, FillKind.CURTAILMENT);
            remainingWatts = (long) heldWatts - cutWatts;
            fillPeriods(periods, 0, roundToMinimum(outsideWatts - remainingWatts));
        } else {
            // No fill lies on top of a part-slot one, so all of it is replaced.
            scheduleUpdater.reduce(order, fill, heldWatts, FillKind.CURTAILMENT);
            remainingWatts = roundToMinimum(heldWatts - periodWatts);
            cutWatts = heldWatts - (int) remainingWatts;
            fillPeriods(periods, remainingWatts, outsideWatts);
        }
        return cutWatts;
    }

    /** Lowers the whole-slot fill against an opposite one. */
    void curtailCrossed(int watts) {
        scheduleUpdater.curtailCrossed(order, fill, watts);
        crossedWatts = watts;
    }

    /**
     * Fills the crossed power again outside the periods that have no room for it, in an event of its own. Part-slot fills offset nothing, so
     * this takes headroom, and must follow all cuts.
     */
    void refillCrossed() {
        int watts = (int) roundToMinimum(Math.min(crossedWatts, book.availability.getFreeWatts(row)));
        List<PartSlotLimit> periods = book.partSlotLimits.getLimits(row).stream()
                .filter(limit -> limit.capacityWatts() < book.positions.getFloor(row) + watts)
                .toList();
        if (watts > 0 && periods.stream().anyMatch(limit -> limit.overlaps(startSecond, endSecond)) && canFill()) {
            scheduleUpdater.begin(order);
            book.scratch.curtailmentBudget.consume(Curtailer.countUnits(schedule));
            fillPeriods(periods, 0, watts);
            scheduleUpdater.commitAndEmitChanges(order, EventType.FILLED);
        }
    }

    private long roundToMinimum(long watts) {
        return watts < orders.getMinWatts(order) ? 0 : watts;
    }

    /** An order that is giving fills back may no longer accept this one. */
    private boolean canFill() {
        return paidWh > 0
                && !book.allowanceState.isHeld()
                && !orders.isCancelled(order)
                && !orders.isReleasePending(order)
                && !book.devices.isSuspended(orders.getDevice(order))
                && !book.ratingChanges.pendingSides.get(book.ratingChanges.toKey(order));
    }

    private boolean hasTimeOutside(List<PartSlotLimit> periods) {
        long second = startSecond;
        for (PartSlotLimit period : periods) {
            second = period.startSecond() <= second ? Math.max(second, period.endSecond()) : second;
        }
        return second < endSecond;
    }

    private void fillPeriods(List<PartSlotLimit> periods, long insideWatts, long outsideWatts) {
        long second = startSecond;
        for (PartSlotLimit period : periods) {
            long periodStart = IntegerMath.clamp(period.startSecond(), second, endSecond);
            long periodEnd = IntegerMath.clamp(period.endSecond(), periodStart, endSecond);
            fillInterval(second, periodStart, (int) outsideWatts);
            fillInterval(periodStart, periodEnd, (int) insideWatts);
            second = periodEnd;
        }
        // No two fills end together.
        boolean hasReliefFill =
                schedule.getReliefWatts(startSecond) > 0 && endSecond == book.horizon.getEndSecond(slot);
        fillInterval(second, hasReliefFill ? endSecond - 1 : endSecond, (int) outsideWatts);
    }

    /** Adds {@code watts} to the gaps in {@code [start, end)}, and to the part-slot fills that lie inside it. */
    private void fillInterval(long start, long end, int watts) {
        for (long second = start; watts > 0 && second < end; ) {
            int next = schedule.findFirstEndingAfter(second);
            while (next < schedule.size() && (schedule.givesRelief(next) || schedule.getEnd(next) <= second)) {
                next++;
            }
            long nextStart = next < schedule.size() ? Math.min(end, schedule.getStart(next)) : end;
            long segmentEnd = nextStart > second ? nextStart : schedule.getEnd(next);
            if (nextStart >= second && segmentEnd <= end) {
                scheduleUpdater.refill(order, slot, second, (int) (segmentEnd - second), watts, paidAmount, paidWh);
            }
            second = segmentEnd;
        }
    }
}
