package org.gridmarket.shard.columns;

import java.util.Arrays;

/** An offset in an array that grows when it is written. Varints are unsigned. */
final class ByteCursor {
    private static final int MAX_VARINT_BYTES = 10;

    byte[] bytes = new byte[64];
    int offset;

    void writeVarint(long value) {
        reserve(MAX_VARINT_BYTES);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[offset++] = (byte) (rest | 0x80);
        }
        bytes[offset++] = (byte) rest;
    }

    long readVarint() {
        long value = 0;
        for (int shift = 0, next = -1; next < 0; shift += 7) {
            next = bytes[offset++];
            value |= (next & 0x7FL) << shift;
        }
        return value;
    }

    void writeByte(long value) {
        reserve(1);
        bytes[offset++] = (byte) value;
    }

    int readByte() {
        return bytes[offset++] & 0xFF;
    }

    void writeBytes(byte[] source, int sourceOffset, int length) {
        reserve(length);
        System.arraycopy(source, sourceOffset, bytes, offset, length);
        offset += length;
    }

    void readBytes(byte[] target, int targetOffset, int length) {
        System.arraycopy(bytes, offset, target, targetOffset, length);
        offset += length;
    }

    void reserve(int length) {
        if (length > bytes.length - offset) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, offset + length));
        }
    }
}
