package org.gridmarket.core.book;

import java.util.function.IntPredicate;
import org.gridmarket.core.time.Horizon;

/** The slots that are open to an order, by cost. Most orders poll few, so nothing is sorted. It is scratch space. */
final class SlotQueue {
    private static final int RETURNED = 1 << 30;

    /** Each key is {@code cost << 32 | slot}, with {@link #RETURNED} if the slot has been polled before. */
    private final long[] keys = new long[Horizon.MAX_SLOT_COUNT];

    private int size;
    private long polledKey;

    void clear() {
        size = 0;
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
        return toSlot(cheapestKey);
    }

    /** Returns whether the last slot was polled for the first time, and has an alternative. */
    boolean canReturnPolledSlot() {
        return (polledKey & RETURNED) == 0 && size > 0;
    }

    void returnPolledSlot(int extraCost) {
        keys[size++] = (polledKey + ((long) extraCost << Integer.SIZE)) | RETURNED;
    }

    private static int toSlot(long key) {
        return (int) key & ~RETURNED;
    }

    void retainSlots(IntPredicate filter) {
        int keptCount = 0;
        for (int index = 0; index < size; index++) {
            if (filter.test(toSlot(keys[index]))) {
                keys[keptCount++] = keys[index];
            }
        }
        size = keptCount;
    }
}
