package org.gridmarket.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A reusable, growing buffer of protobuf fields. Unlike {@code CodedOutputStream}, it writes a nested value in one pass
 * and fills in the length afterwards.
 */
final class WireWriter {
    private static final int MAX_VARINT_BYTES = 10;

    private byte[] bytes;
    private int length;

    WireWriter() {
        this(256);
    }

    WireWriter(int initialCapacityBytes) {
        bytes = new byte[initialCapacityBytes];
    }

    void clear() {
        length = 0;
    }

    byte[] getBytes() {
        return bytes;
    }

    int getLength() {
        return length;
    }

    ByteString toByteString() {
        return ByteString.copyFrom(bytes, 0, length);
    }

    /** Writes an int or enum field, unless {@code value} is the default, 0. */
    void writeVarintField(int field, long value) {
        if (value != 0) {
            writeTag(field, WireReader.VARINT);
            writeVarint(value);
        }
    }

    /** Writes an optional sint field, whatever its value. */
    void writeSignedField(int field, long value) {
        writeTag(field, WireReader.VARINT);
        writeSigned(value);
    }

    void writeStringField(int field, String text) {
        int fieldOffset = length;
        int charCount = text.length();
        writeTag(field, WireReader.DELIMITED);
        writeVarint(charCount);
        reserve(charCount);
        int allBits = 0;
        for (int index = 0; index < charCount; index++) {
            char character = text.charAt(index);
            allBits |= character;
            bytes[length + index] = (byte) character;
        }
        length += charCount;
        // Only text outside ASCII needs the encoder and its temporary array.
        if (allBits >= 0x80) {
            length = fieldOffset;
            byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
            writeBytesField(field, encoded, 0, encoded.length);
        }
    }

    void writeBytesField(int field, byte[] source, int offset, int byteCount) {
        writeTag(field, WireReader.DELIMITED);
        writeVarint(byteCount);
        reserve(byteCount);
        System.arraycopy(source, offset, bytes, length, byteCount);
        length += byteCount;
    }

    void writeEncodedFields(byte[] fields) {
        reserve(fields.length);
        System.arraycopy(fields, 0, bytes, length, fields.length);
        length += fields.length;
    }

    /** Starts a message or packed field, and returns the offset to pass to {@link #endNested}. */
    int beginNested(int field) {
        writeTag(field, WireReader.DELIMITED);
        writeVarint(0);
        return length;
    }

    void endNested(int contentOffset) {
        int contentLength = length - contentOffset;
        if (contentLength < 0x80) {
            bytes[contentOffset - 1] = (byte) contentLength;
            return;
        }
        int extraBytes = CodedOutputStream.computeUInt32SizeNoTag(contentLength) - 1;
        reserve(extraBytes);
        System.arraycopy(bytes, contentOffset, bytes, contentOffset + extraBytes, contentLength);
        length = contentOffset - 1;
        writeVarint(contentLength);
        length += contentLength;
    }

    void writeSigned(long value) {
        writeVarint(CodedOutputStream.encodeZigZag64(value));
    }

    /** Writes an optional field, whose zero differs from its absence. */
    void writePresentVarintField(int field, long value) {
        writeTag(field, WireReader.VARINT);
        writeVarint(value);
    }

    private void writeTag(int field, int wireType) {
        writeVarint((field << 3) | wireType);
    }

    private void writeVarint(long value) {
        reserve(MAX_VARINT_BYTES);
        int offset = length;
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            bytes[offset++] = (byte) (rest | 0x80);
            rest >>>= 7;
        }
        bytes[offset] = (byte) rest;
        length = offset + 1;
    }

    void reserve(int byteCount) {
        if (byteCount > bytes.length - length) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + byteCount));
        }
    }
}
