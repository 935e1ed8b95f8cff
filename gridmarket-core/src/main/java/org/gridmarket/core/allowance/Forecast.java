package org.gridmarket.core.allowance;

import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.gridmarket.core.migration.DiscardedTurns;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * The immutable base-load forecast of a node or a subtree. Its range spans the possible values, as in a gap. Base load in
 * an outage may not flow, so capacities use a range that also spans 0 W there. Prices use the published range. Meters
 * follow only the revisions of base load that was flowing.
 */
public final class Forecast {
    public static final Forecast EMPTY = new Forecast(LoadRange.EMPTY);

    private final LoadRange publishedRange;

    /** It is {@link #publishedRange} itself unless an outage removes a base load. */
    private final LoadRange range;

    /** The published range without the revisions that were made during an outage. It is {@link #publishedRange} itself if there are none. */
    private final LoadRange meteredRange;

    Forecast(LoadRange range) {
        this(range, range, range);
    }

    private Forecast(LoadRange publishedRange, LoadRange range, LoadRange meteredRange) {
        this.publishedRange = publishedRange;
        this.range = range;
        this.meteredRange = meteredRange;
    }

    LoadRange getMeteredRange() {
        return meteredRange;
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean hasUnmeteredRevisions() {
        return meteredRange != publishedRange;
    }

    Forecast withUnmeteredRevisions(LoadRange revisions) {
        return revisions.getEndMillis() == 0
                ? this
                : new Forecast(publishedRange, range, meteredRange.minus(revisions));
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
        return range.covers(widenedRange) ? this : new Forecast(publishedRange, widenedRange, meteredRange);
    }

    /** Compares the rows of {@code horizon} only, because a forecast drops its past half hours. */
    public boolean hasPublishedValuesOf(Forecast other, Horizon horizon) {
        return IntStream.range(0, horizon.getRowCount()).allMatch(row -> {
            long millis = horizon.getStartMillis(Horizon.toSlot(row));
            Direction direction = Horizon.toDirection(row);
            return getPublishedWatts(millis, direction) == other.getPublishedWatts(millis, direction);
        });
    }

    public boolean covers(Forecast other) {
        return range.covers(other.range);
    }

    /** Returns the highest base flow in {@code direction} at {@code millis}. */
    public long getFlowWatts(long millis, Direction direction) {
        return range.getFlowWatts(millis, direction);
    }

    public long getEndMillis() {
        return range.getEndMillis();
    }

    public Forecast plus(Forecast other) {
        return combineRanges(other, LoadRange::plus);
    }

    Forecast minus(Forecast other) {
        return combineRanges(other, LoadRange::minus);
    }

    /** Returns the forecast that also covers {@code requested}. */
    Forecast widenTo(LoadRange requested) {
        return new Forecast(publishedRange.spanWith(requested));
    }

    Forecast widenTo(Forecast other) {
        return combineRanges(other, LoadRange::spanWith);
    }

    private Forecast combineRanges(Forecast other, BinaryOperator<LoadRange> operator) {
        LoadRange published = operator.apply(publishedRange, other.publishedRange);
        return new Forecast(
                published,
                hasOutage() || other.hasOutage() ? operator.apply(range, other.range) : published,
                hasUnmeteredRevisions() || other.hasUnmeteredRevisions()
                        ? operator.apply(meteredRange, other.meteredRange)
                        : published);
    }

    long getAllocatedBytes() {
        return publishedRange.getAllocatedBytes()
                + (hasOutage() ? range.getAllocatedBytes() : 0)
                + (hasUnmeteredRevisions() ? meteredRange.getAllocatedBytes() : 0);
    }

    /** Includes the published load and the own forecast, which a restored market holds in arrays of their own. */
    long estimateOwnerBytes() {
        return getAllocatedBytes() + 2 * publishedRange.getAllocatedBytes();
    }

    Forecast readOrWriteFields(Codec codec) {
        LoadRange storedRange = publishedRange.readOrWriteFields(codec);
        DiscardedTurns.skipPendingForecast(codec, () -> LoadRange.EMPTY.readOrWriteFields(codec));
        boolean hasOutage = codec.hasFieldsOf(5) && codec.readOrWriteField(hasOutage());
        boolean hasUnmeteredRevisions = codec.hasFieldsOf(5) && codec.readOrWriteField(hasUnmeteredRevisions());
        Forecast result = new Forecast(
                storedRange,
                hasOutage ? range.readOrWriteFields(codec) : storedRange,
                hasUnmeteredRevisions ? meteredRange.readOrWriteFields(codec) : storedRange);
        return codec.isReading() ? result : this;
    }
}
