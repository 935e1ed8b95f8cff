package org.gridmarket.core.allowance;

import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.view.MeasuredFlow;
import org.jspecify.annotations.Nullable;

/**
 * A node's latest measurement, and the <i>reduction</i> of each direction's capacity: the measured flow above the expected one,
 * which is base load plus committed flow.
 *
 * <p>Meters and devices lag, so a measurement may show any expected flow of the last minute. A reduction therefore rises only to the
 * difference from the highest of those, and falls only to the difference from the lowest since its last rise. See journal/measured-flow.md.
 */
public final class FlowMeter {
    private static final long WINDOW_SECONDS = MeasuredFlow.MAX_AGE_MILLIS / 1000;

    /** For this long after a change, a reduction ignores a fall within the deadband, so that noise does not refill and curtail in turn. */
    private static final long DEADBAND_SECONDS = 300;

    private static final long NO_MEASUREMENT = -1;

    private final DirectionState[] states = {new DirectionState(), new DirectionState()};
    private long timeMillis = NO_MEASUREMENT;
    private long importWatts;

    private static final class DirectionState {
        final SlidingMaximum expectedWatts = new SlidingMaximum();
        final SlidingMaximum negatedExpectedWatts = new SlidingMaximum();
        long reductionWatts;
        long changeSecond;

        boolean updateReduction(long measuredWatts, long fromSecond, long deadbandWatts) {
            long watts = Math.max(
                    0,
                    IntegerMath.clamp(
                            reductionWatts,
                            measuredWatts - expectedWatts.findMaximum(fromSecond),
                            measuredWatts + negatedExpectedWatts.findMaximum(fromSecond)));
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
        long fromSecond = Math.min(timeMillis, nowMillis) / 1000 - WINDOW_SECONDS;
        long deadbandWatts = Math.abs(importWatts) * deadbandPermille / IntegerMath.PERMILLE;
        boolean changed = false;
        for (Direction direction : Direction.BOTH) {
            changed |= states[direction.getIndex()].updateReduction(
                    direction.getSign() * importWatts, fromSecond, deadbandWatts);
        }
        return changed;
    }

    long getReductionWatts(Direction direction) {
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
        for (DirectionState state : states) {
            state.expectedWatts.transfer(codec);
            state.negatedExpectedWatts.transfer(codec);
            state.reductionWatts = codec.transfer(state.reductionWatts);
            state.changeSecond = codec.transfer(state.changeSecond);
        }
    }
}
