package org.gridmarket.core.book;

import org.gridmarket.core.Units;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.time.Horizon;

/**
 * The intervals in which an order can take more power. A segment lies inside one slot and is either one of the order's
 * fills or a gap between them. It is scratch space.
 */
final class Segments {
    private static final int CAPACITY = 2 * Schedule.MAX_SIZE + Horizon.MAX_SLOT_COUNT;

    private final long[] startSeconds = new long[CAPACITY];
    private final int[] seconds = new int[CAPACITY];
    private final int[] slots = new int[CAPACITY];
    private final int[] heldWatts = new int[CAPACITY];

    /** {@code cost << 32 | segment} of the segments that have not been polled. */
    private final long[] keys = new long[CAPACITY];

    private int size;
    private int polledCount;

    void clear() {
        size = 0;
        polledCount = 0;
    }

    int size() {
        return size;
    }

    void add(int slot, long startSecond, long endSecond, int watts, int cost) {
        startSeconds[size] = startSecond;
        seconds[size] = (int) (endSecond - startSecond);
        slots[size] = slot;
        heldWatts[size] = watts;
        keys[size] = ((long) cost << 32) | size;
        size++;
    }

    /** Removes and returns the cheapest segment, the earliest among equals. Most orders poll few, so nothing is sorted. */
    int pollCheapest() {
        long cheapestKey = Long.MAX_VALUE;
        for (int index = 0; index < size + polledCount; index++) {
            cheapestKey = Math.min(cheapestKey, keys[index]);
        }
        int segment = (int) cheapestKey;
        keys[segment] = Long.MAX_VALUE;
        size--;
        polledCount++;
        return segment;
    }

    long getStart(int segment) {
        return startSeconds[segment];
    }

    int getSeconds(int segment) {
        return seconds[segment];
    }

    int getSlot(int segment) {
        return slots[segment];
    }

    int getHeldWatts(int segment) {
        return heldWatts[segment];
    }

    long getHeldWh(int segment) {
        return Units.computeEnergyWh(heldWatts[segment], seconds[segment]);
    }
}
