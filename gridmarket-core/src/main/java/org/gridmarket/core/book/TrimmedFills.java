package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.view.DeviceDetail;

/** The parts of fills that have just left the schedules. A trade trims them up to the trading second, so they may still be running. */
final class TrimmedFills {
    /** Covers the skew between a reader's clock and the shard's. */
    private static final long RETENTION_MILLIS = 1000;

    private static final int DEVICE = 0;
    private static final int START_MILLIS = 1;
    private static final int END_MILLIS = 2;
    private static final int POWER_WATTS = 3;
    private static final int AMOUNT = 4;
    private static final int STRIDE = 5;

    private long[] cells = LongArrays.EMPTY_ARRAY;
    private int cellCount;

    /** A copy of the first entry's end, so that most calls read no entry. */
    private long firstEndMillis;

    void addFill(int device, long startMillis, long endMillis, int powerWatts, long amount, long nowMillis) {
        removeExpired(nowMillis);
        if (isRetained(endMillis, nowMillis)) {
            cells = LongArrays.grow(cells, cellCount + STRIDE);
            cells[cellCount + DEVICE] = device;
            cells[cellCount + START_MILLIS] = startMillis;
            cells[cellCount + END_MILLIS] = endMillis;
            cells[cellCount + POWER_WATTS] = powerWatts;
            cells[cellCount + AMOUNT] = amount;
            firstEndMillis = cellCount == 0 ? endMillis : firstEndMillis;
            cellCount += STRIDE;
        }
    }

    private static boolean isRetained(long endMillis, long nowMillis) {
        return endMillis + RETENTION_MILLIS > nowMillis;
    }

    /** Reads all entries only once the oldest has expired, so at most once in a second. */
    void removeExpired(long nowMillis) {
        if (cellCount == 0 || isRetained(firstEndMillis, nowMillis)) {
            return;
        }
        int keptCount = 0;
        for (int offset = 0; offset < cellCount; offset += STRIDE) {
            if (isRetained(cells[offset + END_MILLIS], nowMillis)) {
                System.arraycopy(cells, offset, cells, keptCount, STRIDE);
                keptCount += STRIDE;
            }
        }
        cellCount = keptCount;
        firstEndMillis = cells[END_MILLIS];
    }

    List<DeviceDetail.Fill> listFills(int device, long nowMillis) {
        List<DeviceDetail.Fill> fills = new ArrayList<>();
        for (int offset = 0; offset < cellCount; offset += STRIDE) {
            if (cells[offset + DEVICE] == device && isRetained(cells[offset + END_MILLIS], nowMillis)) {
                fills.add(new DeviceDetail.Fill(
                        cells[offset + START_MILLIS],
                        cells[offset + END_MILLIS],
                        (int) cells[offset + POWER_WATTS],
                        cells[offset + AMOUNT]));
            }
        }
        return fills;
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(3)) {
            cellCount = codec.readOrWriteField(cellCount / STRIDE) * STRIDE;
            cells = LongArrays.ensureCapacity(cells, cellCount);
            for (int index = 0; index < cellCount; index++) {
                cells[index] = codec.readOrWriteField(cells[index]);
            }
            firstEndMillis = cellCount == 0 ? 0 : cells[END_MILLIS];
        }
    }
}
