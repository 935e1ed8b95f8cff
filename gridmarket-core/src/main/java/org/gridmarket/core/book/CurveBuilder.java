package org.gridmarket.core.book;

import java.util.BitSet;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.allowance.Curve;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.policy.Holdback;
import org.gridmarket.core.pricing.RentCurve;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.state.Table;
import org.gridmarket.core.time.Horizon;

/** Turns a feeder's position and queue into the curves of its summary. */
final class CurveBuilder {
    private static final int ENERGY_PRICE = 0;
    private static final int OWN_LIMIT = 1;

    private static final int MAX_UNREPORTED_RELEASE_PERCENT = 20;

    private final Book book;
    private final Horizon horizon;
    private final ReliefQuoter reliefQuoter;
    private final QueuedDemand demand;
    private final DemandCollector collector;
    private final Curve curve;

    /** The boundary values from which each row was last built. */
    private final Table inputs;

    private boolean reviewing;

    CurveBuilder(Book book, Matcher matcher, ReliefQuoter reliefQuoter, Releaser releaser) {
        this.book = book;
        this.reliefQuoter = reliefQuoter;
        horizon = book.horizon;
        demand = book.scratch.queuedDemand;
        collector = new DemandCollector(book, matcher, reliefQuoter, releaser);
        curve = book.scratch.curve;
        inputs = new Table(horizon.getRowCount(), 2);
    }

    /** Makes the next {@link #publishCurves} write every row exactly. */
    void review() {
        reviewing = true;
    }

    /** Reports the position of {@code row} without reading the queue. */
    void publishPosition(int row) {
        publishRecalledSales(row);
        if (book.allowanceState.mustCurtailBelowZero(row)) {
            // The order may rest on an outdated figure, and the parent must then cut elsewhere.
            book.allowanceState
                    .getLink()
                    .setOutgoing(row, Summary.LOWEST_FLOOR, IntegerMath.saturate(book.computeLowestFloor(row)));
        }
        if (!book.hasReportedQueue(row) && isOutdated(row)) {
            demand.clear(Horizon.toSlot(row), Horizon.toSlot(row) + 1);
            publishCurve(row);
        }
    }

    /** The parent counts on recalled headroom, so unreported sales would delay a derating. They come from the highest ranks. */
    private void publishRecalledSales(int row) {
        Link link = book.allowanceState.getLink();
        int floor = IntegerMath.saturate(book.positions.getFloor(row));
        if (floor <= Math.max(book.allowanceState.getTarget(row), link.getOutgoing(row, Summary.FLOOR))) {
            return;
        }
        for (int column = Summary.CAPACITY; column <= Summary.FLOOR; column++) {
            link.setOutgoing(row, column, Math.max(floor, link.getOutgoing(row, column)));
        }
        link.setOutgoing(row, Summary.POSITION, book.positions.getWatts(row));
        link.setOutgoing(row, Summary.REQUIRED, book.positions.getRequiredWatts(row));
        for (int level = 0; level < Summary.SERVICE_LEVEL_COUNT; level++) {
            link.setOutgoing(
                    row,
                    Summary.SOLD + level,
                    IntegerMath.saturate(book.lowestFloors.computeCuttableWatts(row, level)));
        }
        book.queueChanges[Horizon.toDirection(row).getIndex()].record(Horizon.toSlot(row), Horizon.toSlot(row) + 1, 0);
        book.curveTimer.request(ScanPriority.ROUTINE);
    }

    /** Rebuilds the changed rows of the slots before {@code endSlot}, and requests another scan for the rest. */
    void publishCurves(int endSlot) {
        for (Direction direction : Direction.BOTH) {
            BitSet slots = selectSlots(direction);
            if (slots.length() > endSlot) {
                book.queueChanges[direction.getIndex()].record(slots.nextSetBit(endSlot), slots.length(), 0);
                book.curveTimer.request(ScanPriority.ROUTINE);
                slots.clear(endSlot, slots.length());
            }
            if (!slots.isEmpty()) {
                collector.collectDemand(direction, slots);
                for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
                    int row = Horizon.toRow(slot, direction);
                    publishCurve(row);
                    // Only a pass over the queue finds the orders that a new price admits.
                    inputs.set(row, ENERGY_PRICE, book.allowanceState.getEnergyPrice(row));
                }
            }
        }
        book.changedRows.clear();
        reliefQuoter.invalidateQuotes();
        reviewing = false;
    }

    private BitSet selectSlots(Direction direction) {
        QueueChanges changes = book.queueChanges[direction.getIndex()];
        if (reviewing) {
            changes.record(0, horizon.getSlotCount(), 0);
        }
        BitSet slots = changes.pollSlots();
        for (int row = book.changedRows.nextSetBit(0); row >= 0; row = book.changedRows.nextSetBit(row + 1)) {
            if (Horizon.toDirection(row) == direction) {
                book.availability.checkUntrackedHeadroom(row, book.reportedMaxFlows.get(row, 0), book.maxMinimumWatts);
                if (isOutdated(row)) {
                    slots.set(Horizon.toSlot(row));
                }
            }
        }
        // An order that fills in another slot leaves this queue without changing this row.
        for (int slot = 0; slot < horizon.getSlotCount() && horizon.hasReachedGate(slot); slot++) {
            if (overstatesQueue(Horizon.toRow(slot, direction))) {
                slots.set(slot);
            }
        }
        return slots;
    }

    /** Returns whether the parent believes in a queue that has left headroom at the gate unused. */
    private boolean overstatesQueue(int row) {
        Link link = book.allowanceState.getLink();
        return book.availability.getFreeWatts(row) > 0
                && link.getOutgoing(row, Summary.RENT_POINTS) > link.getOutgoing(row, Summary.FLOOR);
    }

    private boolean hasUnreportedSales(int row) {
        boolean differs =
                book.allowanceState.getLink().getOutgoing(row, Summary.LOWEST_FLOOR) != book.computeLowestFloor(row);
        for (int level = 0; level < Summary.SERVICE_LEVEL_COUNT; level++) {
            differs |= book.allowanceState.getLink().getOutgoing(row, Summary.SOLD + level)
                    != book.lowestFloors.computeCuttableWatts(row, level);
        }
        return differs;
    }

    boolean hasNewLimit(int row) {
        return inputs.get(row, OWN_LIMIT) != book.allowanceState.getOwnLimit(row);
    }

    /** Returns whether headroom idles because the parent believes in released sales, or in a queue that does not take it. */
    boolean hasIdleHeadroom() {
        for (int row = book.changedRows.nextSetBit(0); row >= 0; row = book.changedRows.nextSetBit(row + 1)) {
            long releasedWatts = book.allowanceState.getLink().getOutgoing(row, Summary.FLOOR)
                    - Math.max(0, book.positions.getFloor(row));
            if (releasedWatts * 100
                    > Math.max(0, book.allowanceState.getTradingLimit(row)) * MAX_UNREPORTED_RELEASE_PERCENT) {
                return true;
            }
        }
        for (int row = 0; row < horizon.getRowCount() && horizon.hasReachedGate(Horizon.toSlot(row)); row++) {
            if (book.allowanceState.getRentLevel(row) > 0 && overstatesQueue(row)) {
                return true;
            }
        }
        return false;
    }

    private boolean isOutdated(int row) {
        return book.allowanceState.isWorthReporting(row, Summary.FLOOR, book.positions.getFloor(row))
                || inputs.get(row, ENERGY_PRICE) != book.allowanceState.getEnergyPrice(row)
                || hasNewLimit(row)
                // Such a limit caps the requests by the floor, so a release can create one.
                || !book.partSlotLimits.getLimits(row).isEmpty()
                || (book.hasReportedQueue(row)
                        && book.reportedMaxFlows.get(row, 0) != book.allowanceState.getMaxFlow(row))
                || book.allowanceState.isWorthReporting(row, Summary.POSITION, book.positions.getWatts(row))
                || (book.allowanceState.getTarget(row) <= book.positions.getWatts(row) && hasUnreportedSales(row));
    }

    /** A claim includes the holdback on its allowance, without which its orders could not book it. */
    private void addClaim(int slot, ServiceLevel level, int column) {
        long watts = demand.getClaimWatts(slot, level);
        if (watts > 0) {
            long floor = curve.get(Summary.FLOOR);
            watts = Holdback.computeAllowance(
                            horizon,
                            floor + Math.max(watts, book.availability.getMinOpenWatts(slot)),
                            slot,
                            level.ordinal())
                    - floor;
        }
        curve.add(column, watts);
    }

    /** Reports the exact position of each changed row without reading the queue, which keeps its reported shape. */
    void publishChangedPositions() {
        for (int row = book.changedRows.nextSetBit(0); row >= 0; row = book.changedRows.nextSetBit(row + 1)) {
            shiftCurve(row);
        }
    }

    private void shiftCurve(int row) {
        loadPosition(row);
        if (curve.get(Summary.FLOOR) != book.allowanceState.getLink().getOutgoing(row, Summary.FLOOR)) {
            // The next scan can no longer tell from the summary that the row is outdated.
            book.queueChanges[Horizon.toDirection(row).getIndex()].record(
                    Horizon.toSlot(row), Horizon.toSlot(row) + 1, 0);
        }
        curve.publishWithReportedQueue(book.allowanceState, row);
    }

    private void loadPosition(int row) {
        curve.clear();
        curve.add(Summary.CAPACITY, InputBounds.MAX_FLEXIBLE_WATTS);
        curve.add(Summary.FLOOR, book.positions.getFloor(row));
        curve.add(Summary.POSITION, book.positions.getWatts(row));
        curve.add(Summary.REQUIRED, book.positions.getRequiredWatts(row));
        curve.add(Summary.LOWEST_FLOOR, book.computeLowestFloor(row));
        curve.add(Summary.MEAN_WATTS, book.maker.getMeanWatts(row));
        for (int level = 0; level < Summary.SERVICE_LEVEL_COUNT; level++) {
            curve.add(Summary.SOLD + level, book.lowestFloors.computeCuttableWatts(row, level));
        }
    }

    private void publishCurve(int row) {
        int slot = Horizon.toSlot(row);
        loadPosition(row);
        int stepWatts = demand.getMinStepWatts(slot);
        if (stepWatts > 0 && !demand.hasRelease(slot)) {
            stepWatts = Math.max(stepWatts, book.availability.getMinOpenWatts(slot));
        }
        curve.add(Summary.MIN_STEP, stepWatts);
        addClaim(slot, ServiceLevel.GOLD, Summary.GOLD_CLAIM);
        addClaim(slot, ServiceLevel.SILVER, Summary.SILVER_CLAIM);
        demand.copyRanksTo(curve.getQueue(), slot, book);
        long queuedWatts = curve.getQueue().getTotalWatts();
        curve.add(Summary.BOOKABLE, demand.getBookableWatts(slot));
        curve.add(Summary.OVERSIZED, demand.getOversizedWatts(slot));
        curve.add(Summary.GOLD_STEP, demand.getGoldStepWatts(slot));
        curve.add(Summary.UNSTARTED, demand.getUnstartedWatts(slot));
        reliefQuoter.setExcessWatts(
                row,
                curve.get(Summary.FLOOR) + queuedWatts - book.allowanceState.getOwnLimit(row),
                demand.getOversizedWatts(slot),
                demand.getUnstartedWatts(slot));
        for (int rentLevel = RentCurve.TOP_LEVEL; rentLevel >= 0; rentLevel--) {
            queuedWatts += demand.getPriceLimitedWatts(slot, rentLevel);
            // The lowest point sets no rent, so it can cover a minimum power above the mean powers.
            long startingWatts = rentLevel == 0 && !horizon.hasReachedGate(slot)
                    ? Math.max(
                            stepWatts,
                            curve.get(Summary.GOLD_CLAIM)
                                    + curve.get(Summary.SILVER_CLAIM)
                                    + demand.getAwaitedWatts(slot))
                    : 0;
            curve.add(
                    Summary.RENT_POINTS + rentLevel,
                    computeRentPoint(slot, rentLevel, Math.max(queuedWatts, startingWatts)));
        }
        book.queueChanges[Horizon.toDirection(row).getIndex()].setQueued(slot, queuedWatts > 0);
        if (horizon.isRanked(slot)
                && book.maker.setGateLevel(row, curve.findRentLevel(book.allowanceState.getOwnLimit(row)))) {
            book.availability.refresh(slot);
        }
        if (queuedWatts > 0 && horizon.hasReachedGate(slot) && queuedWatts <= book.availability.getFreeWatts(row)) {
            // Rounding changes as the slot elapses, so headroom that gave no whole Wh may give one now.
            book.availability.markImproved(slot, slot + 1, ScanPriority.ROUTINE);
        }
        if (book.availability.isReserved(row)) {
            // The order that has reserved the row may have left the queue.
            book.availability.markImproved(slot, slot + 1, ScanPriority.ROUTINE);
        }
        curve.publish(book.allowanceState, row, reviewing || horizon.isRanked(slot));
        inputs.set(row, OWN_LIMIT, book.allowanceState.getOwnLimit(row));
        book.reportedMaxFlows.set(row, 0, book.allowanceState.getMaxFlow(row));
    }

    /**
     * Returns the allowance to request at {@code rentLevel}. Ahead of the gate it includes slack, so that the feeder's own
     * rent stays at that level, and it is never negative, so that only real demand can put a seller under an obligation.
     */
    private long computeRentPoint(int slot, int rentLevel, long queuedWatts) {
        long demandWatts = curve.get(Summary.FLOOR) + queuedWatts;
        if (demandWatts <= 0) {
            return horizon.isRanked(slot) ? demandWatts : 0;
        }
        long watts = horizon.isRanked(slot)
                ? demandWatts
                : Math.max(
                        demandWatts,
                        RentCurve.computeAllowance(curve.get(Summary.MEAN_WATTS) + queuedWatts, rentLevel));
        if (rentLevel > 0 || queuedWatts == 0) {
            return watts;
        }
        return Math.max(watts, Holdback.computeAllowance(horizon, demandWatts, slot, ServiceLevel.BRONZE.ordinal()));
    }

    void closeSlot() {
        inputs.shiftRows(Horizon.ROWS_PER_SLOT);
        book.reportedMaxFlows.shiftRows(Horizon.ROWS_PER_SLOT);
    }

    void readOrWriteFields(Codec codec) {
        inputs.readOrWriteFields(codec);
        reviewing = codec.readOrWriteField(reviewing);
        if (codec.hasFieldsOf(3)) {
            book.reportedMaxFlows.readOrWriteFields(codec);
        }
    }
}
