package org.gridmarket.core.clearing;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.OffsetMargins;
import org.gridmarket.core.allowance.Signal;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.time.Horizon;

/**
 * Keeps a parent's pledges in one row of each slot. A <i>pledge</i> is a child's negative allowance: it guarantees opposite
 * flow, on which siblings may rely.
 *
 * <p>The opposite row is then <i>gross</i>: every child holds at least 0 in it. So every fill that relies on a pledge can be
 * removed without a grant, after which the pledge can be returned. No two markets ever need to commit together.
 *
 * <p>During a {@link PledgeRebuild} the parent accepts pledges in both rows, because siblings may already rely on them.
 */
final class Pledges {
    private final Child[] children;
    private final CurveSums sums;
    private final BitSet grossRows;
    private final IntConsumer onRowChanged;

    /** @param grossRows the parent's state, by which each {@link Child} reads its summary */
    Pledges(Child[] children, CurveSums sums, BitSet grossRows, IntConsumer onRowChanged) {
        this.children = children;
        this.sums = sums;
        this.grossRows = grossRows;
        this.onRowChanged = onRowChanged;
    }

    boolean canNet(int row) {
        return !grossRows.get(row);
    }

    /** Makes {@code row} the slot's netting row, unless the opposite one nets. */
    void selectRow(int row) {
        int oppositeRow = Horizon.toOppositeRow(row);
        if (canNet(row) && canNet(oppositeRow) && !hasPledge(oppositeRow)) {
            setGross(oppositeRow, true);
        }
    }

    boolean hasPledge(int row) {
        return Arrays.stream(children).anyMatch(child -> child.getAllowance(row) < 0);
    }

    /** Makes {@code row} gross, and the opposite row the netting one. Nothing may rely on the pledges of {@code row}. */
    void returnPledges(int row) {
        setGross(Horizon.toOppositeRow(row), false);
        setGross(row, true);
        for (Child child : children) {
            receiveRelease(child, row, false);
        }
    }

    /**
     * Must follow each change of the totals of {@code child}. A new pledge in a gross row is returned before anything can rely on it.
     *
     * @param isRebuilding whether the pledge may be an old one, which is kept
     */
    void receiveRelease(Child child, int row, boolean isRebuilding) {
        if (child.getAllowance(row) >= 0) {
            return;
        }
        if (isRebuilding) {
            setGross(row, false);
        }
        if (canNet(row)) {
            selectRow(row);
        } else {
            child.getLink().addOutgoingLong(row, Signal.GRANTED, -child.getAllowance(row));
            onRowChanged.accept(row);
        }
    }

    /**
     * Must follow the clearing of {@code row}. The row nets while it has or requests a pledge. After that the opposite row goes first if
     * its sold power needs netting to fit {@code oppositeBudget}, because new demand in this row would otherwise undo each cut there.
     */
    void updateSelection(int row, long oppositeBudget) {
        int oppositeRow = Horizon.toOppositeRow(row);
        if (hasOrRequestsPledge(row)) {
            selectRow(row);
        } else if (!canNet(oppositeRow)) {
            long grossWatts = sums.get(oppositeRow, Summary.FLOOR);
            setGross(oppositeRow, false);
            if (grossWatts > Math.max(oppositeBudget, sums.get(oppositeRow, Summary.FLOOR))) {
                selectRow(oppositeRow);
            }
        }
    }

    /** Returns the headroom that the children's curtailments await in {@code row}, which is -1 if it has closed. */
    long sumRequiredWatts(int row) {
        return row < 0 ? 0 : sums.get(row, Summary.REQUIRED);
    }

    /** Divides {@code margin} between the children by their parts of {@link #sumRequiredWatts}. */
    void divideMargin(int row, OffsetMargins.Entry margin) {
        long remainingWatts = sumRequiredWatts(row);
        long remainingAmount = margin.amount();
        for (int index = 0; index < children.length && remainingWatts > 0; index++) {
            long watts = children[index].getSummary(row, Summary.REQUIRED);
            long amount = IntegerMath.scale(remainingAmount, watts, remainingWatts);
            children[index].getLink().sendMargin(margin.withAmount(amount));
            remainingAmount -= amount;
            remainingWatts -= watts;
        }
    }

    private boolean hasOrRequestsPledge(int row) {
        for (Child child : children) {
            if (child.getTarget(row) < 0 || child.getAllowance(row) < 0) {
                return true;
            }
        }
        return false;
    }

    private void setGross(int row, boolean gross) {
        if (grossRows.get(row) != gross) {
            grossRows.set(row, gross);
            sums.rebuildRow(children, row);
            onRowChanged.accept(row);
        }
    }
}
