package org.gridmarket.core.book;

import org.gridmarket.core.InputBounds;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Codec;

/** Returns the headroom of the fills that end inside the running slot, whose orders nothing else may visit until later. */
final class FillCloser {
    private static final long NO_END_SECOND = InputBounds.MAX_TIME_MILLIS / 1000;

    private final Book book;

    /** No fill ends inside the running slot before this second. It is 0 until the slot's schedules have been read. */
    private long nextEndSecond;

    FillCloser(Book book) {
        this.book = book;
    }

    long getNextEndMillis() {
        return Math.min(nextEndSecond, book.partSlotFlow.getNextStepSecond()) * 1000;
    }

    /** Notes when the fills of {@code schedule} end. */
    void trackFills(Schedule schedule) {
        nextEndSecond = Math.min(nextEndSecond, findFirstEnd(schedule));
    }

    private long findFirstEnd(Schedule schedule) {
        long slotEndSecond = book.horizon.getEndSecond(0);
        long endSecond = NO_END_SECOND;
        for (int fill = 0; fill < schedule.size() && schedule.getStart(fill) < slotEndSecond; fill++) {
            if (schedule.getEnd(fill) > book.horizon.getStartSecond(0) && schedule.getEnd(fill) < slotEndSecond) {
                endSecond = Math.min(endSecond, schedule.getEnd(fill));
            }
        }
        return endSecond;
    }

    /** Drops the fills that have ended at or before {@code second}. The same scan updates the {@link PartSlotFlow}. */
    void closeFills(ScheduleUpdater scheduleUpdater, long second) {
        if (second * 1000 < getNextEndMillis()) {
            return;
        }
        book.partSlotFlow.clear();
        nextEndSecond = NO_END_SECOND;
        book.prefetchOrdersAndSchedules();
        for (int order = 0; order < book.orders.getRowCount(); order++) {
            if (!book.orders.isLive(order)) {
                continue;
            }
            book.orders.loadSchedule(order, book.scratch.schedule);
            book.partSlotFlow.addOrder(order, book.scratch.schedule);
            long endSecond = findFirstEnd(book.scratch.schedule);
            if (endSecond <= second) {
                scheduleUpdater.begin(order);
                scheduleUpdater.commit(order);
            } else {
                nextEndSecond = Math.min(nextEndSecond, endSecond);
            }
        }
    }

    void closeSlot() {
        nextEndSecond = 0;
    }

    void readOrWriteFields(Codec codec) {
        if (codec.hasFieldsOf(3)) {
            nextEndSecond = codec.readOrWriteField(nextEndSecond);
        }
    }
}
