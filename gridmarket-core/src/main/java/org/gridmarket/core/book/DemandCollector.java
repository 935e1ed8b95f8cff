package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.RankHistogram;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.policy.AllocationPolicy;
import org.gridmarket.core.pricing.RentCurve;
import org.gridmarket.core.time.Horizon;

/**
 * Reads a feeder's queue into {@link QueuedDemand}. An order requests all the power it can use in a ranked slot. Further ahead its
 * energy is spread evenly, and it adds its requests once for each <i>run</i> of slots in which they are equal. It holds scratch space only.
 */
final class DemandCollector {
    private static final int UNKNOWN_RANK = -1;

    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;
    private final Matcher matcher;
    private final ReliefQuoter reliefQuoter;
    private final Releaser releaser;
    private final QueuedDemand demand;
    private final DeviceRequests deviceRequests;
    private final HomeBookings homeBookings;
    private final int[] topCosts;
    private final int[] unsoldWatts;
    private final int[] runEndSlots;

    // The running scan. The first two are over its unranked slots.
    private boolean hasPartSlotLimits;
    private int minUnsoldWatts;
    private Direction direction = Direction.IMPORT;
    private int rankedSlotCount;

    /** The rank of the order that is being read. */
    private int rank;

    DemandCollector(Book book, Matcher matcher, ReliefQuoter reliefQuoter, Releaser releaser) {
        this.book = book;
        this.matcher = matcher;
        this.reliefQuoter = reliefQuoter;
        this.releaser = releaser;
        orders = book.orders;
        horizon = book.horizon;
        demand = book.scratch.queuedDemand;
        deviceRequests = book.scratch.deviceRequests;
        homeBookings = book.scratch.homeBookings;
        topCosts = book.scratch.topCosts;
        unsoldWatts = book.scratch.unsoldWatts;
        runEndSlots = demand.runEndSlots;
    }

    /** Replaces the scratch demand. It is complete only in {@code slots}. */
    void collectDemand(Direction newDirection, BitSet slots) {
        direction = newDirection;
        demand.clear(0, horizon.getSlotCount());
        book.scratch.curveBudget.consume(orders.getRowCount() + slots.cardinality() * ScanBudget.PUBLISHED_ROW_COST);
        long queuedWh = 0;
        if (orders.isAnyWaiting(direction)) {
            prepareSlots(slots);
            queuedWh = addOrders(slots);
            demand.finish(horizon.getSlotCount());
        }
        book.queueChanges[direction.getIndex()].setQueuedWh(queuedWh);
    }

    private void prepareSlots(BitSet slots) {
        rankedSlotCount = horizon.countRankedSlots();
        hasPartSlotLimits = false;
        minUnsoldWatts = Integer.MAX_VALUE;
        for (int slot = slots.length() - 1; slot >= 0; slot = slots.previousSetBit(slot - 1)) {
            int row = toRow(slot);
            topCosts[slot] = book.maker.computeCostAtLevel(row, RentCurve.TOP_LEVEL);
            unsoldWatts[slot] = IntegerMath.saturate(Math.max(1, reliefQuoter.getUnsoldWatts(row)));
            boolean continuesRun = slots.get(slot + 1)
                    && book.availability.isLimitedByAdvanceShare(row)
                            == book.availability.isLimitedByAdvanceShare(toRow(slot + 1));
            runEndSlots[slot] = continuesRun ? runEndSlots[slot + 1] : slot + 1;
            if (slot >= rankedSlotCount) {
                hasPartSlotLimits |= !book.partSlotLimits.getLimits(row).isEmpty();
                minUnsoldWatts = Math.min(minUnsoldWatts, unsoldWatts[slot]);
            }
        }
    }

    private int toRow(int slot) {
        return Horizon.toRow(slot, direction);
    }

    /** Returns the queued energy. */
    private long addOrders(BitSet slots) {
        if (orders.getQueuedCount(direction) * 8 > orders.getRowCount()) {
            book.prefetchOrdersAndSchedules();
        }
        AllocationPolicy.Ranker ranker = book.policy.createRanker();
        BitSet slotsAtMinimum = new BitSet(0);
        long queuedWh = 0;
        for (int order = 0; order < orders.getRowCount(); order++) {
            if (orders.getDirection(order) != direction) {
                if (orders.isReleasePending(order)) {
                    addPendingRelease(order, slotsAtMinimum);
                }
                continue;
            }
            queuedWh += orders.isQueued(order) ? orders.getUnfilledWh(order) : 0;
            if (orders.isFirstSibling(order) && (orders.isQueued(order) || orders.hasSiblings(order))) {
                IntList queuedOrders = deviceRequests.startDevice(book, order);
                for (int index = 0; index < queuedOrders.size(); index++) {
                    addOrder(ranker, queuedOrders.getInt(index), slots);
                }
            }
        }
        slotsAtMinimum.and(slots);
        for (int slot = slotsAtMinimum.nextSetBit(0); slot >= 0; slot = slotsAtMinimum.nextSetBit(slot + 1)) {
            addCrossingSteps(slot);
        }
        return queuedWh;
    }

    private void addOrder(AllocationPolicy.Ranker ranker, int order, BitSet slots) {
        int endSlot = book.getEndSlot(order);
        int slot = slots.nextSetBit(horizon.getSlot(book.getWindowStart(order)));
        if (slot < 0 || slot >= endSlot) {
            return;
        }
        deviceRequests.loadOrder(book, order);
        rank = UNKNOWN_RANK;
        if (slot < rankedSlotCount) {
            book.scratch.curveBudget.consume(ScanBudget.RANKING_COST);
        }
        for (; slot >= 0 && slot < Math.min(endSlot, rankedSlotCount); slot = slots.nextSetBit(slot + 1)) {
            if (acceptsEnergyPrice(order, slot)) {
                addRankedRequest(ranker, order, slot);
            }
        }
        long windowSeconds = orders.getDeadline(order) - book.getWindowStart(order);
        if (windowSeconds > 0 && slot >= 0 && slot < endSlot) {
            long meanWatts = Units.computePowerWatts(orders.getUnfilledWh(order), windowSeconds);
            while (slot >= 0 && slot < endSlot) {
                slot = slots.nextSetBit(addRun(ranker, order, slot, endSlot, meanWatts));
            }
        }
    }

    private boolean acceptsEnergyPrice(int order, int slot) {
        int maxCost = orders.getMaxCost(order);
        return maxCost >= topCosts[slot] || book.maker.computeCostAtLevel(toRow(slot), 0) <= maxCost;
    }

    private void addRankedRequest(AllocationPolicy.Ranker ranker, int order, int slot) {
        long watts = matcher.computeRequestedWatts(order, slot);
        if (watts > 0) {
            int stepWatts = matcher.computeStepWatts(order, slot, watts);
            int minIncreaseWatts = computeMinIncreaseWatts(order, slot);
            long addedWatts = addDeviceRequest(order, slot, slot + 1, watts, minIncreaseWatts);
            addRequest(ranker, order, slot, addedWatts, stepWatts, minIncreaseWatts);
        }
    }

    private int computeMinIncreaseWatts(int order, int slot) {
        return orders.getMinWatts(order) > 1 && deviceRequests.hasFill(slot)
                ? matcher.computeMinIncreaseWatts(order, slot)
                : Math.max(1, orders.getMinWatts(order));
    }

    /** Requests {@code meanWatts}, or what the order's and its device's fills leave, in the unranked run from {@code slot}. Returns its end. */
    private int addRun(AllocationPolicy.Ranker ranker, int order, int slot, int endSlot, long meanWatts) {
        long unusedWatts = deviceRequests.getUnusedWatts(book, order, slot);
        if (unusedWatts == 0 || !acceptsEnergyPrice(order, slot)) {
            return slot + 1;
        }
        boolean isVacant = !hasPartSlotLimits && !deviceRequests.hasFill(slot);
        boolean acceptsEveryRent = orders.getMaxCost(order) >= topCosts[slot];
        long seconds = book.getCoveredSeconds(order, slot);
        boolean isWholeSlot = seconds == horizon.getSlotSeconds();
        int runEndSlot = isVacant && acceptsEveryRent && isWholeSlot ? findRunEnd(order, slot, endSlot) : slot + 1;
        long requestedWatts = isVacant
                ? (canStartFill(order, slot, unusedWatts, seconds) ? unusedWatts : 0)
                : matcher.computeRequestedWatts(order, slot);
        if (requestedWatts == 0) {
            return runEndSlot;
        }
        int stepWatts = computeMinIncreaseWatts(order, slot);
        long watts = addDeviceRequest(
                order, slot, runEndSlot, Math.min(meanWatts, Math.min(unusedWatts, requestedWatts)), stepWatts);
        if (!acceptsEveryRent) {
            addRequest(ranker, order, slot, watts, stepWatts, stepWatts);
            return runEndSlot;
        }
        boolean yields = !isWholeSlot && yieldsPartSlot(order, slot);
        if (countOversized(order, slot, runEndSlot, watts, stepWatts, yields)
                || yields
                || leavesUnclaimedRoom(order, slot, unusedWatts)) {
            // An order that cannot book now claims nothing, and gets only the headroom that no other order requests.
            demand.addDemoted(slot, runEndSlot, orders.getLevel(order), watts);
            demand.addStep(slot, runEndSlot, stepWatts);
        } else {
            demand.addAtLevel(slot, runEndSlot, orders.getLevel(order), watts);
            int level = watts == 0 ? QueuedDemand.UNCLAIMED : getClaimingLevel(order, slot);
            if (level == QueuedDemand.UNCLAIMED
                    && watts > 0
                    && orders.getWaits().isVoluntary(order)) {
                demand.addAwaited(slot, runEndSlot, computeClaimWatts(order, unusedWatts));
            }
            long claimWatts = level == QueuedDemand.UNCLAIMED ? 0 : computeClaimWatts(order, unusedWatts);
            demand.addClaim(
                    slot,
                    runEndSlot,
                    level,
                    hasPartSlotLimits ? Math.min(claimWatts, requestedWatts) : claimWatts,
                    stepWatts);
        }
        return runEndSlot;
    }

    /** A claiming level keeps its request for the room that it leaves, so that no lower level takes that. */
    private boolean leavesUnclaimedRoom(int order, int slot, long unusedWatts) {
        return matcher.getRoom()
                        .leavesAllHeadroom(order, toRow(slot), deviceRequests.getHeldWatts(slot), (int) unusedWatts)
                && getClaimingLevel(order, slot) == QueuedDemand.UNCLAIMED;
    }

    /** Returns whether {@link Matcher#computeRequestedWatts} is positive in a slot without a fill or a limit inside it. */
    private boolean canStartFill(int order, int slot, long unusedWatts, long seconds) {
        return seconds >= Matcher.MIN_REQUEST_SECONDS
                && Units.computeEnergyWh(unusedWatts, seconds) > 0
                && Units.computeEnergyWh(orders.getMinWatts(order), 1) <= orders.getUnfilledWh(order)
                && (!orders.hasLimitPrice(order) || homeBookings.getCostFloor(slot) <= orders.getMaxCost(order));
    }

    /** Returns the end, at most {@code endSlot}, of the run of whole slots without a fill that starts at {@code firstSlot}. */
    private int findRunEnd(int order, int firstSlot, int endSlot) {
        int wholeEndSlot = orders.getDeadline(order) < horizon.getEndSecond(endSlot - 1) ? endSlot - 1 : endSlot;
        int maxEndSlot = deviceRequests.findRunEnd(book, firstSlot, Math.min(wholeEndSlot, runEndSlots[firstSlot]));
        int maxCost = orders.getMaxCost(order);
        int minWatts = orders.getMinWatts(order);
        if (minWatts <= minUnsoldWatts && maxCost == Integer.MAX_VALUE) {
            return maxEndSlot;
        }
        boolean isOversized = minWatts > unsoldWatts[firstSlot];
        boolean isAboveFloor = maxCost >= homeBookings.getCostFloor(firstSlot);
        int slot = firstSlot + 1;
        while (slot < maxEndSlot
                && isOversized == (minWatts > unsoldWatts[slot])
                && maxCost >= topCosts[slot]
                && isAboveFloor == (maxCost >= homeBookings.getCostFloor(slot))) {
            slot++;
        }
        return slot;
    }

    /** Returns the power that the order could book in one unranked slot. */
    private long computeClaimWatts(int order, long unusedWatts) {
        return Math.min(unusedWatts, Units.computePowerWatts(orders.getUnfilledWh(order), horizon.getSlotSeconds()));
    }

    /** Returns whether the order would yield {@code slot} to any order that competes for it. */
    private boolean yieldsPartSlot(int order, int slot) {
        return book.policy.yieldsPartSlot(order, toRow(slot), true);
    }

    private int getClaimingLevel(int order, int slot) {
        if (orders.isDeferred(order) && book.availability.isLimitedByAdvanceShare(toRow(slot))) {
            return QueuedDemand.UNCLAIMED;
        }
        return matcher.outranksLowerLevels(order) ? orders.getLevel(order) : QueuedDemand.UNCLAIMED;
    }

    private long addDeviceRequest(int order, int slot, int endSlot, long watts, int minIncreaseWatts) {
        if (!orders.hasSiblings(order)) {
            return watts;
        }
        boolean isDemoted = minIncreaseWatts > unsoldWatts[slot] || yieldsPartSlot(order, slot);
        return deviceRequests.addRequest(book, order, slot, endSlot, watts, isDemoted);
    }

    /**
     * Adds a request in a slot that is ranked, or in which the order does not accept every rent.
     *
     * @param stepWatts counts even if {@code watts} is 0, because the order can use the share that its siblings have requested
     */
    private void addRequest(
            AllocationPolicy.Ranker ranker, int order, int slot, long watts, int stepWatts, int minIncreaseWatts) {
        demand.addStep(slot, slot + 1, stepWatts);
        if (watts == 0) {
            return;
        }
        if (orders.getMaxCost(order) < topCosts[slot]) {
            demand.addPriceLimited(
                    slot, book.maker.findHighestAcceptedLevel(toRow(slot), orders.getMaxCost(order)), watts);
            return;
        }
        book.scratch.curveBudget.consume(ScanBudget.RANKING_COST);
        boolean yields = yieldsPartSlot(order, slot);
        boolean isOversized = countOversized(order, slot, slot + 1, watts, minIncreaseWatts, yields);
        if (yields) {
            demand.addRanked(slot, RankHistogram.YIELDING_RANK, (int) watts, false);
            return;
        }
        rank = rank == UNKNOWN_RANK ? ranker.computeRank(order) : rank;
        demand.addRanked(
                slot, isOversized ? Math.min(rank, RankHistogram.demoteRank(rank)) : rank, (int) watts, !isOversized);
        if (!isOversized) {
            int level = rank >= RankHistogram.PRIORITY_RANK ? getClaimingLevel(order, slot) : QueuedDemand.UNCLAIMED;
            demand.addClaim(slot, slot + 1, level, watts, stepWatts);
        }
    }

    /** Returns whether the order is {@linkplain ReliefQuoter#isOversized oversized}. */
    private boolean countOversized(int order, int slot, int endSlot, long watts, int minIncreaseWatts, boolean yields) {
        if (minIncreaseWatts > 1) {
            demand.addUnstarted(slot, endSlot, watts);
        }
        boolean isOversized = minIncreaseWatts > unsoldWatts[slot];
        if (isOversized) {
            demand.addOversized(slot, endSlot, watts);
            if (!yields && getClaimingLevel(order, slot) == ServiceLevel.GOLD.ordinal()) {
                demand.addGoldStep(slot, endSlot, minIncreaseWatts);
            }
        }
        return isOversized;
    }

    private void addPendingRelease(int order, BitSet slotsAtMinimum) {
        Schedule schedule = book.readSchedule(order);
        ReleasePlan plan = book.scratch.releasePlan;
        plan.compute(orders, order, schedule);
        for (int fill = 0; fill < schedule.size(); fill++) {
            int slot = horizon.getSlot(schedule.getStart(fill));
            int row = Horizon.toRow(slot, orders.getDirection(order).getOpposite());
            int plannedWatts = plan.getReleasedWatts(schedule, fill);
            long maxWatts = computeMaxReleaseWatts(row);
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

    /** A release takes its headroom for the whole slot, so the lowest limit inside the slot bounds it. */
    private long computeMaxReleaseWatts(int row) {
        return Math.min(
                book.partSlotLimits.getCapacityWatts(row) - book.positions.getWatts(row),
                book.availability.getReleasableWatts(row));
    }

    /** Releases that the {@link OppositeOrderMatcher} can pair with opposite ones need headroom only for the difference. */
    private void addCrossingSteps(int slot) {
        List<Reduction> releases = releaser.listReleases(slot);
        List<Reduction> oppositeReleases = releases.stream()
                .filter(release -> release.direction() == direction)
                .toList();
        releases.removeIf(release -> release.direction() == direction);
        long stepWatts = OppositeOrderMatcher.computeMinHeadroomWatts(releases, oppositeReleases);
        if (stepWatts > 0
                && stepWatts
                        <= Math.min(computeMaxReleaseWatts(toRow(slot)), reliefQuoter.getUnsoldWatts(toRow(slot)))) {
            demand.addRelease(slot, demand.hasRelease(slot) ? 0 : stepWatts, (int) stepWatts);
        }
    }
}
