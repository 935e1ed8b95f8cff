package org.gridmarket.core.allowance;

import java.util.Arrays;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.gridmarket.core.state.Codec;

/** An immutable value for every half hour since the epoch: an array for a range of periods, and a default outside it. */
final class HalfHourSeries {
    static final HalfHourSeries ZERO = new HalfHourSeries(0, new long[0], 0);

    private final long firstPeriod;
    private final long[] values;
    private final long defaultValue;

    HalfHourSeries(long firstPeriod, long[] values, long defaultValue) {
        this.firstPeriod = firstPeriod;
        this.values = values;
        this.defaultValue = defaultValue;
    }

    long getValue(long period) {
        return period >= firstPeriod && period < getEndPeriod() ? values[(int) (period - firstPeriod)] : defaultValue;
    }

    long getFirstPeriod() {
        return values.length == 0 ? Long.MAX_VALUE : firstPeriod;
    }

    long getEndPeriod() {
        return firstPeriod + values.length;
    }

    /** Returns the result of {@code operator} on each value. The periods before {@code fromPeriod} take the default. */
    HalfHourSeries mapFrom(long fromPeriod, LongUnaryOperator operator) {
        long first = Math.min(Math.max(firstPeriod, fromPeriod), getEndPeriod());
        long[] results = new long[(int) (getEndPeriod() - first)];
        Arrays.setAll(results, index -> operator.applyAsLong(getValue(first + index)));
        return new HalfHourSeries(first, results, operator.applyAsLong(defaultValue));
    }

    /** Returns the array's values for the periods that match {@code filter}, and otherwise those of {@code other}, whose array this one spans. */
    HalfHourSeries selectPeriods(LongPredicate filter, HalfHourSeries other) {
        long[] results = new long[values.length];
        Arrays.setAll(
                results,
                index -> filter.test(firstPeriod + index) ? values[index] : other.getValue(firstPeriod + index));
        return new HalfHourSeries(firstPeriod, results, other.defaultValue);
    }

    /** Returns the values in {@code [fromPeriod, endPeriod)}, and 0 elsewhere. */
    HalfHourSeries slice(long fromPeriod, long endPeriod) {
        return new HalfHourSeries(
                fromPeriod,
                LongStream.range(fromPeriod, endPeriod).map(this::getValue).toArray(),
                0);
    }

    boolean isAtMost(HalfHourSeries other) {
        return defaultValue <= other.defaultValue
                && LongStream.range(
                                Math.min(getFirstPeriod(), other.getFirstPeriod()),
                                Math.max(getEndPeriod(), other.getEndPeriod()))
                        .allMatch(period -> getValue(period) <= other.getValue(period));
    }

    HalfHourSeries combineWith(HalfHourSeries other, LongBinaryOperator operator) {
        long end = Math.max(getEndPeriod(), other.getEndPeriod());
        long first = Math.min(end, Math.min(getFirstPeriod(), other.getFirstPeriod()));
        long[] results = new long[(int) (end - first)];
        Arrays.setAll(results, index -> operator.applyAsLong(getValue(first + index), other.getValue(first + index)));
        return new HalfHourSeries(first, results, operator.applyAsLong(defaultValue, other.defaultValue));
    }

    /** Returns an equal series, which uses the array of {@code other} if that has the same content. */
    HalfHourSeries shareArrayWith(HalfHourSeries other) {
        return Arrays.equals(values, other.values) ? new HalfHourSeries(firstPeriod, other.values, defaultValue) : this;
    }

    /** Returns the memory of this series and {@code other}, which may share their array. */
    long getAllocatedBytesWith(HalfHourSeries other) {
        return (long) Long.BYTES * (values.length + (other.values == values ? 0 : other.values.length));
    }

    HalfHourSeries readOrWriteFields(Codec codec) {
        return new HalfHourSeries(
                codec.readOrWriteField(firstPeriod),
                codec.readOrWriteField(values),
                codec.readOrWriteField(defaultValue));
    }
}
