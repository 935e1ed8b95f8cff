package org.gridmarket.core.clearing;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.gridmarket.core.Apportionment;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.time.Horizon;

/**
 * Divides an excess in one row between a parent's children. It holds scratch space only.
 *
 * <p>A child's curtailment can request headroom in the opposite row. The return of a {@linkplain Pledges pledge} is owed, and siblings
 * are cut for it. A request above zero gets unsold headroom only, because the child can cut its own fills instead. Waits
 * therefore form no cycle.
 */
final class CurtailmentPlanner {
    private final Child[] children;
    private final long[] targets;
    private final long[] lowerBounds;
    private final long[] upperBounds;

    CurtailmentPlanner(Child[] children) {
        this.children = children;
        targets = new long[children.length];
        lowerBounds = new long[children.length];
        upperBounds = new long[children.length];
    }

    /** Returns mandatory targets that cut the floors to {@code limit}: first requests above zero, then bronze, silver and gold. */
    long[] planTargets(int row, long rowId, long limit) {
        Arrays.setAll(upperBounds, index -> children[index].getSummary(row, Summary.FLOOR));
        Arrays.setAll(targets, index -> getOwedFloor(children[index], row));
        // A request above zero must not count on a cut that is still to come, because that cut may wait for it.
        boolean cutsFills = children.length > 0 && Apportionment.sum(targets) > limit;
        for (int cutLevelCount = 1;
                cutLevelCount <= Summary.SERVICE_LEVEL_COUNT
                        && Arrays.stream(targets).sum() > limit
                        && !mayFitByNetting(row, limit, cutLevelCount - 1);
                cutLevelCount++) {
            for (int index = 0; index < children.length; index++) {
                upperBounds[index] = computeCurtailedFloor(children[index], row, cutLevelCount - 1);
                targets[index] = computeCurtailedFloor(children[index], row, cutLevelCount);
            }
        }
        System.arraycopy(targets, 0, lowerBounds, 0, targets.length);
        Apportionment.interpolate(targets, upperBounds, limit);
        if (cutsFills) {
            roundCuts(Math.floorMod(Hashing.combine(0, rowId), children.length));
        }
        return targets;
    }

    /**
     * A fill goes whole below its minimum power, so small cuts in many children would each take a whole one. This rounds each child's cut
     * down to a multiple of its largest minimum power, and passes the rest on. What is left goes where that power is least.
     */
    private void roundCuts(int firstIndex) {
        int[] indexes = IntStream.range(0, children.length)
                .map(index -> (firstIndex + index) % children.length)
                .toArray();
        long carriedWatts = 0;
        for (int index : indexes) {
            long watts = carriedWatts + upperBounds[index] - targets[index];
            long maxWatts = upperBounds[index] - lowerBounds[index];
            long cutWatts =
                    watts >= maxWatts ? maxWatts : watts - watts % Math.max(1, children[index].getMaxMinimumWatts());
            targets[index] = upperBounds[index] - cutWatts;
            carriedWatts = watts - cutWatts;
        }
        if (carriedWatts > 0) {
            IntArrays.stableSort(
                    indexes,
                    (left, right) ->
                            Long.compare(children[left].getMaxMinimumWatts(), children[right].getMaxMinimumWatts()));
            for (int index : indexes) {
                long cutWatts = Math.min(carriedWatts, targets[index] - lowerBounds[index]);
                targets[index] -= cutWatts;
                carriedWatts -= cutWatts;
            }
        }
    }

    /**
     * Returns whether a cut of the lowest {@code cutLevelCount} levels is still to be made, and would bring the net flow to {@code limit}. A gross
     * row's floors do not show that, but the cut may end the opposite pledges, after which the row nets.
     */
    boolean mayFitByNetting(int row, long limit, int cutLevelCount) {
        long netWatts = 0;
        boolean hasCut = false;
        for (Child child : children) {
            long soldWatts = Summary.sumSoldWatts(
                    Summary.SERVICE_LEVEL_COUNT - cutLevelCount, level -> child.getSummary(row, Summary.SOLD + level));
            netWatts += child.getSummary(row, Summary.POSITION) - soldWatts;
            hasCut |= soldWatts > 0 && child.getCommittedWatts(row) > 0 && !child.dependsOnUnreachableMarket(row);
        }
        return hasCut && netWatts <= limit;
    }

    /** Returns the floor without a request above zero. */
    private static long getOwedFloor(Child child, int row) {
        return Math.min(child.getSummary(row, Summary.FLOOR), Math.max(0, child.getAllowance(row)));
    }

    /** Returns the flow that remains when mandatory targets have cut all that they can. */
    long sumLowestFloors(int row) {
        return Arrays.stream(children)
                .mapToLong(child -> getLowestFloor(child, row))
                .sum();
    }

    /** The relief that waiting curtailments will remove cannot offset a cut, and a cut-off child makes none below zero. */
    private static long getLowestFloor(Child child, int row) {
        long watts = child.getLink().isFresh()
                ? child.getSummary(row, Summary.LOWEST_FLOOR) + child.getSummary(row, Summary.REQUIRED)
                : 0;
        return Math.min(child.getSummary(row, Summary.FLOOR), Math.min(0, watts));
    }

    static long computeCurtailedFloor(Child child, int row, int cutLevelCount) {
        long floor = child.getSummary(row, Summary.FLOOR);
        long watts = cutLevelCount == Summary.SERVICE_LEVEL_COUNT
                ? Long.MIN_VALUE
                : floor
                        - Summary.sumSoldWatts(
                                Summary.SERVICE_LEVEL_COUNT - cutLevelCount,
                                level -> child.getSummary(row, Summary.SOLD + level));
        // A child that has not yet reported an ordered cut is assumed to make it, or its siblings would be cut twice.
        if (child.isTargetMandatory(row)) {
            watts = Math.min(watts, child.computeOrderedFloor(row));
        }
        // So is a cut that waits for headroom in the opposite direction, and one that the child's own limits need.
        watts = Math.min(watts, floor - child.getSummary(Horizon.toOppositeRow(row), Summary.REQUIRED));
        if (child.getLink().isFresh()) {
            watts = Math.min(watts, floor - child.getSummary(row, Summary.EXCESS));
        }
        return Math.max(Math.min(watts, getOwedFloor(child, row)), getLowestFloor(child, row));
    }
}
