package org.gridmarket.core.clearing;

import java.util.Arrays;
import java.util.Map;
import org.gridmarket.core.Apportionment;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.allowance.Signal;
import org.gridmarket.core.allowance.Summary;

/**
 * The only writer of {@code granted}. It grants nothing but headroom that no child can hold, judged by the releases that
 * have arrived, so safety depends on no curve and no clock. It holds scratch space only.
 */
final class Escrow {
    private enum Goal {
        FLOOR,
        GOLD_CLAIM,
        TARGET
    }

    private final AllowanceState allowanceState;
    private final Child[] children;
    private final CurveSums sums;
    private final ReliefRouter relief;
    private final PledgeRebuild rebuild;
    private final long[] allowances;
    private final long[] requests;

    Escrow(
            AllowanceState allowanceState,
            Child[] children,
            CurveSums sums,
            ReliefRouter relief,
            PledgeRebuild rebuild) {
        this.allowanceState = allowanceState;
        this.children = children;
        this.sums = sums;
        this.relief = relief;
        this.rebuild = rebuild;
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

    /**
     * Returns the sum of the allowances, each raised to the child's committed flow. After lost entries that flow can lack an allowance. It
     * counts against the capacity at once, is granted from unsold headroom, and is otherwise curtailed first.
     */
    long sumReservedWatts(int row) {
        long watts = 0;
        for (Child child : children) {
            watts += Math.max(child.getAllowance(row), child.getCommittedWatts(row));
        }
        return watts;
    }

    /** Returns whether the limit of {@code row} or a child's floor needs, or has needed, allowance that another child holds. */
    boolean needsReleases(int row) {
        long watts = 0;
        for (Child child : children) {
            watts += Math.max(child.getAllowance(row), child.getSummary(row, Summary.FLOOR));
        }
        return hasRequiredReleases(row)
                || allowanceState.isReleaseRequired(row)
                || watts > allowanceState.getSafeLimit(row);
    }

    /** Such releases can return the headroom of lost fills, so the row then grants only floors until the confirmation. */
    private boolean hasRequiredReleases(int row) {
        return children.length > 0
                && (children[0].getLink().getOutgoing(row, Signal.TERMS) & Signal.RELEASE_REQUIRED) != 0;
    }

    /** Returns whether the children's sales in {@code row} must stop. Allowances bound only net flow, so they cannot do that. */
    boolean isOverloaded(int row) {
        return allowanceState.isOverloaded(
                row,
                allowanceState.getCapacity().getWatts(row) < 0
                        ? Math.max(sumAllowances(row), sums.get(row, Summary.FLOOR))
                        : 0);
    }

    /** Returns whether {@code row} is overloaded, and no child has a fill in it or can make one. */
    boolean isDrained(int row) {
        return isOverloaded(row)
                && Arrays.stream(children).allMatch(child -> child.isDrained(row))
                && !allowanceState.getCapacity().getSwitches().hasExcessFills(row, allowanceState.getCapacity());
    }

    /** Returns the flow above which the children must curtail. Base load alone leaves them nothing to cut. */
    long getCurtailmentLimit(int row) {
        long limit = allowanceState.getCurtailmentLimit(
                row,
                Long.MIN_VALUE,
                count -> sums.get(row, Summary.FLOOR)
                        - sums.get(row, Summary.REQUIRED)
                        - Summary.sumSoldWatts(count, level -> sums.get(row, Summary.SOLD + level)));
        return Math.min(limit < 0 && isDrained(row) ? 0 : limit, rebuild.getCurtailmentLimit(row));
    }

    /** Grants toward the children's targets. A floor above an allowance, which a curtailment waits for, goes first. */
    void grant(int row) {
        long safeLimit = getUnwindLimit(row);
        if (grantUpTo(row, Goal.FLOOR, safeLimit, safeLimit)
                && !allowanceState.isHeld()
                && !hasRequiredReleases(row)
                && !rebuild.isRebuilding(row)) {
            if (hasRecalledGoldWatts(row)) {
                grantUpTo(row, Goal.GOLD_CLAIM, relief.limitGrants(row, allowanceState.getGoldLimit(row)), safeLimit);
            }
            grantUpTo(row, Goal.TARGET, relief.limitGrants(row, allowanceState.getTradingLimit(row)), safeLimit);
        }
    }

    private boolean hasRecalledGoldWatts(int row) {
        return sums.get(row, Summary.GOLD_CLAIM) > 0
                && allowanceState.getGoldLimit(row) > allowanceState.getTradingLimit(row);
    }

    /** Returns the power to divide between the children. It covers only gold's reported claim, which the parent will meet or deny. */
    long getBudget(int row) {
        if (!hasRecalledGoldWatts(row)) {
            return allowanceState.getBudget(row);
        }
        Link link = allowanceState.getLink();
        long claimedWatts = Math.min(
                (long) link.getOutgoing(row, Summary.FLOOR) + link.getOutgoing(row, Summary.GOLD_CLAIM),
                link.getOutgoing(row, Summary.RENT_POINTS));
        return Math.max(allowanceState.getBudget(row), Math.min(claimedWatts, allowanceState.getGoldLimit(row)));
    }

    /** Returns the allowance that a recall leaves: what the children hold, and what their gold is about to get. */
    long sumKeptWatts(int row) {
        long watts = sumAllowances(row);
        if (hasRecalledGoldWatts(row)) {
            for (Child child : children) {
                watts +=
                        child.getLink().isFresh() ? Math.max(0, child.getGoldTarget(row) - child.getAllowance(row)) : 0;
            }
        }
        return watts;
    }

    void grantFloors(int row) {
        long safeLimit = getUnwindLimit(row);
        grantUpTo(row, Goal.FLOOR, safeLimit, safeLimit);
    }

    /** Tells the children whose curtailments wait for a grant if none will come. It must follow the grants, and returns whether any waits. */
    boolean signalStalledGrants(int row) {
        if (sums.get(row, Summary.REQUIRED) == 0
                || Arrays.stream(children).noneMatch(child -> child.awaitsGrant(row))) {
            return false;
        }
        // With pledges in both rows, the curtailments of two reachable children can wait for each other.
        if (rebuild.canSelectRow(row)
                || grantsNothing(row)
                || (dependsOnUnreachableMarket(row) && !expectsHeadroom(row))) {
            Arrays.stream(children)
                    .filter(child -> child.awaitsGrant(row))
                    .forEach(child -> child.signalStalledGrant(row));
        }
        return true;
    }

    /** A recovery can wait for an operator, and lost entries can have published the supply. */
    private boolean grantsNothing(int row) {
        return allowanceState.getRecoveryPhase() == RecoveryPhase.SYNCHRONIZING || !allowanceState.isOpen(row);
    }

    private boolean dependsOnUnreachableMarket(int row) {
        return !allowanceState.canGetGrant(row)
                || Arrays.stream(children).anyMatch(child -> child.dependsOnUnreachableMarket(row));
    }

    /** Returns whether the parent's grant or a reachable child's release is still to come. */
    private boolean expectsHeadroom(int row) {
        long grantableWatts = allowanceState.getGrantableLimit(row, isDrained(row), allowanceState.canGetGrant(row));
        return Math.min(sums.get(row, Summary.FLOOR), grantableWatts) > allowanceState.getAllowance(row)
                || Arrays.stream(children)
                        .anyMatch(child -> child.getAllowance(row) > child.getTarget(row)
                                && !child.dependsOnUnreachableMarket(row));
    }

    /** Returns the sum of allowances that floors may reach. */
    long getUnwindLimit(int row) {
        long limit = allowanceState.getUnwindLimit(row, isDrained(row));
        return rebuild.canSelectRow(row) ? Math.max(limit, rebuild.getRetainedWatts(row)) : limit;
    }

    /** Grants while the allowances sum to at most {@code limit}, and returns whether any was below its target. */
    private boolean grantUpTo(int row, Goal kind, long limit, long safeLimit) {
        boolean floorsOnly = kind == Goal.FLOOR;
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
            long goal = switch (kind) {
                case FLOOR -> child.getGrantableFloor(row);
                case GOLD_CLAIM -> child.getGoldTarget(row);
                case TARGET -> child.getTarget(row);
            };
            if (goal > allowances[index]
                    && child.getLink().isFresh()
                    && (floorsOnly || !child.getLink().getSupplySignal().awaitsShare())) {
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

        Arrays.setAll(
                allowances,
                index -> children[index].getAllowance(row) + wattsByChild.getOrDefault(children[index], 0L));
        commitGrants(row, allowanceState.getSafeLimit(row));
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

        if (granted && totalWatts > safeLimit) {
            throw new IllegalStateException("grants in row " + row + " total " + totalWatts
                    + " W, above the safe limit of " + safeLimit + " W");
        }
    }
}
