package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.time.Horizon;

/**
 * Keeps the power that one device's orders hold and request in a slot within its rating. More would make a limit seem to bind, and
 * start relief. It is scratch space.
 */
final class DeviceRequests {
    private final IntArrayList queuedOrders = new IntArrayList();
    /** By slot, the power that the device's orders have requested so far, without {@link #demotedWatts}. */
    private final long[] requestedWatts = new long[Horizon.MAX_SLOT_COUNT];
    /** By slot, the power of the requests that their orders cannot book now. */
    private final long[] demotedWatts = new long[Horizon.MAX_SLOT_COUNT];
    /** By slot, the highest power of the loaded order. */
    private final int[] heldWatts = new int[Horizon.MAX_SLOT_COUNT];

    private boolean hasSiblings;

    /** Starts the requests of {@code order} and its siblings. Returns the queued ones, in the order in which they use the rating. */
    IntList startDevice(Book book, int order) {
        OrderTable orders = book.orders;
        queuedOrders.clear();
        for (int part = order; part != OrderTable.NONE; part = orders.getNextSibling(part)) {
            if (orders.isQueued(part)) {
                queuedOrders.add(part);
            }
        }
        hasSiblings = orders.hasSiblings(order);
        if (hasSiblings && !queuedOrders.isEmpty()) {
            Arrays.fill(requestedWatts, 0, book.horizon.getSlotCount(), 0);
            Arrays.fill(demotedWatts, 0, book.horizon.getSlotCount(), 0);
            queuedOrders.sort((int left, int right) -> orders.getLevel(left) != orders.getLevel(right)
                    ? Integer.compare(orders.getLevel(left), orders.getLevel(right))
                    : Integer.compare(orders.getMaxCost(right), orders.getMaxCost(left)));
        }
        return queuedOrders;
    }

    /** Loads the order's schedule and home bookings into the scratch buffers. It must precede {@link #addRequest}. */
    void loadOrder(Book book, int order) {
        Schedule schedule = book.readSchedule(order);
        book.scratch.homeBookings.load(book, order);
        Arrays.fill(heldWatts, 0, book.getEndSlot(order), 0);
        int reliefWatts = 0;
        int previousSlot = -1;
        for (int fill = 0; fill < schedule.size(); fill++) {
            int slot = book.horizon.getSlot(schedule.getStart(fill));
            reliefWatts = slot == previousSlot ? reliefWatts : 0;
            heldWatts[slot] = Math.max(heldWatts[slot], reliefWatts + schedule.getWatts(fill));
            reliefWatts = schedule.givesRelief(fill) ? schedule.getWatts(fill) : reliefWatts;
            previousSlot = slot;
        }
    }

    int getHeldWatts(int slot) {
        return heldWatts[slot];
    }

    boolean hasFill(int slot) {
        return heldWatts[slot] > 0;
    }

    /** Returns the power that the loaded order can add in {@code slot} to its highest fill there. */
    long getUnusedWatts(Book book, int order, int slot) {
        int maxWatts = book.scratch.homeBookings.getMaxWatts(slot);
        return book.orders.isBelowMinimum(order, maxWatts) ? 0 : Math.max(0, maxWatts - heldWatts[slot]);
    }

    /**
     * Returns the end, at most {@code endSlot}, of the slots from {@code firstSlot} in which the loaded order has no fill, and its
     * siblings hold and request equal powers.
     */
    int findRunEnd(Book book, int firstSlot, int endSlot) {
        HomeBookings bookings = book.scratch.homeBookings;
        long freeWatts = hasSiblings ? bookings.getFreeRatingWatts(firstSlot) : 0;
        int slot = firstSlot;
        while (slot < endSlot
                && heldWatts[slot] == 0
                && (!hasSiblings
                        || (requestedWatts[slot] == requestedWatts[firstSlot]
                                && demotedWatts[slot] == demotedWatts[firstSlot]
                                && bookings.getFreeRatingWatts(slot) == freeWatts))) {
            slot++;
        }
        return slot;
    }

    /**
     * Returns the part of the loaded order's request of {@code watts} that the earlier requests of its siblings leave in each slot of a
     * {@linkplain #findRunEnd run}.
     *
     * @param isDemoted whether the order cannot book the slot now. Its request then limits only other such requests
     */
    long addRequest(Book book, int order, int slot, int endSlot, long watts, boolean isDemoted) {
        if (!hasSiblings) {
            return watts;
        }
        long earlierWatts = requestedWatts[slot] + (isDemoted ? demotedWatts[slot] : 0);
        long freeWatts = book.scratch.homeBookings.getFreeRatingWatts(slot) - heldWatts[slot] - earlierWatts;
        long addedWatts = earlierWatts == 0 ? watts : Math.min(watts, Math.max(0, freeWatts));
        if (addedWatts < watts && book.orders.isBelowMinimum(order, heldWatts[slot] + addedWatts)) {
            return 0;
        }
        long[] totalWatts = isDemoted ? demotedWatts : requestedWatts;
        Arrays.fill(totalWatts, slot, endSlot, totalWatts[slot] + addedWatts);
        return addedWatts;
    }
}
