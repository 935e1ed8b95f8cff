package org.gridmarket.core.clearing;

import java.util.Arrays;
import java.util.Map;
import org.gridmarket.core.Apportionment;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.Signal;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.time.Horizon;

/**
 * The only writer of {@code granted}. It grants nothing but headroom that no child can hold, judged by the releases that
 * have arrived, so safety depends on no curve and no clock. It holds scratch space only.
 */
final class Escrow {
    private final Boundary boundary;
    private final Child[] children;
    private final CurveSums sums;
    private final ReliefRouter relief;
    private final long[] allowances;
    private final long[] requests;

    Escrow(Boundary boundary, Child[] children, CurveSums sums, ReliefRouter relief) {
        this.boundary = boundary;
        this.children = children;
        this.sums = sums;
        this.relief = relief;
        allowances = new long[children.length];
        requests = new long[children.length];
    }

    long sumAllowances(int row) {
        long watts = 0;
        for (Child child : children) {
            watts += child.getAllowance(row);
        }
        return watts;
    }

    /** Returns whether the children's sales in {@code row} must stop. Allowances bound only net flow, so they cannot do that. */
    boolean isOverloaded(int row) {
        return boundary.isOverloaded(
                row,
                boundary.getCapacity().getWatts(row) < 0
                        ? Math.max(sumAllowances(row), sums.get(row, Summary.FLOOR))
                        : 0);
    }

    /** Returns whether {@code row} is overloaded, and no child has a fill in it or can make one. */
    boolean isDrained(int row) {
        return isOverloaded(row) && Arrays.stream(children).allMatch(child -> child.isDrained(row));
    }

    /** Returns the {@link Summary#REQUIRED_RELIEF} of this market, for its own capacity, an ancestor's or its descendants'. */
    long computeRequiredRelief(int row) {
        Capacity capacity = boundary.getCapacity();
        long ownWatts = capacity.getWatts(row) >= 0 || isDrained(row) ? 0 : -capacity.getConfirmedWatts(row);
        long obligedWatts = boundary.isAncestorOverloaded(row) ? -boundary.getAllowance(row) : 0;
        return Math.max(Math.max(ownWatts, obligedWatts), sums.get(row, Summary.REQUIRED_RELIEF));
    }

    /** Returns the flow above which the children must curtail. Base load alone leaves them nothing to cut. */
    long getCurtailmentLimit(int row) {
        long limit = boundary.getCurtailmentLimit(row);
        return limit < 0 && isDrained(row) ? 0 : limit;
    }

    /**
     * Grants toward the children's targets. A floor above an allowance, which a curtailment waits for, goes first, even
     * above a mandatory target: the cut to that target may itself wait for this curtailment.
     */
    void grant(int row, boolean deadlocked) {
        boolean drained = isDrained(row);
        long safeLimit = deadlocked
                ? boundary.getDeadlockLimit(row, drained, computeRequiredRelief(Horizon.toOppositeRow(row)))
                : boundary.getTurnLimit(row, drained);
        if (grantUpTo(row, true, safeLimit, safeLimit) && !boundary.isHeld()) {
            grantUpTo(row, false, relief.limitGrants(row, boundary.getTradingLimit(row)), safeLimit);
        }
    }

    /** Grants while the allowances sum to at most {@code limit}, and returns whether any was below its target. */
    private boolean grantUpTo(int row, boolean floorsOnly, long limit, long safeLimit) {
        boolean belowTarget = false;
        boolean requested = false;
        for (int index = 0; index < children.length; index++) {
            Child child = children[index];
            allowances[index] = child.getAllowance(row);
            requests[index] = allowances[index];
            belowTarget |= child.getTarget(row) > allowances[index];
            if (!floorsOnly && relief.hasReservation(child, row)) {
                continue;
            }
            long goal = floorsOnly ? child.getSummary(row, Summary.FLOOR) : child.getTarget(row);
            if (goal > allowances[index] && child.getLink().isFresh()) {
                requests[index] = goal;
                requested = true;
            } else if (goal > allowances[index]) {
                child.deferGrants();
            }
        }
        if (requested) {
            Apportionment.interpolate(allowances, requests, limit);
            commitGrants(row, safeLimit);
        }
        return belowTarget;
    }

    /** Grants {@code wattsByChild} whatever the targets. The total must be free within the safe limit. */
    void grantWatts(int row, Map<Child, Long> wattsByChild) {
        grantWatts(row, wattsByChild, boundary.getSafeLimit(row));
    }

    /** @param maxTotalWatts the highest sum of the children's allowances that is safe */
    void grantWatts(int row, Map<Child, Long> wattsByChild, long maxTotalWatts) {
        Arrays.setAll(
                allowances,
                index -> children[index].getAllowance(row) + wattsByChild.getOrDefault(children[index], 0L));
        commitGrants(row, maxTotalWatts);
    }

    private void commitGrants(int row, long safeLimit) {
        boolean granted = false;
        long totalWatts = 0;
        for (int index = 0; index < children.length; index++) {
            long watts = allowances[index] - children[index].getAllowance(row);
            if (watts > 0) {
                children[index].getLink().addOutgoingLong(row, Signal.GRANTED, watts);
                granted = true;
            }
            totalWatts += children[index].getAllowance(row);
        }
        Capacity capacity = boundary.getCapacity();
        if (granted && totalWatts > Math.max(0, capacity.getWatts(row)) && !capacity.isRetaining()) {
            // A loan for a descendant's relief is an excess, although the capacity has not fallen since it last fitted.
            capacity.requestCheck();
        }
        if (granted && totalWatts > safeLimit) {
            throw new IllegalStateException("grants in row " + row + " total " + totalWatts
                    + " W, above the safe limit of " + safeLimit + " W");
        }
    }
}
