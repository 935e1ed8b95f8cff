package org.gridmarket.core.book;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Computes a feeder's {@link Summary#LOWEST_FLOOR}, which counts on a grant of the opposite headroom that such a cut needs. The grant
 * that it expects can only fall while the row is being curtailed. Otherwise the end of a denial would undo the parent's next plan.
 */
final class LowestFloors {
    private final Book book;

    /** By id of a row that is being curtailed, the lowest opposite limit with which a grant was denied. */
    private final NavigableMap<Long, Long> deniedLimitsByRowId = new TreeMap<>();

    LowestFloors(Book book) {
        this.book = book;
    }

    long computeFloor(int row) {
        return book.positions.isEmpty(Horizon.toOppositeRow(row))
                ? 0
                : book.positions.computeLowestFloor(row, computeOppositeLimit(row));
    }

    /** Returns the {@link Summary#SOLD} power of {@code level}. Whole-slot fills alone can always be cut down to the lowest floor. */
    long computeCuttableWatts(int row, int level) {
        return book.positions.sumSoldWatts(row) == book.positions.getReliefWatts(row)
                        || book.positions.isEmpty(Horizon.toOppositeRow(row))
                ? book.positions.getSoldWatts(row, level)
                : book.positions.computeCuttableWatts(row, level, computeOppositeLimit(row));
    }

    /** Returns the position without all that can be cut below the first {@code keptLevelCount} service levels. */
    long computeKeptFloor(int row, int keptLevelCount) {
        return book.positions.getWatts(row)
                - Summary.sumSoldWatts(keptLevelCount, level -> computeCuttableWatts(row, level));
    }

    private long computeOppositeLimit(int row) {
        int oppositeRow = Horizon.toOppositeRow(row);
        long limitWatts = getExpectedLimit(oppositeRow);
        if (!deniedLimitsByRowId.isEmpty()) {
            limitWatts = Math.min(limitWatts, deniedLimitsByRowId.getOrDefault(book.horizon.toRowId(row), limitWatts));
        }
        limitWatts = Math.max(limitWatts, book.allowanceState.getTradingLimit(oppositeRow));
        return Math.min(limitWatts, book.partSlotLimits.getCapacityWatts(oppositeRow));
    }

    private long getExpectedLimit(int row) {
        return isSuspended(row)
                ? book.allowanceState.getTradingLimit(row)
                : book.allowanceState.getGrantableLimit(row, false, book.grantStall.expectsGrant(row));
    }

    private boolean isSuspended(int row) {
        return book.allowanceState.getRecoveryPhase() != RecoveryPhase.NONE
                || book.allowanceState.isAncestorOverloaded(row);
    }

    /** Must follow each change of the terms of {@code changedRow}. */
    void recordDenials(int changedRow) {
        recordDenial(changedRow);
        recordDenial(Horizon.toOppositeRow(changedRow));
    }

    private void recordDenial(int row) {
        AllowanceState allowanceState = book.allowanceState;
        int oppositeRow = Horizon.toOppositeRow(row);
        if (!allowanceState.isTargetMandatory(row) && !allowanceState.isAncestorOverloaded(row)) {
            if (!deniedLimitsByRowId.isEmpty()) {
                deniedLimitsByRowId.remove(book.horizon.toRowId(row));
            }
        } else if (allowanceState.isTargetMandatory(oppositeRow)
                || !book.grantStall.expectsGrant(oppositeRow)
                || isSuspended(oppositeRow)) {
            deniedLimitsByRowId.merge(book.horizon.toRowId(row), getExpectedLimit(oppositeRow), Math::min);
        }
    }

    void closeSlot() {
        deniedLimitsByRowId.headMap(book.horizon.toRowId(Horizon.ROWS_PER_SLOT)).clear();
    }

    void readOrWriteFields(Codec codec) {
        codec.readOrWriteMap(deniedLimitsByRowId, 0L, watts -> codec.readOrWriteField((long) watts));
    }
}
