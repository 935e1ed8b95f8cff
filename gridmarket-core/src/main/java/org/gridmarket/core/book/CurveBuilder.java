package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Limits;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Curve;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.allowance.RankHistogram;
import org.gridmarket.core.allowance.Summary;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.policy.AllocationPolicy;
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
    private final OrderTable orders;
    private final Horizon horizon;
    private final Matcher matcher;
    private final ReliefQuoter reliefQuoter;
    private final Releaser releaser;
    private final QueuedDemand demand;
    private final DeviceRequests deviceRequests;
    private final Curve curve;

    /** The boundary values from which each row was last built. */
    private final Table inputs;

    private boolean reviewing;

    /** During {@link #collectDemand}, whether one of its slots has a limit that starts or ends inside it. */
    private boolean hasPartSlotLimits;

    CurveBuilder(Book book, Matcher matcher, ReliefQuoter reliefQuoter, Releaser releaser) {
        this.releaser = releaser;
        this.book = book;
        this.matcher = matcher;
        this.reliefQuoter = reliefQuoter;
        orders = book.orders;
        horizon = book.horizon;
        demand = book.workspace.queuedDemand;
        deviceRequests = book.workspace.deviceRequests;
        curve = book.workspace.curve;
        inputs = new Table(horizon.getRowCount(), 2);
    }

    /** Makes the next {@link #publishCurves} write every row exactly. */
    void review() {
        reviewing = true;
    }

    /** Reports the position of {@code row} without reading the queue. */
    void publishPosition(int row) {
        publishRecalledSales(row);
        if (book.boundary.mustCurtailBelowZero(row)) {
            // The order may rest on an outdated figure, and the parent must then cut elsewhere.
            book.boundary
                    .getLink()
                    .setOutgoing(row, Summary.LOWEST_FLOOR, IntegerMath.saturate(book.computeLowestFloor(row)));
        }
        if (!book.hasReportedQueue(row) && isOutdated(row)) {
            demand.clear(Horizon.toSlot(row) + 1);
            publishCurve(row);
        }
    }

    /** The parent counts on recalled headroom, so unreported sales would delay a derating. They come from the highest ranks. */
    private void publishRecalledSales(int row) {
        Link link = book.boundary.getLink();
        int floor = IntegerMath.saturate(book.positions.getFloor(row));
        if (floor <= Math.max(book.boundary.getTarget(row), link.getOutgoing(row, Summary.FLOOR))) {
            return;
        }
        for (int column = Summary.CAPACITY; column <= Summary.FLOOR; column++) {
            link.setOutgoing(row, column, Math.max(floor, link.getOutgoing(row, column)));
        }
        link.setOutgoing(row, Summary.POSITION, book.positions.getWatts(row));
        link.setOutgoing(row, Summary.REQUIRED, book.positions.getRequiredWatts(row));
        for (int level = 0; level < Summary.SERVICE_LEVEL_COUNT; level++) {
            link.setOutgoing(row, Summary.SOLD + level, IntegerMath.saturate(book.positions.getSoldWatts(row, level)));
        }
        book.queueChanges[Horizon.toDirection(row).getIndex()].record(Horizon.toSlot(row), Horizon.toSlot(row) + 1, 0);
        book.curveTimer.request(ScanPriority.ROUTINE);
    }

    void publishCurves() {
        for (Direction direction : Direction.BOTH) {
            BitSet slots = selectSlots(direction);
            if (!slots.isEmpty()) {
                collectDemand(direction, slots);
                for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
                    int row = Horizon.toRow(slot, direction);
                    publishCurve(row);
                    // Only a pass over the queue finds the orders that a new price admits.
                    inputs.set(row, ENERGY_PRICE, book.boundary.getEnergyPrice(row));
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
                book.offers.checkUntrackedHeadroom(row, book.reportedMaxFlows.get(row, 0));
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
        Link link = book.boundary.getLink();
        return book.offers.getFreeWatts(row) > 0
                && link.getOutgoing(row, Summary.RENT_POINTS) > link.getOutgoing(row, Summary.FLOOR);
    }

    private boolean hasUnreportedSales(int row) {
        boolean differs =
                book.boundary.getLink().getOutgoing(row, Summary.LOWEST_FLOOR) != book.computeLowestFloor(row);
        for (int level = 0; level < Summary.SERVICE_LEVEL_COUNT; level++) {
            differs |= book.boundary.getLink().getOutgoing(row, Summary.SOLD + level)
                    != book.positions.getSoldWatts(row, level);
        }
        return differs;
    }

    boolean hasNewLimit(int row) {
        return inputs.get(row, OWN_LIMIT) != book.boundary.getOwnLimit(row);
    }

    /** Returns whether headroom idles because the parent believes in released sales, or in a queue that does not take it. */
    boolean hasIdleHeadroom() {
        for (int row = book.changedRows.nextSetBit(0); row >= 0; row = book.changedRows.nextSetBit(row + 1)) {
            long releasedWatts =
                    book.boundary.getLink().getOutgoing(row, Summary.FLOOR) - Math.max(0, book.positions.getFloor(row));
            if (releasedWatts * 100
                    > Math.max(0, book.boundary.getTradingLimit(row)) * MAX_UNREPORTED_RELEASE_PERCENT) {
                return true;
            }
        }
        for (int row = 0; row < horizon.getRowCount() && horizon.hasReachedGate(Horizon.toSlot(row)); row++) {
            if (book.boundary.getRentLevel(row) > 0 && overstatesQueue(row)) {
                return true;
            }
        }
        return false;
    }

    private boolean isOutdated(int row) {
        return book.boundary.isWorthReporting(row, Summary.FLOOR, book.positions.getFloor(row))
                || inputs.get(row, ENERGY_PRICE) != book.boundary.getEnergyPrice(row)
                || hasNewLimit(row)
                // Such a limit caps the requests by the floor, so a release can create one.
                || !book.partSlotLimits.getLimits(row).isEmpty()
                || (book.hasReportedQueue(row) && book.reportedMaxFlows.get(row, 0) != book.boundary.getMaxFlow(row))
                || book.boundary.isWorthReporting(row, Summary.POSITION, book.positions.getWatts(row))
                || (book.boundary.getTarget(row) <= book.positions.getWatts(row) && hasUnreportedSales(row));
    }

    private void collectDemand(Direction direction, BitSet slots) {
        demand.clear(horizon.getSlotCount());
        book.workspace.curveBudget.consume(orders.getRowCount() + slots.cardinality() * ScanBudget.PUBLISHED_ROW_COST);
        long queuedWh = 0;
        int rankedSlotCount = horizon.countRankedSlots();
        long minUnsoldWatts = Long.MAX_VALUE;
        boolean waiting = orders.isAnyWaiting(direction);
        hasPartSlotLimits = false;
        for (int slot = slots.nextSetBit(0); waiting && slot >= 0; slot = slots.nextSetBit(slot + 1)) {
            book.workspace.topCosts[slot] =
                    book.maker.computeCostAtLevel(Horizon.toRow(slot, direction), RentCurve.TOP_LEVEL);
            if (slot >= rankedSlotCount) {
                hasPartSlotLimits |= !book.partSlotLimits
                        .getLimits(Horizon.toRow(slot, direction))
                        .isEmpty();
                book.workspace.unsoldWatts[slot] =
                        IntegerMath.saturate(Math.max(1, reliefQuoter.getUnsoldWatts(Horizon.toRow(slot, direction))));
                minUnsoldWatts = Math.min(minUnsoldWatts, book.workspace.unsoldWatts[slot]);
            }
        }
        if (orders.getQueuedCount(direction) * 8 > orders.getRowCount()) {
            book.prefetchOrdersAndSchedules();
        }
        AllocationPolicy.Ranker ranker = book.policy.createRanker();
        BitSet slotsAtMinimum = new BitSet(0);
        for (int order = 0; waiting && order < orders.getRowCount(); order++) {
            if (orders.isQueued(order) && orders.getDirection(order) == direction) {
                queuedWh += orders.getUnfilledWh(order);
            } else if (orders.isReleasePending(order) && orders.getDirection(order) != direction) {
                addPendingRelease(order, slotsAtMinimum);
            }
            if (orders.isFirstSibling(order) && orders.getDirection(order) == direction) {
                IntList queuedOrders = deviceRequests.startDevice(book, order);
                for (int index = 0; index < queuedOrders.size(); index++) {
                    addOrder(ranker, queuedOrders.getInt(index), slots, rankedSlotCount, minUnsoldWatts);
                }
            }
        }
        slotsAtMinimum.stream().filter(slots::get).forEach(slot -> addCrossingSteps(slot, direction));
        demand.finish(horizon.getSlotCount());
        book.queueChanges[direction.getIndex()].setQueuedWh(queuedWh);
    }

    /** An order requests all the power it can use in a ranked slot. Further ahead, its energy is spread evenly. */
    private void addOrder(
            AllocationPolicy.Ranker ranker, int order, BitSet slots, int rankedSlotCount, long minUnsoldWatts) {
        int endSlot = book.getEndSlot(order);
        int slot = horizon.getSlot(book.getWindowStart(order));
        int rankedEndSlot = Math.min(endSlot, rankedSlotCount);
        if (slot < rankedEndSlot) {
            addRankedRequests(ranker, order, slots, slot, rankedEndSlot);
            slot = rankedEndSlot;
        }
        // As in a ranked slot, a few seconds at either end of the window are no demand.
        slot += slot < endSlot && book.getCoveredSeconds(order, slot) < Matcher.MIN_REQUEST_SECONDS ? 1 : 0;
        endSlot -= slot < endSlot && book.getCoveredSeconds(order, endSlot - 1) < Matcher.MIN_REQUEST_SECONDS ? 1 : 0;
        long windowSeconds = orders.getDeadline(order) - book.getWindowStart(order);
        // A fill lasts at least one second.
        long maxWatts =
                Math.min(orders.getUsableWatts(order), Units.computePowerWatts(orders.getEnergyWh(order) + 1L, 1) - 1);
        if (slot >= endSlot || windowSeconds <= 0 || orders.isBelowMinimum(order, maxWatts)) {
            return;
        }
        long watts = Math.min(
                orders.getUsableWatts(order), Units.computePowerWatts(orders.getUnfilledWh(order), windowSeconds));
        int maxCost = orders.getMaxCost(order);
        if (hasPartSlotLimits || hasUnevenRequests(order, slot, endSlot, minUnsoldWatts)) {
            addSpreadRequests(ranker, order, slots, slot, watts);
            return;
        }
        int firstSlot = slot;
        for (; maxCost != Integer.MAX_VALUE && slot < endSlot; slot++) {
            if (maxCost < book.workspace.topCosts[slot] && slots.get(slot)) {
                addUnfilledOrder(order, firstSlot, slot, watts);
                addRequest(ranker, order, slot, watts, Math.max(1, orders.getMinWatts(order)));
                firstSlot = slot + 1;
            }
        }
        addUnfilledOrder(order, firstSlot, endSlot, watts);
    }

    /** Returns whether anything but the price can make the order's request differ between its unranked slots. */
    private boolean hasUnevenRequests(int order, int firstSlot, int endSlot, long minUnsoldWatts) {
        Direction opposite = orders.getDirection(order).getOpposite();
        return orders.hasSiblings(order)
                || orders.getFilledWh(order) > 0
                || (orders.hasLimitPrice(order) && orders.getIndex().getOrderCount(orders.getHome(order), opposite) > 0)
                || (orders.isDeferred(order) && !hasUniformAdvanceLimit(order, firstSlot, endSlot))
                || orders.getMinWatts(order) > minUnsoldWatts;
    }

    private boolean hasUniformAdvanceLimit(int order, int firstSlot, int endSlot) {
        int level = getClaimingLevel(order, firstSlot);
        for (int slot = firstSlot + 1; slot < endSlot; slot++) {
            if (getClaimingLevel(order, slot) != level) {
                return false;
            }
        }
        return true;
    }

    /** Adds the requests of an order without fills, in unranked slots in which it accepts every rent. */
    private void addUnfilledOrder(int order, int firstSlot, int endSlot, long watts) {
        int stepWatts = Math.max(1, orders.getMinWatts(order));
        if (firstSlot >= endSlot || watts == 0) {
            return;
        }
        if (yieldsPartSlot(order, firstSlot) || yieldsPartSlot(order, endSlot - 1)) {
            boolean isFirst = yieldsPartSlot(order, firstSlot);
            int slot = isFirst ? firstSlot : endSlot - 1;
            addUnrankedRequest(order, slot, slot + 1, watts, stepWatts, false);
            demand.addUnstarted(slot, slot + 1, stepWatts > 1 ? watts : 0);
            addUnfilledOrder(order, isFirst ? firstSlot + 1 : firstSlot, isFirst ? endSlot : endSlot - 1, watts);
            return;
        }
        demand.addAtLevel(firstSlot, endSlot, orders.getLevel(order), watts);
        demand.addUnstarted(firstSlot, endSlot, stepWatts > 1 ? watts : 0);
        demand.addClaim(firstSlot, endSlot, getClaimingLevel(order, firstSlot), computeClaimWatts(order), stepWatts);
    }

    /** Returns the power that the order could book in one unranked slot in which it has no fill. */
    private long computeClaimWatts(int order) {
        return Math.min(
                orders.getUsableWatts(order),
                Units.computePowerWatts(orders.getUnfilledWh(order), horizon.getSlotSeconds()));
    }

    /** Returns whether the order would yield {@code slot} to any order that competes for it. */
    private boolean yieldsPartSlot(int order, int slot) {
        return book.policy.yieldsPartSlot(order, Horizon.toRow(slot, orders.getDirection(order)), true);
    }

    private int getClaimingLevel(int order, int slot) {
        boolean mayBook = !orders.isDeferred(order)
                || !book.offers.isLimitedByAdvanceShare(Horizon.toRow(slot, orders.getDirection(order)));
        return mayBook && matcher.outranksLowerLevels(order) ? orders.getLevel(order) : QueuedDemand.UNCLAIMED;
    }

    /** An order that cannot book the slots now claims nothing, and gets only the headroom that no other order requests. */
    private void addUnrankedRequest(int order, int slot, int endSlot, long watts, int stepWatts, boolean isOversized) {
        if (isOversized || yieldsPartSlot(order, slot)) {
            demand.addDemoted(slot, endSlot, orders.getLevel(order), watts);
            demand.addStep(slot, endSlot, stepWatts);
        } else {
            demand.addAtLevel(slot, endSlot, orders.getLevel(order), watts);
            int level = watts == 0 ? QueuedDemand.UNCLAIMED : getClaimingLevel(order, slot);
            long claimWatts = level == QueuedDemand.UNCLAIMED
                    ? 0
                    : Math.min(computeClaimWatts(order), deviceRequests.getUnusedWatts(book, order, slot));
            if (hasPartSlotLimits && claimWatts > 0) {
                claimWatts = Math.min(claimWatts, matcher.computeRequestedWatts(order, slot));
            }
            demand.addClaim(slot, endSlot, level, claimWatts, stepWatts);
        }
    }

    /** Requests {@code maxWatts} in each slot from {@code firstSlot} on, or what the order's and its device's fills leave. */
    private void addSpreadRequests(
            AllocationPolicy.Ranker ranker, int order, BitSet slots, int firstSlot, long maxWatts) {
        int endSlot = book.getEndSlot(order);
        int slot = slots.nextSetBit(firstSlot);
        if (slot >= 0 && slot < endSlot) {
            deviceRequests.loadOrder(book, order);
        }
        for (int runEndSlot; slot >= 0 && slot < endSlot; slot = slots.nextSetBit(runEndSlot)) {
            runEndSlot = slot + 1;
            long usableWatts = Math.min(maxWatts, deviceRequests.getUnusedWatts(book, order, slot));
            if (usableWatts == 0 || !acceptsEnergyPrice(order, slot)) {
                continue;
            }
            boolean acceptsEveryRent = orders.getMaxCost(order) >= book.workspace.topCosts[slot];
            if (acceptsEveryRent) {
                runEndSlot = findRunEnd(order, slot, Math.min(endSlot, slots.nextClearBit(slot)));
            }
            long requestedWatts = matcher.computeRequestedWatts(order, slot);
            if (requestedWatts == 0) {
                continue;
            }
            long watts = addDeviceRequest(order, slot, runEndSlot, Math.min(usableWatts, requestedWatts));
            int stepWatts = matcher.computeMinIncreaseWatts(order, slot);
            if (acceptsEveryRent) {
                boolean isOversized = countOversized(order, slot, runEndSlot, watts);
                addUnrankedRequest(order, slot, runEndSlot, watts, stepWatts, isOversized);
            } else {
                addRequest(ranker, order, slot, watts, stepWatts);
            }
        }
    }

    /** Returns the end, at most {@code endSlot}, of the unranked slots from {@code firstSlot} in which the loaded order makes equal requests. */
    private int findRunEnd(int order, int firstSlot, int endSlot) {
        if (hasPartSlotLimits || book.getWindowStart(order) > horizon.getStartSecond(firstSlot)) {
            return firstSlot + 1;
        }
        int wholeEndSlot = orders.getDeadline(order) < horizon.getEndSecond(endSlot - 1) ? endSlot - 1 : endSlot;
        int maxEndSlot = deviceRequests.findRunEnd(book, firstSlot, wholeEndSlot);
        int maxCost = orders.getMaxCost(order);
        int minWatts = orders.getMinWatts(order);
        boolean isDeferred = orders.isDeferred(order);
        Direction direction = orders.getDirection(order);
        int[] unsoldWatts = book.workspace.unsoldWatts;
        HomeBookings bookings = book.workspace.homeBookings;
        boolean isOversized = minWatts > unsoldWatts[firstSlot];
        boolean isLimited = book.offers.isLimitedByAdvanceShare(Horizon.toRow(firstSlot, direction));
        int slot = firstSlot + 1;
        while (slot < maxEndSlot
                && isOversized == (minWatts > unsoldWatts[slot])
                && (!isDeferred || isLimited == book.offers.isLimitedByAdvanceShare(Horizon.toRow(slot, direction)))
                && (maxCost == Integer.MAX_VALUE
                        || (maxCost >= book.workspace.topCosts[slot]
                                && bookings.getCostFloor(slot) == bookings.getCostFloor(firstSlot)))) {
            slot++;
        }
        return slot;
    }

    private boolean acceptsEnergyPrice(int order, int slot) {
        int maxCost = orders.getMaxCost(order);
        return maxCost >= book.workspace.topCosts[slot]
                || book.maker.computeCostAtLevel(Horizon.toRow(slot, orders.getDirection(order)), 0) <= maxCost;
    }

    private long addDeviceRequest(int order, int slot, int endSlot, long watts) {
        boolean isDemoted = orders.hasSiblings(order)
                && (yieldsPartSlot(order, slot)
                        || reliefQuoter.isOversized(order, Horizon.toRow(slot, orders.getDirection(order))));
        return deviceRequests.addRequest(book, order, slot, endSlot, watts, isDemoted);
    }

    private void addRankedRequests(
            AllocationPolicy.Ranker ranker, int order, BitSet slots, int firstSlot, int endSlot) {
        boolean loaded = false;
        for (int slot = firstSlot; slot < endSlot; slot++) {
            if (slots.get(slot) && acceptsEnergyPrice(order, slot)) {
                if (!loaded) {
                    loaded = true;
                    deviceRequests.loadOrder(book, order);
                    book.workspace.curveBudget.consume(ScanBudget.RANKING_COST);
                }
                long watts = matcher.computeRequestedWatts(order, slot);
                int stepWatts = watts > 0 ? matcher.computeStepWatts(order, slot, watts) : 0;
                addRequest(ranker, order, slot, addDeviceRequest(order, slot, slot + 1, watts), stepWatts);
            }
        }
    }

    /**
     * Adds a request in a slot that is ranked, or in which the order does not accept every rent.
     *
     * @param stepWatts 0 if the order can use no power. It counts even if {@code watts} is 0, because the order can use the share that
     *     its siblings have requested
     */
    private void addRequest(AllocationPolicy.Ranker ranker, int order, int slot, long watts, int stepWatts) {
        int row = Horizon.toRow(slot, orders.getDirection(order));
        int rentLevel = book.maker.findHighestAcceptedLevel(row, orders.getMaxCost(order));
        if (stepWatts == 0 || rentLevel < 0) {
            return;
        }
        demand.addStep(slot, slot + 1, stepWatts);
        if (watts == 0) {
            return;
        }
        if (rentLevel < RentCurve.TOP_LEVEL) {
            demand.addPriceLimited(slot, rentLevel, watts);
        } else {
            book.workspace.curveBudget.consume(ScanBudget.RANKING_COST);
            boolean isOversized = countOversized(order, slot, slot + 1, watts);
            boolean yields = yieldsPartSlot(order, slot);
            int rank = yields ? RankHistogram.YIELDING_RANK : ranker.computeRank(order);
            boolean isBookable = !isOversized && !yields;
            demand.addRanked(
                    slot, isOversized ? Math.min(rank, RankHistogram.demoteRank(rank)) : rank, (int) watts, isBookable);
            if (isBookable) {
                int level =
                        rank >= RankHistogram.PRIORITY_RANK ? getClaimingLevel(order, slot) : QueuedDemand.UNCLAIMED;
                demand.addClaim(slot, slot + 1, level, watts, stepWatts);
            }
        }
    }

    /** Returns whether the order is oversized. */
    private boolean countOversized(int order, int slot, int endSlot, long watts) {
        boolean isOversized = reliefQuoter.isOversized(order, Horizon.toRow(slot, orders.getDirection(order)));
        if (isOversized) {
            demand.addOversized(slot, endSlot, watts);
            if (getClaimingLevel(order, slot) == ServiceLevel.GOLD.ordinal() && !yieldsPartSlot(order, slot)) {
                demand.addGoldStep(slot, endSlot, matcher.computeMinIncreaseWatts(order, slot));
            }
        }
        if (reliefQuoter.isUnstarted(order, slot)) {
            demand.addUnstarted(slot, endSlot, watts);
        }
        return isOversized;
    }

    private void addPendingRelease(int order, BitSet slotsAtMinimum) {
        Schedule schedule = book.readSchedule(order);
        ReleasePlan plan = book.workspace.releasePlan;
        plan.compute(orders, order, schedule);
        for (int fill = 0; fill < schedule.size(); fill++) {
            int slot = horizon.getSlot(schedule.getStart(fill));
            int row = Horizon.toRow(slot, orders.getDirection(order).getOpposite());
            int plannedWatts = plan.getReleasedWatts(schedule, fill);
            long maxWatts = book.partSlotLimits.getCapacityWatts(row) - book.positions.getWatts(row);
            long watts = Math.min(plannedWatts, maxWatts);
            if (!schedule.givesRelief(fill) || watts <= 0) {
                continue;
            }
            // A fill at its minimum power, or one that is only shortened, is released in one step.
            if (schedule.getWatts(fill) != orders.getMinWatts(order)
                    && schedule.getWatts(fill) > plan.getKeptWatts(fill)) {
                demand.addRelease(slot, watts, 1);
                continue;
            }
            slotsAtMinimum.set(slot);
            if (plannedWatts <= Math.min(maxWatts, reliefQuoter.getUnsoldWatts(row))) {
                demand.addRelease(slot, watts, plannedWatts);
            } else {
                demand.addDemoted(slot, slot + 1, ServiceLevel.GOLD.ordinal(), watts);
                demand.addStep(slot, slot + 1, plannedWatts);
            }
        }
    }

    /** Releases that the {@link Crosser} can pair with opposite ones need headroom only for the difference. */
    private void addCrossingSteps(int slot, Direction direction) {
        List<Reduction> releases = releaser.listReleases(slot);
        List<Reduction> oppositeReleases = releases.stream()
                .filter(release -> release.direction() == direction)
                .toList();
        releases.removeIf(release -> release.direction() == direction);
        long stepWatts = Crosser.computeMinHeadroomWatts(releases, oppositeReleases);
        if (stepWatts > 0 && stepWatts <= reliefQuoter.getUnsoldWatts(Horizon.toRow(slot, direction))) {
            demand.addRelease(slot, demand.hasRelease(slot) ? 0 : stepWatts, (int) stepWatts);
        }
    }

    /** A claim includes the holdback on its allowance, without which its orders could not book it. */
    private void addClaim(int slot, ServiceLevel level, int column) {
        long watts = demand.getClaimWatts(slot, level);
        if (watts > 0) {
            long floor = curve.get(Summary.FLOOR);
            watts = Holdback.computeAllowance(
                            horizon, floor + Math.max(watts, book.offers.getMinOpenWatts(slot)), slot, level.ordinal())
                    - floor;
        }
        curve.add(column, watts);
    }

    private void publishCurve(int row) {
        int slot = Horizon.toSlot(row);
        curve.clear();
        curve.add(Summary.CAPACITY, Limits.MAX_FLEXIBLE_WATTS);
        curve.add(Summary.FLOOR, book.positions.getFloor(row));
        curve.add(Summary.POSITION, book.positions.getWatts(row));
        curve.add(Summary.REQUIRED, book.positions.getRequiredWatts(row));
        curve.add(Summary.LOWEST_FLOOR, book.computeLowestFloor(row));
        int stepWatts = demand.getMinStepWatts(slot);
        if (stepWatts > 0 && !demand.hasRelease(slot)) {
            stepWatts = Math.max(stepWatts, book.offers.getMinOpenWatts(slot));
        }
        curve.add(Summary.MIN_STEP, stepWatts);
        addClaim(slot, ServiceLevel.GOLD, Summary.GOLD_CLAIM);
        addClaim(slot, ServiceLevel.SILVER, Summary.SILVER_CLAIM);
        curve.add(Summary.MEAN_WATTS, book.maker.getMeanWatts(row));
        for (int level = 0; level < Summary.SERVICE_LEVEL_COUNT; level++) {
            curve.add(Summary.SOLD + level, book.positions.getSoldWatts(row, level));
        }
        demand.copyRanksTo(curve.getQueue(), slot, book);
        long queuedWatts = curve.getQueue().getTotalWatts();
        curve.add(Summary.BOOKABLE, demand.getBookableWatts(slot));
        curve.add(Summary.OVERSIZED, demand.getOversizedWatts(slot));
        curve.add(Summary.GOLD_STEP, demand.getGoldStepWatts(slot));
        curve.add(Summary.UNSTARTED, demand.getUnstartedWatts(slot));
        reliefQuoter.setExcessWatts(
                row,
                curve.get(Summary.FLOOR) + queuedWatts - book.boundary.getOwnLimit(row),
                demand.getOversizedWatts(slot),
                demand.getUnstartedWatts(slot));
        for (int rentLevel = RentCurve.TOP_LEVEL; rentLevel >= 0; rentLevel--) {
            queuedWatts += demand.getPriceLimitedWatts(slot, rentLevel);
            // The lowest point sets no rent, so it can cover a minimum power above the mean powers.
            long startingWatts = rentLevel == 0 && !horizon.hasReachedGate(slot)
                    ? Math.max(stepWatts, curve.get(Summary.GOLD_CLAIM) + curve.get(Summary.SILVER_CLAIM))
                    : 0;
            curve.add(
                    Summary.RENT_POINTS + rentLevel,
                    computeRentPoint(slot, rentLevel, Math.max(queuedWatts, startingWatts)));
        }
        book.queueChanges[Horizon.toDirection(row).getIndex()].setQueued(slot, queuedWatts > 0);
        if (horizon.isRanked(slot)
                && book.maker.setGateLevel(row, curve.findRentLevel(book.boundary.getOwnLimit(row)))) {
            book.offers.refresh(slot);
        }
        if (queuedWatts > 0 && horizon.hasReachedGate(slot) && queuedWatts <= book.offers.getFreeWatts(row)) {
            // Rounding changes as the slot elapses, so headroom that gave no whole Wh may give one now.
            book.offers.markImproved(slot, slot + 1, ScanPriority.ROUTINE);
        }
        if (book.offers.isReserved(row)) {
            // The order that has reserved the row may have left the queue.
            book.offers.markImproved(slot, slot + 1, ScanPriority.ROUTINE);
        }
        curve.publish(book.boundary, row, reviewing || horizon.isRanked(slot));
        inputs.set(row, OWN_LIMIT, book.boundary.getOwnLimit(row));
        book.reportedMaxFlows.set(row, 0, book.boundary.getMaxFlow(row));
    }

    /**
     * Returns the allowance to request at {@code rentLevel}. Ahead of the gate it includes slack, so that the feeder's own
     * rent stays at that level, and it is never negative, so that only real demand can put a seller under an obligation.
     */
    private long computeRentPoint(int slot, int rentLevel, long queuedWatts) {
        long demandWatts = curve.get(Summary.FLOOR) + queuedWatts;
        if (horizon.isRanked(slot)) {
            return demandWatts;
        }
        if (demandWatts <= 0) {
            return 0;
        }
        long watts = Math.max(
                demandWatts, RentCurve.computeAllowance(curve.get(Summary.MEAN_WATTS) + queuedWatts, rentLevel));
        if (rentLevel > 0 || queuedWatts == 0) {
            return watts;
        }
        return Math.max(watts, Holdback.computeAllowance(horizon, demandWatts, slot, ServiceLevel.BRONZE.ordinal()));
    }

    void closeSlot() {
        inputs.shiftRows(Horizon.ROWS_PER_SLOT);
        book.reportedMaxFlows.shiftRows(Horizon.ROWS_PER_SLOT);
    }

    void transfer(Codec codec) {
        inputs.transfer(codec);
        reviewing = codec.transfer(reviewing);
        if (codec.getVersion() > 2) {
            book.reportedMaxFlows.transfer(codec);
        }
    }
}
