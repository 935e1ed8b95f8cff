package org.gridmarket.shard.columns;

import static org.gridmarket.protocol.v1.OrderProto.Command.ACTION_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.DEADLINE_OFFSET_MILLIS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.DEVICE_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.EARLIEST_START_OFFSET_MILLIS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.ENERGY_WH_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.LIMIT_PRICE_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.MAX_POWER_WATTS_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.ORDER_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.SEQUENCE_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.SERVICE_LEVEL_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.Command.SIDE_FIELD_NUMBER;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.util.Arrays;
import org.gridmarket.protocol.v1.OrderProto.CommandBatch;

/**
 * Writes command batches to one {@link ColumnBlock}, or reads them back byte for byte. A client may send any bytes, so
 * a batch is stored unparsed from the first field that would not be restored exactly.
 */
final class CommandColumns {
    private static final int BASE_TAG = CommandBatch.BASE_MILLIS_FIELD_NUMBER << 3;
    private static final int COMMAND_TAG =
            CommandBatch.COMMANDS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int END_TAG = 0;
    private static final long MINUTE_MILLIS = 60_000;

    private final ColumnBlock block;
    private final MessageRow row = new MessageRow(1 << DEVICE_ID_FIELD_NUMBER | 1 << ORDER_ID_FIELD_NUMBER);
    private final ShapeDictionary shapes = new ShapeDictionary();
    private final ByteCursor input = new ByteCursor();
    private final ByteCursor command = new ByteCursor();
    private final ByteCursor output = new ByteCursor();
    private byte[] deviceId = MessageRow.NO_BYTES;
    private byte[] orderId = MessageRow.NO_BYTES;
    private long baseMillis;
    private long parsedBaseMillis;

    CommandColumns(ColumnBlock block) {
        this.block = block;
    }

    void writeBatch(byte[] batch) {
        int offset = 0;
        while (offset < batch.length && parseField(batch, offset)) {
            transferField(batch[offset]);
            offset += output.offset;
        }
        transferField(END_TAG);
        block.transferBytes(Column.RARE_VALUE, Arrays.copyOfRange(batch, offset, batch.length));
    }

    ByteString readBatch() {
        output.offset = 0;
        row.clear();
        for (int tag = transferField(0); tag != END_TAG; tag = transferField(0)) {
            serializeField(tag, baseMillis);
            row.clear();
        }
        byte[] rest = block.transferBytes(Column.RARE_VALUE, MessageRow.NO_BYTES);
        output.writeBytes(rest, 0, rest.length);
        return ByteString.copyFrom(output.bytes, 0, output.offset);
    }

    /** Returns whether the field at {@code offset} serializes to the same bytes, which are then in {@link #output}. */
    private boolean parseField(byte[] batch, int offset) {
        int tag = batch[offset];
        input.bytes = batch;
        input.offset = offset + 1;
        try {
            if (tag == BASE_TAG) {
                parsedBaseMillis = input.readVarint();
            } else if (tag != COMMAND_TAG || !parseCommand()) {
                return false;
            }
        } catch (IndexOutOfBoundsException malformed) {
            return false;
        }
        output.offset = 0;
        serializeField(tag, parsedBaseMillis);
        return Arrays.equals(
                output.bytes, 0, output.offset, batch, offset, Math.min(batch.length, offset + output.offset));
    }

    /** Returns whether {@link #transferCommand} covers the row. */
    private boolean parseCommand() {
        int length = (int) input.readVarint();
        row.parse(input.bytes, input.offset, length);
        long enumBits = row.numbers[ACTION_FIELD_NUMBER]
                | row.numbers[SIDE_FIELD_NUMBER]
                | row.numbers[SERVICE_LEVEL_FIELD_NUMBER];
        return enumBits >>> Byte.SIZE == 0 && row.fieldMask >> row.numbers.length == 0;
    }

    private void serializeField(int tag, long millis) {
        output.writeByte(tag);
        if (tag == BASE_TAG) {
            output.writeVarint(millis);
        } else {
            command.offset = 0;
            row.serialize(command);
            output.writeVarint(command.offset);
            output.writeBytes(command.bytes, 0, command.offset);
        }
    }

    private int transferField(int writtenTag) {
        int tag = (int) block.transferUnsigned(Column.RECORD_KIND, writtenTag);
        if (tag == BASE_TAG) {
            baseMillis = block.transferDifference(Column.TIME, parsedBaseMillis, baseMillis);
        } else if (tag == COMMAND_TAG) {
            transferCommand();
        }
        return tag;
    }

    private void transferCommand() {
        long[] numbers = row.numbers;
        long shape = shapes.transferShape(
                block,
                row.fieldMask
                        | numbers[ACTION_FIELD_NUMBER] << 16
                        | numbers[SIDE_FIELD_NUMBER] << 24
                        | numbers[SERVICE_LEVEL_FIELD_NUMBER] << 32);
        row.fieldMask = (int) shape & 0xFFFF;
        numbers[ACTION_FIELD_NUMBER] = (shape >> 16) & 0xFF;
        numbers[SIDE_FIELD_NUMBER] = (shape >> 24) & 0xFF;
        numbers[SERVICE_LEVEL_FIELD_NUMBER] = shape >> 32;
        deviceId = block.transferEdit(
                Column.DEVICE_ID, Column.DEVICE_ID_TEXT, row.texts[DEVICE_ID_FIELD_NUMBER], deviceId);
        orderId = block.transferEdit(Column.ORDER_ID, Column.ORDER_ID_TEXT, row.texts[ORDER_ID_FIELD_NUMBER], orderId);
        row.texts[DEVICE_ID_FIELD_NUMBER] = deviceId;
        row.texts[ORDER_ID_FIELD_NUMBER] = orderId;
        transferNumber(SEQUENCE_FIELD_NUMBER, Column.SEQUENCE);
        if (row.hasField(ENERGY_WH_FIELD_NUMBER)) {
            numbers[ENERGY_WH_FIELD_NUMBER] =
                    block.transferSplit(Column.ENERGY, Column.ENERGY_LOW, 1, numbers[ENERGY_WH_FIELD_NUMBER]);
        }
        transferOffset(EARLIEST_START_OFFSET_MILLIS_FIELD_NUMBER, Column.CHANGE_START);
        transferOffset(DEADLINE_OFFSET_MILLIS_FIELD_NUMBER, Column.DEADLINE);
        transferNumber(MAX_POWER_WATTS_FIELD_NUMBER, Column.MAX_POWER);
        for (int field = LIMIT_PRICE_FIELD_NUMBER; field < numbers.length; field++) {
            transferNumber(field, Column.OPTIONAL_TERM);
        }
        if (row.hasField(MessageRow.TAIL_BIT)) {
            row.tail = block.transferBytes(Column.RARE_VALUE, row.tail);
        }
    }

    private void transferNumber(int field, Column column) {
        if (row.hasField(field)) {
            row.numbers[field] = block.transferUnsigned(column, row.numbers[field]);
        }
    }

    /** The instant is mostly a whole minute, but its offset from the batch's base is not. */
    private void transferOffset(int field, Column column) {
        if (row.hasField(field)) {
            long millis = baseMillis + CodedInputStream.decodeZigZag64(row.numbers[field]);
            long minute = block.transferDifference(column, millis / MINUTE_MILLIS, baseMillis / MINUTE_MILLIS);
            long remainder = block.transferUnsigned(Column.DEADLINE_LOW, millis % MINUTE_MILLIS);
            row.numbers[field] = CodedOutputStream.encodeZigZag64(minute * MINUTE_MILLIS + remainder - baseMillis);
        }
    }
}
