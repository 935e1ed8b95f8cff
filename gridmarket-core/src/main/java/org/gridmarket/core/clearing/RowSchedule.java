package org.gridmarket.core.clearing;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * The rows in which a parent has work for its children. Clearing a row visits every child, so rows in which demand has
 * only drifted are cleared round-robin, a bounded number per tick.
 */
final class RowSchedule {
    /** The most ticks that a drifted row waits, which it does only if all rows have drifted. */
    private static final int MAX_DELAY_TICKS = 160;

    private final int rowCount;
    private final BitSet rowsToClear = new BitSet();
    private final BitSet rowsToGrant = new BitSet();
    private final BitSet driftedRows = new BitSet();
    private int nextDriftedRow;

    RowSchedule(int rowCount) {
        this.rowCount = rowCount;
    }

    void requestClearing(int row) {
        rowsToClear.set(row);
    }

    /** Requests grants toward the present targets. */
    void requestGrants(int row) {
        rowsToGrant.set(row);
    }

    void requestAllGrants() {
        rowsToGrant.set(0, rowCount);
    }

    void markDrifted(int row) {
        driftedRows.set(row);
    }

    /** Requests clearing for one tick's share of the drifted rows. */
    void promoteDriftedRows() {
        driftedRows.andNot(rowsToClear);
        for (int count = 0; count * MAX_DELAY_TICKS < rowCount && !driftedRows.isEmpty(); count++) {
            int row = driftedRows.nextSetBit(nextDriftedRow < driftedRows.length() ? nextDriftedRow : 0);
            driftedRows.clear(row);
            rowsToClear.set(row);
            nextDriftedRow = row + 1;
        }
    }

    boolean needsGrants(int row) {
        return rowsToGrant.get(row);
    }

    /** Passes each row that needs clearing to {@code clearRow}, then each that needs grants to {@code grantRow}. */
    void runRequests(IntConsumer clearRow, IntConsumer grantRow) {
        BitSet rows = (BitSet) rowsToGrant.clone();
        rows.or(rowsToClear);
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            if (rowsToClear.get(row)) {
                clearRow.accept(row);
            }
            grantRow.accept(row);
        }
        driftedRows.andNot(rowsToClear);
        rowsToClear.clear();
        rowsToGrant.clear();
    }

    boolean isEmpty() {
        return rowsToClear.isEmpty() && rowsToGrant.isEmpty() && driftedRows.isEmpty();
    }

    void closeSlot() {
        for (BitSet rows : List.of(rowsToClear, rowsToGrant, driftedRows)) {
            Bits.shiftDown(rows, Horizon.ROWS_PER_SLOT);
        }
    }

    void transfer(Codec codec) {
        codec.transferBits(rowsToClear);
        codec.transferBits(rowsToGrant);
        codec.transferBits(driftedRows);
        nextDriftedRow = codec.transfer(nextDriftedRow);
    }
}
