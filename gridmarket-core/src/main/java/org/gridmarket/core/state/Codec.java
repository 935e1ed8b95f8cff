package org.gridmarket.core.state;

import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Function;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * Writes or reads binary state through one set of calls, so that a class lists its fields once:
 *
 * <pre>{@code version = codec.transfer(version);}</pre>
 *
 * A writer appends the argument and returns it. A reader ignores the argument and returns the next value.
 */
public final class Codec {
    /** The version of snapshots and messages. Raise it with any change of layout, and keep reading older ones. */
    public static final int FORMAT_VERSION = 4;

    private static final int OLDEST_FORMAT_VERSION = 1;
    private static final int MAX_VARINT_BYTES = 10;

    private final boolean reading;
    private final int version;
    private ByteBuffer buffer;
    private @Nullable IntList arrayEdges;

    private Codec(ByteBuffer buffer, boolean reading) {
        this.buffer = buffer.order(ByteOrder.LITTLE_ENDIAN);
        this.reading = reading;
        this.version = transfer(FORMAT_VERSION);
        if (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw new InvalidInputException("market state has format version " + version
                    + ", but this release reads versions " + OLDEST_FORMAT_VERSION + " to " + FORMAT_VERSION);
        }
    }

    public static Codec createWriter() {
        return new Codec(ByteBuffer.allocate(256), false);
    }

    /** Creates a writer that adds the start and end offset of each {@link #transferInts} to {@code arrayEdges}. */
    public static Codec createWriter(IntList arrayEdges) {
        Codec writer = createWriter();
        writer.arrayEdges = arrayEdges;
        return writer;
    }

    public static Codec createReader(ByteBuffer bytes) {
        return new Codec(bytes.duplicate(), true);
    }

    public boolean isReading() {
        return reading;
    }

    /** Returns the format version of the bytes. A writer's is always {@link #FORMAT_VERSION}. */
    public int getVersion() {
        return version;
    }

    /** Returns a view of the written bytes, valid until the next write, and starts a new encoding. */
    public ByteBuffer drain() {
        ByteBuffer written = buffer.duplicate().flip();
        buffer.clear();
        transfer(FORMAT_VERSION);
        return written;
    }

    public byte[] drainToArray() {
        ByteBuffer written = drain();
        byte[] bytes = new byte[written.remaining()];
        written.get(bytes);
        return bytes;
    }

    /** Transfers a zigzag varint. */
    public long transfer(long value) {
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

    public int transfer(int value) {
        return (int) transfer((long) value);
    }

    public boolean transfer(boolean value) {
        return transfer(value ? 1 : 0) != 0;
    }

    public String transfer(String value) {
        return new String(transfer(value.getBytes(StandardCharsets.UTF_8)), StandardCharsets.UTF_8);
    }

    public byte[] transfer(byte[] values) {
        int length = transfer(values.length);
        if (reading) {
            byte[] bytes = new byte[length];
            buffer.get(bytes);
            return bytes;
        }
        reserve(length);
        buffer.put(values);
        return values;
    }

    public long[] transfer(long[] values) {
        int length = transfer(values.length);
        long[] result = reading ? new long[length] : values;
        for (int index = 0; index < length; index++) {
            result[index] = transfer(result[index]);
        }
        return result;
    }

    /** Transfers each element as its difference from the one before, so that equal neighbours take one byte. */
    public int[] transferDeltas(int[] values) {
        int length = transfer(values.length);
        int[] result = reading ? new int[length] : values;
        for (int index = 0, previous = 0; index < length; index++) {
            previous += transfer(result[index] - previous);
            result[index] = previous;
        }
        return result;
    }

    /** Transfers the first {@code count} elements of {@code values} in place, as one memory copy. */
    public void transferInts(int[] values, int count) {
        if (reading) {
            buffer.asIntBuffer().get(values, 0, count);
        } else {
            reserve(count * Integer.BYTES);
            buffer.asIntBuffer().put(values, 0, count);
            if (arrayEdges != null) {
                arrayEdges.add(buffer.position());
                arrayEdges.add(buffer.position() + count * Integer.BYTES);
            }
        }
        buffer.position(buffer.position() + count * Integer.BYTES);
    }

    /** Transfers {@code bits} in place. */
    public void transferBits(BitSet bits) {
        long[] words = transfer(bits.toLongArray());
        if (reading) {
            bits.clear();
            bits.or(BitSet.valueOf(words));
        }
    }

    /** Transfers a list. A reader passes {@code blank} to {@code transferElement}. */
    public <T> List<T> transferList(List<T> values, T blank, Function<T, T> transferElement) {
        int size = transfer(values.size());
        List<T> result = new ArrayList<>(size);
        for (int index = 0; index < size; index++) {
            result.add(transferElement.apply(reading ? blank : values.get(index)));
        }
        return result;
    }

    /** Transfers {@code map} in place. A reader passes {@code blank} to {@code transferValue}. */
    public <T> void transferMap(NavigableMap<Long, T> map, T blank, Function<T, T> transferValue) {
        List<Long> keys = transferList(List.copyOf(map.keySet()), 0L, key -> transfer((long) key));
        List<T> values = transferList(List.copyOf(map.values()), blank, transferValue);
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
