package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.gridmarket.core.order.Schedule;

/** The power that a set of orders of one device and side holds and waits for. Slots are those of the horizon at its last clearing. */
final class DeviceLoad {
    /** With more steps in a slot, each order counts at its peak for the whole slot, which bounds the cost of a query. */
    private static final int MAX_STEP_COUNT = 256;

    /** By slot, the power of the fills that give relief. */
    private final long[] reliefWatts;

    /** By slot, the sum of each order's highest other fill. */
    private final long[] partSlotWatts;

    /** By slot, pairs of a second and the change in the total power of those other fills, in order. It is stale while the slot has none. */
    private final LongArrayList[] stepsBySlot;

    private long queuedWattSeconds;

    DeviceLoad(int slotCount) {
        reliefWatts = new long[slotCount];
        partSlotWatts = new long[slotCount];
        stepsBySlot = new LongArrayList[slotCount];
    }

    void clear(int slotCount) {
        Arrays.fill(reliefWatts, 0, slotCount, 0);
        Arrays.fill(partSlotWatts, 0, slotCount, 0);

        queuedWattSeconds = 0;
    }

    /** Adds the order, whose fills are in {@code schedule}, if {@code sign} is 1, and removes it if {@code sign} is -1. */
    void addOrder(Book book, int order, Schedule schedule, int sign) {
        int peakSlot = -1;
        int peakWatts = 0;
        for (int fill = 0; fill < schedule.size(); fill++) {
            int slot = book.horizon.getSlot(schedule.getStart(fill));
            long watts = (long) sign * schedule.getWatts(fill);
            if (slot >= 0 && schedule.givesRelief(fill)) {
                reliefWatts[slot] += watts;
            } else if (slot >= 0) {
                if (sign > 0 && partSlotWatts[slot] == 0) {
                    clearSteps(slot);
                }
                int oldPeakWatts = slot == peakSlot ? peakWatts : 0;
                peakSlot = slot;
                peakWatts = Math.max(oldPeakWatts, schedule.getWatts(fill));
                partSlotWatts[slot] += (long) sign * (peakWatts - oldPeakWatts);
                addStep(slot, schedule.getStart(fill), watts);
                addStep(slot, schedule.getEnd(fill), -watts);
            }
        }
        queuedWattSeconds += sign * computeQueuedWattSeconds(book, order);
    }

    /** Returns the order's power times the part of the current slot in its window, or 0 if it is not queued. */
    static long computeQueuedWattSeconds(Book book, int order) {
        return book.orders.isQueued(order) ? book.orders.getUsableWatts(order) * book.getCoveredSeconds(order, 0) : 0;
    }

    long getQueuedWattSeconds() {
        return queuedWattSeconds;
    }

    private void clearSteps(int slot) {
        if (stepsBySlot[slot] == null) {
            stepsBySlot[slot] = new LongArrayList();
        }
        stepsBySlot[slot].clear();
    }

    private void addStep(int slot, long second, long watts) {
        LongArrayList steps = stepsBySlot[slot];
        int index = 2 * countStepsBefore(steps, second);
        if (index == steps.size() || steps.getLong(index) != second) {
            steps.add(index, second);
            steps.add(index + 1, watts);
        } else if (steps.getLong(index + 1) == -watts) {
            steps.removeElements(index, index + 2);
        } else {
            steps.set(index + 1, steps.getLong(index + 1) + watts);
        }
    }

    private static int countStepsBefore(LongArrayList steps, long second) {
        int low = 0;
        for (int high = steps.size() / 2; low < high; ) {
            int middle = (low + high) >>> 1;
            if (steps.getLong(2 * middle) < second) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the highest total power in the part of {@code slot} that lies in {@code [startSecond, endSecond)}. */
    long computePeakWatts(int slot, long startSecond, long endSecond) {
        LongArrayList steps = stepsBySlot[slot];
        if (partSlotWatts[slot] == 0 || steps.size() > 2 * MAX_STEP_COUNT) {
            return reliefWatts[slot] + partSlotWatts[slot];
        }
        long watts = 0;
        long peakWatts = 0;
        for (int index = 0; index < steps.size() && steps.getLong(index) < endSecond; index += 2) {
            watts += steps.getLong(index + 1);
            peakWatts = steps.getLong(index) <= startSecond ? watts : Math.max(peakWatts, watts);
        }
        return reliefWatts[slot] + peakWatts;
    }
}
