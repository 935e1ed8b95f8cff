package org.gridmarket.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.gridmarket.core.InvalidInputException;

/**
 * A cursor over the protobuf fields in a byte range. A nested value gets a reader of its own, so an error inside it
 * leaves the outer reader usable.
 */
final class WireReader {
    static final int VARINT = WireFormat.WIRETYPE_VARINT;
    static final int DELIMITED = WireFormat.WIRETYPE_LENGTH_DELIMITED;

    private static final int REPLACEMENT_CHARACTER = 0xFFFD;

    private final byte[] bytes;
    private final int end;
    private int offset;
    private int tag;

    WireReader(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.offset = Objects.checkFromIndexSize(offset, length, bytes.length);
        this.end = offset + length;
    }

    boolean hasRemaining() {
        return offset < end;
    }

    /** Returns an independent cursor over the remaining bytes. */
    WireReader duplicate() {
        return new WireReader(bytes, offset, end - offset);
    }

    /** Reads a tag and returns its field number. The caller then reads or skips the value. */
    int readFieldNumber() {
        long value = readVarint();
        if (value < 8 || value > 0xFFFF_FFFFL) {
            throw new InvalidInputException("protobuf tag " + value + " is invalid");
        }
        tag = (int) value;
        return tag >>> 3;
    }

    long readVarintField() {
        checkWireType(VARINT);
        return readVarint();
    }

    long readSignedField() {
        checkWireType(VARINT);
        return readSigned();
    }

    /** Reads a delimited field, and returns where its content starts, or -1 if that is shorter than {@code minLength}. */
    int findContentOffset(int minLength) {
        WireReader content = readNestedField();
        return content.end - content.offset < minLength ? -1 : content.offset;
    }

    byte[] readBytesField() {
        WireReader content = readNestedField();
        return Arrays.copyOfRange(bytes, content.offset, content.end);
    }

    String readStringField() {
        checkWireType(DELIMITED);
        int start = skipBytes(readVarint());
        String text = new String(bytes, start, offset - start, StandardCharsets.UTF_8);
        if (text.indexOf(REPLACEMENT_CHARACTER) >= 0
                && !ByteString.copyFrom(bytes, start, offset - start).isValidUtf8()) {
            throw new InvalidInputException("protobuf field " + (tag >>> 3) + " is not valid UTF-8");
        }
        return text;
    }

    WireReader readNestedField() {
        checkWireType(DELIMITED);
        int start = skipBytes(readVarint());
        return new WireReader(bytes, start, offset - start);
    }

    void skipField() {
        switch (WireFormat.getTagWireType(tag)) {
            case VARINT -> readVarint();
            case DELIMITED -> skipBytes(readVarint());
            case WireFormat.WIRETYPE_FIXED64 -> skipBytes(Long.BYTES);
            case WireFormat.WIRETYPE_FIXED32 -> skipBytes(Integer.BYTES);
            default -> throw createWireTypeError();
        }
    }

    /** Skips to the value of the next field numbered {@code field}, and returns whether there is one. */
    boolean seekField(int field) {
        while (hasRemaining()) {
            if (readFieldNumber() == field) {
                return true;
            }
            skipField();
        }
        return false;
    }

    /** Reads one element of a packed sint field. */
    long readSigned() {
        return CodedInputStream.decodeZigZag64(readVarint());
    }

    private long readVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && offset < end; shift += 7) {
            byte next = bytes[offset++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new InvalidInputException("protobuf varint is truncated or longer than 10 bytes");
    }

    /** Returns the offset of the first skipped byte. */
    private int skipBytes(long byteCount) {
        if (byteCount < 0 || byteCount > end - offset) {
            throw new InvalidInputException("protobuf field " + (tag >>> 3) + " has length " + byteCount + ", but only "
                    + (end - offset) + " bytes remain");
        }
        int start = offset;
        offset += (int) byteCount;
        return start;
    }

    private void checkWireType(int expected) {
        if (WireFormat.getTagWireType(tag) != expected) {
            throw createWireTypeError();
        }
    }

    private InvalidInputException createWireTypeError() {
        return new InvalidInputException(
                "protobuf field " + (tag >>> 3) + " has the unexpected wire type " + WireFormat.getTagWireType(tag));
    }
}
