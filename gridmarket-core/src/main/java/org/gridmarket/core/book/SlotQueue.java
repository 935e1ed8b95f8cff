package org.gridmarket.core.book;

import java.util.function.IntPredicate;
import org.gridmarket.core.time.Horizon;

/** The slots that are open to an order, by cost. Most orders poll few, so nothing is sorted. It is scratch space. */
final class SlotQueue {
    private static final int RETURNED = 1 << 30;

    /** Each key is {@code cost << 32 | slot}, with {@link #RETURNED} if the slot has been polled before. */
    private final long[] keys = new long[Horizon.MAX_SLOT_COUNT];

    // By slot. They are valid only for a key with RETURNED.
    private final int[] extraCosts = new int[Horizon.MAX_SLOT_COUNT];
    private final long[] reservedWh = new long[Horizon.MAX_SLOT_COUNT];

    private long totalReservedWh;
    private int size;
    private long polledKey;
    private boolean hasReturnedSlot;

    void clear() {
        size = 0;
        totalReservedWh = 0;
        hasReturnedSlot = false;
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }

    void add(int slot, int cost) {
        keys[size++] = ((long) cost << Integer.SIZE) | slot;
    }

    /** Removes and returns the cheapest slot, the earliest among equals. */
    int pollCheapest() {
        long cheapestKey = keys[--size];
        for (int index = 0; index < size; index++) {
            long key = keys[index];
            keys[index] = Math.max(key, cheapestKey);
            cheapestKey = Math.min(key, cheapestKey);
        }
        polledKey = cheapestKey;
        totalReservedWh -= getReservedWh(cheapestKey);
        return toSlot(cheapestKey);
    }

    int getPolledCost() {
        return (int) (polledKey >> Integer.SIZE);
    }

    /** Returns whether the last slot has been polled before. */
    boolean wasReturned() {
        return (polledKey & RETURNED) != 0;
    }

    /** Returns the reservation of the last slot, which no longer counts in {@link #getTotalReservedWh}. */
    long getPolledReservedWh() {
        return getReservedWh(polledKey);
    }

    private long getReservedWh(long key) {
        return (key & RETURNED) == 0 ? 0 : reservedWh[toSlot(key)];
    }

    long getTotalReservedWh() {
        return totalReservedWh;
    }

    /** Puts the last slot back at {@code extraCost} above its first cost, and reserves {@code energyWh} of the order for it. */
    void returnPolledSlot(int extraCost, long energyWh) {
        int slot = toSlot(polledKey);
        long addedCost = (long) extraCost - (wasReturned() ? extraCosts[slot] : 0);
        keys[size++] = (polledKey + (addedCost << Integer.SIZE)) | RETURNED;
        extraCosts[slot] = extraCost;
        reservedWh[slot] = energyWh;
        totalReservedWh += energyWh;
        hasReturnedSlot = true;
    }

    /** Returns whether any slot has been put back since {@link #clear}. */
    boolean hasReturnedSlot() {
        return hasReturnedSlot;
    }

    /** Returns whether {@code slot} has been put back, and not polled again. */
    boolean holdsReturnedSlot(int slot) {
        for (int index = 0; hasReturnedSlot && index < size; index++) {
            if ((int) keys[index] == (slot | RETURNED)) {
                return true;
            }
        }
        return false;
    }

    private static int toSlot(long key) {
        return (int) key & ~RETURNED;
    }

    /** Removes the slots that have no reservation and fail {@code filter}. */
    void retainSlots(IntPredicate filter) {
        int keptCount = 0;
        for (int index = 0; index < size; index++) {
            if (getReservedWh(keys[index]) > 0 || filter.test(toSlot(keys[index]))) {
                keys[keptCount++] = keys[index];
            }
        }
        size = keptCount;
    }
}
