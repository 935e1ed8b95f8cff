package org.gridmarket.core.clearing;

import java.util.Arrays;
import org.gridmarket.core.allowance.Curve;
import org.gridmarket.core.time.Horizon;

/** The children's curves, summed by row and kept current as summaries arrive. It is derived, so no snapshot holds it. */
final class CurveSums {
    private final long[][] sums;

    /** By row, the number of children with a release that waits for headroom. */
    private final int[] pendingReleaseCounts;

    CurveSums(int rowCount) {
        sums = new long[rowCount][Curve.COLUMN_COUNT];
        pendingReleaseCounts = new int[rowCount];
    }

    long get(int row, int column) {
        return sums[row][column];
    }

    boolean hasPendingRelease(int row) {
        return pendingReleaseCounts[row] > 0;
    }

    void addCurve(Child child, int row) {
        accumulate(child, row, 1);
    }

    void subtractCurve(Child child, int row) {
        accumulate(child, row, -1);
    }

    void rebuildRow(Child[] children, int row) {
        Arrays.fill(sums[row], 0);
        pendingReleaseCounts[row] = 0;
        for (Child child : children) {
            addCurve(child, row);
        }
    }

    private void accumulate(Child child, int row, int sign) {
        long[] columns = sums[row];
        for (int column = 0; column < columns.length; column++) {
            columns[column] += sign * child.getSummary(row, column);
        }
        if (child.hasPendingRelease(row)) {
            pendingReleaseCounts[row] += sign;
        }
    }

    /** Loads the powers of {@code row} into {@code curve}, and leaves its queue empty. */
    void copyTo(Curve curve, int row) {
        curve.load(sums[row]);
    }

    void closeSlot() {
        int keptCount = sums.length - Horizon.ROWS_PER_SLOT;
        System.arraycopy(sums, Horizon.ROWS_PER_SLOT, sums, 0, keptCount);
        System.arraycopy(pendingReleaseCounts, Horizon.ROWS_PER_SLOT, pendingReleaseCounts, 0, keptCount);
        Arrays.fill(pendingReleaseCounts, keptCount, sums.length, 0);
        for (int row = keptCount; row < sums.length; row++) {
            sums[row] = new long[Curve.COLUMN_COUNT];
        }
    }
}
