package org.gridmarket.core.book;

import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;

/**
 * The headroom that a feeder's fills take, by row. A fill takes its power for the whole slot in its own direction, and
 * frees as much in the other direction only if it gives relief.
 */
final class Positions {
    private static final int WATTS = 0;

    /** The headroom that a curtailment in the opposite direction waits for. */
    private static final int REQUIRED_WATTS = 1;

    /** One long for each service level. */
    private static final int SOLD_WATTS = 2;

    private final Table rows;

    Positions(Horizon horizon) {
        rows = new Table(horizon.getRowCount(), SOLD_WATTS + 2 * Summary.SERVICE_LEVEL_COUNT);
    }

    void add(int row, int level, int watts, boolean givesRelief) {
        rows.add(row, WATTS, watts);
        rows.addLong(row, SOLD_WATTS + 2 * level, watts);
        if (givesRelief) {
            rows.add(Horizon.toOppositeRow(row), WATTS, -watts);
        }
    }

    int getWatts(int row) {
        return rows.get(row, WATTS);
    }

    long getSoldWatts(int row, int level) {
        return rows.getLong(row, SOLD_WATTS + 2 * level);
    }

    /** Returns the position that the row will have once the waiting curtailments are done. */
    long getFloor(int row) {
        return (long) getWatts(row) + rows.get(row, REQUIRED_WATTS);
    }

    /** Sets the headroom that a curtailment waits for, and returns whether it changed. */
    boolean setRequiredWatts(int row, int watts) {
        boolean changed = rows.get(row, REQUIRED_WATTS) != watts;
        rows.set(row, REQUIRED_WATTS, watts);
        return changed;
    }

    void closeSlot() {
        rows.shiftRows(Horizon.ROWS_PER_SLOT);
    }

    void transfer(Codec codec) {
        rows.transfer(codec);
    }
}
