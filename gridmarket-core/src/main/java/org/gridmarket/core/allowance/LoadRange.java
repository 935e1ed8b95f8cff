package org.gridmarket.core.allowance;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongBinaryOperator;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/** An immutable series of the lowest and highest base load by half hour. Half hours outside it have no load. */
final class LoadRange {
    static final LoadRange EMPTY = new LoadRange(0, new long[0], new long[0]);

    private static final long MAX_PERIOD_COUNT = Limits.MAX_FORECAST_DAYS * 48L;

    private final long firstPeriod;
    private final long[] lowWatts;
    private final long[] highWatts;

    private LoadRange(long firstPeriod, long[] lowWatts, long[] highWatts) {
        this.firstPeriod = firstPeriod;
        this.lowWatts = lowWatts;
        this.highWatts = Arrays.equals(lowWatts, highWatts) ? lowWatts : highWatts;
    }

    /** Returns the highest base flow in {@code direction} at {@code millis}. */
    long getFlowWatts(long millis, Direction direction) {
        long period = millis / BaseLoad.PERIOD_MILLIS;
        return direction == Direction.IMPORT ? getWatts(highWatts, period) : -getWatts(lowWatts, period);
    }

    private long getWatts(long[] series, long period) {
        return period >= firstPeriod && period < getEndPeriod() ? series[(int) (period - firstPeriod)] : 0;
    }

    long getEndMillis() {
        return getEndPeriod() * BaseLoad.PERIOD_MILLIS;
    }

    private long getEndPeriod() {
        return firstPeriod + lowWatts.length;
    }

    /** Returns this single-valued range from {@code nowMillis} on, with {@code loads} replacing their half hours. */
    LoadRange withLoads(List<BaseLoad> loads, long nowMillis) {
        long first = nowMillis / BaseLoad.PERIOD_MILLIS;
        long end = Math.max(first, getEndPeriod());
        for (BaseLoad load : loads) {
            end = Math.max(end, load.startMillis() / BaseLoad.PERIOD_MILLIS + 1);
            if (end - first > MAX_PERIOD_COUNT) {
                throw new InvalidInputException("base load start " + Instant.ofEpochMilli(load.startMillis())
                        + " is more than " + Limits.MAX_FORECAST_DAYS + " days after the market time "
                        + Instant.ofEpochMilli(nowMillis));
            }
        }
        long[] watts = new long[(int) (end - first)];
        Arrays.setAll(watts, index -> getWatts(highWatts, first + index));
        for (BaseLoad load : loads) {
            long index = load.startMillis() / BaseLoad.PERIOD_MILLIS - first;
            if (index >= 0) {
                watts[(int) index] = load.watts();
            }
        }
        return new LoadRange(first, watts, watts);
    }

    LoadRange plus(LoadRange other) {
        return other.lowWatts.length == 0 ? this : combine(other, Long::sum, Long::sum);
    }

    LoadRange minus(LoadRange other) {
        return combine(other, Math::subtractExact, Math::subtractExact);
    }

    /** Returns the range that covers both this one and {@code other}. */
    LoadRange spanWith(LoadRange other) {
        return combine(other, Math::min, Math::max);
    }

    private LoadRange combine(LoadRange other, LongBinaryOperator combineLow, LongBinaryOperator combineHigh) {
        long end = Math.max(getEndPeriod(), other.getEndPeriod());
        long first = Math.min(
                lowWatts.length == 0 ? end : firstPeriod, other.lowWatts.length == 0 ? end : other.firstPeriod);
        long[] low = new long[(int) (end - first)];
        long[] high = new long[low.length];
        for (int index = 0; index < low.length; index++) {
            long period = first + index;
            low[index] = combineLow.applyAsLong(getWatts(lowWatts, period), other.getWatts(other.lowWatts, period));
            high[index] = combineHigh.applyAsLong(getWatts(highWatts, period), other.getWatts(other.highWatts, period));
        }
        return new LoadRange(first, low, high);
    }

    LoadRange transfer(Codec codec) {
        LoadRange result =
                new LoadRange(codec.transfer(firstPeriod), codec.transfer(lowWatts), codec.transfer(highWatts));
        return codec.isReading() ? result : this;
    }
}
