package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.CurtailmentCauses;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.RecoveryPhase;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.migration.DiscardedTurns;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.state.Bits;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * Takes fills back, by service level and then lowest rank first, where the position exceeds a lowered limit or a mandatory target. The energy is
 * refunded and returns to the queue.
 *
 * <p>If the cut lacks headroom in the opposite direction, the feeder raises its floor there instead. Its parent returns a pledge, after
 * curtailing the flow that relies on it. It grants more than that if it is unsold, and otherwise answers with a mandatory target.
 *
 * <p>A negative limit applies only while its row has fills. If the limits of a slot's two rows exclude each other, opposite
 * fills are curtailed together until the row with the lower limit can be emptied.
 *
 * <p>A cut that gets only part of that headroom can leave a fill below its order's minimum power. The device cannot follow that <i>remainder</i>, so it is curtailed too.
 * A removed device follows none of its fills, so they are all remainders, like a fill above a lowered rating that others rely on.
 */
final class Curtailer {
    /** A limit that no position reaches, in either direction, and whose sum with another one cannot overflow. */
    private static final long UNREACHABLE_WATTS = 1L << 40;

    /** Opposite fills are curtailed together in steps of this many orders of each side, between which the budget can end. */
    private static final int ORDERS_PER_CROSSING_STEP = 2048;

    /** One side of a step goes first, and the position between the two must fit an int. */
    private static final long MAX_CROSSING_STEP_WATTS = (long) Integer.MAX_VALUE - InputBounds.MAX_FLEXIBLE_WATTS;

    /** Ranking this many orders costs as much as curtailing one fill. */
    private static final int RANKED_ORDERS_PER_UNIT = 8;

    /** A pledge that takes longer to return depends on an unreachable market, and must not delay a cut that needs no headroom. */
    private static final long PLEDGE_RETURN_TIMEOUT_MILLIS = 2L * Link.MAX_AGE_MILLIS;

    private record Remainder(int order, int row, int watts) {}

    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;
    private final ScheduleUpdater scheduleUpdater;
    private final Schedule schedule;
    private boolean due;
    private boolean blocked;
    private long blockedSinceMillis;

    /** The rows in which a curtailment has left a remainder. */
    private final BitSet remainderRows = new BitSet();

    Curtailer(Book book, ScheduleUpdater scheduleUpdater) {
        this.book = book;
        this.scheduleUpdater = scheduleUpdater;
        orders = book.orders;
        horizon = book.horizon;
        schedule = book.scratch.schedule;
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
        curtailRows();
        book.partSlotLimits.finishCurtailment();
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
                curtailOrder(order, fill -> {
                    int watts = horizon.getSlot(schedule.getStart(fill)) == slot ? schedule.getWatts(fill) : 0;
                    if (watts > 0) {
                        scheduleUpdater.curtailCrossed(order, fill, watts);
                    }
                    return watts;
                });
            }
        }
        // The next pass withdraws the requests for headroom, and reports the cuts.
        due = true;
    }

    private void curtailRows() {
        due = !crossExcess()
                || (hasRemainder() && !crossRemainders())
                || !curtailExcess(sumRemainderWatts(hasRemainder() ? listRemainders() : List.of()));
        if (due) {
            // What remains waits for the budget, and needs no headroom from elsewhere yet.
            return;
        }
        long[] remainderWatts = sumRemainderWatts(listRemainders());
        blockedSinceMillis = blocked ? blockedSinceMillis : horizon.getClock().getRealMillis();
        blocked = false;
        for (int row = 0; row < horizon.getRowCount(); row++) {
            int remainingWatts = row < horizon.getFirstTradingRow()
                    ? 0
                    : IntegerMath.saturate(Math.max(getOwnExcessWatts(row), remainderWatts[row]));
            blocked |= remainingWatts > 0;
            remainderRows.set(row, remainingWatts > 0 && remainderWatts[row] > 0);
            if (book.positions.setRequiredWatts(Horizon.toOppositeRow(row), remainingWatts)) {
                book.markRowChanged(Horizon.toOppositeRow(row));
                book.availability.refresh(Horizon.toSlot(row));
            }
        }
    }

    /** Curtails the opposite fills that must go together. Like the next two steps, it returns false if the budget ends first. */
    private boolean crossExcess() {
        for (int row = horizon.getFirstTradingRow(); row < horizon.getRowCount(); row++) {
            for (long watts = computeCrossedWatts(row); watts > 0; watts = computeCrossedWatts(row)) {
                if (book.scratch.curtailmentBudget.isExhausted()) {
                    return false;
                }
                long cutWatts = curtailHolders(row, limitToStep(Horizon.toOppositeRow(row), watts));
                if (cutWatts == 0) {
                    break;
                }
                curtailHolders(Horizon.toOppositeRow(row), cutWatts);
            }
        }
        return true;
    }

    private boolean curtailExcess(long[] remainderWatts) {
        RankedOrders holders = book.scratch.rankedOrders;
        holders.selectByLevel(book, order -> orders.isLive(order) && holdsExcess(order, remainderWatts));
        for (int index = holders.size() - 1; index >= 0; index--) {
            int order = holders.get(index);
            if (book.scratch.curtailmentBudget.isExhausted() && holdsExcess(order, remainderWatts)) {
                return false;
            }
            curtailOrder(
                    order,
                    fill -> scheduleUpdater.reduce(
                            order,
                            fill,
                            getExcessWatts(order, fill, remainderWatts) - sumPledgedWattsBelow(order, fill),
                            FillKind.CURTAILMENT));
        }
        return true;
    }

    /** Returns the power of lower levels whose cut precedes that of a part-slot fill, but waits for the return of a pledge. */
    private long sumPledgedWattsBelow(int order, int fill) {
        int row = getRow(order, fill);
        if (schedule.givesRelief(fill)
                || book.allowanceState.getAllowance(Horizon.toOppositeRow(row)) >= 0
                || !book.allowanceState.canReachRoot()
                || (blocked
                        && horizon.getClock().getRealMillis() - blockedSinceMillis >= PLEDGE_RETURN_TIMEOUT_MILLIS)) {
            return 0;
        }
        long watts = 0;
        for (int level = orders.getLevel(order) + 1; level < Summary.SERVICE_LEVEL_COUNT; level++) {
            watts += book.positions.getSoldWatts(row, level);
        }
        return Math.min(watts, book.positions.getReliefWatts(row));
    }

    /** Returns the power of {@code remainders} by row. */
    private long[] sumRemainderWatts(List<Remainder> remainders) {
        long[] watts = new long[horizon.getRowCount()];
        remainders.forEach(remainder -> watts[remainder.row()] += remainder.watts());
        return watts;
    }

    boolean hasRemainder() {
        return !remainderRows.isEmpty();
    }

    private List<Remainder> listRemainders() {
        List<Remainder> remainders = new ArrayList<>();
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (orders.isLive(order) && (orders.getMinWatts(order) > 0 || book.hasForcedRelease(order))) {
                book.readSchedule(order);
                for (int fill = 0; fill < schedule.size(); fill++) {
                    if (isRemainder(order, fill)) {
                        remainders.add(new Remainder(order, getRow(order, fill), schedule.getWatts(fill)));
                    }
                }
            }
        }
        return remainders;
    }

    private int getRow(int order, int fill) {
        return Horizon.toRow(horizon.getSlot(schedule.getStart(fill)), orders.getDirection(order));
    }

    /** Curtails the part of each remainder for which the feeder's capacity or mandatory target has no room, with as much of opposite fills. */
    private boolean crossRemainders() {
        for (Remainder remainder : listRemainders()) {
            int order = remainder.order();
            int row = remainder.row();
            int oppositeRow = Horizon.toOppositeRow(row);
            // An earlier remainder may have crossed this one.
            long watts = book.readSchedule(order).getReliefWatts(getStartSecond(row));
            long oppositeWatts = book.positions.getReliefWatts(oppositeRow);
            long flowWatts = oppositeWatts - book.positions.getReliefWatts(row);
            long limitWatts =
                    Math.min(book.allowanceState.getCapacity().getWatts(oppositeRow), getReliefLimitWatts(oppositeRow));
            watts = Math.min(watts - Math.max(0, limitWatts - flowWatts), oppositeWatts);
            while (watts > 0) {
                if (book.scratch.curtailmentBudget.isExhausted()) {
                    return false;
                }
                long stepWatts = limitToStep(oppositeRow, watts);
                curtailCrossed(order, row, stepWatts);
                curtailHolders(oppositeRow, stepWatts);
                watts -= stepWatts;
            }
        }
        return true;
    }

    private long getStartSecond(int row) {
        return Math.max(horizon.getStartSecond(Horizon.toSlot(row)), horizon.getTradingSecond());
    }

    /** A fill below the minimum that an amendment has raised is only a pending release, which curtails no one else. */
    private boolean isRemainder(int order, int fill) {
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
        due = due
                || getOwnExcessWatts(row) > 0
                || (arePartSlotLimitsDue() && book.partSlotLimits.measureExcessWatts(row) > 0);
    }

    private long getOwnExcessWatts(int row) {
        return Math.max(
                getWattsAboveLimit(row, book.positions.getWatts(row)),
                getPartSlotExcessWatts(row, horizon.getTradingSecond(), Long.MAX_VALUE, 0));
    }

    private long getPartSlotExcessWatts(int row, long startSecond, long endSecond, long addedWatts) {
        return arePartSlotLimitsDue() ? book.partSlotLimits.getExcessWatts(row, startSecond, endSecond, addedWatts) : 0;
    }

    private boolean arePartSlotLimitsDue() {
        return book.allowanceState.getCapacity().isCurtailmentDue()
                && book.allowanceState.getRecoveryPhase() != RecoveryPhase.SYNCHRONIZING;
    }

    /** Returns the limit of the fills that give relief, which cover every part of their slot. */
    private long getReliefLimitWatts(int row) {
        return arePartSlotLimitsDue() && !book.partSlotLimits.getLimits(row).isEmpty()
                ? Math.min(getLimitWatts(row), book.partSlotLimits.getCapacityWatts(row))
                : getLimitWatts(row);
    }

    private long getWattsAboveLimit(int row, long watts) {
        long excessWatts = watts - getLimitWatts(row);
        return excessWatts <= 0 ? 0 : Math.min(excessWatts, book.positions.sumSoldWatts(row));
    }

    private long getLimitWatts(int row) {
        return book.allowanceState.mustCurtailAll(row)
                ? -UNREACHABLE_WATTS
                : Math.min(book.getCurtailmentLimit(row), UNREACHABLE_WATTS / 2);
    }

    /** Returns the power to curtail in both rows so that the opposite limit allows the removal of the rest of {@code row}. */
    private long computeCrossedWatts(int row) {
        int oppositeRow = Horizon.toOppositeRow(row);
        long oppositeLimit = getReliefLimitWatts(oppositeRow);
        if (getReliefLimitWatts(row) > oppositeLimit || getReliefLimitWatts(row) + oppositeLimit >= 0) {
            return 0;
        }
        return Math.min(
                book.positions.getReliefWatts(row),
                book.positions.getReliefWatts(oppositeRow) - Math.max(0, oppositeLimit));
    }

    /** Returns the part of {@code watts} that one call of {@link #curtailHolders} can take from {@code row}. */
    private long limitToStep(int row, long watts) {
        long maxWatts = Math.min(watts, MAX_CROSSING_STEP_WATTS);
        if (orders.getRowCount() <= ORDERS_PER_CROSSING_STEP) {
            return maxWatts;
        }
        RankedOrders holders = selectHolders(row);
        if (holders.size() <= ORDERS_PER_CROSSING_STEP) {
            return maxWatts;
        }
        long stepWatts = 0;
        for (int count = 1; count <= ORDERS_PER_CROSSING_STEP; count++) {
            stepWatts += book.readSchedule(holders.get(holders.size() - count)).getReliefWatts(getStartSecond(row));
        }
        return Math.min(maxWatts, stepWatts);
    }

    private RankedOrders selectHolders(int row) {
        RankedOrders holders = book.scratch.rankedOrders;
        holders.selectByLevel(
                book,
                order -> orders.isLive(order)
                        && orders.getDirection(order) == Horizon.toDirection(row)
                        && book.readSchedule(order).getReliefWatts(getStartSecond(row)) > 0);
        book.scratch.curtailmentBudget.consume(orders.getRowCount() / RANKED_ORDERS_PER_UNIT);
        return holders;
    }

    /** Curtails up to {@code watts} of one step's fills that give relief in {@code row}, whatever the headroom, and returns how much. */
    private long curtailHolders(int row, long watts) {
        RankedOrders holders = selectHolders(row);
        long oldWatts = book.positions.getReliefWatts(row);
        long cutWatts = 0;
        for (int count = 1; count <= Math.min(holders.size(), ORDERS_PER_CROSSING_STEP) && cutWatts < watts; count++) {
            curtailCrossed(holders.get(holders.size() - count), row, watts - cutWatts);
            cutWatts = oldWatts - book.positions.getReliefWatts(row);
        }
        return cutWatts;
    }

    /** Curtails up to {@code maxWatts} of the order's fill that gives relief in {@code row}, whatever the headroom. */
    private void curtailCrossed(int order, int row, long maxWatts) {
        curtailOrder(order, fill -> {
            if (schedule.getStart(fill) != getStartSecond(row) || !schedule.givesRelief(fill)) {
                return 0;
            }
            int cutWatts = (int) Math.min(schedule.getWatts(fill), maxWatts);
            scheduleUpdater.curtailCrossed(order, fill, cutWatts);
            return cutWatts;
        });
    }

    /** A fill that gives no relief must also yield the headroom that a curtailment in the other direction waits for. */
    private long getExcessWatts(int order, int fill, long[] remainderWatts) {
        int row = getRow(order, fill);
        int slot = Horizon.toSlot(row);
        if (row < horizon.getFirstTradingRow()) {
            return 0;
        }
        if (isRemainder(order, fill)) {
            return schedule.getWatts(fill);
        }
        if (schedule.givesRelief(fill)) {
            return getOwnExcessWatts(row);
        }
        // Only the highest of an order's part-slot fills counts in the position.
        long watts = (long) book.positions.getWatts(row)
                - schedule.getPartSlotPeakWatts(horizon.getStartSecond(slot), horizon.getEndSecond(slot))
                + schedule.getWatts(fill);
        int oppositeRow = Horizon.toOppositeRow(row);
        long awaitedWatts = blocked ? Math.max(getOwnExcessWatts(oppositeRow), remainderWatts[oppositeRow]) : 0;
        long startSecond = Math.max(schedule.getStart(fill), horizon.getTradingSecond());
        return Math.max(
                getWattsAboveLimit(row, watts + awaitedWatts),
                getPartSlotExcessWatts(row, startSecond, schedule.getEnd(fill), awaitedWatts));
    }

    private boolean holdsExcess(int order, long[] remainderWatts) {
        orders.loadSchedule(order, schedule);
        for (int fill = 0; fill < schedule.size(); fill++) {
            if (getExcessWatts(order, fill, remainderWatts) > 0) {
                return true;
            }
        }
        return false;
    }

    /** @param curtailFill curtails the fill at an index of the schedule, and returns the power that it took */
    private void curtailOrder(int order, IntToLongFunction curtailFill) {
        scheduleUpdater.begin(order);
        book.partSlotLimits.storeSchedule(order);
        int fillCount = schedule.size();
        int cause = CurtailmentCauses.NONE;
        boolean isRelease = true;
        for (int fill = fillCount - 1; fill >= 0; fill--) {
            int row = getRow(order, fill);
            int heldWatts = schedule.getWatts(fill);
            boolean isForcedRelease = book.ratingChanges.isForcedRelease(order, fill);
            long cutWatts = curtailFill.applyAsLong(fill);
            if (cutWatts > 0) {
                isRelease &= isForcedRelease;
                cause = book.causes.findCurtailmentCause(order, row, heldWatts);

                if (orders.isBelowMinimum(order, heldWatts - cutWatts)) {
                    remainderRows.set(row);
                }
            }
        }
        book.partSlotLimits.storeSchedule(order);
        boolean curtailed = cause != CurtailmentCauses.NONE;
        if (curtailed) {
            book.scratch.event.setCause(book.causes.describeCurtailment(order, cause));
        }
        scheduleUpdater.commitAndEmitChanges(order, isRelease ? EventType.RELEASED : EventType.CURTAILED);
        if (curtailed) {
            book.scratch.curtailmentBudget.consume(1 + fillCount);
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
        if (codec.hasFieldsOf(4)) {
            blockedSinceMillis = codec.readOrWriteField(blockedSinceMillis);
        }
        DiscardedTurns.skipRecentCurtailments(codec);
    }
}
