package org.gridmarket.shard.columns;

import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.DEVICE_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.FEEDER_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.FILLED_WH_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.ORDER_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.PENDING_RELEASE_WH_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.QUEUED_WH_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.QUOTE_AGE_MILLIS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.QUOTE_VERSION_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.REFUSAL_REASON_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.SEQUENCE_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.STATUS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.TIME_MILLIS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.TYPE_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.OrderStatus.ORDER_STATUS_FILLED_VALUE;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Writes encoded events to one {@link ColumnBlock}, or reads them back byte for byte.
 *
 * <p>The columns and predictions are part of the stored format. They follow the packed fields of {@code order.proto}, but
 * only the size depends on that: any values come back unchanged.
 */
public final class EventColumns {
    private static final int EXPECTED_FEEDER_COUNT = 1024;
    private static final int COMMAND_HAS_QUOTE = 1 << 8;
    private static final int CHANGE_HAS_START = 1 << 2;
    private static final int CHANGE_HAS_DURATION = 1 << 3;
    private static final int CHANGE_HAS_POWER = 1 << 4;
    private static final int CHANGE_REMAINDERS_SHIFT = 5;

    private final ColumnBlock block;
    private final MessageRow row = MessageRow.createForEvent();
    private final ByteCursor output = new ByteCursor();
    /** The last value that each field had, by field number. */
    private final long[] previousNumbers = new long[row.numbers.length];

    private final ShapeDictionary shapes = new ShapeDictionary();
    private final List<Feeder> feeders = new ArrayList<>();
    private final Map<byte[], Feeder> feedersById =
            new Object2ObjectOpenCustomHashMap<>(EXPECTED_FEEDER_COUNT, ByteArrays.HASH_STRATEGY);
    private byte[] previousFeederId = MessageRow.NO_BYTES;
    private byte[] previousOrderId = MessageRow.NO_BYTES;

    // The present event's terms, in zigzag form, or 0.
    private long energy;
    private long maxPower;

    private static final class Feeder {
        final int number;
        final byte[] id;
        byte[] lastDeviceId;

        Feeder(int number, byte[] id) {
            this.number = number;
            this.id = id;
            this.lastDeviceId = id;
        }
    }

    public EventColumns(ColumnBlock block) {
        this.block = block;
    }

    public void writeEvent(byte[] bytes, int offset, int length) {
        row.parse(bytes, offset, length);
        transferRow();
    }

    /** Returns the length of the next event, which starts at index 0 of {@link #getBytes}. */
    public int readEvent() {
        row.clear();
        transferRow();
        output.offset = 0;
        row.serialize(output);
        return output.offset;
    }

    public byte[] getBytes() {
        return output.bytes;
    }

    private void transferRow() {
        transferShape();
        boolean repeatsDevice = transferIds();
        transferNumber(
                SEQUENCE_FIELD_NUMBER, Column.SEQUENCE, repeatsDevice ? previousNumbers[SEQUENCE_FIELD_NUMBER] : 0);
        transferNumber(TIME_MILLIS_FIELD_NUMBER, Column.TIME, previousNumbers[TIME_MILLIS_FIELD_NUMBER]);
        transferNumber(QUOTE_VERSION_FIELD_NUMBER, Column.QUOTE, previousNumbers[QUOTE_VERSION_FIELD_NUMBER]);
        transferNumber(QUOTE_AGE_MILLIS_FIELD_NUMBER, Column.QUOTE, previousNumbers[QUOTE_AGE_MILLIS_FIELD_NUMBER]);
        transferNumber(REFUSAL_REASON_FIELD_NUMBER, Column.RARE_VALUE, 0);
        transferNumber(PENDING_RELEASE_WH_FIELD_NUMBER, Column.RARE_VALUE, 0);
        transferCommand(row.command.elements(), row.command.size());
        if (row.numbers[STATUS_FIELD_NUMBER] == ORDER_STATUS_FILLED_VALUE && energy != 0) {
            transferNumber(FILLED_WH_FIELD_NUMBER, Column.QUEUED, energy / 2);
        } else if (row.hasField(FILLED_WH_FIELD_NUMBER)) {
            row.numbers[FILLED_WH_FIELD_NUMBER] =
                    block.transferSplit(Column.FILLED, Column.FILLED_LOW, 1, row.numbers[FILLED_WH_FIELD_NUMBER]);
        }
        transferNumber(
                QUEUED_WH_FIELD_NUMBER, Column.QUEUED, Math.max(0, energy / 2 - row.numbers[FILLED_WH_FIELD_NUMBER]));
        transferChanges(row.changes.elements(), row.changes.size());
        if (row.hasField(MessageRow.TAIL_BIT)) {
            row.tail = block.transferBytes(Column.OPAQUE_BYTES, row.tail);
        }
    }

    /** Transfers the present fields, the type, the status and the value counts. */
    private void transferShape() {
        long type = row.numbers[TYPE_FIELD_NUMBER];
        long status = row.numbers[STATUS_FIELD_NUMBER];
        if ((type | status | row.command.size()) >>> Byte.SIZE != 0) {
            throw new IllegalArgumentException("event type " + type + ", status " + status + " or command length "
                    + row.command.size() + " exceeds 255");
        }
        long shape = row.fieldMask
                | type << 16
                | status << 24
                | (long) row.command.size() << 32
                | (long) row.changes.size() << 40;
        shape = shapes.transferShape(block, shape);
        row.fieldMask = (int) shape & 0xFFFF;
        row.numbers[TYPE_FIELD_NUMBER] = shape >> 16 & 0xFF;
        row.numbers[STATUS_FIELD_NUMBER] = shape >> 24 & 0xFF;
        row.command.size((int) (shape >> 32 & 0xFF));
        row.changes.size((int) (shape >>> 40));
    }

    /** Returns whether the device also had the feeder's previous event. */
    private boolean transferIds() {
        Feeder feeder = transferFeeder(row.texts[FEEDER_ID_FIELD_NUMBER]);
        byte[] previousDeviceId = feeder.lastDeviceId;
        feeder.lastDeviceId = block.transferEdit(
                Column.DEVICE_ID, Column.DEVICE_ID_TEXT, row.texts[DEVICE_ID_FIELD_NUMBER], previousDeviceId);
        previousOrderId = block.transferEdit(
                Column.ORDER_ID, Column.ORDER_ID_TEXT, row.texts[ORDER_ID_FIELD_NUMBER], previousOrderId);
        row.texts[FEEDER_ID_FIELD_NUMBER] = feeder.id;
        row.texts[DEVICE_ID_FIELD_NUMBER] = feeder.lastDeviceId;
        row.texts[ORDER_ID_FIELD_NUMBER] = previousOrderId;
        return Arrays.equals(feeder.lastDeviceId, previousDeviceId);
    }

    private Feeder transferFeeder(byte[] id) {
        Feeder known = block.isReading() ? null : feedersById.get(id);
        int number = (int) block.transferUnsigned(Column.FEEDER, known == null ? 0 : known.number);
        if (number > 0) {
            return feeders.get(number - 1);
        }
        previousFeederId = block.transferEdit(Column.FEEDER_ID, Column.FEEDER_ID_TEXT, id, previousFeederId);
        Feeder feeder = new Feeder(feeders.size() + 1, previousFeederId);
        feeders.add(feeder);
        feedersById.put(feeder.id, feeder);
        return feeder;
    }

    private void transferNumber(int field, Column column, long prediction) {
        if (row.hasField(field)) {
            row.numbers[field] = block.transferDifference(column, row.numbers[field], prediction);
            previousNumbers[field] = row.numbers[field];
        }
    }

    private void transferCommand(long[] values, int count) {
        energy = 0;
        maxPower = 0;
        int index = 0;
        if (count >= 2) {
            values[0] = block.transferUnsigned(Column.COMMAND_FLAGS, values[0]);
            values[1] = block.transferDifference(
                    Column.COMMAND_SEQUENCE, values[1], 2 * row.numbers[SEQUENCE_FIELD_NUMBER]);
            index = 2;
        }
        if (count >= 3 && (values[0] / 2 & COMMAND_HAS_QUOTE) != 0) {
            values[2] = block.transferDifference(Column.QUOTE, values[2], 2 * row.numbers[QUOTE_VERSION_FIELD_NUMBER]);
            index = 3;
        }
        if (count >= index + 3) {
            energy = transferLargeValue(Column.ENERGY, Column.ENERGY_LOW, values[index]);
            maxPower = block.transferUnsigned(Column.MAX_POWER, values[index + 1]);
            values[index] = energy;
            values[index + 1] = maxPower;
            values[index + 2] = transferLargeValue(Column.DEADLINE, Column.DEADLINE_LOW, values[index + 2]);
            index += 3;
        }
        transferValues(Column.OPTIONAL_TERM, values, index, count);
    }

    private void transferChanges(long[] values, int count) {
        for (int index = 0; index < count; ) {
            index = transferValues(Column.CHANGE_FLAGS, values, index, index + 1);
            long flags = values[index - 1] / 2;
            if ((flags & CHANGE_HAS_START) != 0) {
                index = transferValues(Column.CHANGE_START, values, index, Math.min(count, index + 1));
            }
            if ((flags & CHANGE_HAS_DURATION) != 0) {
                index = transferValues(Column.CHANGE_DURATION, values, index, Math.min(count, index + 1));
            }
            if ((flags & CHANGE_HAS_POWER) != 0 && index < count) {
                values[index] = swapWithMaxPower(transferLargeValue(
                        Column.CHANGE_POWER, Column.CHANGE_POWER_LOW, swapWithMaxPower(values[index])));
                index++;
            }
            index = transferValues(Column.CHANGE_PRICE, values, index, Math.min(count, index + 1));
            int remainderCount = Long.bitCount(flags >> CHANGE_REMAINDERS_SHIFT);
            index = transferValues(Column.CHANGE_REMAINDER, values, index, Math.min(count, index + remainderCount));
        }
    }

    /** Exchanges 0 and the order's maximum power, which most fills have. */
    private long swapWithMaxPower(long power) {
        return power == maxPower || power == 0 ? power ^ maxPower : power;
    }

    private long transferLargeValue(Column column, Column lowColumn, long value) {
        return block.transferSplit(column, lowColumn, 1, value);
    }

    /** Transfers {@code values[fromIndex, toIndex)} in place, and returns {@code toIndex}. */
    private int transferValues(Column column, long[] values, int fromIndex, int toIndex) {
        for (int index = fromIndex; index < toIndex; index++) {
            values[index] = block.transferUnsigned(column, values[index]);
        }
        return toIndex;
    }
}
