package org.gridmarket.core.clearing;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.time.TickPace;

/**
 * The rows in which a parent has work for its children. Clearing a row visits every child, so rows in which demand has
 * only drifted are cleared round-robin, a bounded number per tick. A parent with thousands of children also
 * clears in batches, so that each child gets one message for several rows.
 *
 * <p>While the shard {@linkplain TickPace defers} work, the slots take turns to be cleared over the ticks of a second. Only a <i>prompt</i> row, for which
 * a limit or a queued order waits, is handled in every tick, if the prompt budget lasts.
 */
final class RowSchedule {
    /** The most ticks that a drifted row waits, which it does only if all rows have drifted. */
    private static final int MAX_DELAY_TICKS = 160;

    /** Each further multiple of this many children puts one more tick between two batches. */
    private static final int CHILDREN_PER_TICK = 2500;
    /** The rows of a batch times the children, without the ranked rows. */
    private static final int MAX_CHILD_ROWS_PER_BATCH = 65_536;

    private final int rowCount;
    private final BitSet rowsToClear = new BitSet();
    private final BitSet rowsToGrant = new BitSet();
    private final BitSet driftedRows = new BitSet();
    private final BitSet promptRows = new BitSet();

    /** The prompt rows that stay so in the next pace interval. A recall and the grant after it take several ticks. */
    private final BitSet renewedPromptRows = new BitSet();

    private long promptInterval;
    private int nextDriftedRow;
    private int nextBatchRow;
    private long batchTick;
    private int remainingRowCount;
    private boolean batchDue;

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

    void markPrompt(int row, long tick) {
        expirePromptRows(tick);
        promptRows.set(row);
        renewedPromptRows.set(row);
    }

    BitSet getPromptRows() {
        return promptRows;
    }

    /** Ends the marks from before the previous pace interval. */
    void expirePromptRows(long tick) {
        long elapsedIntervals = tick / TickPace.INTERVAL_TICKS - promptInterval;
        for (int count = 0; count < Math.min(2, elapsedIntervals); count++) {
            promptRows.and(renewedPromptRows);
            renewedPromptRows.clear();
        }
        promptInterval += elapsedIntervals;
    }

    boolean isPrompt(int row) {
        return promptRows.get(row);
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

    boolean needsClearing(int row) {
        return rowsToClear.get(row);
    }

    boolean needsGrants(int row) {
        return rowsToGrant.get(row);
    }

    /** Must precede {@link #runRequests}. */
    void renewBudget(long tick, int childCount) {
        if (tick > batchTick + childCount / CHILDREN_PER_TICK) {
            batchTick = tick;
            remainingRowCount = Math.max(1, MAX_CHILD_ROWS_PER_BATCH / Math.max(1, childCount));
        }
        batchDue = tick == batchTick;
    }

    /**
     * Passes the requested rows to {@code grantRow} and, if they are due, to {@code clearRow}. An urgent row needs no batch, and the first {@code
     * rankedRowCount} rows need no budget.
     */
    void runRequests(
            IntPredicate isDue, IntPredicate isUrgent, int rankedRowCount, IntConsumer clearRow, IntConsumer grantRow) {
        BitSet rows = (BitSet) rowsToGrant.clone();
        rows.or(rowsToClear);
        int firstBatchRow = nextBatchRow < rowsToClear.length() ? nextBatchRow : 0;
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            boolean exempt = (batchDue && row < rankedRowCount) || isUrgent.test(row);
            if (!batchDue && !exempt) {
                continue;
            }
            if (rowsToClear.get(row)
                    && isDue.test(row)
                    && (exempt || (row >= firstBatchRow && remainingRowCount > 0))) {
                clearRow.accept(row);
                rowsToClear.clear(row);
                driftedRows.clear(row);
                rowsToGrant.set(row);
                if (!exempt) {
                    remainingRowCount--;
                    nextBatchRow = remainingRowCount == 0 ? row + 1 : 0;
                }
            }
            if (rowsToGrant.get(row)) {
                grantRow.accept(row);
                rowsToGrant.clear(row);
            }
        }
    }

    boolean isEmpty() {
        return rowsToClear.isEmpty() && rowsToGrant.isEmpty() && driftedRows.isEmpty();
    }

    void closeSlot() {
        for (BitSet rows : List.of(rowsToClear, rowsToGrant, driftedRows, promptRows, renewedPromptRows)) {
            Bits.shiftDown(rows, Horizon.ROWS_PER_SLOT);
        }
    }

    void readOrWriteFields(Codec codec) {
        codec.readOrWriteBits(rowsToClear);
        codec.readOrWriteBits(rowsToGrant);
        codec.readOrWriteBits(driftedRows);
        nextDriftedRow = codec.readOrWriteField(nextDriftedRow);
        if (codec.hasFieldsOf(2)) {
            nextBatchRow = codec.readOrWriteField(nextBatchRow);
            batchTick = codec.readOrWriteField(batchTick);
            remainingRowCount = codec.readOrWriteField(remainingRowCount);
        }
        if (codec.hasFieldsOf(4)) {
            codec.readOrWriteBits(promptRows);
            codec.readOrWriteBits(renewedPromptRows);
            promptInterval = codec.readOrWriteField(promptInterval);
        }
    }
}
