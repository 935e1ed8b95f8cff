package org.gridmarket.core.book;

import java.util.List;
import org.gridmarket.core.allowance.PartSlotLimit;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.time.Horizon;

/** The limits to which a feeder must curtail now, and its excess over them. A negative limit applies only while its row has fills. */
final class CurtailmentLimits {
    /** A limit that no position reaches, in either direction, and whose sum with another one cannot overflow. */
    private static final long UNREACHABLE_WATTS = 1L << 40;

    private final Book book;

    CurtailmentLimits(Book book) {
        this.book = book;
    }

    /** Returns the power that {@code row} must lose. It counts the limits inside the slot only during a curtailment. */
    long getExcessWatts(int row) {
        return getExcessWatts(row, book.horizon.getTradingSecond(), Long.MAX_VALUE, book.positions.getWatts(row), 0);
    }

    /** Returns the excess in {@code [startSecond, endSecond)} at {@code positionWatts}, with {@code addedWatts} more flow. */
    long getExcessWatts(int row, long startSecond, long endSecond, long positionWatts, long addedWatts) {
        return Math.max(
                getSlotExcessWatts(row, positionWatts, addedWatts),
                getPeriodExcessWatts(row, startSecond, endSecond, addedWatts));
    }

    /** Returns the same for the limits inside the slot alone. */
    long getPeriodExcessWatts(int row, long startSecond, long endSecond, long addedWatts) {
        return arePartSlotLimitsDue() ? book.partSlotLimits.getExcessWatts(row, startSecond, endSecond, addedWatts) : 0;
    }

    /** Returns the excess at {@code positionWatts}, with {@code addedWatts} more flow, over the limit that applies to the whole slot. */
    long getSlotExcessWatts(int row, long positionWatts, long addedWatts) {
        // The levels that a target keeps raise the limit only to their present flow, which falls with each cut that
        // makes room.
        long limitWatts = addedWatts == 0
                ? getLimitWatts(row)
                : Math.min(getLimitWatts(row), book.getCurtailmentLimit(row, keptLevelCount -> Long.MIN_VALUE));
        long excessWatts = positionWatts + addedWatts - limitWatts;
        return excessWatts <= 0 ? 0 : Math.min(excessWatts, book.positions.sumSoldWatts(row));
    }

    /** Returns the limits inside the slot whose excess is above {@code slotExcessWatts}, with {@code addedWatts} more flow. */
    List<PartSlotLimit> listExceededPeriods(int row, long slotExcessWatts, long addedWatts) {
        return book.partSlotLimits.getLimits(row).stream()
                .filter(limit ->
                        book.partSlotLimits.getExcessWatts(row, limit.startSecond(), limit.endSecond(), addedWatts)
                                > slotExcessWatts)
                .toList();
    }

    /** Measures the limits inside the slot, so it needs no running curtailment. */
    boolean hasExcess(int row) {
        return getExcessWatts(row) > 0 || (arePartSlotLimitsDue() && book.partSlotLimits.measureExcessWatts(row) > 0);
    }

    /** Returns the limit of the fills that give relief, which cover every part of their slot. */
    private long getReliefLimitWatts(int row) {
        return arePartSlotLimitsDue() && !book.partSlotLimits.getLimits(row).isEmpty()
                ? Math.min(getLimitWatts(row), book.partSlotLimits.getCapacityWatts(row))
                : getLimitWatts(row);
    }

    /** Returns whether {@code row} has the slot's lower limit, and the opposite fills cannot or may not offset enough for it. */
    boolean mustEmpty(int row) {
        int oppositeRow = Horizon.toOppositeRow(row);
        long limitWatts = getReliefLimitWatts(row);
        long oppositeLimitWatts = getReliefLimitWatts(oppositeRow);
        return limitWatts <= oppositeLimitWatts
                && limitWatts + Math.min(oppositeLimitWatts, book.positions.getReliefWatts(oppositeRow)) < 0;
    }

    /** Returns whether the next pass or a grant can give a whole-slot cut in {@code row} more opposite headroom. */
    boolean canAwaitHeadroom(int row) {
        int oppositeRow = Horizon.toOppositeRow(row);
        return book.positions.getWatts(oppositeRow)
                        < book.allowanceState.getGrantableLimit(
                                oppositeRow,
                                book.positions.isEmpty(oppositeRow),
                                book.grantStall.expectsGrant(oppositeRow))
                && book.partSlotLimits.getUnwindWatts(oppositeRow) > 0;
    }

    private boolean arePartSlotLimitsDue() {
        return book.allowanceState.getCapacity().isCurtailmentDue()
                && book.allowanceState.getRecoveryPhase() != RecoveryPhase.SYNCHRONIZING;
    }

    /** Returns the limit that applies to the whole slot. */
    long getLimitWatts(int row) {
        return book.allowanceState.mustCurtailAll(row)
                ? -UNREACHABLE_WATTS
                : Math.min(book.getCurtailmentLimit(row), UNREACHABLE_WATTS / 2);
    }
}
