package org.gridmarket.core.allowance;

import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.gridmarket.core.migration.VersionOneState;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/** The lowest and highest base load by half hour. It is immutable. */
final class LoadRange {
    static final LoadRange EMPTY = new LoadRange(HalfHourSeries.ZERO, HalfHourSeries.ZERO);

    private final HalfHourSeries lowWatts;
    private final HalfHourSeries highWatts;

    LoadRange(HalfHourSeries lowWatts, HalfHourSeries highWatts) {
        this.lowWatts = lowWatts;
        this.highWatts = highWatts.shareArrayWith(lowWatts);
    }

    /** Returns the highest base flow in {@code direction} at {@code millis}. */
    long getFlowWatts(long millis, Direction direction) {
        long period = millis / BaseLoad.PERIOD_MILLIS;
        return direction == Direction.IMPORT ? highWatts.getValue(period) : -lowWatts.getValue(period);
    }

    long getEndMillis() {
        return highWatts.getEndPeriod() * BaseLoad.PERIOD_MILLIS;
    }

    LoadRange plus(LoadRange other) {
        return other.getEndMillis() == 0 ? this : combine(other, Long::sum, Long::sum);
    }

    /** The inverse of {@link #plus}. */
    LoadRange minus(LoadRange other) {
        return combine(other, Math::subtractExact, Math::subtractExact);
    }

    /** Returns the range that covers both this one and {@code other}. */
    LoadRange spanWith(LoadRange other) {
        return combine(other, Math::min, Math::max);
    }

    /** Returns the range that also covers {@code outageRange} in each half hour in which {@code limits} have an outage from {@code nowMillis} on. */
    LoadRange spanOutages(LimitSchedule limits, long nowMillis, LoadRange outageRange) {
        LongPredicate hasOutage = period -> {
            long endMillis = (period + 1) * BaseLoad.PERIOD_MILLIS;
            return endMillis > nowMillis
                    && limits.hasOutage(Math.max(nowMillis, endMillis - BaseLoad.PERIOD_MILLIS), endMillis);
        };
        // A half hour outside a series spans 0 W already.
        LoadRange widened = spanWith(outageRange);
        return new LoadRange(
                widened.lowWatts.selectPeriods(hasOutage, lowWatts),
                widened.highWatts.selectPeriods(hasOutage, highWatts));
    }

    LoadRange negate() {
        return new LoadRange(highWatts.mapFrom(0, Math::negateExact), lowWatts.mapFrom(0, Math::negateExact));
    }

    boolean covers(LoadRange other) {
        return lowWatts.isAtMost(other.lowWatts) && other.highWatts.isAtMost(highWatts);
    }

    HalfHourSeries listFlows(Direction direction) {
        return direction == Direction.IMPORT ? highWatts : lowWatts.mapFrom(0, Math::negateExact);
    }

    /** Returns the values of the half hour of {@code millis} and of both adjacent ones, and 0 W elsewhere. */
    LoadRange sliceAround(long millis) {
        long period = millis / BaseLoad.PERIOD_MILLIS;
        boolean isZero = LongStream.rangeClosed(period - 1, period + 1)
                .allMatch(other -> lowWatts.getValue(other) == 0 && highWatts.getValue(other) == 0);
        return isZero
                ? EMPTY
                : new LoadRange(lowWatts.slice(period - 1, period + 2), highWatts.slice(period - 1, period + 2));
    }

    private LoadRange combine(LoadRange other, LongBinaryOperator combineLow, LongBinaryOperator combineHigh) {
        return new LoadRange(
                lowWatts.combineWith(other.lowWatts, combineLow), highWatts.combineWith(other.highWatts, combineHigh));
    }

    long getAllocatedBytes() {
        return lowWatts.getAllocatedBytesWith(highWatts);
    }

    LoadRange readOrWriteFields(Codec codec) {
        if (!codec.hasFieldsOf(2)) {
            List<HalfHourSeries> series =
                    VersionOneState.readLoadRange(codec, (period, watts) -> new HalfHourSeries(period, watts, 0));
            return new LoadRange(series.get(0), series.get(1));
        }
        LoadRange result = new LoadRange(lowWatts.readOrWriteFields(codec), highWatts.readOrWriteFields(codec));
        return codec.isReading() ? result : this;
    }
}
