package org.gridmarket.core.allowance;

import org.gridmarket.core.migration.DiscardedTurns;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/** The immutable base-load forecast of a node or a subtree. Its range spans the effective and the pending values. */
public final class Forecast {
    public static final Forecast EMPTY = new Forecast(LoadRange.EMPTY);

    private final LoadRange range;

    Forecast(LoadRange range) {
        this.range = range;
    }

    /** Returns the highest base flow in {@code direction} at {@code millis}. */
    public long getFlowWatts(long millis, Direction direction) {
        return range.getFlowWatts(millis, direction);
    }

    long getEndMillis() {
        return range.getEndMillis();
    }

    public Forecast plus(Forecast other) {
        return new Forecast(range.plus(other.range));
    }

    /** Returns the forecast that also covers {@code requested}. */
    Forecast widenTo(LoadRange requested) {
        return new Forecast(range.spanWith(requested));
    }

    Forecast widenTo(Forecast other) {
        return widenTo(other.range);
    }

    long getAllocatedBytes() {
        return range.getAllocatedBytes();
    }

    /** Includes the published load and the own forecast, which a restored market holds in arrays of their own. */
    long estimateOwnerBytes() {
        return 3 * range.getAllocatedBytes();
    }

    Forecast readOrWriteFields(Codec codec) {
        Forecast result = new Forecast(range.readOrWriteFields(codec));
        DiscardedTurns.skipPendingForecast(codec, () -> LoadRange.EMPTY.readOrWriteFields(codec));
        return codec.isReading() ? result : this;
    }
}
