package org.gridmarket.core.state;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gridmarket.core.InvalidInputException;

/**
 * Writes or reads binary state through one set of calls, so that a class lists its fields once:
 *
 * <pre>{@code version = codec.readOrWriteField(version);}</pre>
 *
 * A writer appends the argument and returns it. A reader ignores the argument and returns the next value.
 */
public final class Codec {
    /** The version of snapshots and messages. Raise it with any change of layout, and keep reading older ones. */
    public static final int FORMAT_VERSION = 5;

    private static final int OLDEST_FORMAT_VERSION = 1;
    private static final int MAX_VARINT_BYTES = 10;

    private final boolean reading;
    private final int version;
    private ByteBuffer buffer;

    private Codec(ByteBuffer buffer, boolean reading, int writtenVersion) {
        this.buffer = buffer.order(ByteOrder.LITTLE_ENDIAN);
        this.reading = reading;
        this.version = readOrWriteField(writtenVersion);
        if (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw new InvalidInputException("market state has format version " + version
                    + ", but this release reads versions " + OLDEST_FORMAT_VERSION + " to " + FORMAT_VERSION);
        }
    }

    public static Codec createWriter() {
        return createWriter(FORMAT_VERSION);
    }

    /** Returns a writer of an earlier {@code formatVersion}, for state whose classes can write it. */
    public static Codec createWriter(int formatVersion) {
        return new Codec(ByteBuffer.allocate(256), false, formatVersion);
    }

    public static Codec createReader(ByteBuffer bytes) {
        return new Codec(bytes.duplicate(), true, 0);
    }

    /** Reads into {@code destination} what {@code source} writes. */
    public static void copyState(Consumer<Codec> source, Consumer<Codec> destination) {
        Codec writer = createWriter();
        source.accept(writer);
        destination.accept(createReader(writer.drain()));
    }

    public boolean isReading() {
        return reading;
    }

    /** Returns whether the bytes have the fields that {@code formatVersion} added. */
    public boolean hasFieldsOf(int formatVersion) {
        return version >= formatVersion;
    }

    /** Returns the format version of the bytes. Only the package {@code migration}, which knows the earlier layouts, calls it. */
    public int getVersion() {
        return version;
    }

    /** Returns a view of the written bytes, valid until the next write, and starts a new encoding. */
    public ByteBuffer drain() {
        ByteBuffer written = buffer.duplicate().flip();
        buffer.clear();
        readOrWriteField(version);
        return written;
    }

    public byte[] drainToArray() {
        ByteBuffer written = drain();
        byte[] bytes = new byte[written.remaining()];
        written.get(bytes);
        return bytes;
    }

    /** Transfers a zigzag varint. */
    public long readOrWriteField(long value) {
        if (reading) {
            long bits = 0;
            for (int shift = 0, next = -1; next < 0; shift += 7) {
                next = buffer.get();
                bits |= (next & 0x7FL) << shift;
            }
            return (bits >>> 1) ^ -(bits & 1);
        }
        reserve(MAX_VARINT_BYTES);
        long bits = (value << 1) ^ (value >> 63);
        for (; (bits & ~0x7FL) != 0; bits >>>= 7) {
            buffer.put((byte) (bits | 0x80));
        }
        buffer.put((byte) bits);
        return value;
    }

    public int readOrWriteField(int value) {
        return (int) readOrWriteField((long) value);
    }

    public boolean readOrWriteField(boolean value) {
        return readOrWriteField(value ? 1 : 0) != 0;
    }

    public String readOrWriteField(String value) {
        return new String(readOrWriteField(value.getBytes(StandardCharsets.UTF_8)), StandardCharsets.UTF_8);
    }

    public byte[] readOrWriteField(byte[] values) {
        int length = readOrWriteField(values.length);
        if (reading) {
            byte[] bytes = new byte[length];
            buffer.get(bytes);
            return bytes;
        }
        reserve(length);
        buffer.put(values);
        return values;
    }

    public long[] readOrWriteField(long[] values) {
        int length = readOrWriteField(values.length);
        long[] result = reading ? new long[length] : values;
        for (int index = 0; index < length; index++) {
            result[index] = readOrWriteField(result[index]);
        }
        return result;
    }

    /** Transfers each element as its difference from the one before, so that equal neighbours take one byte. */
    public int[] readOrWriteDeltas(int[] values) {
        int length = readOrWriteField(values.length);
        int[] result = reading ? new int[length] : values;
        for (int index = 0, previous = 0; index < length; index++) {
            previous += readOrWriteField(result[index] - previous);
            result[index] = previous;
        }
        return result;
    }

    /** Transfers the first {@code count} elements of {@code values} in place, as one memory copy. */
    public void readOrWriteInts(int[] values, int count) {
        if (reading) {
            buffer.asIntBuffer().get(values, 0, count);
        } else {
            reserve(count * Integer.BYTES);
            buffer.asIntBuffer().put(values, 0, count);
        }
        buffer.position(buffer.position() + count * Integer.BYTES);
    }

    /** Transfers {@code bits} in place. */
    public void readOrWriteBits(BitSet bits) {
        long[] words = readOrWriteField(bits.toLongArray());
        if (reading) {
            bits.clear();
            bits.or(BitSet.valueOf(words));
        }
    }

    /** Transfers a list. A reader passes {@code blank} to {@code transferElement}. */
    public <T> List<T> readOrWriteList(List<T> values, T blank, Function<T, T> transferElement) {
        int size = readOrWriteField(values.size());
        List<T> result = new ArrayList<>(size);
        for (int index = 0; index < size; index++) {
            result.add(transferElement.apply(reading ? blank : values.get(index)));
        }
        return result;
    }

    /** Transfers {@code map} in place. A reader passes {@code blank} to {@code transferValue}. */
    public <T> void readOrWriteMap(NavigableMap<Long, T> map, T blank, Function<T, T> transferValue) {
        List<Long> keys = readOrWriteList(List.copyOf(map.keySet()), 0L, key -> readOrWriteField((long) key));
        List<T> values = readOrWriteList(List.copyOf(map.values()), blank, transferValue);
        if (reading) {
            map.clear();
            for (int index = 0; index < keys.size(); index++) {
                map.put(keys.get(index), values.get(index));
            }
        }
    }

    private void reserve(int byteCount) {
        if (buffer.remaining() < byteCount) {
            int capacity = Math.max(buffer.position() + byteCount, buffer.capacity() * 2);
            buffer =
                    ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
        }
    }
}
