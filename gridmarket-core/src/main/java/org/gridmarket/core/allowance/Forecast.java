package org.gridmarket.core.allowance;

import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/**
 * The immutable base-load forecast of a node or a subtree. A pending forecast widens its range, which narrows again when
 * that forecast becomes effective.
 */
public final class Forecast {
    public static final Forecast EMPTY = new Forecast(LoadRange.EMPTY);

    private final LoadRange range;

    /**
     * The total by which the range has narrowed. Like a total of releases it only grows, so a parent can tell a widening
     * from a narrowing that arrives in the same summary.
     */
    private final LoadRange narrowing;

    Forecast(LoadRange range) {
        this(range, LoadRange.EMPTY);
    }

    private Forecast(LoadRange range, LoadRange narrowing) {
        this.range = range;
        this.narrowing = narrowing;
    }

    /** Returns the highest base flow in {@code direction} at {@code millis}. */
    public long getFlowWatts(long millis, Direction direction) {
        return range.getFlowWatts(millis, direction);
    }

    /** Returns the flow that pending forecasts have added since {@code older}, whatever has become effective meanwhile. */
    public Forecast computeWideningSince(Forecast older) {
        return new Forecast(range.plus(narrowing).minus(older.range.plus(older.narrowing)));
    }

    /** Returns this forecast with every negative flow raised to zero. */
    public Forecast clampToPositive() {
        return new Forecast(range.spanWith(LoadRange.EMPTY));
    }

    long getEndMillis() {
        return range.getEndMillis();
    }

    public Forecast plus(Forecast other) {
        return new Forecast(range.plus(other.range), narrowing.plus(other.narrowing));
    }

    /** Returns the forecast that also covers {@code pending}. */
    Forecast widenTo(LoadRange pending) {
        return new Forecast(range.spanWith(pending), narrowing);
    }

    /** Returns the forecast with only {@code effective}, which this one must cover. */
    Forecast narrowTo(LoadRange effective) {
        return new Forecast(effective, narrowing.plus(range.minus(effective)).trimToStartOf(effective));
    }

    public Forecast transfer(Codec codec) {
        Forecast result = new Forecast(range.transfer(codec), narrowing.transfer(codec));
        return codec.isReading() ? result : this;
    }
}
