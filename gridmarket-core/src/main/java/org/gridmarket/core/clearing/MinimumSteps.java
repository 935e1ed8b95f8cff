package org.gridmarket.core.clearing;

import java.util.Arrays;
import org.gridmarket.core.Apportionment;
import org.gridmarket.core.allowance.Summary;

/** Keeps a rationed row's headroom from children whose queues cannot start on it, because of their minimum powers. */
final class MinimumSteps {
    private static final long NO_STEP_KEY = (long) Integer.MAX_VALUE << Integer.SIZE;

    private MinimumSteps() {}

    /** Returns a key whose minimum over a parent's children has the parent's {@link Summary#MIN_STEP} in its low 32 bits. */
    static long computeStepKey(Child child, int row) {
        long demandWatts = getDemandWatts(child, row) - child.getSummary(row, Summary.FLOOR);
        if (demandWatts <= 0) {
            return NO_STEP_KEY;
        }
        long stepWatts = Math.max(1, child.getSummary(row, Summary.MIN_STEP));
        // A child whose capacity is below its step can use no allowance.
        return (long) findStepPriority(child, row) << Integer.SIZE
                | (stepWatts <= demandWatts ? stepWatts : Integer.MAX_VALUE);
    }

    /** Returns the index of the demand whose step the child reports: releases, gold, silver, bronze, and then the demoted. */
    private static int findStepPriority(Child child, int row) {
        if (child.getStartingAllowance(row) == child.getSummary(row, Summary.FLOOR)
                && child.getSummary(row, Summary.MIN_STEP) > 0) {
            // Its step exceeds its capacity.
            return Summary.SERVICE_LEVEL_COUNT + 1;
        }
        if (child.hasPendingRelease(row)) {
            return -1;
        }
        return child.getSummary(row, Summary.BOOKABLE) > 0 ? child.findClaimingLevel(row) : Summary.SERVICE_LEVEL_COUNT;
    }

    /** Raises each of {@code bounds} that is below its child's step to that step if {@code budget} allows, or else lowers it to its claim. */
    static void raiseToSteps(Child[] children, int row, long[] claims, long[] bounds, long budget) {
        for (int index = 0; index < children.length; index++) {
            bounds[index] =
                    computeUnusableWatts(children[index], row, bounds[index]) > 0 ? claims[index] : bounds[index];
        }
        long freeWatts = budget - Apportionment.sum(bounds);
        for (int index : listUnservedChildren(children, row, bounds)) {
            Child child = children[index];
            long watts = child.getStartingAllowance(row) - bounds[index];
            if (watts > 0 && watts <= freeWatts && child.getSummary(row, Summary.BOOKABLE) > 0) {
                bounds[index] += watts;
                freeWatts -= watts;
            }
        }
    }

    /** Moves each share of {@code targets} that is below its child's step to the best unserved ranks that can use it. */
    static void reassignShares(Child[] children, int row, long[] targets) {
        long freeWatts = 0;
        for (int index = 0; index < children.length; index++) {
            freeWatts += computeUnusableWatts(children[index], row, targets[index]);
        }
        if (freeWatts == 0) {
            return;
        }
        long[] unusableWatts = new long[children.length];
        for (int index = 0; index < children.length; index++) {
            unusableWatts[index] = computeUnusableWatts(children[index], row, targets[index]);
            targets[index] -= unusableWatts[index];
        }
        for (long servedWatts = 1; freeWatts > 0 && servedWatts > 0; freeWatts -= servedWatts) {
            servedWatts = serveNextBands(children, row, targets, freeWatts);
        }
        // A parent hands out all its headroom, so what no queue can use stays available to new orders.
        for (int index = 0; index < children.length; index++) {
            long watts = Math.min(freeWatts, unusableWatts[index]);
            targets[index] += watts;
            freeWatts -= watts;
        }
    }

    /** Raises each target by one band, best rank first and by at most {@code maxWatts} in total. Returns that total. */
    private static long serveNextBands(Child[] children, int row, long[] targets, long maxWatts) {
        long freeWatts = maxWatts;
        for (int index : listUnservedChildren(children, row, targets)) {
            Child child = children[index];
            long leastWatts = child.getSummary(row, Summary.FLOOR) + child.getSummary(row, Summary.MIN_STEP);
            long rankWatts = getBandWatts(child, row, findUnservedBand(child, row, targets[index]));
            long target = Math.min(
                    Math.min(Math.max(leastWatts, rankWatts), getDemandWatts(child, row)), targets[index] + freeWatts);
            if (target >= leastWatts) {
                freeWatts -= target - targets[index];
                targets[index] = target;
            }
        }
        return maxWatts - freeWatts;
    }

    /** Returns whether the child's queue can start on {@code target}, or its claims are met, but not by the share that it holds. */
    static boolean completesStep(Child child, int row, long target) {
        long oldTarget = child.getTarget(row);
        return (computeUnusableWatts(child, row, oldTarget) > 0 && computeUnusableWatts(child, row, target) == 0)
                || (oldTarget < child.getClaimedAllowance(row, child.getSummary(row, Summary.UNSTARTED) > 0 ? 2 : 1)
                        && target >= child.getClaimedAllowance(row, 1));
    }

    private static long computeUnusableWatts(Child child, int row, long target) {
        long shareWatts = target - child.getSummary(row, Summary.FLOOR);
        return shareWatts > 0 && shareWatts < child.getSummary(row, Summary.MIN_STEP) ? shareWatts : 0;
    }

    /** Returns the indexes of the children with demand above their targets, highest unserved rank first. */
    private static int[] listUnservedChildren(Child[] children, int row, long[] targets) {
        long[] keys = new long[children.length];
        int count = 0;
        for (int index = 0; index < children.length; index++) {
            if (getDemandWatts(children[index], row) > targets[index]) {
                int band = findUnservedBand(children[index], row, targets[index]);
                long rank = band < 0 ? 0 : children[index].getSummary(row, Summary.BAND_RANKS + band);
                keys[count++] = -rank << Integer.SIZE | index;
            }
        }
        Arrays.sort(keys, 0, count);
        int[] indexes = new int[count];
        Arrays.setAll(indexes, position -> (int) keys[position]);
        return indexes;
    }

    /** Returns the best band that {@code target} does not cover, or -1 for the demand that does not accept every rent. */
    private static int findUnservedBand(Child child, int row, long target) {
        int band = Summary.BAND_COUNT - 1;
        while (band >= 0 && getBandWatts(child, row, band) <= target) {
            band--;
        }
        return band;
    }

    private static long getBandWatts(Child child, int row, int band) {
        return band < 0 ? getDemandWatts(child, row) : child.getSummary(row, Summary.BAND_POINTS + band);
    }

    /** Ahead of the ranked slots, the rent points include slack even without a queue. */
    private static long getDemandWatts(Child child, int row) {
        boolean hasRequests = child.getSummary(row, Summary.MIN_STEP) > 0 || child.hasQueue(row);
        return Math.max(
                child.getSummary(row, hasRequests ? Summary.RENT_POINTS : Summary.FLOOR),
                child.getStartingAllowance(row));
    }
}
