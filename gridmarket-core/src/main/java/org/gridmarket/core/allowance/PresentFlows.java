package org.gridmarket.core.allowance;

import java.util.function.IntToLongFunction;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.time.Horizon;

/**
 * Writes and reads {@link Summary.Header#PRESENT_WATTS}, the flow beyond its forecast that meters expect of a subtree. It covers the next
 * {@link #LOOKAHEAD_SECONDS}, so that a scheduled step reaches every ancestor in time. Without a current value, the position applies.
 */
public final class PresentFlows {
    public static final int LOOKAHEAD_SECONDS = 10;
    public static final long NO_STEP_SECOND = InputBounds.MAX_TIME_MILLIS / 1000;

    private PresentFlows() {}

    /** Returns whether a value that was to be replaced at {@code stepSecond} may soon miss the real step. */
    public static boolean isOutdated(long stepSecond, Horizon horizon) {
        return horizon.getClock().getMarketMillis() / 1000 >= stepSecond + LOOKAHEAD_SECONDS / 2;
    }

    /**
     * Reports the subtree's flow to the parent. In an outage, that cancels the base load.
     *
     * @param getWatts gives the {@linkplain Allocator#getPresentWatts flow} of a row without the market's own outages
     * @param stepSecond the time at which those values change
     */
    public static void writeHeader(AllowanceState allowanceState, IntToLongFunction getWatts, long stepSecond) {
        Link link = allowanceState.getLink();
        Horizon horizon = allowanceState.getHorizon();
        boolean hasOutage = link.getOutgoingForecast().hasOutage() && !allowanceState.isRoot();
        for (int row = 0; row < Capacity.MEASURED_ROW_COUNT; row++) {
            long watts = getWatts.applyAsLong(row);
            link.setOutgoingHeader(
                    Summary.Header.PRESENT_WATTS + row, hasOutage ? applyOutage(allowanceState, row, watts) : watts);
        }
        link.setOutgoingHeader(Summary.Header.PRESENT_EPOCH_SLOT, horizon.toEpochSlot(0));
        link.setOutgoingHeader(
                Summary.Header.PRESENT_STEP_SECOND,
                hasOutage ? Math.min(stepSecond, findLimitStepSecond(allowanceState)) : stepSecond);
    }

    private static long applyOutage(AllowanceState allowanceState, int row, long watts) {
        Horizon horizon = allowanceState.getHorizon();
        LimitSchedule limits = allowanceState.getCapacity().getLimits();
        long startMillis = Math.max(horizon.getClock().getMarketMillis(), horizon.getStartMillis(Horizon.toSlot(row)));
        long endMillis = (startMillis / 1000 + LOOKAHEAD_SECONDS + 1) * 1000;
        if (!limits.hasOutage(startMillis, endMillis)) {
            return watts;
        }
        long outageWatts = -allowanceState.getCapacity().getBaseWatts(row);
        return limits.findNextStepMillis(startMillis) >= endMillis ? outageWatts : Math.max(watts, outageWatts);
    }

    /** Returns when the next change of a limit enters the lookahead or, if it has, when it has passed. */
    private static long findLimitStepSecond(AllowanceState allowanceState) {
        long nowMillis = allowanceState.getHorizon().getClock().getMarketMillis();
        long stepMillis = Math.min(
                InputBounds.MAX_TIME_MILLIS,
                allowanceState.getCapacity().getLimits().findNextStepMillis(nowMillis));
        long entrySecond = stepMillis / 1000 - LOOKAHEAD_SECONDS;
        return entrySecond > nowMillis / 1000 ? entrySecond : (stepMillis + 999) / 1000;
    }

    /** Returns the flow in {@code row} by the summary that {@code link} has received. The sender's running slot may differ. */
    public static long readIncoming(Link link, Horizon horizon, int row) {
        int field = findField(
                link.getIncomingHeader(Summary.Header.PRESENT_EPOCH_SLOT),
                link.getIncomingHeader(Summary.Header.PRESENT_STEP_SECOND),
                horizon,
                row);
        return field < 0 ? link.getIncoming(row, Summary.POSITION) : link.getIncomingHeader(field);
    }

    /** Does the same for the summary that {@code link} sends. */
    public static long readOutgoing(Link link, Horizon horizon, int row) {
        int field = findField(
                link.getOutgoingHeader(Summary.Header.PRESENT_EPOCH_SLOT),
                link.getOutgoingHeader(Summary.Header.PRESENT_STEP_SECOND),
                horizon,
                row);
        return field < 0 ? link.getOutgoing(row, Summary.POSITION) : link.getOutgoingHeader(field);
    }

    private static int findField(long firstEpochSlot, long stepSecond, Horizon horizon, int row) {
        long index = row + (horizon.toEpochSlot(0) - firstEpochSlot) * Horizon.ROWS_PER_SLOT;
        return index < 0 || index >= Capacity.MEASURED_ROW_COUNT || isOutdated(stepSecond, horizon)
                ? -1
                : Summary.Header.PRESENT_WATTS + (int) index;
    }
}
