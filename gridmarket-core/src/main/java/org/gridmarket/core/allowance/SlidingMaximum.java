package org.gridmarket.core.allowance;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.state.Codec;

/** The maximum of a step function from any recent second until now. */
final class SlidingMaximum {
    /** The earlier values that exceed all later ones, by the second in which they were replaced. */
    private final NavigableMap<Long, Long> valuesByEndSecond = new TreeMap<>();

    private long value;

    /** Replaces the present value in {@code second}, and discards the values that ended before {@code oldestSecond}. */
    void setValue(long newValue, long second, long oldestSecond) {
        if (newValue == value) {
            return;
        }
        valuesByEndSecond.putIfAbsent(second, value);
        valuesByEndSecond.values().removeIf(earlier -> earlier <= newValue);
        valuesByEndSecond.headMap(oldestSecond).clear();
        value = newValue;
    }

    /** Adds {@code addend} to the present value and all earlier ones. */
    void shiftValues(long addend) {
        valuesByEndSecond.replaceAll((second, earlier) -> earlier + addend);
        value += addend;
    }

    long findMaximum(long fromSecond) {
        return valuesByEndSecond.tailMap(fromSecond).values().stream().reduce(value, Math::max);
    }

    void discardHistory() {
        valuesByEndSecond.clear();
    }

    void transfer(Codec codec) {
        codec.transferMap(valuesByEndSecond, 0L, earlier -> codec.transfer((long) earlier));
        value = codec.transfer(value);
    }
}
