package org.gridmarket.core.policy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.migration.VersionOnePolicy;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.DeviceTable;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * How scarce each slot of the day has lately been at a feeder. A slot is short when orders waited in it and an order whose window
 * covers it later expires unserved; a queue that is served in the end is no shortage. Its <i>scarcity</i> is then the share of the
 * feeder's devices that waited, relative to the day's worst slot, and decays with each occurrence of the slot.
 */
final class ScarcityForecast {
    private static final int DAILY_RETENTION_PERCENT = 75;

    private final Horizon horizon;
    private final DeviceTable devices;
    /** By row of the day, the share of devices that waited in the slot's latest occurrence. */
    private byte[] waitingPercents;
    /** By row of the day, the decaying maximum of that share over the occurrences that were short. */
    private byte[] shortagePercents;
    /** By direction, the highest of {@link #shortagePercents} when the last slot closed, and at least 1. */
    private byte[] peakPercents = {1, 1};
    /** By direction, the summed waits in the current slot. */
    private long[] waitedSeconds = new long[2];

    // A cache of the row of the day at which the horizon starts.
    private long cachedStartSecond = -1;
    private int firstDayRow;

    ScarcityForecast(Horizon horizon, DeviceTable devices) {
        this.horizon = horizon;
        this.devices = devices;
        waitingPercents = new byte[Horizon.SECONDS_PER_DAY / horizon.getSlotSeconds() * Horizon.ROWS_PER_SLOT];
        shortagePercents = new byte[waitingPercents.length];
    }

    /** Maps a row of the horizon, or of the day before it, to its row of the day. */
    private int toDayRow(int row) {
        if (cachedStartSecond != horizon.getStartSecond(0)) {
            cachedStartSecond = horizon.getStartSecond(0);
            firstDayRow = (int) (cachedStartSecond % Horizon.SECONDS_PER_DAY)
                    / horizon.getSlotSeconds()
                    * Horizon.ROWS_PER_SLOT;
        }
        int dayRow = firstDayRow + row;
        while (dayRow >= shortagePercents.length) {
            dayRow -= shortagePercents.length;
        }
        return dayRow < 0 ? dayRow + shortagePercents.length : dayRow;
    }

    boolean isShort(int row) {
        return shortagePercents[toDayRow(row)] > 0;
    }

    /** Returns {@code price} times the scarcity of {@code row}. */
    long scaleByScarcity(long price, int row) {
        int percent = shortagePercents[toDayRow(row)];
        return price
                * percent
                / Math.max(percent, peakPercents[Horizon.toDirection(row).getIndex()]);
    }

    /** Records that an order waited for power for {@code seconds} of the current slot. */
    void recordDenial(Direction direction, long seconds) {
        waitedSeconds[direction.getIndex()] += seconds;
    }

    private void updateWaitingPercent(Direction direction) {
        long deviceSeconds = (long) Math.max(1, devices.getEnrolledCount()) * horizon.getSlotSeconds();
        long percent = (waitedSeconds[direction.getIndex()] * 100 + deviceSeconds - 1) / deviceSeconds;
        waitingPercents[toDayRow(Horizon.toRow(0, direction))] = (byte) Math.min(100, percent);
    }

    /** Records that an order whose window began at {@code startSecond} has expired unserved. */
    void recordUnservedOrder(long startSecond, Direction direction) {
        updateWaitingPercent(direction);
        int firstSlot = Math.max(horizon.getSlot(startSecond), 1 - shortagePercents.length / Horizon.ROWS_PER_SLOT);
        for (int slot = firstSlot; slot <= 0; slot++) {
            int dayRow = toDayRow(Horizon.toRow(slot, direction));
            shortagePercents[dayRow] = (byte) Math.max(shortagePercents[dayRow], waitingPercents[dayRow]);
        }
    }

    /** Starts a new occurrence of the next slot. */
    void closeSlot() {
        for (Direction direction : Direction.BOTH) {
            updateWaitingPercent(direction);
            int dayRow = toDayRow(Horizon.toRow(1, direction));
            shortagePercents[dayRow] = (byte) (shortagePercents[dayRow] * DAILY_RETENTION_PERCENT / 100);
            waitingPercents[dayRow] = 0;
        }
        Arrays.fill(waitedSeconds, 0);
        Arrays.fill(peakPercents, (byte) 1);
        for (int dayRow = 0; dayRow < shortagePercents.length; dayRow++) {
            int index = Horizon.toDirection(dayRow).getIndex();
            peakPercents[index] = (byte) Math.max(peakPercents[index], shortagePercents[dayRow]);
        }
    }

    void readOrWriteFields(Codec codec) {
        waitingPercents = codec.readOrWriteField(waitingPercents);
        shortagePercents = codec.readOrWriteField(shortagePercents);
        peakPercents = codec.readOrWriteField(peakPercents);
        waitedSeconds = codec.readOrWriteField(waitedSeconds);
    }

    void completeUpgrade(VersionOnePolicy stored) {
        stored.convertScarcity(waitingPercents, shortagePercents);
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, shortagePercents, peakPercents, waitedSeconds);
    }
}
