package org.gridmarket.core.book;

import org.gridmarket.core.allowance.Row;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;

/**
 * The headroom that a feeder's fills take, by row. A fill takes its power for the whole slot in its own direction, and
 * frees as much in the other direction only if it gives relief.
 */
final class Positions {
    private final Table rows;

    Positions(Table rows) {
        this.rows = rows;
    }

    void add(int row, int level, int watts, boolean givesRelief) {
        rows.add(row, Row.POSITION, watts);
        rows.addLong(row, Row.SOLD_WATTS + 2 * level, watts);
        if (givesRelief) {
            rows.add(Horizon.toOppositeRow(row), Row.POSITION, -watts);
        }
    }

    int getWatts(int row) {
        return rows.get(row, Row.POSITION);
    }

    long getSoldWatts(int row, int level) {
        return rows.getLong(row, Row.SOLD_WATTS + 2 * level);
    }

    /** Returns the headroom that the row's own fills take, without netting. */
    long sumSoldWatts(int row) {
        long watts = 0;
        for (int level = 0; level < Summary.SERVICE_LEVEL_COUNT; level++) {
            watts += getSoldWatts(row, level);
        }
        return watts;
    }

    /** Returns the power of the row's fills that give relief. */
    long getReliefWatts(int row) {
        int oppositeRow = Horizon.toOppositeRow(row);
        return sumSoldWatts(oppositeRow) - getWatts(oppositeRow);
    }

    /** Returns whether opposite fills offset {@code row}, but must all go because the slot's two capacities exclude each other. */
    boolean isOffsetInfeasible(int row, long capacityWatts, long oppositeCapacityWatts) {
        return capacityWatts + oppositeCapacityWatts < 0 && getReliefWatts(Horizon.toOppositeRow(row)) > 0;
    }

    boolean isEmpty(int row) {
        return sumSoldWatts(row) == 0;
    }

    /** Returns the position that the row will have once the waiting curtailments are done. */
    long getFloor(int row) {
        return (long) getWatts(row) + rows.get(row, Row.REQUIRED_WATTS);
    }

    /** Returns the headroom in {@code row} that a curtailment of opposite fills waits for. */
    int getRequiredWatts(int row) {
        return rows.get(row, Row.REQUIRED_WATTS);
    }

    boolean hasWaitingCurtailment(int slot) {
        int row = slot * Horizon.ROWS_PER_SLOT;
        return getRequiredWatts(row) > 0 || getRequiredWatts(Horizon.toOppositeRow(row)) > 0;
    }

    /** Returns the {@link Summary#LOWEST_FLOOR} of {@code row}, if the opposite position may rise to {@code oppositeLimit}. */
    long computeLowestFloor(int row, long oppositeLimit) {
        int oppositeRow = Horizon.toOppositeRow(row);
        long freeWatts = Math.max(0, oppositeLimit - getWatts(oppositeRow));
        long keptReliefWatts = Math.max(0, getReliefWatts(row) - freeWatts);
        return Math.min(0, keptReliefWatts - getReliefWatts(oppositeRow));
    }

    /** Sets the headroom that a curtailment waits for, and returns whether it changed. */
    boolean setRequiredWatts(int row, int watts) {
        boolean changed = rows.get(row, Row.REQUIRED_WATTS) != watts;
        rows.set(row, Row.REQUIRED_WATTS, watts);
        return changed;
    }
}
