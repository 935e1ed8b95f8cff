package org.gridmarket.core.book;

import java.util.Arrays;
import org.gridmarket.core.allowance.Capacity;
import org.gridmarket.core.allowance.PresentFlows;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * The highest net flow of a feeder's part-slot fills in the {@linkplain PresentFlows lookahead} from the first remaining second of the running
 * and of the next slot. A position counts such a fill for its whole slot and in one direction, so a meter cannot use it. Trades update the
 * sums, and a scan follows each start or end that enters or leaves the lookahead.
 */
final class PartSlotFlow {
    private final Book book;
    private long[] wattsByRow = new long[Capacity.MEASURED_ROW_COUNT];

    /** Without a trade, the sums hold until this second. */
    private long nextStepSecond = PresentFlows.NO_STEP_SECOND;

    PartSlotFlow(Book book) {
        this.book = book;
    }

    /** The sum counts consecutive fills of one order twice, and the position only once. */
    long getWatts(int row) {
        return wattsByRow[row] <= 0
                ? wattsByRow[row]
                : Math.min(wattsByRow[row], book.positions.sumSoldWatts(row) - book.positions.getReliefWatts(row));
    }

    long getNextStepSecond() {
        return nextStepSecond;
    }

    /** Adds {@code watts}, which are negative for a cut, to the fills of {@code order} in {@code [startSecond, endSecond)} of {@code slot}. */
    void addChange(int order, int slot, long startSecond, long endSecond, long watts) {
        if (slot > 1) {
            return;
        }
        Horizon horizon = book.horizon;
        long tradingSecond = horizon.getTradingSecond();
        long firstSecond = Math.max(tradingSecond, horizon.getStartSecond(slot));
        if (endSecond <= tradingSecond || (nextStepSecond <= tradingSecond && firstSecond == tradingSecond)) {
            // In the second case the sums may lack the changed fill, and a scan is due.
            return;
        }
        long lastSecond = firstSecond + PresentFlows.LOOKAHEAD_SECONDS;
        boolean endsInSlot = endSecond < horizon.getEndSecond(slot);
        Direction direction = book.orders.getDirection(order);
        if (startSecond <= lastSecond) {
            wattsByRow[Horizon.toRow(slot, direction)] += watts;
        }
        if (startSecond <= firstSecond && (endSecond > lastSecond || !endsInSlot)) {
            wattsByRow[Horizon.toRow(slot, direction.getOpposite())] -= watts;
        }
        addSteps(startSecond, firstSecond);
        if (endsInSlot) {
            addSteps(endSecond, firstSecond);
        }
    }

    private void addSteps(long edgeSecond, long firstSecond) {
        if (edgeSecond > firstSecond) {
            long entrySecond = edgeSecond - PresentFlows.LOOKAHEAD_SECONDS;
            nextStepSecond = Math.min(nextStepSecond, entrySecond > firstSecond ? entrySecond : edgeSecond);
        }
    }

    /** Starts a scan, which must pass each live order to {@link #addOrder}. */
    void clear() {
        Arrays.fill(wattsByRow, 0);
        nextStepSecond = PresentFlows.NO_STEP_SECOND;
    }

    void addOrder(int order, Schedule schedule) {
        long endSecond = book.horizon.getEndSecond(1);
        for (int fill = 0; fill < schedule.size() && schedule.getStart(fill) < endSecond; fill++) {
            if (!schedule.givesRelief(fill)) {
                addChange(
                        order,
                        book.horizon.getSlot(schedule.getStart(fill)),
                        schedule.getStart(fill),
                        schedule.getEnd(fill),
                        schedule.getWatts(fill));
            }
        }
    }

    /** The scan after the slot's close reads the slot that becomes the next one. */
    void closeSlot() {
        System.arraycopy(wattsByRow, Horizon.ROWS_PER_SLOT, wattsByRow, 0, Horizon.ROWS_PER_SLOT);
        Arrays.fill(wattsByRow, Horizon.ROWS_PER_SLOT, wattsByRow.length, 0);
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(5)) {
            wattsByRow = codec.readOrWriteField(wattsByRow);
            nextStepSecond = codec.readOrWriteField(nextStepSecond);
            return;
        }
        for (int order = 0; order < book.orders.getRowCount(); order++) {
            if (book.orders.isLive(order)) {
                addOrder(order, book.readSchedule(order));
            }
        }
    }
}
