package org.gridmarket.core.fairness;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.Units;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * How scarce each slot of the day has lately been at a feeder. A slot is short when it denied power to the queue and an
 * order whose window covers it later expires unserved; a queue that is served in the end is no shortage.
 *
 * <p>A short slot's <i>scarcity</i> is the largest share of it for which one order waited. That is the energy that more
 * headroom would have delivered, so an order that covers less of the slot displaces more than it gets.
 *
 * <p>Its <i>contention</i> is the share of the feeder's devices that waited in it. Few homes can use the edges of a night, so
 * what is booked ahead there leaves more for the homes that can use only the middle.
 */
public final class ShortageMemory {
    /** The scarcity of a slot of the day that the feeder has not traded yet. */
    public static final byte UNKNOWN_SCARCITY = -1;

    private static final int DAILY_RETENTION_PERCENT = 75;

    /** A lower scarcity counts as none. */
    private static final int MIN_SCARCITY_PERCENT = 10;

    /** The hours after a feeder's first order lack the orders that would have come earlier, so their slots stay unknown. */
    private static final int WARM_UP_SECONDS = 8 * Units.SECONDS_PER_HOUR;

    private final Horizon horizon;
    private final DeviceTable devices;

    /** By row of the day. */
    private byte[] scarcityPercents;

    /** By row of the day, the longest wait in the slot's latest occurrence, as a share of the slot. */
    private byte[] deniedPercents;

    /** By row of the day. Each occurrence has half of the weight. */
    private byte[] contentionPercents;

    /** By direction, the highest contention of the day, and at least 1. */
    private byte[] peakContentionPercents = {1, 1};

    /** By direction, the summed waits in the current slot. */
    private long[] waitedSeconds = new long[2];

    private int unobservedRowCount;

    public ShortageMemory(Horizon horizon, DeviceTable devices) {
        this.horizon = horizon;
        this.devices = devices;
        unobservedRowCount = Horizon.SECONDS_PER_DAY / horizon.getSlotSeconds() * Horizon.ROWS_PER_SLOT;
        scarcityPercents = new byte[unobservedRowCount];
        deniedPercents = new byte[unobservedRowCount];
        contentionPercents = new byte[unobservedRowCount];
        Arrays.fill(scarcityPercents, UNKNOWN_SCARCITY);
        unobservedRowCount += WARM_UP_SECONDS / horizon.getSlotSeconds() * Horizon.ROWS_PER_SLOT;
    }

    /** Maps a row of the horizon, or of the day before it, to its row of the day. */
    public int toDayRow(int row) {
        int firstSlot = (int) (horizon.getStartSecond(0) % Horizon.SECONDS_PER_DAY) / horizon.getSlotSeconds();
        return Math.floorMod(firstSlot * Horizon.ROWS_PER_SLOT + row, scarcityPercents.length);
    }

    /** Returns whether the feeder has yet to observe a whole day. */
    public boolean isCold() {
        return unobservedRowCount > 0;
    }

    /** Returns whether the advance share limits bookings in {@code row}. */
    public boolean isShortageExpected(int row) {
        return scarcityPercents[toDayRow(row)] != 0;
    }

    /** Returns the expected scarcity, or {@link #UNKNOWN_SCARCITY}. {@code dayRow} may lie in a later day. */
    public int getScarcityPercent(int dayRow) {
        return scarcityPercents[wrapDayRow(dayRow)];
    }

    /** Returns the result of {@link #getScarcityPercent}, scaled by the slot's share of the day's peak contention if it is known. */
    public int computeContendedScarcityPercent(int dayRow) {
        int index = wrapDayRow(dayRow);
        int percent = scarcityPercents[index];
        return percent <= 0
                ? percent
                : percent * contentionPercents[index] / peakContentionPercents[index % Horizon.ROWS_PER_SLOT];
    }

    private int wrapDayRow(int dayRow) {
        int index = dayRow;
        while (index >= scarcityPercents.length) {
            index -= scarcityPercents.length;
        }
        return index;
    }

    /** Starts a new occurrence of the slot of {@code row}, which has just become the current one. */
    public void recordOccurrence(int row) {
        int dayRow = toDayRow(row);
        deniedPercents[dayRow] = 0;
        if (unobservedRowCount <= scarcityPercents.length) {
            setScarcity(dayRow, scarcityPercents[dayRow] * DAILY_RETENTION_PERCENT / 100);
        }
        unobservedRowCount = Math.max(0, unobservedRowCount - 1);
    }

    /** Adds the waits in {@code row}, whose slot is closing, to its contention. */
    public void updateContention(int row) {
        int closedDayRow = toDayRow(row);
        int direction = closedDayRow % Horizon.ROWS_PER_SLOT;
        long deviceSeconds = (long) Math.max(1, devices.getDeviceCount()) * horizon.getSlotSeconds();
        long percent = Math.min(100, waitedSeconds[direction] * 100 / deviceSeconds);
        // At least 1, so that a short slot keeps an expected rent however few devices wait in it.
        contentionPercents[closedDayRow] = (byte) ((contentionPercents[closedDayRow] + Math.max(1, percent) + 1) / 2);
        waitedSeconds[direction] = 0;
        int peakPercent = 1;
        for (int dayRow = direction; dayRow < contentionPercents.length; dayRow += Horizon.ROWS_PER_SLOT) {
            peakPercent = Math.max(peakPercent, contentionPercents[dayRow]);
        }
        peakContentionPercents[direction] = (byte) peakPercent;
    }

    private void setScarcity(int dayRow, int percent) {
        scarcityPercents[dayRow] = (byte) (percent < MIN_SCARCITY_PERCENT ? 0 : percent);
    }

    /** Records that an order waited for power for {@code seconds} of the current slot. */
    public void recordDenial(int row, int seconds) {
        int dayRow = toDayRow(row);
        waitedSeconds[row % Horizon.ROWS_PER_SLOT] += seconds;
        deniedPercents[dayRow] = (byte) Math.max(deniedPercents[dayRow], seconds * 100 / horizon.getSlotSeconds());
    }

    /** Records that an order whose window began at {@code startSecond} has expired unserved. */
    public void recordUnservedOrder(long startSecond, Direction direction) {
        int firstSlot = Math.max(horizon.getSlot(startSecond), 1 - scarcityPercents.length / Horizon.ROWS_PER_SLOT);
        for (int slot = firstSlot; slot <= 0; slot++) {
            int dayRow = toDayRow(Horizon.toRow(slot, direction));
            if (deniedPercents[dayRow] > 0) {
                setScarcity(dayRow, Math.max(scarcityPercents[dayRow], deniedPercents[dayRow]));
            }
        }
    }

    public int prefetch() {
        return scarcityPercents[scarcityPercents.length - 1] + deniedPercents[deniedPercents.length - 1];
    }

    public void transfer(Codec codec) {
        scarcityPercents = codec.transfer(scarcityPercents);
        deniedPercents = codec.transfer(deniedPercents);
        contentionPercents = codec.transfer(contentionPercents);
        peakContentionPercents = codec.transfer(peakContentionPercents);
        waitedSeconds = codec.transfer(waitedSeconds);
        unobservedRowCount = codec.transfer(unobservedRowCount);
    }

    public void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, scarcityPercents, contentionPercents, peakContentionPercents);
    }
}
