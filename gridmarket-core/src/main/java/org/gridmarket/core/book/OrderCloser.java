package org.gridmarket.core.book;

import org.gridmarket.core.InputBounds;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** Ends orders, and counts the energy that each was denied. */
final class OrderCloser {

    private final Book book;
    private final ScheduleUpdater scheduleUpdater;
    private final OrderTable orders;
    private final Horizon horizon;

    /** No live order expires before this second. */
    private long nextExpirySecond = InputBounds.MAX_TIME_MILLIS / 1000;

    /** The end of the last slot whose denials all queued orders have. */
    private long accruedUntilSecond;

    OrderCloser(Book book, ScheduleUpdater scheduleUpdater) {
        this.book = book;
        this.scheduleUpdater = scheduleUpdater;
        orders = book.orders;
        horizon = book.horizon;
    }

    void scheduleExpiry(long second) {
        nextExpirySecond = Math.min(nextExpirySecond, second);
    }

    long getNextExpiryMillis() {
        return nextExpirySecond * 1000;
    }

    /**
     * Adds what the order could have taken in the current slot up to {@code untilSecond}, at the slot's price, to its
     * denied energy. Only denied energy can count as unserved, so an infeasible or underpriced request earns no rank.
     */
    void accrueDenial(int order, long untilSecond) {
        int row = Horizon.toRow(0, orders.getDirection(order));
        long start = Math.max(
                horizon.getStartSecond(0), Math.max(orders.getWaitingSince(order), orders.getEarliestStart(order)));
        long end = Math.min(untilSecond, Math.min(orders.getDeadline(order), horizon.getEndSecond(0)));
        long deniedWh = 0;
        if (orders.isQueued(order) && start < end && book.allowanceState.isOpen(row)) {
            HomeBookings homeBookings = book.scratch.homeBookings;
            homeBookings.load(book, order);
            orders.loadSchedule(order, book.scratch.schedule);
            int watts = homeBookings.getMaxWatts(0) - book.scratch.schedule.getPeakWatts(start, end);
            if (watts > 0
                    && !orders.isBelowMinimum(order, homeBookings.getMaxWatts(0))
                    && (!orders.hasLimitPrice(order)
                            || Math.max(book.availability.getCost(row), homeBookings.getCostFloor(0))
                                    <= orders.getMaxCost(order))) {
                deniedWh = homeBookings.scaleToRating(book, order, Units.computeEnergyWh(watts, end - start));
                book.causes.recordDenial(row);
                book.policy.recordDenial(orders.getDirection(order), end - start);
            }
        }
        orders.recordDenial(order, deniedWh, Math.max(untilSecond, orders.getWaitingSince(order)));
    }

    /** Accrues the denials up to the end of the current slot, once. Later commands in the slot accrue their own. */
    void accrueDenialsOfSlot() {
        if (accruedUntilSecond < horizon.getEndSecond(0)) {
            accruedUntilSecond = horizon.getEndSecond(0);
            book.prefetchOrdersAndSchedules();
            for (int order = 0; order < orders.getRowCount(); order++) {
                accrueDenialAhead(order);
            }
        }
    }

    private void accrueDenialAhead(int order) {
        if (orders.getWaitingSince(order) < accruedUntilSecond && orders.isQueued(order)) {
            accrueDenial(order, accruedUntilSecond);
        }
    }

    /**
     * Ends the orders whose deadline is at or before {@code second}, and frees the memory of those that ended earlier. Beyond
     * the shard's budget, an unfilled order stays live until a later tick, with an empty window.
     */
    void expireOrders(long second) {
        if (orders.isMostlyFree()) {
            book.excludeFromCache(OrderTable.NONE);
            orders.trimCapacity();
        }
        if (second < nextExpirySecond) {
            return;
        }
        nextExpirySecond = InputBounds.MAX_TIME_MILLIS / 1000;
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (!orders.isLive(order)) {
                continue;
            }
            if (orders.getDeadline(order) > second
                    || (book.scratch.expiryBudget.isExhausted() && orders.getUnfilledWh(order) > 0)) {
                scheduleExpiry(orders.getDeadline(order));
            } else if (canEnd(order)) {
                expire(order);
            }
        }
    }

    private boolean canEnd(int order) {
        return !orders.isReleasePending(order) && !book.reliefReservations.mayOwePremium(order);
    }

    private void expire(int order) {
        accrueDenial(order, orders.getDeadline(order));
        scheduleUpdater.begin(order);
        scheduleUpdater.commit(order);
        if (orders.getUnfilledWh(order) > 0) {
            book.scratch.event.setCause(book.causes.describeExpiry(order));
            scheduleUpdater.emit(order, EventType.EXPIRED, null);
            book.scratch.expiryBudget.consume(1);
        }
        remove(order);
    }

    /** Ends the order if it is cancelled and holds no more fills; otherwise makes sure that it will expire. */
    void closeIfReleased(int order) {
        if (orders.isCancelled(order) && canEnd(order)) {
            remove(order);
        } else {
            accrueDenialAhead(order);
            scheduleExpiry(orders.getDeadline(order));
            book.scratch.expiryBudget.consume(-1);
        }
    }

    private void remove(int order) {
        book.policy.recordFinishedOrder(order);
        book.excludeFromCache(order);
        if (orders.getUnsettledUntil(order) > horizon.getStartSecond(0)) {
            book.unsettledIds.add(orders.getDevice(order), orders.getId(order), orders.getUnsettledUntil(order));
        }
        orders.remove(order);
    }

    void readOrWriteFields(Codec codec) {
        nextExpirySecond = codec.readOrWriteField(nextExpirySecond);
        accruedUntilSecond = codec.readOrWriteField(accruedUntilSecond);
        book.causes.readOrWriteFields(codec);
    }
}
