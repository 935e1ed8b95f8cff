package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import org.gridmarket.core.order.Schedule;

/** The power that a set of orders of one device and side holds and waits for. Slots are those of the horizon at its last clearing. */
final class DeviceLoad {
    /** With more distinct intervals, each part-slot fill counts for its whole slot, which bounds the cost of a query. */
    private static final int MAX_INTERVAL_COUNT = 128;

    private static final int DURATION_BITS = 16;

    private final long[] wattsBySlot;
    /** The power of the fills that give no relief, by {@code startSecond << DURATION_BITS | seconds}. */
    private final Long2LongOpenHashMap wattsByInterval = new Long2LongOpenHashMap(0);

    private long queuedWattSeconds;

    DeviceLoad(int slotCount) {
        wattsBySlot = new long[slotCount];
    }

    void clear(int slotCount) {
        Arrays.fill(wattsBySlot, 0, slotCount, 0);
        wattsByInterval.clear();
        wattsByInterval.trim(Long2LongOpenHashMap.DEFAULT_INITIAL_SIZE);
        queuedWattSeconds = 0;
    }

    /** Adds the order, whose fills are in {@code schedule}, if {@code sign} is 1, and removes it if {@code sign} is -1. */
    void addOrder(Book book, int order, Schedule schedule, int sign) {
        for (int fill = 0; fill < schedule.size(); fill++) {
            int slot = book.horizon.getSlot(schedule.getStart(fill));
            if (slot < 0) {
                continue;
            }
            long watts = (long) sign * schedule.getWatts(fill);
            wattsBySlot[slot] += watts;
            long interval = (schedule.getStart(fill) << DURATION_BITS) | schedule.getSeconds(fill);
            if (!schedule.givesRelief(fill) && wattsByInterval.addTo(interval, watts) == -watts) {
                wattsByInterval.remove(interval);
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

    long getWatts(int slot) {
        return wattsBySlot[slot];
    }

    /** Returns the power of the fills that lie inside {@code [startSecond, endSecond)}. */
    long sumWattsInside(long startSecond, long endSecond) {
        if (startSecond >= endSecond || wattsByInterval.isEmpty() || wattsByInterval.size() > MAX_INTERVAL_COUNT) {
            return 0;
        }
        long watts = 0;
        for (Long2LongMap.Entry entry : Long2LongMaps.fastIterable(wattsByInterval)) {
            long fillStart = entry.getLongKey() >> DURATION_BITS;
            long fillEnd = fillStart + (entry.getLongKey() & ((1 << DURATION_BITS) - 1));
            watts += fillStart >= startSecond && fillEnd <= endSecond ? entry.getLongValue() : 0;
        }
        return watts;
    }
}
