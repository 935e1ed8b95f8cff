package org.gridmarket.core.allowance;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.MeasuredFlow;
import org.gridmarket.core.state.Codec;
import org.jspecify.annotations.Nullable;

/**
 * A node's latest measurement, and the <i>reduction</i> of each direction's capacity: the measured flow above the expected one,
 * which is base load plus committed flow.
 *
 * <p>Meters and devices lag, so a measurement may show any expected flow of the last minute. A reduction therefore rises only to the
 * difference from the highest of those, and falls only to the difference from the lowest since its last rise. A new forecast changes
 * no real flow, so it replaces the old one in that minute too. See journal/measured-flow.md.
 */
public final class FlowMeter {
    private static final long WINDOW_SECONDS = MeasuredFlow.MAX_AGE_MILLIS / 1000;

    /** For this long after a change, a reduction ignores a fall within the deadband, so that noise does not refill and curtail in turn. */
    private static final long DEADBAND_SECONDS = 300;

    private static final long NO_MEASUREMENT = -1;

    private final DirectionState[] states = {new DirectionState(), new DirectionState()};
    private long timeMillis = NO_MEASUREMENT;
    private long importWatts;

    /** The time of the last measurement that arrived fresh, from which the deviations come. */
    private long deviationMillis = NO_MEASUREMENT;

    private static final class DirectionState {
        final SlidingMaximum expectedWatts = new SlidingMaximum();
        final SlidingMaximum negatedExpectedWatts = new SlidingMaximum();

        /** The measured flow minus the expected one. It is negative where the forecast is too high. */
        long deviationWatts;

        /** The deviation if that is positive, except for a fall within the deadband. */
        long reductionWatts;

        long changeSecond;

        boolean updateReduction(long measuredWatts, long fromSecond, long deadbandWatts) {
            deviationWatts = IntegerMath.clamp(
                    deviationWatts,
                    measuredWatts - expectedWatts.findMaximum(fromSecond),
                    measuredWatts + negatedExpectedWatts.findMaximum(fromSecond));
            long watts = Math.max(0, deviationWatts);
            long ignoredFallWatts = fromSecond - changeSecond < DEADBAND_SECONDS ? deadbandWatts : 0;
            if (watts <= reductionWatts && watts >= reductionWatts - ignoredFallWatts) {
                return false;
            }
            if (watts > reductionWatts) {
                negatedExpectedWatts.discardHistory();
            }
            reductionWatts = watts;
            changeSecond = fromSecond;
            return true;
        }
    }

    /** Records the base load plus the committed flow of the running slot. The previous value counts until {@code nowMillis}. */
    public void recordExpectedFlow(Direction direction, long watts, long nowMillis) {
        DirectionState state = states[direction.getIndex()];
        long second = nowMillis / 1000;
        // The oldest usable measurement has a window of its own.
        long oldestSecond = second - 2 * WINDOW_SECONDS;
        state.expectedWatts.setValue(watts, second, oldestSecond);
        state.negatedExpectedWatts.setValue(-watts, second, oldestSecond);
    }

    /**
     * Adds {@code addedWatts} to the forecast of the running slot, whose half hour starts at {@code periodMillis}. A measurement that was
     * fresh in that half hour keeps the load that it has shown, so its deviation moves the other way.
     */
    void reviseForecast(Direction direction, long addedWatts, long periodMillis) {
        if (addedWatts == 0) {
            return;
        }
        DirectionState state = states[direction.getIndex()];
        state.expectedWatts.shiftValues(addedWatts);
        state.negatedExpectedWatts.shiftValues(-addedWatts);
        if (deviationMillis != NO_MEASUREMENT && !MeasuredFlow.isStale(deviationMillis, periodMillis)) {
            state.deviationWatts -= addedWatts;
            state.reductionWatts = Math.max(0, state.deviationWatts);
        }
    }

    /** Keeps the latest measurement, and returns whether a reduction has changed. One that arrives stale changes none. */
    public boolean acceptMeasurement(long newTimeMillis, long newImportWatts, long nowMillis, long deadbandPermille) {
        if (newTimeMillis < timeMillis || (newTimeMillis == timeMillis && newImportWatts == importWatts)) {
            return false;
        }
        timeMillis = newTimeMillis;
        importWatts = newImportWatts;
        if (MeasuredFlow.isStale(timeMillis, nowMillis)) {
            return false;
        }
        deviationMillis = timeMillis;
        long fromSecond = Math.min(timeMillis, nowMillis) / 1000 - WINDOW_SECONDS;
        long deadbandWatts = Math.abs(importWatts) * deadbandPermille / IntegerMath.PERMILLE;
        boolean changed = false;
        for (Direction direction : Direction.BOTH) {
            changed |= states[direction.getIndex()].updateReduction(
                    direction.getSign() * importWatts, fromSecond, deadbandWatts);
        }
        return changed;
    }

    public long getReductionWatts(Direction direction) {
        return states[direction.getIndex()].reductionWatts;
    }

    public boolean hasReduction() {
        return getReductionWatts(Direction.IMPORT) > 0 || getReductionWatts(Direction.EXPORT) > 0;
    }

    public @Nullable MeasuredFlow describeMeasurement(long nowMillis) {
        return timeMillis != NO_MEASUREMENT
                ? new MeasuredFlow(
                        timeMillis,
                        importWatts,
                        getReductionWatts(Direction.IMPORT),
                        getReductionWatts(Direction.EXPORT),
                        MeasuredFlow.isStale(timeMillis, nowMillis))
                : null;
    }

    void transfer(Codec codec) {
        timeMillis = codec.transfer(timeMillis);
        importWatts = codec.transfer(importWatts);
        deviationMillis = codec.transfer(deviationMillis);
        for (DirectionState state : states) {
            state.expectedWatts.transfer(codec);
            state.negatedExpectedWatts.transfer(codec);
            state.deviationWatts = codec.transfer(state.deviationWatts);
            state.reductionWatts = codec.transfer(state.reductionWatts);
            state.changeSecond = codec.transfer(state.changeSecond);
        }
    }
}
