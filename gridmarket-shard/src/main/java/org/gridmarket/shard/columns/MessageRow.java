package org.gridmarket.shard.columns;

import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.CHANGES_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.COMMAND_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.DEVICE_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.FEEDER_ID_FIELD_NUMBER;
import static org.gridmarket.protocol.v1.OrderProto.DeviceEvent.ORDER_ID_FIELD_NUMBER;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Objects;

/**
 * An encoded event or command, split into its fields without interpreting them. It is reused. The bytes from the first field that is
 * unknown or out of order are kept whole, so a new field needs no change here.
 */
final class MessageRow {
    static final byte[] NO_BYTES = {};
    /** The bit of {@link #fieldMask} that says that {@link #tail} is not empty. */
    static final int TAIL_BIT = 0;

    private static final int MAX_TEXT_FIELD = 4;

    /** Bit N says that field N is present. */
    int fieldMask;
    /** By field number. */
    final byte[][] texts = new byte[MAX_TEXT_FIELD + 1][];
    /** By field number. */
    final long[] numbers = new long[COMMAND_FIELD_NUMBER];
    /** An event's packed values, still in zigzag form. */
    final LongArrayList command = new LongArrayList();

    final LongArrayList changes = new LongArrayList();
    byte[] tail = NO_BYTES;

    private final ByteCursor input = new ByteCursor();

    private final int textFieldMask;
    /** By field number. */
    private final int[] tags = new int[CHANGES_FIELD_NUMBER + 1];

    MessageRow(int textFieldMask) {
        this.textFieldMask = textFieldMask;
        Arrays.setAll(tags, this::computeTag);
    }

    static MessageRow createForEvent() {
        return new MessageRow(1 << DEVICE_ID_FIELD_NUMBER | 1 << FEEDER_ID_FIELD_NUMBER | 1 << ORDER_ID_FIELD_NUMBER);
    }

    boolean hasField(int field) {
        return (fieldMask & (1 << field)) != 0;
    }

    void clear() {
        Arrays.fill(texts, NO_BYTES);
        Arrays.fill(numbers, 0);
        command.clear();
        changes.clear();
        fieldMask = 0;
        tail = NO_BYTES;
    }

    /** Malformed bytes cause an {@link IndexOutOfBoundsException}, or a row that serializes differently. */
    void parse(byte[] bytes, int offset, int length) {
        clear();
        input.bytes = bytes;
        input.offset = offset;
        int endOffset = Objects.checkFromIndexSize(offset, length, bytes.length) + length;
        for (int previousField = 0; input.offset < endOffset; ) {
            int field = bytes[input.offset] >> 3;
            if (field <= previousField || field > CHANGES_FIELD_NUMBER || bytes[input.offset] != tags[field]) {
                break;
            }
            input.offset++;
            fieldMask |= 1 << field;
            parseField(field, input.readVarint());
            previousField = field;
        }
        if (input.offset < endOffset) {
            fieldMask |= 1 << TAIL_BIT;
            tail = Arrays.copyOfRange(bytes, input.offset, endOffset);
        }
    }

    private void parseField(int field, long valueOrLength) {
        if (isText(field)) {
            texts[field] = new byte[(int) Objects.checkIndex(valueOrLength, input.bytes.length)];
            input.readBytes(texts[field], 0, texts[field].length);
        } else if (field < COMMAND_FIELD_NUMBER) {
            numbers[field] = valueOrLength;
        } else {
            LongArrayList values = field == COMMAND_FIELD_NUMBER ? command : changes;
            for (long endOffset = input.offset + valueOrLength; input.offset < endOffset; ) {
                values.add(input.readVarint());
            }
        }
    }

    void serialize(ByteCursor output) {
        for (int mask = fieldMask & ~(1 << TAIL_BIT); mask != 0; mask &= mask - 1) {
            int field = Integer.numberOfTrailingZeros(mask);
            output.writeByte(tags[field]);
            serializeField(field, output);
        }
        output.writeBytes(tail, 0, tail.length);
    }

    private void serializeField(int field, ByteCursor output) {
        if (isText(field)) {
            output.writeVarint(texts[field].length);
            output.writeBytes(texts[field], 0, texts[field].length);
        } else if (field < COMMAND_FIELD_NUMBER) {
            output.writeVarint(numbers[field]);
        } else {
            LongArrayList values = field == COMMAND_FIELD_NUMBER ? command : changes;
            int length = 0;
            for (int index = 0; index < values.size(); index++) {
                length += CodedOutputStream.computeUInt64SizeNoTag(values.getLong(index));
            }
            output.writeVarint(length);
            for (int index = 0; index < values.size(); index++) {
                output.writeVarint(values.getLong(index));
            }
        }
    }

    private boolean isText(int field) {
        return (textFieldMask & (1 << field)) != 0;
    }

    private int computeTag(int field) {
        boolean isNumber = !isText(field) && field < COMMAND_FIELD_NUMBER;
        return field << 3 | (isNumber ? WireFormat.WIRETYPE_VARINT : WireFormat.WIRETYPE_LENGTH_DELIMITED);
    }
}
