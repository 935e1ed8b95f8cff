package org.gridmarket.core.allowance;

import org.gridmarket.core.migration.DiscardedTurns;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/**
 * The immutable base-load forecast of a node or a subtree. Its range spans the possible values, as in a gap. Base load in
 * an outage may not flow, so capacities use a range that also spans 0 W there. Prices and meters use the published range.
 */
public final class Forecast {
    public static final Forecast EMPTY = new Forecast(LoadRange.EMPTY);

    private final LoadRange publishedRange;

    /** It is {@link #publishedRange} itself unless an outage removes a base load. */
    private final LoadRange range;

    Forecast(LoadRange range) {
        this(range, range);
    }

    private Forecast(LoadRange publishedRange, LoadRange range) {
        this.publishedRange = publishedRange;
        this.range = range;
    }

    LoadRange getPublishedRange() {
        return publishedRange;
    }

    /** Returns whether an outage widens the range. */
    @SuppressWarnings("ReferenceEquality")
    public boolean hasOutage() {
        return range != publishedRange;
    }

    public long getPublishedWatts(long millis, Direction direction) {
        return publishedRange.getFlowWatts(millis, direction);
    }

    /** Returns the forecast that also spans {@code outageRange} in each outage of {@code limits} from {@code nowMillis} on. */
    Forecast widenToOutages(LimitSchedule limits, long nowMillis, LoadRange outageRange) {
        LoadRange widenedRange = range.spanOutages(limits, nowMillis, outageRange);
        return range.covers(widenedRange) ? this : new Forecast(publishedRange, widenedRange);
    }

    public boolean hasPublishedValuesOf(Forecast other) {
        return publishedRange.covers(other.publishedRange) && other.publishedRange.covers(publishedRange);
    }

    public boolean covers(Forecast other) {
        return range.covers(other.range);
    }

    /** Returns by half hour how much higher the published flow in {@code direction} is than that of {@code other}. */
    HalfHourSeries subtractFlow(Forecast other, Direction direction) {
        return publishedRange.subtractFlow(other.publishedRange, direction);
    }

    /** Returns the highest base flow in {@code direction} at {@code millis}. */
    public long getFlowWatts(long millis, Direction direction) {
        return range.getFlowWatts(millis, direction);
    }

    public long getEndMillis() {
        return range.getEndMillis();
    }

    public Forecast plus(Forecast other) {
        LoadRange sum = range.plus(other.range);
        return new Forecast(hasOutage() || other.hasOutage() ? publishedRange.plus(other.publishedRange) : sum, sum);
    }

    Forecast minus(Forecast other) {
        return new Forecast(range.minus(other.range));
    }

    /** Returns the forecast that also covers {@code requested}. */
    Forecast widenTo(LoadRange requested) {
        return new Forecast(publishedRange.spanWith(requested));
    }

    Forecast widenTo(Forecast other) {
        LoadRange span = range.spanWith(other.range);
        return new Forecast(
                hasOutage() || other.hasOutage() ? publishedRange.spanWith(other.publishedRange) : span, span);
    }

    long getAllocatedBytes() {
        return range.getAllocatedBytes() + (hasOutage() ? publishedRange.getAllocatedBytes() : 0);
    }

    /** Includes the published load and the own forecast, which a restored market holds in arrays of their own. */
    long estimateOwnerBytes() {
        return getAllocatedBytes() + 2 * publishedRange.getAllocatedBytes();
    }

    Forecast readOrWriteFields(Codec codec) {
        LoadRange storedRange = publishedRange.readOrWriteFields(codec);
        DiscardedTurns.skipPendingForecast(codec, () -> LoadRange.EMPTY.readOrWriteFields(codec));
        boolean hasOutage = codec.hasFieldsOf(5) && codec.readOrWriteField(hasOutage());
        Forecast result = new Forecast(storedRange, hasOutage ? range.readOrWriteFields(codec) : storedRange);
        return codec.isReading() ? result : this;
    }
}
