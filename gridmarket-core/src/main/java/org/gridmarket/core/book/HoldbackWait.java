package org.gridmarket.core.book;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Computes the energy that an order leaves queued for held-back headroom, or for a grant of what its ancestors have unsold, instead of
 * booking a dearer slot. That headroom must cover the feeder's whole queue. So must the headroom of the dearer slots, because a new order
 * may take the former. The scratch buffers must hold the order's schedule and home bookings.
 */
final class HoldbackWait {
    /** The real time after its command in which a feeder's only queued order counts on grants in the dearer slots too. */
    private static final int GRANT_TIMEOUT_MILLIS = 4000;

    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;
    private final MinimumPowerRoom room;

    private long grantDeadlineMillis;

    /** Whether an order has waited only because of that time, and so must be served at its end. */
    private boolean awaitsGrant;

    HoldbackWait(Book book, MinimumPowerRoom room) {
        this.book = book;
        this.room = room;
        orders = book.orders;
        horizon = book.horizon;
    }

    /** Returns whether no slot of the order's window is expected to be short, or has a limit that binds above the feeder. */
    boolean isWindowIdle(int order) {
        int endSlot = book.getEndSlot(order);
        for (int slot = book.getFirstSlot(order); slot < endSlot; slot++) {
            int row = Horizon.toRow(slot, orders.getDirection(order));
            if (book.policy.isPredictedShort(row) || book.allowanceState.isAncestorBinding(row)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Returns the energy that {@code order} does not book at {@code cost} or more. Its window must be {@linkplain #isWindowIdle idle}.
     *
     * @param oldQueuedWh the order's own part of the feeder's queue
     */
    long computeWaitingWh(int order, int cost, long oldQueuedWh) {
        long queuedWh = book.queueChanges[orders.getDirection(order).getIndex()].getQueuedWh();
        long otherQueuedWh = Math.max(0, queuedWh - oldQueuedWh);
        long heldWh = computeHeldWh(order, cost, otherQueuedWh);
        if (heldWh <= 0) {
            return 0;
        }
        long waitingWh = IntegerMath.clamp(computeFallbackWh(order, cost, otherQueuedWh, false), 0, heldWh);
        if (waitingWh == heldWh
                || !isOnlyQueuedOrder(order)
                || horizon.getClock().getRealMillis() >= grantDeadlineMillis) {
            return waitingWh;
        }
        long grantedWh = IntegerMath.clamp(computeFallbackWh(order, cost, 0, true), waitingWh, heldWh);
        awaitsGrant |= grantedWh > waitingWh;
        return grantedWh;
    }

    private boolean isOnlyQueuedOrder(int order) {
        return orders.getQueuedCount() == (orders.isQueued(order) ? 1 : 0);
    }

    /** Must precede the fills of a placement or an amendment. */
    void beginCommand(int order) {
        if (isOnlyQueuedOrder(order)) {
            grantDeadlineMillis = horizon.getClock().getRealMillis() + GRANT_TIMEOUT_MILLIS;
        }
    }

    boolean isAwaitingGrant() {
        return awaitsGrant;
    }

    /** Lets an order whose grants have not come book its own allowance. */
    void expireGrantWait() {
        if (awaitsGrant
                && (orders.getQueuedCount() == 0 || horizon.getClock().getRealMillis() >= grantDeadlineMillis)) {
            awaitsGrant = false;
            book.availability.markImproved(0, horizon.getSlotCount(), ScanPriority.PROMPT);
        }
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(5)) {
            grantDeadlineMillis = codec.readOrWriteField(grantDeadlineMillis);
            awaitsGrant = codec.readOrWriteField(awaitsGrant);
        }
    }

    /** Returns the energy that the order can get below {@code cost} only after a grant, or when the holdback has ended. */
    private long computeHeldWh(int order, int cost, long otherQueuedWh) {
        long energyWh = 0;
        long totalWh = 0;
        int endSlot = book.getEndSlot(order);
        for (int slot = book.getFirstSlot(order); slot < endSlot; slot++) {
            int row = Horizon.toRow(slot, orders.getDirection(order));
            // The present headroom of a returned slot covers all of its energy below that cost.
            if (book.availability.getCost(row) >= cost || book.scratch.slotQueue.holdsReturnedSlot(slot)) {
                continue;
            }
            int bookedWatts = getBookedWatts(slot);
            int unusedWatts = book.scratch.homeBookings.getMaxWatts(slot) - bookedWatts;
            if (unusedWatts > 0
                    && book.allowanceState.isOpen(row)
                    && book.scratch.homeBookings.getCostFloor(slot) < cost) {
                long freeWatts = getReachableWatts(row);
                long watts = Math.min(unusedWatts, freeWatts);
                long bookableWatts = room.isHeldBack(slot)
                        ? computeBookableWatts(order, row)
                        : Math.min(unusedWatts, book.availability.getFreeWatts(row));
                if (watts > bookableWatts && !orders.isBelowMinimum(order, bookedWatts + watts)) {
                    long bookableWh = computeEnergyWh(order, slot, bookedWatts + bookableWatts);
                    energyWh += computeEnergyWh(order, slot, bookedWatts + watts) - bookableWh;
                    totalWh += computeEnergyWh(order, slot, bookedWatts + freeWatts) - bookableWh;
                }
            }
        }
        return Math.min(energyWh, totalWh - otherQueuedWh);
    }

    /** Returns the energy that the order can still book after the next review, at {@code cost} or more. */
    private long computeFallbackWh(int order, int cost, long otherQueuedWh, boolean countsGrants) {
        long energyWh = 0;
        long totalWh = 0;
        for (int slot = book.getFirstSlot(order); slot < book.getEndSlot(order); slot++) {
            int row = Horizon.toRow(slot, orders.getDirection(order));
            int rowCost = book.availability.getCost(row);
            if (!horizon.isRanked(slot)
                    && rowCost >= cost
                    && rowCost <= orders.getMaxCost(order)
                    && book.allowanceState.isOpen(row)) {
                long freeWatts = countsGrants ? getReachableWatts(row) : book.availability.getFreeWatts(row);
                long watts = freeWatts > book.availability.getFreeWatts(row)
                        ? IntegerMath.clamp(
                                book.scratch.homeBookings.getMaxWatts(slot) - getBookedWatts(slot),
                                0,
                                Math.max(0, freeWatts))
                        : computeBookableWatts(order, row);
                energyWh += computeEnergyWh(order, slot, watts);
                totalWh += watts == 0 ? 0 : computeEnergyWh(order, slot, freeWatts);
            }
        }
        return Math.min(energyWh, totalWh - otherQueuedWh);
    }

    private long getReachableWatts(int row) {
        return Math.max(book.availability.getFreeWatts(row), book.availability.getReachableWatts(row));
    }

    /** Returns the power that the order can add in {@code row} now. */
    long computeBookableWatts(int order, int row) {
        int slot = Horizon.toSlot(row);
        int bookedWatts = getBookedWatts(slot);
        int unusedWatts = Math.max(0, book.scratch.homeBookings.getMaxWatts(slot) - bookedWatts);
        long headroom = book.availability.isOpenTo(row, orders.getLevel(order))
                ? Math.max(0, book.availability.getHeadroom(row, orders.getLevel(order)))
                : 0;
        return orders.isBelowMinimum(order, bookedWatts + Math.min(unusedWatts, headroom))
                ? 0
                : room.limitByHoldback(order, row, bookedWatts, unusedWatts, headroom);
    }

    private int getBookedWatts(int slot) {
        return book.scratch.schedule.getPeakWatts(horizon.getStartSecond(slot), horizon.getEndSecond(slot));
    }

    private long computeEnergyWh(int order, int slot, long watts) {
        return Units.computeEnergyWh(watts, book.getCoveredSeconds(order, slot));
    }
}
