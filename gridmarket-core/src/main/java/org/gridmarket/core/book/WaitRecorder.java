package org.gridmarket.core.book;

import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.order.WaitColumns;
import org.gridmarket.core.order.WaitReason;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Records why each queued order gets no more power in the running slot, after each of its transactions and at each review. The time until
 * the next of those accrues under that reason. Only a wait for headroom is a <i>denial</i>, which can count as unserved and earn rank.
 */
final class WaitRecorder {
    /** All markets close a slot at once, so a review at most this long before that accrues the rest of the slot. */
    private static final int MAX_ADVANCE_ACCRUAL_SECONDS = 120;

    private final Book book;
    private final OrderTable orders;
    private final WaitColumns waits;

    /** The end of the last slot whose waits all queued orders have accrued. */
    private long accruedUntilSecond;

    WaitRecorder(Book book) {
        this.book = book;
        orders = book.orders;
        waits = orders.getWaits();
    }

    /** Must precede each change of the order. The scratch buffers must hold its schedule, with the delivered fills. */
    void accrueWait(int order) {
        accrueWait(order, Math.min(book.horizon.getTradingSecond(), book.horizon.getEndSecond(0)));
    }

    /** Must follow each change of a queued order. The scratch buffers must hold its schedule. */
    void restartWait(int order) {
        waits.setReason(order, WaitReason.UNRECORDED);
        if (isWaiting(order)) {
            recordReason(order);
            if (accruedUntilSecond >= book.horizon.getEndSecond(0)) {
                accrueRestOfSlot(order);
            }
        }
    }

    /** Renews the reasons, which the prices, the supply and other orders change too. */
    void reviewWaits() {
        Horizon horizon = book.horizon;
        if (horizon.getEndSecond(0) - horizon.getTradingSecond() <= MAX_ADVANCE_ACCRUAL_SECONDS) {
            accruedUntilSecond = horizon.getEndSecond(0);
        }
        for (int order = 0; orders.getQueuedCount() > 0 && order < orders.getRowCount(); order++) {
            if (isWaiting(order)) {
                orders.loadSchedule(order, book.scratch.schedule);
                accrueWait(order);
                restartWait(order);
            }
        }
    }

    /** Must precede the expiries at the end of the running slot. */
    void closeSlot() {
        if (accruedUntilSecond < book.horizon.getEndSecond(0)) {
            accruedUntilSecond = book.horizon.getEndSecond(0);
            book.prefetchOrdersAndSchedules();
            for (int order = 0; order < orders.getRowCount(); order++) {
                if (isWaiting(order)) {
                    orders.loadSchedule(order, book.scratch.schedule);
                    accrueRestOfSlot(order);
                }
            }
        }
    }

    /** Returns whether no whole second at its minimum power is short enough for the order's unfilled energy. */
    boolean hasUnfillableRemainder(int order) {
        return orders.getMinWatts(order) > Units.SECONDS_PER_HOUR
                && Units.computeMaxSeconds(orders.getUnfilledWh(order), orders.getMinWatts(order)) == 0;
    }

    /** Returns whether the order is queued in a part of the running slot that it has not accrued. */
    private boolean isWaiting(int order) {
        return orders.isQueued(order) && getWaitStart(order) < getWaitEnd(order);
    }

    private long getWaitStart(int order) {
        return Math.max(
                book.horizon.getStartSecond(0),
                Math.max(orders.getWaitingSince(order), orders.getEarliestStart(order)));
    }

    private long getWaitEnd(int order) {
        return Math.min(orders.getDeadline(order), book.horizon.getEndSecond(0));
    }

    private void recordReason(int order) {
        HomeBookings homeBookings = book.scratch.homeBookings;
        homeBookings.load(book, order);
        int maxWatts = homeBookings.getMaxWatts(0);
        int row = Horizon.toRow(0, orders.getDirection(order));
        WaitReason reason;
        if (maxWatts == 0 || orders.isBelowMinimum(order, maxWatts) || hasUnfillableRemainder(order)) {
            reason = WaitReason.TERMS;
        } else if (!book.allowanceState.isOpen(row)) {
            reason = WaitReason.NO_SUPPLY;
        } else if (orders.hasLimitPrice(order)
                && Math.max(book.availability.getCost(row), homeBookings.getCostFloor(0)) > orders.getMaxCost(order)) {
            reason = WaitReason.LIMIT_PRICE;
        } else if (lacksHeadroom(order, row, waits.isVoluntary(order) ? orders.getMinWatts(order) : maxWatts)
                || book.yieldsPartSlot(order, row)) {
            reason = WaitReason.NO_HEADROOM;
            waits.setBindingHeight(order, findBindingHeight(order, row));
        } else {
            reason = WaitReason.TERMS;
        }
        waits.setReason(order, reason);
        waits.setPower(order, maxWatts, (int) homeBookings.scaleToRating(book, order, WaitColumns.FULL_SHARE));
    }

    private boolean lacksHeadroom(int order, int row, int watts) {
        int level = orders.getLevel(order);
        return !book.availability.isOpenTo(row, level)
                || book.availability.getHeadroom(row, level) < watts
                || book.partSlotLimits.computeHeadroom(order, row, getWaitStart(order), getWaitEnd(order))
                        < Math.max(1, watts);
    }

    private long getPartSlotCapacityWatts(int order, int row) {
        return book.partSlotLimits.getCapacityWatts(row, getWaitStart(order), getWaitEnd(order));
    }

    /** The feeder's own outage takes precedence over an overloaded ancestor, whose allowance can be below 0. The supply is one above the root. */
    private int findBindingHeight(int order, int row) {
        int depth = book.maker.getBindingDepth(row);
        int height =
                book.allowanceState.getDepth() - (depth == 0 && book.allowanceState.isSupplyLimited(row) ? -1 : depth);
        Capacity capacity = book.allowanceState.getCapacity();
        return height == 0
                        || getPartSlotCapacityWatts(order, row) <= Math.max(0, book.allowanceState.getTradingLimit(row))
                        || (capacity.getWatts(row) < 0 && capacity.isOutage(row))
                ? 0
                : height;
    }

    private void accrueRestOfSlot(int order) {
        accrueWait(order, book.horizon.getEndSecond(0));
        waits.setReason(order, WaitReason.UNRECORDED);
    }

    private void accrueWait(int order, long untilSecond) {
        long endSecond = Math.min(untilSecond, orders.getDeadline(order));
        long deniedWh =
                orders.isQueued(order) && getWaitStart(order) < endSecond ? accrueInterval(order, endSecond) : 0;
        orders.recordDenial(order, deniedWh, Math.max(untilSecond, orders.getWaitingSince(order)));
    }

    /** Counts the energy that the order has missed until {@code endSecond}, and returns the part that was denied. */
    private long accrueInterval(int order, long endSecond) {
        if (waits.getReason(order) == WaitReason.UNRECORDED) {
            recordReason(order);
        }
        WaitReason reason = waits.getReason(order);
        long missedWh = reason == WaitReason.TERMS ? 0 : computeMissedWh(order, endSecond);
        int unfilledWh = orders.getUnfilledWh(order);
        if (reason == WaitReason.NO_SUPPLY) {
            waits.setUnsuppliedWh(order, (int) Math.min(unfilledWh, waits.getUnsuppliedWh(order) + missedWh));
        } else if (reason == WaitReason.LIMIT_PRICE) {
            waits.setOverpricedWh(order, (int) Math.min(unfilledWh, waits.getOverpricedWh(order) + missedWh));
        } else if (missedWh > 0) {
            Direction direction = orders.getDirection(order);
            int row = Horizon.toRow(0, direction);
            // An ancestor signals that it binds only after it has seen the order's demand.
            if (waits.getBindingHeight(order) == 0 && lacksHeadroom(order, row, orders.getMinWatts(order))) {
                waits.setBindingHeight(order, findBindingHeight(order, row));
            }
            waits.setDenialHeight(order, waits.getBindingHeight(order));
            book.policy.recordDenial(direction, endSecond - getWaitStart(order));
            return missedWh;
        }
        return 0;
    }

    private long computeMissedWh(int order, long endSecond) {
        long startSecond = getWaitStart(order);
        long wattSeconds = waits.getMaxWatts(order) * (endSecond - startSecond);
        Schedule schedule = book.scratch.schedule;
        for (int fill = schedule.findFirstEndingAfter(startSecond);
                fill < schedule.size() && schedule.getStart(fill) < endSecond;
                fill++) {
            long seconds = Math.min(endSecond, schedule.getEnd(fill)) - Math.max(startSecond, schedule.getStart(fill));
            wattSeconds -= schedule.getWatts(fill) * Math.max(0, seconds);
        }
        if (wattSeconds <= 0) {
            return 0;
        }
        // Totals from the start of the slot are rounded, so that many short intervals give what one long interval
        // gives.
        long earlierWattSeconds =
                wattSeconds / (endSecond - startSecond) * (startSecond - book.horizon.getStartSecond(0));
        long share = waits.getRatingShare(order);
        long divisor = (long) WaitColumns.FULL_SHARE * Units.SECONDS_PER_HOUR;
        return (earlierWattSeconds + wattSeconds) * share / divisor - earlierWattSeconds * share / divisor;
    }

    void readOrWriteFields(Codec codec) {
        accruedUntilSecond = codec.readOrWriteField(accruedUntilSecond);
        if (codec.hasFieldsOf(4) && !codec.hasFieldsOf(5)) {
            // That format has one binding market for all orders of a direction.
            long[] depths = {codec.readOrWriteField(0L), codec.readOrWriteField(0L)};
            for (int order = 0; order < orders.getRowCount(); order++) {
                if (orders.getDeniedWh(order) > 0) {
                    waits.setDenialHeight(
                            order,
                            book.allowanceState.getDepth()
                                    - (int) depths[orders.getDirection(order).getIndex()]);
                }
            }
        }
    }
}
