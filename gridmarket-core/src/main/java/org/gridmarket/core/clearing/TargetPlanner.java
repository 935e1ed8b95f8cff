package org.gridmarket.core.clearing;

import java.util.Arrays;
import java.util.function.ToLongFunction;
import org.gridmarket.core.Apportionment;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.Curve;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.time.Horizon;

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
        } else {
            bracketMarginalRank(row, sum, budget);
        }
        Apportionment.interpolate(targets, upperBounds, budget);
        if (column > Summary.RENT_POINTS && sum.get(Summary.MIN_STEP) > 0) {
            if (!ranked) {
                new StepReservations(children, row, targets, sum.get(Summary.FLOOR), Summary.MIN_STEP).raiseTargets();
            }
            if (!ranked && sum.get(Summary.GOLD_STEP) > 1) {
                new StepReservations(children, row, targets, sum.get(Summary.FLOOR), Summary.GOLD_STEP).raiseTargets();
            }
            MinimumSteps.reassignShares(children, row, targets);
        }
        return targets;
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

    /** A surplus first lifts the obligations that nobody needs, then goes out in proportion to spare capacity. */
    private void bracketSurplus(int row, long budget) {
        bracketPoints(row, Summary.RENT_POINTS);
        long wattsWithoutNetting = 0;
        for (long target : targets) {
            wattsWithoutNetting += Math.max(0, target);
        }
        long[] bounds = wattsWithoutNetting <= budget ? targets : upperBounds;
        for (int index = 0; index < children.length; index++) {
            bounds[index] = Math.max(0, targets[index]);
        }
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
        boolean rationing = sum.get(Summary.BAND_POINTS) > budget;
        long spareWatts = budget;
        for (int index = 0; index < children.length; index++) {
            Child child = children[index];
            if (isSmallRise(child.getTarget(row), targets[index], deadbandPermille)
                    && child.getTarget(row) >= child.getDemandAtRank(row, rationing ? Integer.MAX_VALUE : 0)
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

    /**
     * Returns mandatory targets that cut the children's floors to {@code limit}: bronze first, then silver, then gold. A
     * deadlocked child can cut nothing until it gets a grant, so its siblings make room for its whole floor.
     *
     * @param deadlockTimedOut whether they also make room for the flow that a deadlocked child's negative capacities require
     */
    long[] planCurtailment(int row, Curve sum, long limit, boolean deadlockTimedOut) {
        cutFloors(row, limit, child -> Long.MIN_VALUE);
        if (sum.get(Summary.DEADLOCK_COUNT) > 0) {
            long[] rankedTargets = targets.clone();
            cutFloors(row, limit, child -> computeDeadlockedFloor(child, row, deadlockTimedOut));
            Arrays.setAll(targets, index -> Math.min(targets[index], rankedTargets[index]));
        }
        return targets;
    }

    /** Returns the flow that remains when mandatory targets have cut all that they can. */
    long sumLowestFloors(int row) {
        return Arrays.stream(children)
                .mapToLong(child -> getLowestFloor(child, row))
                .sum();
    }

    private void cutFloors(int row, long limit, ToLongFunction<Child> getMinTarget) {
        for (int cutLevelCount = 1; cutLevelCount <= Summary.SERVICE_LEVEL_COUNT; cutLevelCount++) {
            long totalWatts = 0;
            for (int index = 0; index < children.length; index++) {
                Child child = children[index];
                long minTarget = getMinTarget.applyAsLong(child);
                upperBounds[index] = Math.max(minTarget, computeCurtailedFloor(child, row, cutLevelCount - 1));
                targets[index] = Math.max(minTarget, computeCurtailedFloor(child, row, cutLevelCount));
                totalWatts += targets[index];
            }
            if (totalWatts <= limit) {
                break;
            }
        }
        Apportionment.interpolate(targets, upperBounds, limit);
    }

    /** Returns the flow that {@code child} may have to keep while it is deadlocked, or {@link Long#MIN_VALUE}. */
    private static long computeDeadlockedFloor(Child child, int row, boolean timedOut) {
        if (!child.isDeadlocked(row)) {
            return Long.MIN_VALUE;
        }
        long floor = child.getSummary(row, Summary.FLOOR);
        if (child.hasWaitingCurtailment(row)) {
            return floor;
        }
        long reliefWatts = child.getSummary(Horizon.toOppositeRow(row), Summary.REQUIRED_RELIEF);
        // The child keeps the allowance for its turns for as long as it needs that relief.
        long turnWatts = reliefWatts > 0 ? child.getRequiredWatts(row) : 0;
        return timedOut ? Math.min(floor, getLowestFloor(child, row) + reliefWatts + turnWatts) : Long.MIN_VALUE;
    }

    /** The relief that waiting curtailments will remove cannot offset a cut, and a cut-off child gets no grant for one. */
    private static long getLowestFloor(Child child, int row) {
        long watts = child.getLink().isFresh()
                ? child.getSummary(row, Summary.LOWEST_FLOOR) + child.getRequiredWatts(row)
                : 0;
        return Math.min(child.getSummary(row, Summary.FLOOR), Math.min(0, watts));
    }

    private static long computeCurtailedFloor(Child child, int row, int cutLevelCount) {
        long floor = child.getSummary(row, Summary.FLOOR);
        long watts = cutLevelCount == Summary.SERVICE_LEVEL_COUNT ? getLowestFloor(child, row) : floor;
        for (int level = Summary.SERVICE_LEVEL_COUNT - cutLevelCount; level < Summary.SERVICE_LEVEL_COUNT; level++) {
            watts -= child.getSummary(row, Summary.SOLD + level);
        }
        // A child that has not yet reported an ordered cut is assumed to make it, or its siblings would be cut twice.
        if (child.isTargetMandatory(row)) {
            watts = Math.min(watts, child.getTarget(row));
        }
        // So is a cut that waits for headroom in the opposite direction.
        watts = Math.min(watts, floor - child.getRequiredWatts(Horizon.toOppositeRow(row)));
        return Math.max(watts, getLowestFloor(child, row));
    }
}
