package org.gridmarket.core.book;

import org.gridmarket.core.Units;
import org.gridmarket.core.order.Schedule;

/**
 * The intervals of one slot in which an order can take more power. A segment is either one of the order's
 * fills or a gap between them. It is scratch space.
 */
final class Segments {
    /** The most segments at which limits inside the slot still split a gap. */
    private static final int MAX_SPLIT_COUNT = 32;

    private static final int CAPACITY = 2 * Schedule.MAX_SIZE + 3 + MAX_SPLIT_COUNT;

    private final long[] startSeconds = new long[CAPACITY];
    private final int[] seconds = new int[CAPACITY];

    private final int[] heldWatts = new int[CAPACITY];

    private int slot;
    private int size;

    void reset(int newSlot) {
        slot = newSlot;
        size = 0;
    }

    int size() {
        return size;
    }

    boolean canSplit() {
        return size < MAX_SPLIT_COUNT;
    }

    void add(long startSecond, long endSecond, int watts) {
        startSeconds[size] = startSecond;
        seconds[size] = (int) (endSecond - startSecond);

        heldWatts[size] = watts;

        size++;
    }

    long getStart(int segment) {
        return startSeconds[segment];
    }

    int getSeconds(int segment) {
        return seconds[segment];
    }

    int getSlot() {
        return slot;
    }

    int getHeldWatts(int segment) {
        return heldWatts[segment];
    }

    long getHeldWh(int segment) {
        return Units.computeEnergyWh(heldWatts[segment], seconds[segment]);
    }
}
