package org.gridmarket.core.clearing;

import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Restores one netting row in each slot after an upgrade or a recovery, which can find {@linkplain Pledges pledges} in both.
 *
 * <p>The parent returns all pledges of the row that is nearest to fitting without them, and first curtails that row if necessary. Until
 * then it retains the headroom that it had when the rebuild began, as part of its exposure. Curtailments on both sides use it in turns.
 */
final class PledgeRebuild {
    private static final long NOT_RETAINED = Long.MIN_VALUE;

    /** A turn takes up to 2 s, and a derating must finish in 60 s. */
    private static final int MAX_TURN_COUNT = 20;

    private final AllowanceState allowanceState;
    private final Horizon horizon;
    private final Clearing clearing;

    /** Has both rows of each slot whose rebuild is unfinished. */
    private final TreeMap<Long, Long> retainedWattsByRowId = new TreeMap<>();

    PledgeRebuild(AllowanceState allowanceState, Clearing clearing) {
        this.allowanceState = allowanceState;
        this.clearing = clearing;
        horizon = allowanceState.getHorizon();
    }

    void beginRebuild() {
        for (int row = 0; row < horizon.getRowCount(); row++) {
            retainHeadroom(row);
        }
    }

    /** A relief round that was open at the upgrade needs the headroom, and its pledges may be in flight, so it finishes first. */
    private void retainHeadroom(int row) {
        long watts = allowanceState.getCapacity().getWatts(row);
        if (clearing.isLockedByRelief(row)) {
            watts = NOT_RETAINED;
        } else if (!clearing.isDrained(row)) {
            // A drained row may exceed its negative capacity only while it has no fill.
            watts = Math.max(watts, clearing.getEscrow().sumAllowances(row));
        }
        retainedWattsByRowId.merge(
                horizon.toRowId(row), watts, (oldWatts, newWatts) -> oldWatts == NOT_RETAINED ? newWatts : oldWatts);
    }

    boolean isRebuilding(int row) {
        return !retainedWattsByRowId.isEmpty() && retainedWattsByRowId.containsKey(horizon.toRowId(row));
    }

    List<Integer> listTwoSidedSlots() {
        if (retainedWattsByRowId.isEmpty()) {
            return List.of();
        }
        Pledges pledges = clearing.getPledges();
        return IntStream.iterate(
                        horizon.getFirstTradingRow(),
                        row -> row < horizon.getRowCount(),
                        row -> row + Horizon.ROWS_PER_SLOT)
                .filter(row ->
                        canSelectRow(row) && pledges.hasPledge(row) && pledges.hasPledge(Horizon.toOppositeRow(row)))
                .mapToObj(Horizon::toSlot)
                .toList();
    }

    /** Returns the sum of allowances in {@code row} that is safe whatever the capacity, or {@link Long#MIN_VALUE}. */
    long getRetainedWatts(int row) {
        return retainedWattsByRowId.isEmpty()
                ? NOT_RETAINED
                : Math.min(
                        retainedWattsByRowId.getOrDefault(horizon.toRowId(row), NOT_RETAINED),
                        allowanceState.getAllowance(row));
    }

    /** Finishes the rebuild of each slot that needs no curtailment. It must precede the grants of a tick. */
    void continueRebuild() {
        if (retainedWattsByRowId.isEmpty()) {
            return;
        }
        retainedWattsByRowId.headMap(horizon.toRowId(0)).clear();
        for (int row = 0; row < horizon.getRowCount(); row += Horizon.ROWS_PER_SLOT) {
            if (!isRebuilding(row)) {
                continue;
            }
            List<Integer> rows = List.of(row, Horizon.toOppositeRow(row));
            rows.forEach(this::retainHeadroom);
            if (!canSelectRow(row)) {
                continue;
            }
            rows.forEach(clearing::invalidate);
            if (selectNettingRow(row)) {
                rows.forEach(finishedRow -> retainedWattsByRowId.remove(horizon.toRowId(finishedRow)));
            }
        }
    }

    /** Returns whether the slot of {@code row} has retained headroom, and the totals are current. */
    boolean canSelectRow(int row) {
        return getRetainedWatts(row) != NOT_RETAINED
                && allowanceState.getRecoveryPhase() != RecoveryPhase.SYNCHRONIZING;
    }

    /** Returns whether the slot of {@code row} now has pledges in at most one row. */
    private boolean selectNettingRow(int row) {
        Pledges pledges = clearing.getPledges();
        int oppositeRow = Horizon.toOppositeRow(row);
        if (pledges.hasPledge(row) && pledges.hasPledge(oppositeRow)) {
            // If lost entries had confirmed a derating, the retained headroom is unsafe, and one row fits without it.
            return tryReturnPledges(row, false)
                    || tryReturnPledges(oppositeRow, false)
                    || tryReturnPledges(row, true)
                    || tryReturnPledges(oppositeRow, true);
        }
        if (pledges.hasPledge(row) || pledges.hasPledge(oppositeRow)) {
            pledges.returnPledges(pledges.hasPledge(row) ? oppositeRow : row);
        }
        return true;
    }

    private boolean tryReturnPledges(int row, boolean usesRetainedWatts) {
        boolean fits = sumChildren(child -> Math.max(0, child.getAllowance(row)))
                <= (usesRetainedWatts ? getLimit(row) : allowanceState.getUnwindLimit(row, clearing.isDrained(row)));
        if (fits) {
            clearing.getPledges().returnPledges(row);
        }
        return fits;
    }

    /** Returns whether {@code row} is curtailed until its pledges can be returned. */
    boolean isUnwinding(int row) {
        if (!canSelectRow(row)) {
            return false;
        }
        int order = Long.compare(computeGrossExcess(row), computeGrossExcess(Horizon.toOppositeRow(row)));
        return order == 0 ? row > Horizon.toOppositeRow(row) : order < 0;
    }

    /** Returns the net flow at which {@code row} fits without its pledges, or {@link Long#MAX_VALUE} unless it is unwinding. */
    long getCurtailmentLimit(int row) {
        return isUnwinding(row)
                ? getLimit(row) + sumChildren(child -> Math.min(0, child.getSummary(row, Summary.FLOOR)))
                : Long.MAX_VALUE;
    }

    /** Returns whether the slot of {@code row} has too little headroom in both directions together to unwind in {@link #MAX_TURN_COUNT} turns. */
    boolean lacksHeadroomForTurns(int row) {
        int oppositeRow = Horizon.toOppositeRow(row);
        long headroomWatts = getLimit(row) + getLimit(oppositeRow);
        return headroomWatts <= 0
                || Math.min(computeGrossExcess(row), computeGrossExcess(oppositeRow)) / MAX_TURN_COUNT > headroomWatts;
    }

    /** No curtailment makes a row fit a negative limit without pledges. */
    private long computeGrossExcess(int row) {
        long limit = getLimit(row);
        return limit < 0 ? Long.MAX_VALUE : sumChildren(child -> Math.max(0, child.getCommittedWatts(row))) - limit;
    }

    private long getLimit(int row) {
        return clearing.getEscrow().getUnwindLimit(row);
    }

    private long sumChildren(ToLongFunction<Child> getWatts) {
        return Arrays.stream(clearing.getChildren()).mapToLong(getWatts).sum();
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(4)) {
            codec.readOrWriteMap(retainedWattsByRowId, 0L, watts -> codec.readOrWriteField((long) watts));
        } else {
            beginRebuild();
            continueRebuild();
        }
    }
}
