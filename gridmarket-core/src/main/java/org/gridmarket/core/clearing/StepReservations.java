package org.gridmarket.core.clearing;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.gridmarket.core.Apportionment;
import org.gridmarket.core.allowance.RankHistogram;
import org.gridmarket.core.allowance.Summary;

/**
 * Ahead of the ranked slots, an order requests its mean power, which can be below its minimum power. This raises such a share to the
 * child's {@link Summary#MIN_STEP} or {@link Summary#GOLD_STEP}, from slack and then from lower ranks. A higher request would do that too, but could make a limit
 * seem to bind, and start relief.
 *
 * <p>An instance serves one plan of one row.
 */
final class StepReservations {
    private final Child[] children;
    private final int row;
    private final int stepColumn;
    private final long[] targets;
    private final long totalWatts;

    /** The indexes of the children whose share is below a step that the row can hold, highest rank first. */
    private final int[] candidates;

    StepReservations(Child[] children, int row, long[] targets, long floorWatts, int stepColumn) {
        this.stepColumn = stepColumn;
        this.children = children;
        this.row = row;
        this.targets = targets;
        totalWatts = Arrays.stream(targets).sum();
        candidates = IntStream.range(0, children.length)
                .filter(index -> children[index].getSummary(row, stepColumn) > 1
                        && children[index].hasQueue(row)
                        && targets[index] < children[index].getStartingAllowance(row, stepColumn)
                        && children[index].getSummary(row, stepColumn) <= totalWatts - floorWatts)
                .boxed()
                .sorted(Comparator.comparingLong(this::getRank).reversed())
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Raises as many targets as possible, and keeps their sum. */
    void raiseTargets() {
        int count = countFittingCandidates();
        if (count == 0) {
            return;
        }
        long[] newTargets = computeLowerBounds(count, 0);
        if (!fitsTotal(newTargets)) {
            newTargets = computeLowerBounds(count, getRank(candidates[count - 1]));
        }
        for (int index = 0; index < targets.length; index++) {
            targets[index] = Math.max(targets[index], newTargets[index]);
        }
        Apportionment.interpolate(newTargets, targets, totalWatts);
        System.arraycopy(newTargets, 0, targets, 0, targets.length);
    }

    private int countFittingCandidates() {
        int lowCount = 0;
        int highCount = candidates.length;
        while (lowCount < highCount) {
            int count = (lowCount + highCount + 1) / 2;
            if (fitsTotal(computeLowerBounds(count, getRank(candidates[count - 1])))) {
                lowCount = count;
            } else {
                highCount = count - 1;
            }
        }
        return lowCount;
    }

    /** Returns the targets with which {@code count} candidates can start, and all usable shares from {@code minRank} on remain. */
    private long[] computeLowerBounds(int count, long minRank) {
        long[] bounds = new long[targets.length];
        Arrays.setAll(bounds, index -> Math.min(targets[index], getKeptWatts(children[index], minRank)));
        for (int position = 0; position < candidates.length; position++) {
            Child child = children[candidates[position]];
            bounds[candidates[position]] = position < count
                    ? child.getStartingAllowance(row, stepColumn)
                    : child.getSummary(row, Summary.FLOOR);
        }
        return bounds;
    }

    private long getKeptWatts(Child child, long minRank) {
        return Math.max(child.getDemandAtRank(row, minRank), child.getStartingAllowance(row, Summary.GOLD_STEP));
    }

    private boolean fitsTotal(long[] watts) {
        return Arrays.stream(watts).sum() <= totalWatts;
    }

    /**
     * A feeder reserves a gold step for gold. Any order can take the least step, so that has the rank of gold only if no lower level
     * queues. At the rank of silver it can displace only bronze.
     */
    private long getRank(int index) {
        if (stepColumn == Summary.GOLD_STEP) {
            return RankHistogram.PRIORITY_RANK;
        }
        Child child = children[index];
        int band = Summary.BAND_COUNT - 1;
        while (band > 0
                && child.getSummary(row, Summary.BAND_RANKS + band) >= RankHistogram.PRIORITY_RANK
                && child.getSummary(row, Summary.BAND_POINTS + band) < child.getSummary(row, Summary.BAND_POINTS)) {
            band--;
        }
        return child.getSummary(row, Summary.BAND_RANKS + band);
    }
}
