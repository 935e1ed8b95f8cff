package org.gridmarket.core.book;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.allowance.PartSlotLimit;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.view.Explanation;

/** Gives an order its cheapest segments, within its power, its device's rating, its limit price and the headroom. */
final class Matcher {
    /** In a shorter interval, a grant of 100 W gives no whole Wh, and would idle while other feeders queue. */
    static final int MIN_REQUEST_SECONDS = 36;

    private static final long NOT_RESERVED = -1;

    private record PlannedFill(int slot, long startSecond, int seconds, int watts) {}

    private final Book book;
    private final ScheduleUpdater scheduleUpdater;

    private final OrderTable orders;
    private final Horizon horizon;
    private final Schedule schedule;
    private final SlotQueue slots;
    private final IntArrayList slotsBelowMinimum;
    private final Segments segments;
    private final HomeBookings homeBookings;
    private final SlotEvaluator evaluator;
    private final HoldbackWait holdbackWait;
    private final MinimumPowerRoom room;

    /** The energy of the order being filled that it has committed to a relief round, or to its {@link DepthRequests}. */
    private long committedWh;

    /** The energy of that order that waits for held-back headroom in cheaper slots. */
    private long waitingWh;

    private boolean isAtCommand;

    /** The fills that {@link #fillAtQuote} executes, if whole seconds or tranche edges need a plan. */
    private final List<PlannedFill> plannedFills = new ArrayList<>();

    Matcher(Book book, ScheduleUpdater scheduleUpdater) {
        this.book = book;
        this.scheduleUpdater = scheduleUpdater;

        orders = book.orders;
        horizon = book.horizon;
        schedule = book.scratch.schedule;
        slots = book.scratch.slotQueue;
        slotsBelowMinimum = book.scratch.slotsBelowMinimum;
        segments = book.scratch.segments;
        homeBookings = book.scratch.homeBookings;
        evaluator = new SlotEvaluator(book);
        room = new MinimumPowerRoom(book);
        holdbackWait = new HoldbackWait(book, room);
    }

    MinimumPowerRoom getRoom() {
        return room;
    }

    HoldbackWait getHoldbackWait() {
        return holdbackWait;
    }

    /** Fills what it can of the order in the open transaction. */
    void fill(int order) {
        if (orders.getUnfilledWh(order) > 0) {
            fillSegments(order, Command.NO_QUOTE, book.policy.computeAdvanceLimitWh(order), false);
        }
    }

    void fillAtCommand(int order) {
        isAtCommand = true;
        holdbackWait.beginCommand(order);
        fill(order);
        isAtCommand = false;
        if (room.finishOrder()) {
            book.markWindowImproved(order, ScanPriority.PROMPT);
        }
    }

    /** Fills the order at no worse than the prices of {@code quoteVersion}, with the advance limit for which it was checked. */
    void fillAtQuote(int order, long quoteVersion, long advanceLimitWh) {
        if (hasBetterPrice(order, quoteVersion)) {
            planByTranche(order, quoteVersion, advanceLimitWh - orders.getFilledWh(order));
        }
        if (plannedFills.isEmpty()) {
            fillSegments(order, quoteVersion, advanceLimitWh, false);
            return;
        }
        homeBookings.load(book, order);
        for (PlannedFill fill : plannedFills) {
            scheduleUpdater.increase(order, fill.slot(), fill.startSecond(), fill.seconds(), fill.watts(), false);
        }
        orders.setDeferred(order, orders.getFilledWh(order) >= advanceLimitWh);
    }

    /** Returns whether a slot of the order is cheaper than quoted, and so may have several tranches inside the quote's price. */
    private boolean hasBetterPrice(int order, long quoteVersion) {
        Direction direction = orders.getDirection(order);
        for (int slot = book.getFirstSlot(order); slot < book.getEndSlot(order); slot++) {
            int price = book.quotes.getPrice(quoteVersion, slot);
            if (price != AllowanceState.NO_PRICE
                    && book.availability.getCost(Horizon.toRow(slot, direction)) < direction.getSign() * price) {
                return true;
            }
        }
        return false;
    }

    /** Plans the cheapest tranches. The result of {@link #planAtQuote} stays if they do not complete the order, or no edge matters. */
    private void planByTranche(int order, long quoteVersion, long advanceWh) {
        List<PlannedFill> checkedFills = List.copyOf(plannedFills);
        plannedFills.clear();
        collectSlots(order, quoteVersion, advanceWh <= 0, false);
        if (!planFills(order, orders.getUnfilledWh(order), advanceWh, true) || !slots.hasReturnedSlot()) {
            plannedFills.clear();
            plannedFills.addAll(checkedFills);
        }
    }

    /**
     * Fills the order while others wait, so that it yields part slots at the gate too. Returns whether it has left room for one of them.
     */
    boolean fillAheadOfOthers(int order, MinimumPowerRoom.NextMinimum nextMinimum) {
        room.setNextMinimum(nextMinimum);
        fillSegments(order, Command.NO_QUOTE, book.policy.computeAdvanceLimitWh(order), true);
        return room.finishOrder();
    }

    private void fillSegments(int order, long quoteVersion, long advanceLimitWh, boolean othersWait) {
        committedWh = book.reliefReservations.sumCommittedWh(order);
        BitSet requestedSlots = book.depthRequests.sumEnergyWh(order) > 0 ? fillRequests(order, othersWait) : null;
        long requestedWh = book.depthRequests.sumEnergyWh(order);
        long advanceWh = advanceLimitWh - orders.getFilledWh(order) - requestedWh;
        committedWh += requestedWh;
        collectSlots(order, quoteVersion, advanceWh <= 0, othersWait);
        if (requestedSlots != null) {
            slots.retainSlots(slot -> !requestedSlots.get(slot));
        }
        boolean hasAlternatives = slots.size() > 1;
        boolean mayWait = quoteVersion == Command.NO_QUOTE && book.policy.hasHoldback();
        boolean isIdle = mayWait && !slots.isEmpty() && holdbackWait.isWindowIdle(order);
        boolean isVoluntaryWait = false;
        while (!slots.isEmpty() && needsMore(order)) {
            int slot = slots.pollCheapest();
            if (mayWait) {
                room.setHasAlternatives(isAtCommand && hasAlternatives);
                waitingWh = Math.min(
                        isIdle
                                ? holdbackWait.computeWaitingWh(
                                        order, slots.getPolledCost(), scheduleUpdater.getOldQueuedWh())
                                : 0,
                        computeUnreservedWh(order) + waitingWh - slots.getPolledReservedWh());
                isVoluntaryWait |= waitingWh > 0;
            }
            if (evaluator.lacksFillMemory(slot) || !needsMore(order)) {
                continue;
            }
            book.prefetchSlot(slot);
            if (book.allowanceState.getClaimFlags(Horizon.toRow(slot, orders.getDirection(order))) != 0) {
                // The row may have opened while the feeder was cut off. It must close, so that the claim's end wakes
                // the queue.
                book.availability.refresh(slot);
            }
            boolean limited = isLimitedByAdvanceShare(order, slot);
            collectSegments(order, slot);
            if (limited) {
                advanceWh += slots.getPolledReservedWh();
                advanceWh -= servePolledSlot(order, advanceWh);
            } else {
                servePolledSlot(order, Long.MAX_VALUE);
            }
            if (slots.getTotalReservedWh() > 0 && computeUnreservedWh(order) <= 0) {
                slots.retainSlots(other -> false);
            } else if (limited && advanceWh <= 0 && needsMore(order)) {
                slots.retainSlots(other -> !isLimitedByAdvanceShare(order, other));
            }
        }
        waitingWh = 0;
        orders.getWaits().setVoluntary(order, isVoluntaryWait);
        room.setHasAlternatives(false);
        if (needsMore(order) && book.lacksFillMemory(order, book.getEndSlot(order) - 1)) {
            // No row changes when memory becomes free.
            book.markWindowImproved(order, ScanPriority.ROUTINE);
        }
        orders.setDeferred(order, orders.getFilledWh(order) >= advanceLimitWh);
        if (!slotsBelowMinimum.isEmpty() && needsMore(order) && outranksLowerLevels(order)) {
            reserveSlotsBelowMinimum(order);
        }
    }

    /** Fills what the shard now has of the order's requested depth, and returns the slots that it has tried. */
    private BitSet fillRequests(int order, boolean othersWait) {
        BitSet requestedSlots = new BitSet();
        collectSlots(order, Command.NO_QUOTE, false, othersWait);
        while (!slots.isEmpty()) {
            int slot = slots.pollCheapest();
            long requestedWh = book.depthRequests.getEnergyWh(order, slot);
            if (requestedWh > 0) {
                requestedSlots.set(slot);
                collectSegments(order, slot);
                long filledWh = fillSlot(order, requestedWh);
                if (filledWh > 0) {
                    book.depthRequests.setRequest(order, slot, requestedWh - filledWh);
                    // The slot may have more headroom than when the order made the request.
                    book.markWindowImproved(order, ScanPriority.PROMPT);
                }
            }
        }
        return requestedSlots;
    }

    /** Returns whether the policy ranks the order's level above the next. A first-come policy does not. */
    boolean outranksLowerLevels(int order) {
        int level = orders.getLevel(order);
        return level < ServiceLevel.BRONZE.ordinal()
                && book.policy.getLevelRank(level) > book.policy.getLevelRank(level + 1);
    }

    /** Keeps lower levels from the headroom that a grant or the end of the holdback can raise to the order's minimum power. */
    private void reserveSlotsBelowMinimum(int order) {
        for (int index = 0; index < slotsBelowMinimum.size(); index++) {
            int slot = slotsBelowMinimum.getInt(index);
            int row = Horizon.toRow(slot, orders.getDirection(order));
            if (hasBecomeOversized(order, row)) {
                // The grant was for this order's rank, so the parent must divide it again.
                book.allowanceState.releaseDownTo(row, book.positions.getFloor(row));
                book.availability.refresh(slot);
                book.markRowChanged(row);
                book.curveTimer.request(ScanPriority.IMMEDIATE);
                continue;
            }
            // From the gate on, idle headroom would soon be lost, so only a grant that is under way counts, or one that
            // gold's claim will cause.
            boolean expectsGrant = orders.getLevel(order) == ServiceLevel.GOLD.ordinal();
            long reachableWatts = book.availability.getReachableWatts(row);
            long expectedWatts = horizon.hasReachedGate(slot) && !expectsGrant
                    ? Math.min(reachableWatts, book.allowanceState.getTarget(row) - book.positions.getFloor(row))
                    : reachableWatts;
            if (expectedWatts >= orders.getMinWatts(order)
                    // Such an order requests no grant.
                    && !book.policy.yieldsPartSlot(order, row, true)
                    && evaluator.evaluateWithHeadroom(slot, orders.isDeferred(order)) == Explanation.Constraint.NONE
                    && computeRequestedWatts(order, slot) > 0) {
                book.availability.reserveRow(row, orders.getLevel(order));
            }
        }
    }

    /** Returns whether the order's minimum power exceeds the ancestors' unsold headroom, but did not when it was reported. */
    private boolean hasBecomeOversized(int order, int row) {
        long neededFlow = book.positions.getFloor(row) + orders.getMinWatts(order);
        return book.hasReportedQueue(row)
                && book.allowanceState.isAncestorBinding(row)
                && book.allowanceState.canReachRoot()
                && book.allowanceState.getMaxFlow(row) < neededFlow
                && book.reportedMaxFlows.get(row, 0) >= neededFlow;
    }

    /** Returns the energy that is filled or reserved. An order that names a quote reserves only in its plan. */
    private long servePolledSlot(int order, long advanceWh) {
        long reservedWh = segments.size() == 0 || evaluator.namesQuote()
                ? NOT_RESERVED
                : reserveTranche(order, computeMaxWh(order, 0, advanceWh));
        return reservedWh == NOT_RESERVED ? fillSlot(order, advanceWh) : reservedWh;
    }

    /**
     * If a fill of up to {@code maxWh} would cross a tranche edge, reserves the energy before the edge, and returns the slot to the
     * queue at the next cost. Each slot is thus filled once, with all its energy that is cheaper than the other slots'.
     *
     * @return the reserved energy, or {@link #NOT_RESERVED} if the collected segments are to be filled now
     */
    private long reserveTranche(int order, long maxWh) {
        if (slots.isEmpty()) {
            return NOT_RESERVED;
        }
        int row = getSegmentRow(order);
        long trancheWh = book.energy.findTrancheEndWh(row, 0);
        if (computeAvailableWh(0, orders.getUsableWatts(order), maxWh) <= trancheWh) {
            return NOT_RESERVED;
        }
        // The segments of one slot share its headroom, so only the first is certain.
        long availableWh = computeAvailableWh(0, computeMaxWatts(order, 0), maxWh);
        if (availableWh <= trancheWh) {
            return NOT_RESERVED;
        }
        long energyWh = limitByCost(order, availableWh);
        energyWh += computeRequestableWh(order, energyWh, availableWh);
        // Less energy would take the same headroom, so this part counts at its mean cost.
        long minWh = Math.min(energyWh, Math.max(1, computeMinWh(order, 0)));
        if (!slots.wasReturned() && minWh > 0 && book.energy.computeSlippage(row, 0, minWh) > 0) {
            slots.returnPolledSlot(book.energy.computeSlippage(row, 0, minWh), 0);
            return 0;
        }
        long cheapWh = Math.max(minWh, book.energy.findExpectedTrancheEndWh(row, slots.getPolledReservedWh()));
        if (cheapWh >= energyWh) {
            return NOT_RESERVED;
        }
        slots.returnPolledSlot(book.energy.computeSlippage(row, cheapWh, cheapWh + 1), cheapWh);
        return cheapWh;
    }

    /** Fills the collected segments, and returns the energy that was filled or requested. */
    private long fillSlot(int order, long advanceWh) {
        long energyWh = 0;
        for (int segment = 0;
                segment < segments.size()
                        && energyWh < advanceWh
                        && computeUnreservedWh(order) > 0
                        && !schedule.isFull();
                segment++) {
            energyWh += fillSegment(order, segment, computeMaxWh(order, segment, advanceWh - energyWh));
        }
        if (energyWh < slots.getPolledReservedWh()) {
            // The other slots have left this energy to the reservation.
            book.markWindowImproved(order, ScanPriority.PROMPT);
        }
        return energyWh;
    }

    private long computeMaxWh(int order, int segment, long advanceWh) {
        return Math.min(Math.max(advanceWh, computeMinWh(order, segment)), computeUnreservedWh(order));
    }

    private long computeUnreservedWh(int order) {
        return orders.getUnfilledWh(order) - committedWh - waitingWh - slots.getTotalReservedWh();
    }

    private boolean needsMore(int order) {
        return orders.getUnfilledWh(order) > committedWh + waitingWh && !schedule.isFull();
    }

    private boolean isLimitedByAdvanceShare(int order, int slot) {
        return book.availability.isLimitedByAdvanceShare(Horizon.toRow(slot, orders.getDirection(order)));
    }

    /** Returns the energy that was filled or requested. */
    private long fillSegment(int order, int segment, long maxWh) {
        long maxWatts = computeMaxWatts(order, segment);
        long availableWh = computeAvailableWh(segment, maxWatts, maxWh);
        long energyWh = limitByCost(order, availableWh);
        long requestedWh = computeRequestableWh(order, energyWh, availableWh);
        if (requestedWh > 0) {
            book.depthRequests.setRequest(order, segments.getSlot(), requestedWh);
            committedWh += requestedWh;
        }
        if (energyWh == 0) {
            return requestedWh;
        }
        int watts = computeFillWatts(segment, energyWh, maxWatts);
        if (orders.isBelowMinimum(order, watts)) {
            return requestedWh + fillStartOfSegment(order, segment, energyWh, maxWatts);
        }
        scheduleUpdater.increase(
                order, segments.getSlot(), segments.getStart(segment), segments.getSeconds(segment), watts, false);
        return requestedWh + energyWh;
    }

    /** Returns how much of {@code availableWh} the tree has within the order's limit price, beyond the {@code shardWh} of its shard. */
    private long computeRequestableWh(int order, long shardWh, long availableWh) {
        if (shardWh >= availableWh || evaluator.namesQuote()) {
            return 0;
        }
        long treeWh = book.energy.estimateTreeDepthWh(getSegmentRow(order), computeMaxEnergyCost(order, availableWh));
        long energyWh = Math.min(availableWh, treeWh) - shardWh;
        return energyWh <= 0 || book.depthRequests.hasRequest(order, segments.getSlot()) ? 0 : energyWh;
    }

    /** Returns the power at which the segment holds {@code energyWh} more. */
    private int computeFillWatts(int segment, long energyWh, long maxWatts) {
        int seconds = segments.getSeconds(segment);
        long totalWh = segments.getHeldWh(segment) + energyWh;
        // The last watts add no whole Wh, but taking them leaves no unusable remainder of headroom.
        return (int)
                (totalWh == Units.computeEnergyWh(maxWatts, seconds)
                        ? maxWatts
                        : Units.computePowerWatts(totalWh, seconds));
    }

    /** Returns the energy below which a fill would be shorter than the segment, and still take its headroom. */
    private long computeMinWh(int order, int segment) {
        return Units.computeEnergyWh(orders.getMinWatts(order), segments.getSeconds(segment))
                - segments.getHeldWh(segment);
    }

    /** Delivers a small remainder at the minimum power. Returns the energy, which is less only if whole seconds cannot give it. */
    private long fillStartOfSegment(int order, int segment, long energyWh, long maxWatts) {
        ShortFill fill = createShortFill(order, segment, energyWh, maxWatts);
        if (fill.seconds() > 0) {
            long startSecond = selectShortFillStart(order, segment, fill, List.of());
            scheduleUpdater.increase(order, segments.getSlot(), startSecond, fill.seconds(), fill.watts(), false);
        }
        return fill.getEnergyWh();
    }

    /**
     * Joins a short fill to a fill that follows its segment, so that the device starts once. In a running or nearly full
     * slot it comes first, because its headroom then returns when it ends.
     */
    private long selectShortFillStart(int order, int segment, ShortFill fill, List<PlannedFill> plan) {
        long start = segments.getStart(segment);
        long end = start + segments.getSeconds(segment);
        boolean joinsNext = segments.getSlot() > 0
                && book.availability.getFreeWatts(getSegmentRow(order)) >= 2L * fill.watts()
                && hasPower(end, plan)
                && !hasPower(start - 1, plan);
        return joinsNext ? end - fill.seconds() : start;
    }

    private boolean hasPower(long second, List<PlannedFill> plan) {
        for (PlannedFill fill : plan) {
            if (fill.startSecond() <= second && second < fill.startSecond() + fill.seconds()) {
                return true;
            }
        }
        return schedule.getPeakWatts(second, second + 1) > 0;
    }

    /** A segment that already holds a fill has no room for a shorter one. */
    private ShortFill createShortFill(int order, int segment, long energyWh, long maxWatts) {
        int maxSeconds = segments.getHeldWatts(segment) > 0 ? 0 : segments.getSeconds(segment);
        return ShortFill.of(energyWh, orders.getMinWatts(order), maxWatts, maxSeconds);
    }

    /** Returns whether {@link #fillAtQuote} will complete the scratch schedule, which holds {@code filledWh}. */
    boolean planAtQuote(int order, long filledWh, long quoteVersion, long advanceLimitWh) {
        plannedFills.clear();
        long unfilledWh = orders.getEnergyWh(order) - filledWh;
        if (unfilledWh <= 0) {
            return true;
        }
        collectSlots(order, quoteVersion, advanceLimitWh <= filledWh, false);
        // Up to this power a second gives at most one Wh, so a shorter fill can deliver any remainder.
        return orders.getMinWatts(order) <= Units.SECONDS_PER_HOUR
                ? computeFillableWh(order, advanceLimitWh - filledWh) >= unfilledWh
                : planFills(order, unfilledWh, advanceLimitWh - filledWh, false);
    }

    /** Plans fills in the collected slots, cheapest first, and returns whether they give exactly {@code energyWh}. */
    private boolean planFills(int order, long energyWh, long maxAdvanceWh, boolean reservesTranches) {
        long unfilledWh = energyWh;
        long advanceWh = maxAdvanceWh;
        while (unfilledWh > 0 && !slots.isEmpty() && plannedFills.size() < book.countFreeFills(order)) {
            collectSegments(order, slots.pollCheapest());
            if (segments.size() == 0) {
                continue;
            }
            boolean limited = isLimitedByAdvanceShare(order, segments.getSlot());
            advanceWh += limited ? slots.getPolledReservedWh() : 0;
            long maxWh = Math.min(limited ? advanceWh : Long.MAX_VALUE, unfilledWh - slots.getTotalReservedWh());
            long slotWh = reservesTranches ? reserveTranche(order, maxWh) : NOT_RESERVED;
            if (slotWh == NOT_RESERVED) {
                slotWh = planFirstSegment(order, maxWh);
                unfilledWh -= slotWh;
            }
            advanceWh -= limited ? slotWh : 0;
        }
        return unfilledWh == 0;
    }

    /** Returns the energy of the planned fill. */
    private long planFirstSegment(int order, long maxWh) {
        long maxWatts = computeMaxWatts(order, 0);
        long energyWh = limitByCost(order, computeAvailableWh(0, maxWatts, maxWh));
        if (energyWh == 0) {
            return 0;
        }
        int watts = computeFillWatts(0, energyWh, maxWatts);
        if (!orders.isBelowMinimum(order, watts)) {
            plannedFills.add(new PlannedFill(segments.getSlot(), segments.getStart(0), segments.getSeconds(0), watts));
            return energyWh;
        }
        ShortFill fill = createShortFill(order, 0, energyWh, maxWatts);
        if (fill.seconds() > 0) {
            long startSecond = selectShortFillStart(order, 0, fill, plannedFills);
            plannedFills.add(new PlannedFill(segments.getSlot(), startSecond, fill.seconds(), fill.watts()));
        }
        return fill.getEnergyWh();
    }

    /** Returns a lower bound on the energy that the collected slots can add to the scratch schedule. */
    private long computeFillableWh(int order, long advanceWh) {
        long limitedWh = 0;
        long unlimitedWh = 0;
        for (int freeCount = book.countFreeFills(order);
                !slots.isEmpty() && freeCount > 0;
                freeCount -= segments.size()) {
            collectSegments(order, slots.pollCheapest());
            // The segments of one slot share its headroom, so only the first is certain.
            if (segments.size() > 0) {
                long energyWh = limitByCost(order, computeAvailableWh(0, computeMaxWatts(order, 0), Long.MAX_VALUE));
                boolean limited = isLimitedByAdvanceShare(order, segments.getSlot());
                limitedWh += limited ? energyWh : 0;
                unlimitedWh += limited ? 0 : energyWh;
            }
        }
        return unlimitedWh + IntegerMath.clamp(advanceWh, 0, limitedWh);
    }

    private long computeMaxWatts(int order, int segment) {
        int row = getSegmentRow(order);
        long headroom = Math.max(0, book.availability.getHeadroom(row, orders.getLevel(order)));
        int unusedWatts = computeUsableWatts(order, row, segment);
        int heldWatts = segments.getHeldWatts(segment);
        int sharedWatts = getSharedWatts(segment);
        long maxWatts = heldWatts + Math.min(unusedWatts, headroom + sharedWatts);
        if (orders.isBelowMinimum(order, maxWatts)) {
            return heldWatts;
        }
        return evaluator.namesQuote() || sharedWatts > 0
                ? maxWatts
                : heldWatts
                        + room.limitWatts(order, row, heldWatts, unusedWatts, headroom, segments.getSeconds(segment));
    }

    /** Returns the power that the order's maximum and the limits inside the slot let the segment add. */
    private int computeUsableWatts(int order, int row, int segment) {
        int unusedWatts = homeBookings.getMaxWatts(segments.getSlot()) - getPeakWatts(segment);
        if (book.partSlotLimits.getLimits(row).isEmpty()) {
            return unusedWatts;
        }
        long start = segments.getStart(segment);
        long end = start + segments.getSeconds(segment);
        if (book.partSlotLimits.isOffsetInfeasible(row, start, end)) {
            return 0;
        }
        long headroom = book.partSlotLimits.computeHeadroom(order, row, start, end) + getSharedWatts(segment);
        if (headroom < unusedWatts) {
            book.availability.watchHeadroom(row);
        }
        return (int) Math.min(unusedWatts, Math.max(0, headroom));
    }

    /** Returns the power that a part-slot segment can add inside the headroom that the order's other such fills hold. */
    private int getSharedWatts(int segment) {
        int slot = segments.getSlot();
        return horizon.coversRestOfSlot(slot, segments.getStart(segment), segments.getSeconds(segment))
                ? 0
                : scheduleUpdater.getPartSlotWatts(slot) - segments.getHeldWatts(segment);
    }

    private int getPeakWatts(int segment) {
        return schedule.getPeakWatts(
                segments.getStart(segment), segments.getStart(segment) + segments.getSeconds(segment));
    }

    private long computeAvailableWh(int segment, long maxWatts, long maxWh) {
        return Math.min(
                maxWh, Units.computeEnergyWh(maxWatts, segments.getSeconds(segment)) - segments.getHeldWh(segment));
    }

    /** A limit price must also hold on the tree's curve. Otherwise the order would take the rebate of the trade that has moved its shard's price. */
    private long limitByCost(int order, long energyWh) {
        if (energyWh <= 0) {
            return 0;
        }
        int row = getSegmentRow(order);
        long shardWh = book.maker.limitByCost(row, energyWh, evaluator.getMaxCost(segments.getSlot()));
        if (!orders.hasLimitPrice(order) || evaluator.namesQuote() || !book.energy.hasTransientPrice(row)) {
            return shardWh;
        }
        long treeWh = book.energy.estimateMinTreeDepthWh(row, computeMaxEnergyCost(order, energyWh));
        if (treeWh < shardWh) {
            // The tree's price can improve without a change of the shard's.
            book.markWindowImproved(order, ScanPriority.PROMPT);
        }
        return Math.min(shardWh, treeWh);
    }

    /** Returns the order's limit less the rent of the last Wh of {@code energyWh}. */
    private long computeMaxEnergyCost(int order, long energyWh) {
        return (long) orders.getMaxCost(order) - book.maker.computeNetRent(getSegmentRow(order), energyWh - 1);
    }

    private int getSegmentRow(int order) {
        return Horizon.toRow(segments.getSlot(), orders.getDirection(order));
    }

    private void collectSlots(int order, long quoteVersion, boolean deferred, boolean othersWait) {
        slots.clear();
        slotsBelowMinimum.clear();
        int endSlot = book.getEndSlot(order);
        int slot = book.availability.findOpenSlot(
                horizon.getSlot(book.getWindowStart(order)),
                endSlot,
                orders.getDirection(order),
                orders.getLevel(order),
                deferred);
        if (slot < endSlot) {
            evaluator.loadOrder(order, quoteVersion, othersWait);
            evaluator.collectSlots(slot, deferred);
        }
    }

    /** Collects the segments of the order's window in {@code slot}. */
    private void collectSegments(int order, int slot) {
        splitAtFills(order, slot, getWindowStart(order, slot), getWindowEnd(order, slot));
    }

    /** Replaces the segments with {@code [start, end)}, split at the order's fills. */
    private void splitAtFills(int order, int slot, long start, long end) {
        segments.reset(slot);
        long gapStart = start;
        long gapEnd = end;
        for (int fill = schedule.findFirstEndingAfter(start);
                fill < schedule.size() && schedule.getStart(fill) < end;
                fill++) {
            if (schedule.givesRelief(fill) && isExcluded(order, fill, start, end)) {
                // Its release may wait until the slot ends, so further power goes on top of it. That ends a second
                // earlier, or the two would become indistinguishable in an event once both have begun.
                gapEnd = Math.min(end, schedule.getEnd(fill) - 1);
                continue;
            }
            if (gapStart < schedule.getStart(fill)) {
                addGap(order, gapStart, schedule.getStart(fill));
            }
            if (!isExcluded(order, fill, gapStart, end) && schedule.getWatts(fill) < homeBookings.getMaxWatts(slot)) {
                segments.add(schedule.getStart(fill), schedule.getEnd(fill), schedule.getWatts(fill));
            }
            gapStart = Math.max(gapStart, schedule.getEnd(fill));
        }
        if (gapStart < gapEnd) {
            addGap(order, gapStart, gapEnd);
        }
    }

    /** Adds {@code [start, end)}, split at the limits inside the slot that do not leave the order its maximum power. */
    private void addGap(int order, long start, long end) {
        int row = getSegmentRow(order);
        long gapStart = start;
        List<PartSlotLimit> limits = book.partSlotLimits.getLimits(row);
        for (int index = 0; index < limits.size(); index++) {
            PartSlotLimit limit = limits.get(index);
            long headroom = book.partSlotLimits.computeHeadroom(order, row, index);
            if (limit.overlaps(gapStart, end)
                    && headroom < homeBookings.getMaxWatts(segments.getSlot())
                    && segments.canSplit()) {
                book.availability.watchHeadroom(row);
                long limitStart = Math.max(gapStart, limit.startSecond());
                long limitEnd = Math.min(end, limit.endSecond());
                if (gapStart < limitStart) {
                    segments.add(gapStart, limitStart, 0);
                }
                if (limit.capacityWatts() > 0 || headroom > 0) {
                    segments.add(limitStart, limitEnd, 0);
                }
                gapStart = limitEnd;
            }
        }
        if (gapStart < end) {
            segments.add(gapStart, end, 0);
        }
    }

    /** Returns whether {@code fill} cannot take more power: it lies partly outside {@code [start, end)}, or beyond the limit price. */
    private boolean isExcluded(int order, int fill, long start, long end) {
        return schedule.getStart(fill) < start
                || schedule.getEnd(fill) > end
                || ReleasePlan.exceedsLimitPrice(orders, order, schedule, fill);
    }

    /**
     * Returns the further power that the order would take in {@code slot} if headroom were unlimited. The scratch buffers must
     * hold the order's schedule and home bookings.
     */
    long computeRequestedWatts(int order, int slot) {
        long watts = computeNeededWatts(order, slot);
        if (!orders.isBelowMinimum(order, watts)) {
            return watts;
        }
        return canReachMinimum(order, slot) ? Math.max(watts, computeMinIncreaseWatts(order, slot)) : 0;
    }

    /** Returns whether the order's maximum power and unfilled energy allow a fill of its minimum power in {@code slot}. */
    private boolean canReachMinimum(int order, int slot) {
        long start = getWindowStart(order, slot);
        long seconds = getWindowEnd(order, slot) - start;
        int minWatts = orders.getMinWatts(order);
        int excludedWatts = getExcludedWatts(order, slot);
        int heldWatts = schedule.getReliefWatts(start) - excludedWatts;
        boolean hasEnergy = heldWatts > 0
                ? Units.computeEnergyWh(minWatts, seconds) - Units.computeEnergyWh(heldWatts, seconds)
                        <= orders.getUnfilledWh(order)
                : Units.computeMaxSeconds(orders.getUnfilledWh(order), minWatts) > 0;
        int increaseWatts = computeMinIncreaseWatts(order, slot);
        return hasEnergy
                && homeBookings.getMaxWatts(slot) - excludedWatts >= minWatts
                && limitByPartSlotLimits(order, slot, increaseWatts) == increaseWatts;
    }

    /** Returns the power of an {@linkplain #isExcluded excluded} fill that gives relief in {@code slot}. A new fill goes on top of it. */
    private int getExcludedWatts(int order, int slot) {
        long start = getWindowStart(order, slot);
        return holdsExcludedFill(order, start, getWindowEnd(order, slot)) ? schedule.getReliefWatts(start) : 0;
    }

    private long getWindowStart(int order, int slot) {
        return Math.max(book.getWindowStart(order), horizon.getStartSecond(slot));
    }

    private long getWindowEnd(int order, int slot) {
        return Math.min(orders.getDeadline(order), horizon.getEndSecond(slot));
    }

    /** Returns the least part of {@code requestedWatts} that reaches the order's minimum power and is sure to give a whole Wh. */
    int computeStepWatts(int order, int slot, long requestedWatts) {
        long wholeWhWatts = Units.computePowerWatts(1, getWindowEnd(order, slot) - getWindowStart(order, slot));
        return (int) Math.max(computeMinIncreaseWatts(order, slot), Math.min(requestedWatts, wholeWhWatts));
    }

    /** Returns the least power that the order can add in {@code slot}. The scratch buffers must hold the order's schedule. */
    int computeMinIncreaseWatts(int order, int slot) {
        long start = Math.max(horizon.getStartSecond(slot), horizon.getTradingSecond());
        int heldWatts = schedule.getPeakWatts(start, horizon.getEndSecond(slot)) - getExcludedWatts(order, slot);
        return Math.max(1, orders.getMinWatts(order) - heldWatts);
    }

    /** Returns the further power that would complete the order over its window in {@code slot}, up to its maximum. */
    private long computeNeededWatts(int order, int slot) {
        long start = getWindowStart(order, slot);
        long end = getWindowEnd(order, slot);
        if (end - start < MIN_REQUEST_SECONDS || homeBookings.getCostFloor(slot) > orders.getMaxCost(order)) {
            return 0;
        }
        // Each fill can cut the window into more segments, and each segment rounds down to whole Wh.
        long neededWh = orders.getUnfilledWh(order);
        for (int fill = schedule.findFirstEndingAfter(start);
                fill < schedule.size() && schedule.getStart(fill) < end;
                fill++) {
            if (!schedule.givesRelief(fill) && isExcluded(order, fill, start, end)) {
                return 0;
            }
            neededWh += schedule.getSeconds(fill) != end - start ? 2 : 0;
        }
        int heldWatts = schedule.getPeakWatts(start, end);
        long completeWatts =
                Units.computePowerWatts(Units.computeEnergyWh(heldWatts, end - start) + neededWh, end - start);
        int lowestWatts = neededWh == orders.getUnfilledWh(order)
                ? heldWatts
                : findLowestWatts(order, slot, start, end, heldWatts);
        int maxWatts = homeBookings.getMaxWatts(slot);
        boolean addsWholeWh =
                Units.computeEnergyWh(maxWatts, end - start) > Units.computeEnergyWh(lowestWatts, end - start);
        long watts = addsWholeWh ? Math.max(0, Math.min(completeWatts - heldWatts, maxWatts - lowestWatts)) : 0;
        return limitByPartSlotLimits(order, slot, watts);
    }

    /** Returns the most of {@code watts} that one segment of the order can add under the limits inside {@code slot}. */
    private long limitByPartSlotLimits(int order, int slot, long watts) {
        int row = Horizon.toRow(slot, orders.getDirection(order));
        if (book.partSlotLimits.getLimits(row).isEmpty()) {
            return watts;
        }
        collectSegments(order, slot);
        long usableWatts = 0;
        for (int segment = 0; segment < segments.size(); segment++) {
            int segmentWatts = computeUsableWatts(order, row, segment);
            if (segments.getSeconds(segment) >= MIN_REQUEST_SECONDS
                    && !orders.isBelowMinimum(order, segments.getHeldWatts(segment) + segmentWatts)) {
                usableWatts = Math.max(usableWatts, segmentWatts);
            }
        }
        return Math.min(watts, usableWatts);
    }

    /**
     * Returns the {@linkplain #computeRequestedWatts requested power} that the order can add as one fill over the rest of {@code
     * slot}, which its window must cover.
     */
    long computeCrossableWatts(int order, int slot) {
        long start = Math.max(horizon.getStartSecond(slot), horizon.getTradingSecond());
        long watts = schedule.isFull()
                        || schedule.getPeakWatts(start, horizon.getEndSecond(slot)) > schedule.getReliefWatts(start)
                        || holdsExcludedFill(order, start, horizon.getEndSecond(slot))
                ? 0
                : computeNeededWatts(order, slot);
        return watts < computeMinIncreaseWatts(order, slot) ? 0 : watts;
    }

    private boolean holdsExcludedFill(int order, long start, long end) {
        int fill = schedule.findFirstEndingAfter(start);
        return fill < schedule.size() && schedule.getStart(fill) < end && isExcluded(order, fill, start, end);
    }

    /** Returns the order's lowest power in a segment of {@code [start, end)} that is long enough for a request. */
    private int findLowestWatts(int order, int slot, long start, long end, int peakWatts) {
        splitAtFills(order, slot, start, end);
        int watts = peakWatts;
        for (int segment = 0; segment < segments.size(); segment++) {
            if (segments.getSeconds(segment) >= MIN_REQUEST_SECONDS) {
                watts = Math.min(watts, getPeakWatts(segment));
            }
        }
        return watts;
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, evaluator, holdbackWait, room);
    }
}
