package org.gridmarket.core.allowance;

import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.gridmarket.core.migration.ForecastWithZeros;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.state.Codec;
import org.jspecify.annotations.Nullable;

/** The base load that an operator has published for one node, and the load to assume where it is missing. It is immutable. */
final class PublishedLoads {
    private static final long MISSING = Long.MIN_VALUE;

    /** A week of past values covers the peaks of working days and weekends. */
    private static final long RETAINED_PERIOD_COUNT = 7 * 48L;

    static final PublishedLoads NONE = new PublishedLoads(new HalfHourSeries(0, new long[0], MISSING));

    /** The node has a base load, but no forecast shows its size yet. */
    static final PublishedLoads UNKNOWN = new PublishedLoads(NONE.watts);

    private final HalfHourSeries watts;

    private PublishedLoads(HalfHourSeries watts) {
        this.watts = watts;
    }

    /** Every trade asks this, so it reads no field. */
    boolean isUnknown() {
        return this == UNKNOWN;
    }

    /** Returns whether a half hour between two published ones is missing. */
    boolean hasGap() {
        return !isEmpty() && listStartsMillis().size() < watts.getEndPeriod() - watts.getFirstPeriod();
    }

    /** Returns whether the node has never had a forecast. */
    boolean isEmpty() {
        return watts.getFirstPeriod() >= watts.getEndPeriod();
    }

    @Nullable
    BaseLoad findLoad(long startMillis) {
        long value = watts.getValue(startMillis / BaseLoad.PERIOD_MILLIS);
        return value == MISSING ? null : new BaseLoad(startMillis, value);
    }

    long getFirstMillis() {
        return isEmpty() ? 0 : watts.getFirstPeriod() * BaseLoad.PERIOD_MILLIS;
    }

    List<Long> listStartsMillis() {
        return LongStream.range(watts.getFirstPeriod(), watts.getEndPeriod())
                .filter(period -> watts.getValue(period) != MISSING)
                .mapToObj(period -> period * BaseLoad.PERIOD_MILLIS)
                .toList();
    }

    boolean isMissing(long millis) {
        return (isUnknown() || !isEmpty()) && watts.getValue(millis / BaseLoad.PERIOD_MILLIS) == MISSING;
    }

    /** Returns a copy in which {@code loads} replace their half hours, without the values that are no longer retained. */
    PublishedLoads withLoads(List<BaseLoad> loads, long nowMillis) {
        if (loads.isEmpty()) {
            return this;
        }
        long nowPeriod = nowMillis / BaseLoad.PERIOD_MILLIS;
        long earliest = watts.getFirstPeriod();
        long end = isEmpty() ? 0 : watts.getEndPeriod();
        for (BaseLoad load : loads) {
            long period = load.startMillis() / BaseLoad.PERIOD_MILLIS;
            load.checkLeadTime(nowMillis);
            earliest = Math.min(earliest, period);
            end = Math.max(end, period + 1);
        }
        long first = Math.max(earliest, Math.min(nowPeriod, end) - RETAINED_PERIOD_COUNT);
        long[] values = new long[(int) (end - first)];
        Arrays.setAll(values, index -> watts.getValue(first + index));
        for (BaseLoad load : loads) {
            long index = load.startMillis() / BaseLoad.PERIOD_MILLIS - first;
            if (index >= 0) {
                values[(int) index] = load.watts();
            }
        }
        return new PublishedLoads(new HalfHourSeries(first, values, MISSING));
    }

    /** Returns the load from {@code nowMillis} on. A missing half hour spans zero and every retained value. */
    LoadRange toRange(long nowMillis) {
        if (isEmpty()) {
            return LoadRange.EMPTY;
        }
        LongSummaryStatistics extremes = LongStream.range(watts.getFirstPeriod(), watts.getEndPeriod())
                .map(watts::getValue)
                .filter(value -> value != MISSING)
                .summaryStatistics();
        extremes.accept(0);
        // An ancestor's clock may still be in the previous half hour.
        long fromPeriod = nowMillis / BaseLoad.PERIOD_MILLIS - 1;
        return new LoadRange(
                watts.mapFrom(fromPeriod, value -> value == MISSING ? extremes.getMin() : value),
                watts.mapFrom(fromPeriod, value -> value == MISSING ? extremes.getMax() : value));
    }

    PublishedLoads readOrWriteFields(Codec codec) {
        if (!codec.hasFieldsOf(4)) {
            ForecastWithZeros stored = ForecastWithZeros.read(codec, MISSING);
            return new PublishedLoads(new HalfHourSeries(stored.getFirstPeriod(), stored.getValues(), MISSING));
        }
        PublishedLoads loads = new PublishedLoads(watts.readOrWriteFields(codec));
        return codec.readOrWriteField(isUnknown()) ? UNKNOWN : loads;
    }
}
