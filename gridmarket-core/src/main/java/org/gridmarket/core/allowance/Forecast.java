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

/**
 * An immutable base-load forecast by half hour. While a new forecast is pending, the low and high values span both the
 * old and the new one. Half hours outside the series have no load.
 */
public final class Forecast {
    public static final Forecast EMPTY = new Forecast(0, new long[0], new long[0]);

    private static final long MAX_PERIOD_COUNT = Limits.MAX_FORECAST_DAYS * 48L;

    private final long firstPeriod;
    private final long[] lowWatts;
    private final long[] highWatts;

    private Forecast(long firstPeriod, long[] lowWatts, long[] highWatts) {
        this.firstPeriod = firstPeriod;
        this.lowWatts = lowWatts;
        this.highWatts = Arrays.equals(lowWatts, highWatts) ? lowWatts : highWatts;
    }

    /** Returns the highest base flow in {@code direction} at {@code millis}. */
    public long getFlowWatts(long millis, Direction direction) {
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

    /** Returns this single-valued forecast from {@code nowMillis} on, with {@code loads} replacing their half hours. */
    Forecast withLoads(List<BaseLoad> loads, long nowMillis) {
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
        return new Forecast(first, watts, watts);
    }

    public Forecast plus(Forecast other) {
        return other.lowWatts.length == 0 ? this : combine(other, Long::sum, Long::sum);
    }

    /** Returns the forecast that covers both this one and {@code other}. */
    Forecast spanWith(Forecast other) {
        return other == this ? this : combine(other, Math::min, Math::max);
    }

    private Forecast combine(Forecast other, LongBinaryOperator combineLow, LongBinaryOperator combineHigh) {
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
        return new Forecast(first, low, high);
    }

    Forecast transfer(Codec codec) {
        Forecast result =
                new Forecast(codec.transfer(firstPeriod), codec.transfer(lowWatts), codec.transfer(highWatts));
        return codec.isReading() ? result : this;
    }
}
