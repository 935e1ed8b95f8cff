package org.gridmarket.shard.columns;

import java.util.Arrays;

/** An offset in an array that grows when it is written. Varints are unsigned. */
final class ByteCursor {
    private static final int MAX_VARINT_BYTES = 10;

    byte[] bytes = new byte[64];
    int offset;

    /** The common case is short enough for the compiler to inline under a node's limits. */
    void writeVarint(long value) {
        if (value >>> 7 == 0 && offset < bytes.length) {
            bytes[offset++] = (byte) value;
        } else {
            writeLongVarint(value);
        }
    }

    private void writeLongVarint(long value) {
        reserve(MAX_VARINT_BYTES);
        int index = offset;
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[index++] = (byte) (rest | 0x80);
        }
        bytes[index] = (byte) rest;
        offset = index + 1;
    }

    long readVarint() {
        int index = offset;
        int next = bytes[index++];
        long value = next & 0x7F;
        for (int shift = 7; next < 0; shift += 7) {
            next = bytes[index++];
            value |= (next & 0x7FL) << shift;
        }
        offset = index;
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
            grow(length);
        }
    }

    private void grow(int length) {
        bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, offset + length));
    }
}
