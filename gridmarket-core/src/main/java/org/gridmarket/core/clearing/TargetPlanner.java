package org.gridmarket.core.clearing;

import java.util.Arrays;
import org.gridmarket.core.Apportionment;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.Curve;
import org.gridmarket.core.allowance.RankHistogram;
import org.gridmarket.core.allowance.Summary;

/** Divides one row of a parent's budget between its children, from their curves. It holds scratch space only. */
final class TargetPlanner {
    /** A target change below this power is never worth a message ahead of the gate. */
    private static final int MIN_DEADBAND_WATTS = 200;

    private final Child[] children;
    private final long[] targets;
    private final long[] upperBounds;

    TargetPlanner(Child[] children) {
        this.children = children;
        targets = new long[children.length];
        upperBounds = new long[children.length];
    }

    /** Returns the targets at the point where {@code sum}, the children's summed curve, meets {@code budget}. */
    long[] planTargets(int row, Curve sum, long budget, boolean ranked) {
        int column = Summary.RENT_POINTS;
        while (column <= Summary.BAND_POINTS && sum.get(column) > budget) {
            column++;
        }
        if (column == Summary.RENT_POINTS) {
            bracketSurplus(row, budget);
        } else if (column <= Summary.BAND_POINTS) {
            bracketPoints(row, column);
        } else if (budget <= sum.get(Summary.FLOOR)) {
            // No rank gets anything, so the queues need no sorting.
            bracketPoints(row, Summary.FLOOR);
        } else {
            bracketMarginalRank(row, sum, budget);
        }
        Apportionment.interpolate(targets, upperBounds, budget);
        if (column > Summary.RENT_POINTS && sum.get(Summary.MIN_STEP) > 0) {
            if (!ranked) {
                meetClaims(row, budget);
            } else if (sum.get(Summary.GOLD_CLAIM) > 0) {
                // Before the gate, a gold request can be below the power that opens its row.
                raiseTargets(listClaimedAllowances(row, 1), budget);
            }
            MinimumSteps.reassignShares(children, row, targets);
        }
        return targets;
    }

    /**
     * Ahead of the ranked slots an order requests its mean power, on which it may be unable to start. This moves the targets to the
     * claims of gold and then silver, and then {@linkplain #startQueues starts the other queues}.
     */
    private void meetClaims(int row, long budget) {
        long[] lowerBounds = listClaimedAllowances(row, 0);
        if (Apportionment.sum(lowerBounds) >= budget) {
            return;
        }
        for (int levelCount = 1; levelCount < Summary.SERVICE_LEVEL_COUNT; levelCount++) {
            long[] claims = listClaimedAllowances(row, levelCount);
            if (Apportionment.sum(claims) >= budget) {
                setTargets(lowerBounds, claims, budget);
                return;
            }
            lowerBounds = claims;
        }
        raiseTargets(startQueues(row, lowerBounds, budget), budget);
    }

    /** Raises each target to its element of {@code bounds} at the expense of the others, if all of those fit {@code budget}. */
    private void raiseTargets(long[] bounds, long budget) {
        if (Apportionment.sum(bounds) <= budget) {
            Arrays.setAll(upperBounds, index -> Math.max(targets[index], bounds[index]));
            setTargets(bounds, upperBounds, budget);
        }
    }

    /**
     * Returns {@code claims} if the bookable demand exceeds {@code budget}. Otherwise it returns that demand, raised to each step that
     * fits and then by the holdback. Those two thus precede demoted demand, slack and the return of pledges.
     */
    private long[] startQueues(int row, long[] claims, long budget) {
        long[] bounds = new long[children.length];
        Arrays.setAll(bounds, index -> Math.max(claims[index], children[index].getBookableAllowance(row)));
        if (Apportionment.sum(bounds) > budget) {
            return claims;
        }
        MinimumSteps.raiseToSteps(children, row, claims, bounds, budget);
        for (int index = 0; index < children.length; index++) {
            Child child = children[index];
            boolean isServed = bounds[index] > child.getSummary(row, Summary.FLOOR);
            long queueWatts = Math.max(child.getBookableAllowance(row), child.getStartingAllowance(row));
            long watts = child.addHoldback(row, isServed ? queueWatts : bounds[index]);
            long maxWatts = isServed ? child.getSummary(row, Summary.RENT_POINTS) : targets[index];
            upperBounds[index] = Math.max(bounds[index], Math.min(watts, maxWatts));
        }
        Apportionment.interpolate(bounds, upperBounds, budget);
        return bounds;
    }

    private long[] listClaimedAllowances(int row, int levelCount) {
        long[] watts = new long[children.length];
        for (int index = 0; index < children.length; index++) {
            watts[index] = children[index].getClaimedAllowance(row, levelCount);
        }
        return watts;
    }

    private void setTargets(long[] lowWatts, long[] highWatts, long budget) {
        System.arraycopy(lowWatts, 0, targets, 0, targets.length);
        Apportionment.interpolate(targets, highWatts, budget);
    }

    /** Fills the empty queue of {@code sum}. Ranks cannot be summed ahead, so this visits every child. */
    static void collectQueues(Child[] children, int row, Curve sum) {
        if (sum.get(Summary.BAND_POINTS) > sum.get(Summary.FLOOR)) {
            for (Child child : children) {
                child.addQueueTo(sum.getQueue(), row);
            }
        }
    }

    private void bracketPoints(int row, int column) {
        for (int index = 0; index < children.length; index++) {
            targets[index] = children[index].getSummary(row, column);
            upperBounds[index] = children[index].getSummary(row, column - 1);
        }
    }

    /** A surplus first returns the pledges in the whole subtree, then goes out in proportion to spare capacity. */
    private void bracketSurplus(int row, long budget) {
        bracketPoints(row, Summary.RENT_POINTS);
        long wattsWithoutNetting = 0;
        for (Child child : children) {
            wattsWithoutNetting += getGrossPoint(child, row);
        }
        long[] bounds = wattsWithoutNetting <= budget ? targets : upperBounds;
        for (int index = 0; index < children.length; index++) {
            bounds[index] = getGrossPoint(children[index], row);
        }
    }

    private static long getGrossPoint(Child child, int row) {
        return Math.max(
                Math.min(child.getSummary(row, Summary.GROSS_POINT), child.getSummary(row, Summary.CAPACITY)),
                child.getSummary(row, Summary.RENT_POINTS));
    }

    private void bracketMarginalRank(int row, Curve sum, long budget) {
        collectQueues(children, row, sum);
        long rank = sum.getQueue().findMarginalRank(budget - sum.get(Summary.FLOOR));
        for (int index = 0; index < children.length; index++) {
            targets[index] = children[index].getDemandAtRank(row, rank + 1);
            upperBounds[index] = children[index].getDemandAtRank(row, rank);
        }
    }

    /** Reverts small changes to the planned targets, unless the rise starts or clears a queue, or the budget needs the fall. */
    void applyDeadband(int row, Curve sum, long budget, int deadbandPermille) {
        boolean rationing = sum.get(Summary.FLOOR) + sum.get(Summary.BOOKABLE) > budget;
        long spareWatts = budget;
        for (int index = 0; index < children.length; index++) {
            Child child = children[index];
            if (isSmallRise(child.getTarget(row), targets[index], deadbandPermille)
                    && child.getTarget(row)
                            >= (rationing
                                    ? child.getDemandAtRank(row, RankHistogram.RELEASE_RANK)
                                    : child.computeClearingAllowance(row))
                    && !MinimumSteps.completesStep(child, row, targets[index])) {
                targets[index] = child.getTarget(row);
            }
            spareWatts -= targets[index];
        }
        for (int index = 0; index < children.length; index++) {
            long oldTarget = children[index].getTarget(row);
            if (isSmallRise(targets[index], oldTarget, deadbandPermille) && oldTarget - targets[index] <= spareWatts) {
                spareWatts -= oldTarget - targets[index];
                targets[index] = oldTarget;
            }
        }
    }

    private static boolean isSmallRise(long from, long to, int deadbandPermille) {
        return from > 0
                && to > from
                && to - from <= Math.max(MIN_DEADBAND_WATTS, from * deadbandPermille / IntegerMath.PERMILLE);
    }
}
