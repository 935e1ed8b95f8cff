package org.gridmarket.core.book;

import org.gridmarket.core.InputBounds;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * The net import of a feeder's part-slot fills at the first remaining second of the running and of the next slot. A position counts such a
 * fill for its whole slot and in one direction, so a meter cannot use it. Trades update the sums, and a scan follows each start or end.
 */
final class PartSlotFlow {
    private static final long NO_STEP_SECOND = InputBounds.MAX_TIME_MILLIS / 1000;

    private final Book book;
    private long runningWatts;
    private long nextWatts;

    /** No such fill starts or ends inside the two slots before this second. */
    private long nextStepSecond = NO_STEP_SECOND;

    PartSlotFlow(Book book) {
        this.book = book;
    }

    long getImportWatts(int slot) {
        return slot == 0 ? runningWatts : slot == 1 ? nextWatts : 0;
    }

    long getNextStepSecond() {
        return nextStepSecond;
    }

    /** Adds {@code importWatts} in {@code [startSecond, endSecond)}, which lies inside {@code slot}. */
    void addChange(int slot, long startSecond, long endSecond, long importWatts) {
        Horizon horizon = book.horizon;
        long tradingSecond = horizon.getTradingSecond();
        if (slot > 1 || endSecond <= tradingSecond) {
            return;
        }
        if (startSecond > Math.max(tradingSecond, horizon.getStartSecond(slot))) {
            nextStepSecond = Math.min(nextStepSecond, startSecond);
            return;
        }
        if (startSecond <= tradingSecond && nextStepSecond <= tradingSecond) {
            // The sum may lack the changed fill, and a scan is due.
            return;
        }
        runningWatts += slot == 0 ? importWatts : 0;
        nextWatts += slot == 1 ? importWatts : 0;
        if (endSecond < horizon.getEndSecond(slot)) {
            nextStepSecond = Math.min(nextStepSecond, endSecond);
        }
    }

    /** Starts a scan, which must pass each live order to {@link #addOrder}. */
    void clear() {
        runningWatts = 0;
        nextWatts = 0;
        nextStepSecond = NO_STEP_SECOND;
    }

    void addOrder(int order, Schedule schedule) {
        long endSecond = book.horizon.getEndSecond(1);
        for (int fill = 0; fill < schedule.size() && schedule.getStart(fill) < endSecond; fill++) {
            if (!schedule.givesRelief(fill)) {
                addChange(
                        book.horizon.getSlot(schedule.getStart(fill)),
                        schedule.getStart(fill),
                        schedule.getEnd(fill),
                        (long) book.orders.getDirection(order).getSign() * schedule.getWatts(fill));
            }
        }
    }

    /** The scan after the slot's close reads the slot that becomes the next one. */
    void closeSlot() {
        runningWatts = nextWatts;
        nextWatts = 0;
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(5)) {
            runningWatts = codec.readOrWriteField(runningWatts);
            nextWatts = codec.readOrWriteField(nextWatts);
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
