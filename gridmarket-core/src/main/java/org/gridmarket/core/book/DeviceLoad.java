package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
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

    /** By slot and second, the change in the total power of those other fills. */
    private final Int2ObjectMap<Long2LongAVLTreeMap> stepsBySlot = new Int2ObjectOpenHashMap<>(0);

    private long queuedWattSeconds;

    DeviceLoad(int slotCount) {
        reliefWatts = new long[slotCount];
        partSlotWatts = new long[slotCount];
    }

    void clear(int slotCount) {
        Arrays.fill(reliefWatts, 0, slotCount, 0);
        Arrays.fill(partSlotWatts, 0, slotCount, 0);
        stepsBySlot.clear();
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

    private void addStep(int slot, long second, long watts) {
        Long2LongAVLTreeMap steps = stepsBySlot.computeIfAbsent(slot, unused -> new Long2LongAVLTreeMap());
        if (steps.addTo(second, watts) == -watts) {
            steps.remove(second);
        }
    }

    /** Returns the highest total power in the part of {@code slot} that lies in {@code [startSecond, endSecond)}. */
    long computePeakWatts(int slot, long startSecond, long endSecond) {
        if (partSlotWatts[slot] == 0 || stepsBySlot.get(slot).size() > MAX_STEP_COUNT) {
            return reliefWatts[slot] + partSlotWatts[slot];
        }
        long watts = 0;
        long peakWatts = 0;
        for (Long2LongMap.Entry step : stepsBySlot.get(slot).headMap(endSecond).long2LongEntrySet()) {
            watts += step.getLongValue();
            peakWatts = step.getLongKey() <= startSecond ? watts : Math.max(peakWatts, watts);
        }
        return reliefWatts[slot] + peakWatts;
    }
}
