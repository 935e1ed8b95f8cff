package org.gridmarket.core.clearing;

import java.util.Arrays;
import java.util.Collection;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.Curve;
import org.gridmarket.core.allowance.PresentFlows;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.time.Horizon;

/** Turns a parent's summed curves into its own summary and releases. It holds scratch space only. */
final class SummaryWriter {
    /** Only views read a root's bands, and cutting them visits every child. A wider root shows its queue as one band. */
    private static final int MAX_BANDED_ROOT_CHILD_COUNT = 1000;

    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final Child[] children;
    private final CurveSums sums;
    private final Escrow escrow;
    private final long[] presentWatts = new long[Capacity.MEASURED_ROW_COUNT];

    SummaryWriter(AllowanceState allowanceState, Child[] children, CurveSums sums, Escrow escrow) {
        this.allowanceState = allowanceState;
        this.children = children;
        this.sums = sums;
        this.escrow = escrow;

        horizon = allowanceState.getHorizon();
    }

    /** Caps {@code sum}, and writes it if {@code exact} or past the deadband. */
    void writeRow(int row, Curve sum, boolean exact) {
        if (allowanceState.isAncestorOverloaded(row)) {
            allowanceState.reportDrained(row, escrow.isDrained(row));
        }
        capFloor(row, sum);
        if (allowanceState.isTargetMandatory(row)) {
            excludeCutOffChildren(row, sum);
        }
        if (sum.get(Summary.GOLD_STEP) > 0 && !allowanceState.isRoot()) {
            long unsoldWatts = allowanceState.getMaxFlow(row) - sum.get(Summary.FLOOR);
            sum.add(Summary.GOLD_STEP, mergeGoldSteps(children, row, unsoldWatts) - sum.get(Summary.GOLD_STEP));
        }
        sum.applyCapacity(allowanceState, row);
        long stepWatts = sum.get(Summary.MIN_STEP);
        if (stepWatts > 0 && !allowanceState.isRoot()) {
            sum.add(Summary.MIN_STEP, sums.findMinStepWatts(children, row) - stepWatts);
        }
        if (exact
                || horizon.isRanked(Horizon.toSlot(row))
                || sums.hasPendingRelease(row)
                || sum.passesDeadband(allowanceState, row)) {
            if (allowanceState.isRoot() && children.length > MAX_BANDED_ROOT_CHILD_COUNT) {
                sum.getQueue().add(0, sum.get(Summary.BAND_POINTS) - sum.get(Summary.FLOOR));
            } else {
                TargetPlanner.collectQueues(children, row, sum);
            }
            sum.writeSummary(allowanceState.getLink(), row);
        }
    }

    /** Returns the least {@link Summary#GOLD_STEP} of the children, or 0. One that fits {@code unsoldWatts} counts only while its child can claim it. */
    static long mergeGoldSteps(Child[] children, int row, long unsoldWatts) {
        long leastWatts = 0;
        for (Child child : children) {
            long watts = child.getSummary(row, Summary.GOLD_STEP);
            if (watts > 0
                    && (leastWatts == 0 || watts < leastWatts)
                    && (watts > unsoldWatts || child.getLink().isFresh())) {
                leastWatts = watts;
            }
        }
        return leastWatts;
    }

    /** Allowance above this market's capacity can unblock no curtailment below it, and an ancestor may need it back. */
    private void capFloor(int row, Curve sum) {
        long floor = sum.get(Summary.FLOOR);
        long capacityWatts = Math.max(0, allowanceState.getCapacity().getWatts(row));
        if (floor > capacityWatts) {
            long committedWatts = Math.max(escrow.sumAllowances(row), sum.get(Summary.POSITION));
            sum.add(Summary.FLOOR, Math.min(0, Math.max(capacityWatts, committedWatts) - floor));
        }
    }

    /** A cut-off child is not cut below zero, so the ancestor that counts on such a cut must make it elsewhere. */
    private void excludeCutOffChildren(int row, Curve sum) {
        for (Child child : children) {
            if (!child.getLink().isFresh()) {
                long watts = Math.min(0, child.getSummary(row, Summary.FLOOR));
                sum.add(Summary.LOWEST_FLOOR, watts - child.getSummary(row, Summary.LOWEST_FLOOR));
            }
        }
    }

    void writeHeader(Collection<long[]> detachedHeaders) {
        long maxMinimumWatts = 0;
        for (Child child : children) {
            maxMinimumWatts = Math.max(maxMinimumWatts, child.getMaxMinimumWatts());
        }
        allowanceState.getLink().setOutgoingHeader(Summary.Header.MAX_MINIMUM_WATTS, maxMinimumWatts);
        long[] totals = new long[Summary.Header.HAS_UNREPORTED_FLOW];
        detachedHeaders.forEach(header -> Arrays.setAll(totals, field -> totals[field] + header[field]));
        totals[Summary.Header.FINAL_SECOND] = horizon.getStartSecond(0);
        for (Child child : children) {
            long finalSecond = child.getLink().getIncomingHeader(Summary.Header.FINAL_SECOND);
            totals[Summary.Header.FINAL_SECOND] = Math.min(totals[Summary.Header.FINAL_SECOND], finalSecond);
            for (int field = Summary.Header.DEVICE_COUNT; field < totals.length; field++) {
                totals[field] += child.getLink().getIncomingHeader(field);
            }
        }
        for (int field = Summary.Header.FINAL_SECOND; field < totals.length; field++) {
            allowanceState.getLink().setOutgoingHeader(field, totals[field]);
        }
    }

    /** A child's values expire with time, so each report sums them. */
    void writePresentFlow() {
        Arrays.fill(presentWatts, 0);
        long stepSecond = PresentFlows.NO_STEP_SECOND;
        for (Child child : children) {
            for (int row = 0; row < presentWatts.length; row++) {
                presentWatts[row] += PresentFlows.readIncoming(child.getLink(), horizon, row);
            }
            long childSecond = child.getLink().getIncomingHeader(Summary.Header.PRESENT_STEP_SECOND);
            stepSecond = PresentFlows.isOutdated(childSecond, horizon) ? stepSecond : Math.min(stepSecond, childSecond);
        }
        PresentFlows.writeHeader(allowanceState, row -> presentWatts[row], stepSecond);
    }
}
