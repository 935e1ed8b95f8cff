package org.gridmarket.core.allowance;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.gridmarket.core.state.Codec;

/** The maximum of a step function from any recent second until now. */
final class SlidingMaximum {
    /** The earlier values that exceed all later ones, oldest first. Each follows the second in which it was replaced. */
    private LongArrayList steps = new LongArrayList(0);

    private long value;

    /** Replaces the present value in {@code second}, and discards the values that ended before {@code oldestSecond}. */
    void setValue(long newValue, long second, long oldestSecond) {
        if (newValue == value) {
            return;
        }
        int size = steps.size();
        while (size > 0 && steps.getLong(size - 1) <= newValue) {
            size -= 2;
        }
        steps.size(size);
        if (value > newValue && (size == 0 || steps.getLong(size - 2) < second)) {
            steps.add(second);
            steps.add(value);
        }
        steps.removeElements(0, findStep(oldestSecond));
        value = newValue;
    }

    /** Returns the index of the first step that ended in or after {@code second}. */
    private int findStep(long second) {
        int index = 0;
        while (index < steps.size() && steps.getLong(index) < second) {
            index += 2;
        }
        return index;
    }

    /** Adds {@code addend} to the present value and all earlier ones. */
    void shiftValues(long addend) {
        for (int index = 1; index < steps.size(); index += 2) {
            steps.set(index, steps.getLong(index) + addend);
        }
        value += addend;
    }

    long getValue() {
        return value;
    }

    long findMaximum(long fromSecond) {
        int index = findStep(fromSecond);
        return index < steps.size() ? steps.getLong(index + 1) : value;
    }

    void discardHistory() {
        steps.clear();
    }

    void readOrWriteFields(Codec codec) {
        long[] stored = codec.readOrWriteField(steps.toLongArray());
        steps = codec.isReading() ? LongArrayList.wrap(stored) : steps;
        value = codec.readOrWriteField(value);
    }
}
