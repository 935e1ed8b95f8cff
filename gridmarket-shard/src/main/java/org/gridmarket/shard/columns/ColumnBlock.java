package org.gridmarket.shard.columns;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.util.Arrays;

/**
 * Writes or reads values by {@link Column}, through one set of calls, so that the two directions cannot differ. A writer
 * appends the argument and returns it. A reader ignores the argument and returns the column's next value.
 *
 * <p>Each column is stored as its length and, unless that is 0, the length and bytes of a Zstandard frame.
 */
public final class ColumnBlock {
    private static final int COMPRESSION_LEVEL = 1;
    private static final int COLUMN_COUNT = Column.values().length;

    private final ByteCursor[] columns = new ByteCursor[COLUMN_COUNT];
    private final boolean reading;

    private ColumnBlock(boolean reading) {
        this.reading = reading;
        Arrays.setAll(columns, index -> new ByteCursor());
    }

    public static ColumnBlock createWriter() {
        return new ColumnBlock(false);
    }

    /** Opens the result of {@link #compress}, which the caller has verified by a checksum. */
    public static ColumnBlock createReader(byte[] compressed) {
        ColumnBlock block = new ColumnBlock(true);
        ByteCursor input = new ByteCursor();
        input.bytes = compressed;
        try (ZstdDecompressCtx context = new ZstdDecompressCtx().setMagicless(true)) {
            for (int index = 0; input.offset < compressed.length; index++) {
                byte[] column = new byte[(int) input.readVarint()];
                block.columns[index].bytes = column;
                if (column.length > 0) {
                    int frameLength = (int) input.readVarint();
                    context.decompressByteArray(column, 0, column.length, compressed, input.offset, frameLength);
                    input.offset += frameLength;
                }
            }
        }
        return block;
    }

    /** Returns what was written, and empties the columns. */
    public byte[] compress() {
        ByteCursor output = new ByteCursor();
        ByteCursor frame = new ByteCursor();
        try (ZstdCompressCtx context = new ZstdCompressCtx()) {
            context.setLevel(COMPRESSION_LEVEL).setMagicless(true).setContentSize(false);
            for (ByteCursor column : columns) {
                output.writeVarint(column.offset);
                if (column.offset > 0) {
                    frame.reserve((int) Zstd.compressBound(column.offset));
                    int length = context.compressByteArray(
                            frame.bytes, 0, frame.bytes.length, column.bytes, 0, column.offset);
                    output.writeVarint(length);
                    output.writeBytes(frame.bytes, 0, length);
                    column.offset = 0;
                }
            }
        }
        return Arrays.copyOf(output.bytes, output.offset);
    }

    boolean isReading() {
        return reading;
    }

    public long transferUnsigned(Column column, long value) {
        if (reading) {
            return columns[column.ordinal()].readVarint();
        }
        columns[column.ordinal()].writeVarint(value);
        return value;
    }

    /** Transfers the difference between {@code value} and {@code prediction}. */
    long transferDifference(Column column, long value, long prediction) {
        long difference = transferUnsigned(column, CodedOutputStream.encodeZigZag64(value - prediction));
        return prediction + CodedInputStream.decodeZigZag64(difference);
    }

    /** Transfers the {@code lowByteCount} low bytes in {@code lowColumn}, because their noise would hide the pattern of the rest. */
    public long transferSplit(Column column, Column lowColumn, int lowByteCount, long value) {
        long result = transferUnsigned(column, value >>> (Byte.SIZE * lowByteCount));
        ByteCursor lowBytes = columns[lowColumn.ordinal()];
        for (int index = lowByteCount - 1; index >= 0; index--) {
            if (reading) {
                result = result << Byte.SIZE | lowBytes.readByte();
            } else {
                lowBytes.writeByte(value >>> (Byte.SIZE * index));
            }
        }
        return reading ? result : value;
    }

    public byte[] transferBytes(Column column, byte[] value) {
        int length = (int) transferUnsigned(column, value.length);
        return transferSuffix(column, reading ? new byte[length] : value, 0);
    }

    /** Transfers {@code value} as an edit of the end of {@code base}. */
    byte[] transferEdit(Column column, Column textColumn, byte[] value, byte[] base) {
        int sharedLength = 0;
        while (sharedLength < Math.min(value.length, base.length) && value[sharedLength] == base[sharedLength]) {
            sharedLength++;
        }
        // One symbol holds the lengths of both the removed and the added bytes, unless many are removed.
        int removedLength = base.length - sharedLength;
        int symbol =
                (int) transferUnsigned(column, (long) (value.length - sharedLength) << 3 | Math.min(removedLength, 7));
        removedLength = (symbol & 7) < 7 ? symbol & 7 : (int) transferUnsigned(column, removedLength);
        sharedLength = base.length - removedLength;
        return transferSuffix(
                textColumn, reading ? Arrays.copyOf(base, sharedLength + (symbol >> 3)) : value, sharedLength);
    }

    private byte[] transferSuffix(Column column, byte[] value, int offset) {
        if (reading) {
            columns[column.ordinal()].readBytes(value, offset, value.length - offset);
        } else {
            columns[column.ordinal()].writeBytes(value, offset, value.length - offset);
        }
        return value;
    }
}
