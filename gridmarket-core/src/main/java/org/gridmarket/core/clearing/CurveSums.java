package org.gridmarket.core.clearing;

import java.util.Arrays;
import org.gridmarket.core.allowance.Curve;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.time.Horizon;

/** The children's curves, summed by row and kept current as summaries arrive. It is derived, so no snapshot holds it. */
final class CurveSums {
    private static final class RowSums {
        final long[] columns = new long[Curve.COLUMN_COUNT];

        /** The number of children with a release that waits for headroom. */
        int pendingReleaseCount;

        /** The power of those releases. */
        long releaseWatts;

        /** A lower bound on the children's {@linkplain MinimumSteps#computeStepKey step keys}. */
        long minStepKey = Long.MIN_VALUE;

        /** At most the number of children with that key. */
        int minStepCount;

        void addStepKey(long key, int sign) {
            minStepCount = key < minStepKey ? sign : minStepCount + (key == minStepKey ? sign : 0);
            minStepKey = Math.min(minStepKey, key);
        }
    }

    private final RowSums[] rows;

    CurveSums(int rowCount) {
        rows = new RowSums[rowCount];
        Arrays.setAll(rows, row -> new RowSums());
    }

    long get(int row, int column) {
        return rows[row].columns[column];
    }

    boolean hasPendingRelease(int row) {
        return rows[row].pendingReleaseCount > 0;
    }

    long getReleaseWatts(int row) {
        return rows[row].releaseWatts;
    }

    /** Returns the parent's {@link Summary#MIN_STEP}. It visits the children only after the last one with the least step has changed it. */
    int findMinStepWatts(Child[] children, int row) {
        RowSums sums = rows[row];
        if (sums.minStepCount <= 0) {
            sums.minStepKey = Long.MAX_VALUE;
            for (Child child : children) {
                sums.addStepKey(MinimumSteps.computeStepKey(child, row), 1);
            }
        }
        return (int) sums.minStepKey;
    }

    void addCurve(Child child, int row) {
        accumulate(child, row, 1);
    }

    void subtractCurve(Child child, int row) {
        accumulate(child, row, -1);
    }

    void rebuildRow(Child[] children, int row) {
        rows[row] = new RowSums();
        for (Child child : children) {
            addCurve(child, row);
        }
    }

    private void accumulate(Child child, int row, int sign) {
        RowSums sums = rows[row];
        child.addSummaryTo(sums.columns, row, sign);
        if (child.hasPendingRelease(row)) {
            sums.pendingReleaseCount += sign;
            sums.releaseWatts +=
                    sign * (child.getSummary(row, Summary.FLOOR - 1) - child.getSummary(row, Summary.FLOOR));
        }
        if (sums.minStepKey != Long.MIN_VALUE) {
            sums.addStepKey(MinimumSteps.computeStepKey(child, row), sign);
        }
    }

    /** Loads the powers of {@code row} into {@code curve}, and leaves its queue empty. */
    void copyTo(Curve curve, int row) {
        curve.load(rows[row].columns);
    }

    void closeSlot() {
        int keptCount = rows.length - Horizon.ROWS_PER_SLOT;
        System.arraycopy(rows, Horizon.ROWS_PER_SLOT, rows, 0, keptCount);
        for (int row = keptCount; row < rows.length; row++) {
            rows[row] = new RowSums();
        }
    }
}
