package org.gridmarket.core.clearing;

import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.Signal;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.time.Horizon;

/**
 * Finds the slots in which curtailments below a parent wait for each other.
 *
 * <p>Curtailing a buy needs export headroom, and curtailing a sell needs import headroom. Two shards cannot commit
 * atomically, so flows that net against each other are curtailed in turns, each as large as the headroom of both
 * directions together. With almost none, the slot is <i>deadlocked</i>.
 */
final class DeadlockDetector {
    private final Boundary boundary;
    private final Child[] children;
    private final CurveSums sums;
    private final Escrow escrow;

    DeadlockDetector(Boundary boundary, Child[] children, CurveSums sums, Escrow escrow) {
        this.boundary = boundary;
        this.children = children;
        this.sums = sums;
        this.escrow = escrow;
    }

    /** Returns whether the slot of {@code row} is deadlocked at this market. */
    boolean isDeadlocked(int row) {
        int oppositeRow = Horizon.toOppositeRow(row);
        long stepWatts = getHeadroomWatts(row) + getHeadroomWatts(oppositeRow);
        if (stepWatts < 0) {
            // Turns would only move the excess from one direction to the other, as does a loan that ends the wait.
            return isSignalled(row) || hasWaitingCurtailment(row) || hasWaitingCurtailment(oppositeRow);
        }
        return stepWatts < Capacity.CURTAILMENT_STEP_WATTS
                && hasWaitingCurtailment(row)
                && hasWaitingCurtailment(oppositeRow);
    }

    /** Returns whether the slot of {@code row} is deadlocked at this market or at a descendant. */
    boolean isSubtreeDeadlocked(int row) {
        return sums.get(row, Summary.DEADLOCK_COUNT) > 0 || isDeadlocked(row);
    }

    /** Returns whether a change in {@code row} can start or end a deadlock, which applies to both rows of its slot. */
    boolean affectsOppositeRow(int row) {
        return boundary.getLink().getOutgoing(row, Summary.DEADLOCK_COUNT) > 0
                || isSignalled(Horizon.toOppositeRow(row))
                || isSubtreeDeadlocked(row);
    }

    /** Returns whether the children have been told of a deadlock in {@code row}. */
    private boolean isSignalled(int row) {
        return children.length > 0 && (children[0].getLink().getOutgoing(row, Signal.TERMS) & Signal.DEADLOCKED) != 0;
    }

    /**
     * Returns the headroom that a turn may take. Once a deadlock is signalled, only released allowance counts: a child
     * would sell what it still holds as soon as the signal ends.
     */
    private long getHeadroomWatts(int row) {
        long limit = Math.min(boundary.getTurnLimit(row, escrow.isDrained(row)), escrow.getCurtailmentLimit(row));
        return limit - (isSignalled(row) ? escrow.sumAllowances(row) : sums.get(row, Summary.POSITION));
    }

    boolean hasWaitingCurtailment(int row) {
        for (Child child : children) {
            if (child.hasWaitingCurtailment(row)) {
                return true;
            }
        }
        return false;
    }
}
