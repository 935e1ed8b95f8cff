package org.gridmarket.core.book;

import org.gridmarket.core.Units;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.time.Horizon;
import org.jspecify.annotations.Nullable;

/**
 * Lowers a fill that would leave some headroom, but less than a minimum power, so that another order can start on the rest. An order
 * that can take all of the headroom, or that would fall below its own minimum, leaves no room.
 */
final class MinimumPowerRoom {
    interface NextMinimum {
        /** Returns the minimum power of the order that gets the last {@code remainingWatts} of {@code row}, or 0 if those suffice. */
        int findWatts(int row, long remainingWatts);
    }

    private final Book book;
    private final OrderTable orders;

    /** Null outside a pass over the queue. */
    private @Nullable NextMinimum nextMinimum;

    private boolean hasLeftRoom;

    /** Whether the order is at its command and has other slots. It then also leaves room after the gate, until the next pass. */
    private boolean hasAlternatives;

    MinimumPowerRoom(Book book) {
        this.book = book;
        orders = book.orders;
    }

    void setHasAlternatives(boolean newHasAlternatives) {
        hasAlternatives = newHasAlternatives;
    }

    /** Returns whether the order leaves room in {@code slot} for orders that have not arrived. */
    boolean isHeldBack(int slot) {
        return book.policy.hasHoldback() && (hasAlternatives || !book.horizon.hasReachedGate(slot));
    }

    void setNextMinimum(NextMinimum newNextMinimum) {
        nextMinimum = newNextMinimum;
    }

    /** Returns whether the order has left room that it may take if the next orders do not. */
    boolean finishOrder() {
        boolean result = hasLeftRoom;
        nextMinimum = null;
        hasLeftRoom = false;
        return result;
    }

    /** Returns the part of {@code unusedWatts} that the order adds to its {@code heldWatts} in {@code row}. */
    long limitWatts(int order, int row, int heldWatts, int unusedWatts, long headroom, int seconds) {
        long watts = limitByHoldback(order, row, heldWatts, unusedWatts, headroom);
        if (watts < Math.min(unusedWatts, headroom)) {
            hasLeftRoom |= book.horizon.hasReachedGate(Horizon.toSlot(row));
            book.availability.watchHeadroom(row);
        }
        if (nextMinimum == null || watts == 0) {
            return watts;
        }
        long neededWatts = Math.max(
                Units.computePowerWatts(orders.getUnfilledWh(order), seconds), orders.getMinWatts(order) - heldWatts);
        long takenWatts = Math.min(watts, neededWatts);
        int roomWatts = takenWatts == headroom ? 0 : nextMinimum.findWatts(row, headroom - takenWatts);
        long limitedWatts = leaveRoom(order, heldWatts, takenWatts, headroom, roomWatts);
        hasLeftRoom |= limitedWatts < takenWatts;
        return limitedWatts < takenWatts ? limitedWatts : watts;
    }

    /** Held-back headroom is for orders that have not arrived, whose minimum power the order's own stands for. */
    long limitByHoldback(int order, int row, int heldWatts, int unusedWatts, long headroom) {
        long watts = Math.min(unusedWatts, headroom);
        int minWatts = orders.getMinWatts(order);
        if (headroom - watts >= minWatts || !isHeldBack(Horizon.toSlot(row))) {
            return watts;
        }
        long reachableWatts = book.availability.getReachableWatts(row);
        return unusedWatts >= reachableWatts ? watts : leaveRoom(order, heldWatts, watts, reachableWatts, minWatts);
    }

    /** Returns whether all the headroom that {@code row} can get is the room that the order leaves beside its {@code heldWatts}. */
    boolean leavesAllHeadroom(int order, int row, int heldWatts, int unusedWatts) {
        if (heldWatts == 0 || orders.getMinWatts(order) == 0) {
            return false;
        }
        long reachableWatts = book.availability.getReachableWatts(row);
        return reachableWatts > 0 && limitByHoldback(order, row, heldWatts, unusedWatts, reachableWatts) == 0;
    }

    private long leaveRoom(int order, int heldWatts, long watts, long headroom, int roomWatts) {
        long limitedWatts = Math.min(watts, headroom - roomWatts);
        return limitedWatts < 0 || heldWatts + limitedWatts < Math.max(1, orders.getMinWatts(order))
                ? watts
                : limitedWatts;
    }
}
