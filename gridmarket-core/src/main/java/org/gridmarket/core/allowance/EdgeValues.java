package org.gridmarket.core.allowance;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.gridmarket.core.state.Codec;

/** An immutable value for each tranche edge of each epoch slot. Edge 0 ends the cheapest tranche. It stores no trailing zeros. */
public final class EdgeValues {
    public static final EdgeValues ZEROS = new EdgeValues(0, new long[0][]);

    private static final long[] NO_VALUES = new long[0];

    private final long firstEpochSlot;
    private final long[][] valuesBySlot;

    private EdgeValues(long firstEpochSlot, long[][] valuesBySlot) {
        this.firstEpochSlot = firstEpochSlot;
        this.valuesBySlot = valuesBySlot;
    }

    /** Returns the values of {@code slotCount} slots. {@code valuesOfSlot} counts them from {@code firstEpochSlot}. */
    public static EdgeValues collectSlots(long firstEpochSlot, int slotCount, IntFunction<long[]> valuesOfSlot) {
        long[][] valuesBySlot = new long[slotCount][];
        int start = slotCount;
        int end = 0;
        for (int slot = 0; slot < slotCount; slot++) {
            valuesBySlot[slot] = trimZeros(valuesOfSlot.apply(slot));
            if (valuesBySlot[slot].length > 0) {
                start = Math.min(start, slot);
                end = slot + 1;
            }
        }
        return end == 0 ? ZEROS : new EdgeValues(firstEpochSlot + start, Arrays.copyOfRange(valuesBySlot, start, end));
    }

    private static long[] trimZeros(long[] values) {
        int length = values.length;
        while (length > 0 && values[length - 1] == 0) {
            length--;
        }
        return length == 0 ? NO_VALUES : Arrays.copyOf(values, length);
    }

    /** Returns the sums of {@code terms} in {@code slotCount} slots from {@code firstEpochSlot}. */
    public static EdgeValues sumSlots(long firstEpochSlot, int slotCount, List<EdgeValues> terms) {
        List<EdgeValues> nonZeroTerms =
                terms.stream().filter(term -> !term.equals(ZEROS)).toList();
        return collectSlots(firstEpochSlot, slotCount, slot -> {
            long[] sums = NO_VALUES;
            for (EdgeValues term : nonZeroTerms) {
                long[] values = term.getValues(firstEpochSlot + slot);
                sums = sums.length < values.length ? Arrays.copyOf(sums, values.length) : sums;
                for (int edge = 0; edge < values.length; edge++) {
                    sums[edge] += values[edge];
                }
            }
            return sums;
        });
    }

    private long[] getValues(long epochSlot) {
        long index = epochSlot - firstEpochSlot;
        return index >= 0 && index < valuesBySlot.length ? valuesBySlot[(int) index] : NO_VALUES;
    }

    public long[] copyValues(long epochSlot) {
        return trimZeros(getValues(epochSlot));
    }

    public long get(long epochSlot, int edge) {
        long[] values = getValues(epochSlot);
        return edge < values.length ? values[edge] : 0;
    }

    /** Returns the number of the slot's edges up to the last whose value is not zero. */
    public int countEdges(long epochSlot) {
        return getValues(epochSlot).length;
    }

    public boolean hasSameValues(EdgeValues other, long epochSlot) {
        return Arrays.equals(getValues(epochSlot), other.getValues(epochSlot));
    }

    EdgeValues transfer(Codec codec) {
        if (codec.getVersion() <= 2) {
            return ZEROS;
        }
        long newFirstEpochSlot = codec.transfer(firstEpochSlot);
        List<long[]> values = codec.transferList(Arrays.asList(valuesBySlot), NO_VALUES, codec::transfer);
        return codec.isReading() ? collectSlots(newFirstEpochSlot, values.size(), values::get) : this;
    }

    @Override
    public boolean equals(Object object) {
        return object instanceof EdgeValues other
                && firstEpochSlot == other.firstEpochSlot
                && Arrays.deepEquals(valuesBySlot, other.valuesBySlot);
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(firstEpochSlot) + Arrays.deepHashCode(valuesBySlot);
    }
}
