package org.gridmarket.core.allowance;

import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;

/** The immutable base-load forecast of a node or a subtree. Its range spans the effective and the pending values. */
public final class Forecast {
    public static final Forecast EMPTY = createEffective(LoadRange.EMPTY);

    private final LoadRange range;

    /** The part of the range that only pending forecasts cover. */
    private final LoadRange pending;

    /** That part cannot become effective until the parent reserves a later forecast version than this one. */
    private final long usedVersion;

    private Forecast(LoadRange range, LoadRange pending, long usedVersion) {
        this.range = range;
        this.pending = pending;
        this.usedVersion = usedVersion;
    }

    static Forecast createEffective(LoadRange range) {
        return new Forecast(range, LoadRange.EMPTY, 0);
    }

    /** Returns the pending forecast of a node that has no older one to stay within. */
    static Forecast createFirst(LoadRange range) {
        return new Forecast(range, range.spanWith(LoadRange.EMPTY), 0);
    }

    /** Returns the highest base flow in {@code direction} at {@code millis}. */
    public long getFlowWatts(long millis, Direction direction) {
        return range.getFlowWatts(millis, direction);
    }

    /** Returns the part of that flow that is pending. */
    long getPendingWatts(long millis, Direction direction) {
        return pending.getFlowWatts(millis, direction);
    }

    long getEndMillis() {
        return range.getEndMillis();
    }

    public Forecast plus(Forecast other) {
        return new Forecast(range.plus(other.range), pending.plus(other.pending), 0);
    }

    /** Returns the forecast that also covers {@code requested}, as pending. */
    Forecast widenTo(LoadRange requested) {
        LoadRange widened = range.spanWith(requested);
        return new Forecast(widened, pending.plus(widened.minus(range)), 0);
    }

    Forecast widenEffectiveTo(LoadRange other) {
        return new Forecast(range.spanWith(other), pending, usedVersion);
    }

    Forecast withUsedVersion(long version) {
        return new Forecast(range, pending, version);
    }

    /** Returns what a parent that has reserved {@code version} must assume, since the reservation may be in flight. */
    public Forecast applyReservation(long version) {
        return version > usedVersion ? createEffective(range) : this;
    }

    long getAllocatedBytes() {
        return range.getAllocatedBytes() + pending.getAllocatedBytes();
    }

    /** Includes the published load and the own forecast, which a restored market holds in arrays of their own. */
    long estimateOwnerBytes() {
        return getAllocatedBytes() + 2 * range.getAllocatedBytes();
    }

    Forecast transfer(Codec codec) {
        Forecast result = new Forecast(range.transfer(codec), pending.transfer(codec), codec.transfer(usedVersion));
        return codec.isReading() ? result : this;
    }
}
