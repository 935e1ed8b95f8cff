package org.gridmarket.core.allowance;

import java.util.function.ToLongFunction;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.network.BaseLoad;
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
 * no real flow, so it replaces the old one in that minute too.
 *
 * <p>A feeder in a switch is expected on its old path until the confirmation. Its absence frees nothing, and its presence on the new path
 * is unforecast load, except for the flow that the old parent's meter lacks. See journal/measured-flow.md.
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

        /** The fall of the flow that open switches may cause. A sample precedes each measurement, so no snapshot holds it or the next field. */
        long switchedWatts;

        /** The rise of the flow that open switches explain. */
        long explainedWatts;

        /** The deviation before the last measurement, and the lowest one that it shows without {@link #explainedWatts}. */
        long previousDeviationWatts;

        long lowestDeviationWatts;

        /** The value of {@link #switchedWatts} at the last measurement, and the part of it that this measurement lacks. */
        long measuredSwitchedWatts;

        long departedWatts;

        /** By half hour, how far the forecast has risen since the last measurement, and the part of that rise which the deviation has lost. */
        HalfHourSeries revisedWatts = HalfHourSeries.ZERO;

        long deductedWatts;

        /** Returns the reduction at {@code millis}. A revision changes it only as far as it has changed the forecast of that half hour too. */
        long getReductionWatts(long millis) {
            long restoredWatts = computeRestoredWatts(millis);
            return restoredWatts == 0 ? reductionWatts : Math.max(0, deviationWatts + restoredWatts);
        }

        long computeRestoredWatts(long millis) {
            return deductedWatts == 0
                    ? 0
                    : IntegerMath.clamp(
                            deductedWatts - revisedWatts.getValue(millis / BaseLoad.PERIOD_MILLIS),
                            Math.min(0, deductedWatts),
                            Math.max(0, deductedWatts));
        }

        /** Makes the deviation at {@code nowMillis} that of all half hours, and returns whether a reduction may have changed. */
        boolean discardRevisions(long nowMillis) {
            boolean hasRevisions = deductedWatts != 0;
            setDeviation(deviationWatts + computeRestoredWatts(nowMillis));
            revisedWatts = HalfHourSeries.ZERO;
            deductedWatts = 0;
            return hasRevisions;
        }

        /** Returns whether the reduction has changed. */
        boolean setDeviation(long watts) {
            long oldReductionWatts = reductionWatts;
            if (watts != deviationWatts) {
                deviationWatts = watts;
                reductionWatts = Math.max(0, watts);
            }
            return reductionWatts != oldReductionWatts;
        }

        boolean isRaisedBy(long measuredWatts, long fromSecond) {
            return measuredWatts - expectedWatts.findMaximum(fromSecond) - explainedWatts > reductionWatts;
        }

        boolean updateReduction(long measuredWatts, long fromSecond, long deadbandWatts) {
            previousDeviationWatts = deviationWatts;
            lowestDeviationWatts = measuredWatts - expectedWatts.findMaximum(fromSecond);
            long highestDeviationWatts = measuredWatts + negatedExpectedWatts.findMaximum(fromSecond);
            deviationWatts =
                    IntegerMath.clamp(deviationWatts, lowestDeviationWatts - explainedWatts, highestDeviationWatts);
            measuredSwitchedWatts = switchedWatts;
            // Against the lowest flow of the window, each new fill would conceal as much of the feeder's departure.
            long presentDeviationWatts = measuredWatts + negatedExpectedWatts.getValue();
            departedWatts = Math.max(0, deviationWatts + switchedWatts - presentDeviationWatts);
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

    /**
     * Records the base load plus the committed flow of the running slot. The previous value counts until {@code nowMillis}.
     *
     * @param spreadWatts the fall from {@code watts} that a step in the lookahead, or an outdated summary, may cause
     * @param switchedWatts the fall from {@code watts} that open switches may cause
     * @param explainedWatts the rise from {@code watts} that open switches explain
     */
    void recordExpectedFlow(
            Direction direction,
            long watts,
            long spreadWatts,
            long switchedWatts,
            long explainedWatts,
            long nowMillis) {
        DirectionState state = states[direction.getIndex()];
        state.switchedWatts = switchedWatts;
        state.explainedWatts = explainedWatts;
        long second = nowMillis / 1000;
        // The oldest usable measurement has a window of its own.
        long oldestSecond = second - 2 * WINDOW_SECONDS;
        state.expectedWatts.setValue(watts, second, oldestSecond);
        state.negatedExpectedWatts.setValue(spreadWatts + switchedWatts - watts, second, oldestSecond);
    }

    /**
     * Adds {@code revision} to the forecast of the running half hour, which starts at {@code periodMillis}. A measurement that was
     * fresh in that half hour keeps the load that it has shown, so its deviation moves the other way.
     */
    void reviseForecast(Direction direction, LoadRange revision, long periodMillis) {
        long addedWatts = revision.getFlowWatts(periodMillis, direction);
        DirectionState state = states[direction.getIndex()];
        state.expectedWatts.shiftValues(addedWatts);
        state.negatedExpectedWatts.shiftValues(-addedWatts);
        if (wasFreshAt(periodMillis)) {
            state.revisedWatts = state.revisedWatts.combineWith(revision.listFlows(direction), Long::sum);
            state.deductedWatts += addedWatts;
            state.previousDeviationWatts -= addedWatts;
            state.lowestDeviationWatts -= addedWatts;
            state.setDeviation(state.deviationWatts - addedWatts);
        }
    }

    /** Returns whether the measurement from which the deviations come was fresh at or after {@code millis}. */
    private boolean wasFreshAt(long millis) {
        return deviationMillis != NO_MEASUREMENT && !MeasuredFlow.isStale(deviationMillis, millis);
    }

    /** Returns the flow of the feeders in open switches that the last measurement lacks. */
    public long getDepartedWatts(Direction direction) {
        return states[direction.getIndex()].departedWatts;
    }

    /**
     * Takes {@code explainedWatts} from the rise that the last measurement has caused, since the old parent's may have arrived after it.
     * Returns whether the reduction has changed.
     */
    boolean explainLastMeasurement(Direction direction, long explainedWatts, long nowMillis) {
        DirectionState state = states[direction.getIndex()];
        long watts = Math.max(state.previousDeviationWatts, state.lowestDeviationWatts - explainedWatts);
        return explainedWatts > 0 && wasFreshAt(nowMillis) && state.setDeviation(Math.min(state.deviationWatts, watts));
    }

    /** Must precede the transfer of a feeder to or from this node, which cannot explain an earlier measurement. */
    public void keepMeasuredRise() {
        for (DirectionState state : states) {
            state.previousDeviationWatts = state.deviationWatts;
        }
    }

    /**
     * Stops expecting the {@code watts} of a feeder whose switch is confirmed. A measurement during the switch, in the half hour from {@code
     * periodMillis}, may have lacked them already, so its whole flow stays reserved. Returns whether the reduction has changed.
     */
    boolean removeSwitchedFlow(Direction direction, long watts, long periodMillis) {
        DirectionState state = states[direction.getIndex()];
        state.expectedWatts.shiftValues(-watts);
        long removedWatts = Math.min(watts, state.measuredSwitchedWatts);
        state.measuredSwitchedWatts -= removedWatts;
        state.departedWatts = Math.max(0, state.departedWatts - removedWatts);
        state.lowestDeviationWatts += removedWatts;
        return removedWatts > 0
                && wasFreshAt(periodMillis)
                && state.setDeviation(Math.max(state.deviationWatts, state.lowestDeviationWatts));
    }

    /** Keeps the latest measurement, and returns whether a reduction has changed. One that arrives stale changes none. */
    public boolean acceptMeasurement(
            long newTimeMillis, long newImportWatts, boolean onlyRaises, long nowMillis, long deadbandPermille) {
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
            DirectionState state = states[direction.getIndex()];
            long measuredWatts = direction.getSign() * importWatts;
            if (!onlyRaises || state.isRaisedBy(measuredWatts, fromSecond)) {
                deviationMillis = timeMillis;
                changed |= !onlyRaises && state.discardRevisions(nowMillis);
                changed |= state.updateReduction(measuredWatts, fromSecond, deadbandWatts);
            }
        }
        return changed;
    }

    /** Keeps only the expected flows, which a new meter needs. */
    void discardMeasurement() {
        timeMillis = NO_MEASUREMENT;
        deviationMillis = NO_MEASUREMENT;
        for (DirectionState state : states) {
            state.discardRevisions(0);
            state.deviationWatts = 0;
            state.reductionWatts = 0;
            state.measuredSwitchedWatts = 0;
            state.departedWatts = 0;
        }
    }

    long getReductionWatts(Direction direction, long millis) {
        return states[direction.getIndex()].getReductionWatts(millis);
    }

    @Nullable
    MeasuredFlow describeMeasurement(long nowMillis, ToLongFunction<Direction> getReductionWatts) {
        return timeMillis != NO_MEASUREMENT
                ? new MeasuredFlow(
                        timeMillis,
                        importWatts,
                        getReductionWatts.applyAsLong(Direction.IMPORT),
                        getReductionWatts.applyAsLong(Direction.EXPORT),
                        MeasuredFlow.isStale(timeMillis, nowMillis))
                : null;
    }

    void readOrWriteFields(Codec codec) {
        timeMillis = codec.readOrWriteField(timeMillis);
        importWatts = codec.readOrWriteField(importWatts);
        deviationMillis = codec.readOrWriteField(deviationMillis);
        for (DirectionState state : states) {
            state.expectedWatts.readOrWriteFields(codec);
            state.negatedExpectedWatts.readOrWriteFields(codec);
            state.deviationWatts = codec.readOrWriteField(state.deviationWatts);
            state.reductionWatts = codec.readOrWriteField(state.reductionWatts);
            state.changeSecond = codec.readOrWriteField(state.changeSecond);
            state.previousDeviationWatts = codec.readOrWriteField(state.previousDeviationWatts);
            state.lowestDeviationWatts = codec.readOrWriteField(state.lowestDeviationWatts);
            state.measuredSwitchedWatts = codec.readOrWriteField(state.measuredSwitchedWatts);
            state.departedWatts = codec.readOrWriteField(state.departedWatts);
            if (codec.hasFieldsOf(5)) {
                state.revisedWatts = state.revisedWatts.readOrWriteFields(codec);
                state.deductedWatts = codec.readOrWriteField(state.deductedWatts);
            }
        }
    }
}
