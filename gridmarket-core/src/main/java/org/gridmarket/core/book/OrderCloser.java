package org.gridmarket.core.book;

import org.gridmarket.core.InputBounds;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/** Ends orders. */
final class OrderCloser {

    private final Book book;
    private final ScheduleUpdater scheduleUpdater;
    private final OrderTable orders;
    private final Horizon horizon;

    /** No live order expires before this second. */
    private long nextExpirySecond = InputBounds.MAX_TIME_MILLIS / 1000;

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
        return !orders.isReleasePending(order)
                && !book.reliefReservations.mayOwePremium(order)
                && !book.rebates.hasClaim(order);
    }

    private void expire(int order) {
        scheduleUpdater.begin(order);
        scheduleUpdater.commit(order);
        if (book.waitRecorder.hasUnfillableRemainder(order)) {
            orders.clearWaitedEnergy(order);
        }
        book.policy.recordFinishedOrder(order);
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
            book.policy.recordFinishedOrder(order);
            remove(order);
        } else {
            scheduleExpiry(orders.getDeadline(order));
            book.scratch.expiryBudget.consume(-1);
        }
    }

    private void remove(int order) {
        book.excludeFromCache(order);
        if (orders.getUnsettledUntil(order) > horizon.getStartSecond(0)) {
            book.unsettledIds.add(orders.getDevice(order), orders.getId(order), orders.getUnsettledUntil(order));
        }
        book.forcedReleases.removeOrder(order);
        orders.remove(order);
    }

    void readOrWriteFields(Codec codec) {
        nextExpirySecond = codec.readOrWriteField(nextExpirySecond);
        book.waitRecorder.readOrWriteFields(codec);
    }
}
