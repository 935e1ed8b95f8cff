package org.gridmarket.core.allowance;

import java.util.Arrays;
import org.gridmarket.core.state.Codec;

/** An immutable value for each epoch slot. It stores only the range from the first to the last value that is not zero. */
public final class SlotValues {
    public static final SlotValues ZEROS = new SlotValues(0, new long[0]);

    private final long firstEpochSlot;
    private final long[] values;

    private SlotValues(long firstEpochSlot, long[] values) {
        this.firstEpochSlot = firstEpochSlot;
        this.values = values;
    }

    public static SlotValues copyOf(long firstEpochSlot, long[] values) {
        int start = 0;
        int end = values.length;
        while (start < end && values[start] == 0) {
            start++;
        }
        while (start < end && values[end - 1] == 0) {
            end--;
        }
        return start == end ? ZEROS : new SlotValues(firstEpochSlot + start, Arrays.copyOfRange(values, start, end));
    }

    public long get(long epochSlot) {
        long index = epochSlot - firstEpochSlot;
        return index >= 0 && index < values.length ? values[(int) index] : 0;
    }

    /** Returns a copy in which {@code epochSlot} has {@code value}. */
    public SlotValues withValue(long epochSlot, long value) {
        if (get(epochSlot) == value) {
            return this;
        }
        long first = values.length == 0 ? epochSlot : Math.min(firstEpochSlot, epochSlot);
        long[] newValues = new long[(int) (Math.max(firstEpochSlot + values.length, epochSlot + 1) - first)];
        addTo(newValues, first);
        newValues[(int) (epochSlot - first)] = value;
        return copyOf(first, newValues);
    }

    /** Adds the values to {@code sums}, whose first element belongs to {@code sumsEpochSlot}. */
    public void addTo(long[] sums, long sumsEpochSlot) {
        long offset = firstEpochSlot - sumsEpochSlot;
        long end = Math.min(values.length, sums.length - offset);
        for (long index = Math.max(0, -offset); index < end; index++) {
            sums[(int) (index + offset)] += values[(int) index];
        }
    }

    public SlotValues readOrWriteFields(Codec codec) {
        SlotValues result = new SlotValues(codec.readOrWriteField(firstEpochSlot), codec.readOrWriteField(values));
        if (result.values.length == 0) {
            return ZEROS;
        }
        return codec.isReading() ? result : this;
    }

    @Override
    public boolean equals(Object object) {
        return object instanceof SlotValues other
                && firstEpochSlot == other.firstEpochSlot
                && Arrays.equals(values, other.values);
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(firstEpochSlot) + Arrays.hashCode(values);
    }
}
