package org.gridmarket.protocol;

import org.gridmarket.core.Units;
import org.gridmarket.core.order.DeviceEvent;

/**
 * The packed field {@code DeviceEvent.changes}, as {@code order.proto} defines it. A run of whole slots at one power
 * costs a flag byte and a price difference per slot.
 */
final class PackedChanges {
    // The columns of a decoded row.
    static final int KIND = 0;
    static final int START = 1;
    static final int END = 2;
    static final int POWER = 3;
    static final int ENERGY = 4;
    static final int AMOUNT = 5;
    static final int RELEASE_MARGIN = 6;
    static final int COLUMN_COUNT = 7;

    private static final int KIND_MASK = 3;
    private static final int HAS_START = 1 << 2;
    private static final int HAS_DURATION = 1 << 3;
    private static final int HAS_POWER = 1 << 4;
    private static final int HAS_AMOUNT_REMAINDER = 1 << 5;
    private static final int HAS_ENERGY_REMAINDER = 1 << 6;
    private static final int OPTIONAL_VALUES =
            HAS_START | HAS_DURATION | HAS_POWER | HAS_AMOUNT_REMAINDER | HAS_ENERGY_REMAINDER;

    private PackedChanges() {}

    static void write(DeviceEvent event, long originMillis, WireWriter writer) {
        long previousEnd = originMillis;
        long previousDuration = 0;
        long previousPower = 0;
        long previousPrice = 0;
        for (int index = 0; index < event.getChangeCount(); index++) {
            long start = event.getChangeStartMillis(index);
            long duration = event.getChangeEndMillis(index) - start;
            long power = event.getChangePowerWatts(index);
            long energy = event.getChangeEnergyWh(index);
            long amount = event.getChangeAmount(index);
            long price = energy == 0 ? previousPrice : amount / energy;
            long amountRemainder = amount - energy * price;
            long energyRemainder = energy - computeEnergyWh(power, duration);
            int flags = event.getChangeKind(index).ordinal()
                    | (start != previousEnd ? HAS_START : 0)
                    | (duration != previousDuration ? HAS_DURATION : 0)
                    | (power != previousPower ? HAS_POWER : 0)
                    | (amountRemainder != 0 ? HAS_AMOUNT_REMAINDER : 0)
                    | (energyRemainder != 0 ? HAS_ENERGY_REMAINDER : 0);
            writer.writeSigned(flags);
            if ((flags & HAS_START) != 0) {
                writer.writeSigned(TimeSpans.encode(start - previousEnd));
            }
            if ((flags & HAS_DURATION) != 0) {
                writer.writeSigned(TimeSpans.encode(duration));
            }
            if ((flags & HAS_POWER) != 0) {
                writer.writeSigned(power);
            }
            writer.writeSigned(price - previousPrice);
            if (amountRemainder != 0) {
                writer.writeSigned(amountRemainder);
            }
            if (energyRemainder != 0) {
                writer.writeSigned(energyRemainder);
            }
            previousEnd = start + duration;
            previousDuration = duration;
            previousPower = power;
            previousPrice = price;
        }
    }

    /** Returns the changes as consecutive rows of {@link #COLUMN_COUNT} values. */
    static long[] read(WireReader reader, long originMillis) {
        long[] rows = new long[countChanges(reader.duplicate()) * COLUMN_COUNT];
        long end = originMillis;
        long duration = 0;
        long power = 0;
        long price = 0;
        for (int row = 0; row < rows.length; row += COLUMN_COUNT) {
            long flags = reader.readSigned();
            long start = (flags & HAS_START) != 0 ? end + TimeSpans.decode(reader.readSigned()) : end;
            duration = (flags & HAS_DURATION) != 0 ? TimeSpans.decode(reader.readSigned()) : duration;
            power = (flags & HAS_POWER) != 0 ? reader.readSigned() : power;
            price += reader.readSigned();
            long amountRemainder = (flags & HAS_AMOUNT_REMAINDER) != 0 ? reader.readSigned() : 0;
            long energyRemainder = (flags & HAS_ENERGY_REMAINDER) != 0 ? reader.readSigned() : 0;
            long energy = computeEnergyWh(power, duration) + energyRemainder;
            end = start + duration;
            rows[row + KIND] = flags & KIND_MASK;
            rows[row + START] = start;
            rows[row + END] = end;
            rows[row + POWER] = power;
            rows[row + ENERGY] = energy;
            rows[row + AMOUNT] = energy * price + amountRemainder;
        }
        return rows;
    }

    /** Adds the packed field {@code DeviceEvent.release_margins} to the result of {@link #read}. */
    static void readReleaseMargins(WireReader reader, long[] rows) {
        for (int row = 0; row < rows.length && reader.hasRemaining(); row += COLUMN_COUNT) {
            rows[row + RELEASE_MARGIN] = reader.readSigned();
        }
    }

    private static int countChanges(WireReader reader) {
        int count = 0;
        for (; reader.hasRemaining(); count++) {
            int valueCount = 1 + Long.bitCount(reader.readSigned() & OPTIONAL_VALUES);
            for (int index = 0; index < valueCount; index++) {
                reader.readSigned();
            }
        }
        return count;
    }

    private static long computeEnergyWh(long powerWatts, long durationMillis) {
        return Units.computeEnergyWh(powerWatts, durationMillis / 1000);
    }
}
