package org.gridmarket.core.book;

import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;

/** The devices whose rating or minimum power has changed, for as long as they may hold fills that they cannot follow. */
final class RatingChanges {
    private final Book book;

    /** By {@linkplain #toKey key}, the sides of devices that a change has restricted. */
    final BitSet pendingSides = new BitSet();

    /** The pending sides whose release lacks headroom, for which the {@link Curtailer} makes room. */
    final BitSet blockedSides = new BitSet();

    RatingChanges(Book book) {
        this.book = book;
    }

    /** Returns the index of the device and the side of {@code order}. */
    int toKey(int order) {
        return book.orders.getDevice(order) * Direction.BOTH.size()
                + book.orders.getDirection(order).getIndex();
    }

    boolean isPending(int order) {
        return !pendingSides.isEmpty() && pendingSides.get(toKey(order));
    }

    boolean isBlocked(int order) {
        return !blockedSides.isEmpty() && blockedSides.get(toKey(order));
    }

    /** Returns whether the device cannot follow a fill of the scratch schedule that others rely on. Its other fills stay firm. */
    boolean isForcedRelease(int order, int fill) {
        return book.isOfRemovedDevice(order) || (isBlocked(order) && computeExcessWatts(order, fill) > 0);
    }

    /** Returns the power of a fill in the scratch schedule that its device cannot follow. The device's earlier orders keep theirs. */
    long computeExcessWatts(int order, int fill) {
        OrderTable orders = book.orders;
        Schedule schedule = book.scratch.schedule;
        long startSecond = Math.max(schedule.getStart(fill), book.horizon.getTradingSecond());
        long endSecond = schedule.getEnd(fill);
        if (startSecond >= endSecond) {
            return 0;
        }
        long watts = schedule.getPeakWatts(startSecond, endSecond);
        // Without a pending release, a curtailment has left the fill below its minimum, and refunds the rest too.
        if (orders.isReleasePending(order)
                && orders.isBelowMinimum(order, schedule.givesRelief(fill) ? schedule.getWatts(fill) : watts)) {
            return schedule.getWatts(fill);
        }
        NavigableMap<Long, Long> stepsBySecond = new TreeMap<>();
        addSteps(stepsBySecond, schedule, startSecond, endSecond);
        for (int other = orders.getFirstSibling(order);
                other != OrderTable.NONE;
                other = orders.getNextSibling(other)) {
            if (orders.getArrivalStamp(other) - orders.getArrivalStamp(order) < 0) {
                orders.loadSchedule(other, book.scratch.otherSchedule);
                addSteps(stepsBySecond, book.scratch.otherSchedule, startSecond, endSecond);
            }
        }
        long ratingWatts = book.devices.getRatingWatts(orders.getDevice(order), orders.getDirection(order));
        long totalWatts = 0;
        long peakWatts = 0;
        for (long stepWatts : stepsBySecond.values()) {
            totalWatts += stepWatts;
            peakWatts = Math.max(peakWatts, totalWatts);
        }
        return Math.min(schedule.getWatts(fill), peakWatts - ratingWatts);
    }

    /** Adds the changes of the power of {@code schedule} in {@code [startSecond, endSecond)}. */
    private static void addSteps(Map<Long, Long> stepsBySecond, Schedule schedule, long startSecond, long endSecond) {
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (schedule.getStart(fill) < endSecond && schedule.getEnd(fill) > startSecond) {
                stepsBySecond.merge(
                        Math.max(startSecond, schedule.getStart(fill)), (long) schedule.getWatts(fill), Long::sum);
                stepsBySecond.merge(schedule.getEnd(fill), (long) -schedule.getWatts(fill), Long::sum);
            }
        }
    }

    void readOrWriteFields(Codec codec) {
        codec.readOrWriteBits(pendingSides);
        codec.readOrWriteBits(blockedSides);
    }
}
