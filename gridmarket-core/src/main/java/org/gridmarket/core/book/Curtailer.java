package org.gridmarket.core.book;

import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.CurtailmentCauses;
import org.gridmarket.core.migration.DiscardedTurns;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Takes fills back where the position exceeds a lowered limit or a mandatory target, in one {@link CurtailmentPass} for each visit. The energy is
 * refunded and returns to the queue.
 *
 * <p>If the cut lacks headroom in the opposite direction, the feeder raises its floor there instead. Its parent returns a pledge, after
 * curtailing the flow that relies on it. It grants more than that if it is unsold, and otherwise answers with a mandatory target.
 *
 * <p>A cut that gets only part of that headroom can leave a fill below its order's minimum power. The device cannot follow that <i>remainder</i>, so it is curtailed too.
 * A removed device follows none of its fills, so they are all remainders, like a fill above a lowered rating that others rely on.
 */
final class Curtailer {
    /** Storing and sending an event costs as much as this many of its fills. */
    private static final int ORDER_UNITS = 6;

    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;
    private final ScheduleUpdater scheduleUpdater;
    private final Schedule schedule;
    private final CurtailmentLimits limits;
    private boolean due;
    private boolean blocked;

    /** The rows in which a curtailment has left a remainder. */
    private final BitSet remainderRows = new BitSet();

    /** The budget that cuts have taken in this process. Only its change during one input has an effect. */
    private long curtailedUnits;

    Curtailer(Book book, ScheduleUpdater scheduleUpdater) {
        this.book = book;
        this.scheduleUpdater = scheduleUpdater;
        orders = book.orders;
        horizon = book.horizon;
        schedule = book.scratch.schedule;
        limits = new CurtailmentLimits(book);
    }

    /** Returns whether a curtailment is due or waits for headroom. */
    boolean isActive() {
        return due || blocked;
    }

    boolean isDue() {
        return due;
    }

    /** Curtails what is due if the shard's budget allows, and returns whether the parent needs a new summary at once. */
    boolean curtail() {
        if (!isActive() || book.scratch.curtailmentBudget.isExhausted()) {
            return false;
        }
        book.partSlotLimits.beginCurtailment();
        book.causes.beginCurtailment();
        book.forcedReleases.beginCurtailment();
        book.grantStall.updateStall();
        curtailRows();
        book.grantStall.updateStall();
        book.partSlotLimits.finishCurtailment();
        book.forcedReleases.finishCurtailment(scheduleUpdater);
        return true;
    }

    /** See {@link Feeder#curtailSlot}. */
    void curtailSlot(int slot) {
        book.causes.beginCurtailment();
        for (int index = 0; index < orders.getRowCount(); index++) {
            int order = index;
            if (orders.isLive(order)
                    && book.readSchedule(order).getPeakWatts(horizon.getStartSecond(slot), horizon.getEndSecond(slot))
                            > 0) {
                curtailCrossed(
                        order,
                        fill -> horizon.getSlot(schedule.getStart(fill)) == slot ? schedule.getWatts(fill) : 0,
                        cut -> {});
            }
        }
        // The next pass withdraws the requests for headroom, and reports the cuts.
        due = true;
    }

    private void curtailRows() {
        CurtailmentPass pass = new CurtailmentPass(book, scheduleUpdater, this, limits);
        due = !pass.curtailRows();
        if (due) {
            // What remains waits for the budget, and needs no headroom from elsewhere yet.
            return;
        }
        long[] remainderWatts = sumRemainderWatts();
        blocked = false;
        for (int row = 0; row < horizon.getRowCount(); row++) {
            int remainingWatts = row < horizon.getFirstTradingRow()
                    ? 0
                    : IntegerMath.saturate(Math.max(pass.getAwaitedWatts(row), remainderWatts[row]));
            blocked |= remainingWatts > 0;
            remainderRows.set(row, remainingWatts > 0 && remainderWatts[row] > 0);
            if (book.positions.setRequiredWatts(Horizon.toOppositeRow(row), remainingWatts)) {
                book.markRowChanged(Horizon.toOppositeRow(row));
                book.availability.refresh(Horizon.toSlot(row));
            }
        }
        pass.refillCrossedFills();
    }

    boolean hasRemainder() {
        return !remainderRows.isEmpty();
    }

    boolean hasRemainder(int row) {
        return remainderRows.get(row);
    }

    void recordRemainder(int row) {
        remainderRows.set(row);
    }

    /** Returns the power of the remainders by row. */
    long[] sumRemainderWatts() {
        long[] watts = new long[horizon.getRowCount()];
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (orders.isLive(order) && (orders.getMinWatts(order) > 0 || book.hasForcedRelease(order))) {
                book.readSchedule(order);
                for (int fill = 0; fill < schedule.size(); fill++) {
                    if (isRemainder(order, fill)) {
                        watts[getRow(order, fill)] += schedule.getWatts(fill);
                    }
                }
            }
        }
        return watts;
    }

    /** Returns the row of a fill in the scratch schedule. */
    int getRow(int order, int fill) {
        return Horizon.toRow(horizon.getSlot(schedule.getStart(fill)), orders.getDirection(order));
    }

    /** A fill below the minimum that an amendment has raised is only a pending release, which curtails no one else. */
    boolean isRemainder(int order, int fill) {
        return schedule.givesRelief(fill)
                && (book.ratingChanges.isForcedRelease(order, fill)
                        || (orders.isBelowMinimum(order, schedule.getWatts(fill))
                                && (!orders.isReleasePending(order) || remainderRows.get(getRow(order, fill)))));
    }

    /** Makes the next tick look for the remainders of removed devices. */
    void requestCheck() {
        due = true;
    }

    /** Checks {@code row} after its boundary changed, which is the only way that an excess arises. */
    void checkRow(int row) {
        due = due || limits.hasExcess(row);
    }

    long getCurtailedUnits() {
        return curtailedUnits;
    }

    /** Returns the budget that curtailing an order with {@code schedule} takes. */
    static int countUnits(Schedule schedule) {
        return ORDER_UNITS + schedule.size();
    }

    /** Curtails the power that {@code getWatts} returns for each of the order's fills, whatever the headroom. */
    void curtailCrossed(int order, IntToLongFunction getWatts, Consumer<PeriodCurtailment> onCut) {
        curtailOrder(order, fill -> {
            int watts = (int) getWatts.applyAsLong(fill);
            if (watts > 0) {
                PeriodCurtailment cut = new PeriodCurtailment(book, scheduleUpdater, order, fill);
                cut.curtailCrossed(watts);
                onCut.accept(cut);
            }
            return watts;
        });
    }

    /** @param curtailFill curtails the fill at an index of the schedule, and returns the power that it took */
    void curtailOrder(int order, IntToLongFunction curtailFill) {
        scheduleUpdater.begin(order);
        book.partSlotLimits.storeSchedule(order);
        int units = countUnits(schedule);
        int cause = CurtailmentCauses.NONE;
        boolean isRelease = true;
        for (int fill = schedule.size() - 1; fill >= 0; fill--) {
            int row = getRow(order, fill);
            int heldWatts = schedule.getWatts(fill);
            boolean isForcedRelease = book.ratingChanges.isForcedRelease(order, fill);
            long cutWatts = curtailFill.applyAsLong(fill);
            if (cutWatts > 0) {
                book.partSlotLimits.storeSchedule(order);
                isRelease &= isForcedRelease;
                cause = book.causes.findCurtailmentCause(order, row, heldWatts);

                if (orders.isBelowMinimum(order, heldWatts - cutWatts)) {
                    remainderRows.set(row);
                }
            }
        }
        boolean curtailed = cause != CurtailmentCauses.NONE;
        if (curtailed) {
            book.scratch.event.setCause(book.causes.describeCurtailment(order, cause));
        }
        scheduleUpdater.commitAndEmitChanges(order, isRelease ? EventType.RELEASED : EventType.CURTAILED);
        if (curtailed) {
            book.scratch.curtailmentBudget.consume(units);
            curtailedUnits += units;
            orders.setDeferred(order, false);
            book.markWindowImproved(order, ScanPriority.PROMPT);
        }
    }

    void closeSlot() {
        Bits.shiftDown(remainderRows, Horizon.ROWS_PER_SLOT);
    }

    void readOrWriteFields(Codec codec) {
        due = codec.readOrWriteField(due);
        blocked = codec.readOrWriteField(blocked);
        if (codec.hasFieldsOf(3)) {
            codec.readOrWriteBits(remainderRows);
        }
        DiscardedTurns.skipPledgeTimer(codec);
        DiscardedTurns.skipRecentCurtailments(codec);
    }
}
