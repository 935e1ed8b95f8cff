package org.gridmarket.core.book;

import org.gridmarket.core.allowance.Row;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;

/**
 * The headroom that a feeder's fills take, by row. A fill takes its power for the whole slot in its own direction, and
 * frees as much in the other direction only if it gives relief.
 */
final class Positions {
    private final Table rows;

    /** By row and service level, the part of the sold power that gives no relief. */
    private final Table partSlotWatts;

    Positions(Table rows) {
        this.rows = rows;
        partSlotWatts = new Table(rows.getRowCount(), Summary.SERVICE_LEVEL_COUNT);
    }

    void add(int row, int level, int watts, boolean givesRelief) {
        rows.add(row, Row.POSITION, watts);
        rows.addLong(row, Row.SOLD_WATTS + 2 * level, watts);
        if (givesRelief) {
            rows.add(Horizon.toOppositeRow(row), Row.POSITION, -watts);
        } else {
            partSlotWatts.add(row, level, watts);
        }
    }

    int getWatts(int row) {
        return rows.get(row, Row.POSITION);
    }

    long getSoldWatts(int row, int level) {
        return rows.getLong(row, Row.SOLD_WATTS + 2 * level);
    }

    long getPartSlotWatts(int row, int level) {
        return partSlotWatts.get(row, level);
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

    /**
     * Returns the {@link Summary#LOWEST_FLOOR} of {@code row}, if the opposite position may rise to {@code oppositeLimit}. The cut ends with the
     * first level that lacks that headroom, although a higher level's part-slot fills need none.
     */
    long computeLowestFloor(int row, long oppositeLimit) {
        long freeWatts = Math.max(0, oppositeLimit - getWatts(Horizon.toOppositeRow(row)));
        long floor = getWatts(row);
        for (int level = Summary.SERVICE_LEVEL_COUNT - 1; level >= 0 && freeWatts >= 0; level--) {
            freeWatts -= getSoldWatts(row, level) - getPartSlotWatts(row, level);
            floor -= getSoldWatts(row, level) + Math.min(0, freeWatts);
        }
        return Math.min(0, floor);
    }

    /** Returns the {@link Summary#SOLD} power, which lacks the highest whole-slot fills that keep the opposite ones within {@code oppositeLimit}. */
    long computeCuttableWatts(int row, int level, long oppositeLimit) {
        long lockedWatts = getReliefWatts(Horizon.toOppositeRow(row)) - Math.max(0, oppositeLimit);
        for (int higherLevel = 0; higherLevel < level; higherLevel++) {
            lockedWatts -= getSoldWatts(row, higherLevel) - getPartSlotWatts(row, higherLevel);
        }
        return Math.max(getPartSlotWatts(row, level), getSoldWatts(row, level) - Math.max(0, lockedWatts));
    }

    /** Sets the headroom that a curtailment waits for, and returns whether it changed. */
    boolean setRequiredWatts(int row, int watts) {
        boolean changed = rows.get(row, Row.REQUIRED_WATTS) != watts;
        rows.set(row, Row.REQUIRED_WATTS, watts);
        return changed;
    }

    void closeSlot() {
        partSlotWatts.shiftRows(Horizon.ROWS_PER_SLOT);
    }

    void readOrWriteFields(Codec codec, Book book) {
        if (codec.hasFieldsOf(5)) {
            partSlotWatts.readOrWriteFields(codec);
            return;
        }
        for (int order = 0; order < book.orders.getRowCount(); order++) {
            if (book.orders.isLive(order)) {
                Schedule schedule = book.readSchedule(order);
                for (int slot = 0; schedule.size() > 0 && slot < book.horizon.getSlotCount(); slot++) {
                    partSlotWatts.add(
                            Horizon.toRow(slot, book.orders.getDirection(order)),
                            book.orders.getLevel(order),
                            schedule.getPartSlotPeakWatts(
                                    book.horizon.getStartSecond(slot), book.horizon.getEndSecond(slot)));
                }
            }
        }
    }
}
