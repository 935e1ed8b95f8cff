package org.gridmarket.core.book;

import java.util.Collections;
import java.util.List;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.Units;
import org.gridmarket.core.allowance.Boundary;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.Schedule;
import org.gridmarket.core.time.Horizon;

/** Gives an order its cheapest segments, within its power, its device's rating, its limit price and the headroom. */
final class Matcher {
    /** In a shorter interval, a grant of 100 W gives no whole Wh, and would idle while other feeders queue. */
    private static final int MIN_REQUEST_SECONDS = 36;

    private final Book book;
    private final Trader trader;

    private final OrderTable orders;
    private final Horizon horizon;
    private final Schedule schedule;
    private final SlotQueue slots;
    private final Segments segments;
    private final HomeBookings homeBookings;
    private final SlotPreferences preferences;

    Matcher(Book book, Trader trader) {
        this.book = book;
        this.trader = trader;

        orders = book.orders;
        horizon = book.horizon;
        schedule = book.workspace.schedule;
        slots = book.workspace.slotQueue;
        segments = book.workspace.segments;
        homeBookings = book.workspace.homeBookings;
        preferences = new SlotPreferences(book);
    }

    /** Fills what it can of the order in the open transaction, at no worse than the prices of {@code quoteVersion}. */
    void fill(int order, long quoteVersion) {
        fillSegments(order, quoteVersion, false);
    }

    /**
     * Fills the order while others wait, so that at the gate it {@linkplain SlotPreferences#yieldsPartSlot yields part slots} too, and
     * takes only one step.
     *
     * @return whether it took a whole step, and so may take more in this pass
     */
    boolean fillAheadOfOthers(int order) {
        return fillSegments(order, Command.NO_QUOTE, true);
    }

    private boolean fillSegments(int order, long quoteVersion, boolean rationing) {
        if (orders.getUnfilledWh(order) == 0) {
            return false;
        }
        long stepWh = rationing ? book.rationing.computeStepWh(order) : Long.MAX_VALUE;
        boolean tookStep = false;
        long advanceLimitWh = book.rationing.computeAdvanceLimitWh(order);
        long advanceWh = advanceLimitWh - orders.getFilledWh(order);
        int exemptSlot = rationing ? preferences.findExemptSlot(order) : SlotPreferences.NO_SLOT;
        collectSlots(order, quoteVersion, advanceWh <= 0 && exemptSlot == SlotPreferences.NO_SLOT);
        while (!slots.isEmpty() && needsMore(order, 0)) {
            int slot = slots.pollCheapest();
            boolean limited = slot != exemptSlot && isLimitedByAdvanceShare(order, slot);
            collectSegments(order, slot, rationing);
            // An order that names a quote must fill whole.
            long reservedWh = (rationing || limited) && quoteVersion == Command.NO_QUOTE
                    ? preferences.computeReservedWh(order, slot)
                    : 0;
            for (int segment = 0; segment < segments.size() && needsMore(order, reservedWh); segment++) {
                long unfilledWh = orders.getUnfilledWh(order) - reservedWh;
                if (stepWh < unfilledWh && horizon.hasReachedGate(slot)) {
                    tookStep |= fillSegment(order, segment, stepWh, quoteVersion) == stepWh;
                } else if (advanceWh >= unfilledWh || !limited) {
                    fillSegment(order, segment, unfilledWh, quoteVersion);
                } else if (advanceWh > 0) {
                    advanceWh -= fillSegment(order, segment, advanceWh, quoteVersion);
                }
            }
            if (limited && advanceWh <= 0) {
                slots.retainSlots(other -> other == exemptSlot || !isLimitedByAdvanceShare(order, other));
            }
        }
        orders.setDeferred(order, orders.getFilledWh(order) >= advanceLimitWh);
        return tookStep;
    }

    private boolean needsMore(int order, long reservedWh) {
        return orders.getUnfilledWh(order) > reservedWh && !schedule.isFull();
    }

    private boolean isLimitedByAdvanceShare(int order, int slot) {
        return book.offers.isLimitedByAdvanceShare(Horizon.toRow(slot, orders.getDirection(order)));
    }

    private long fillSegment(int order, int segment, long maxWh, long quoteVersion) {
        book.prefetchSlot(segments.getSlot());
        long maxWatts = computeMaxWatts(order, segment);
        long energyWh = computeAvailableWh(order, segment, maxWatts, maxWh, quoteVersion);
        if (energyWh > 0) {
            int seconds = segments.getSeconds(segment);
            long totalWh = segments.getHeldWh(segment) + energyWh;
            // The last watts add no whole Wh, but taking them leaves no unusable remainder of headroom.
            long watts = totalWh == Units.computeEnergyWh(maxWatts, seconds)
                    ? maxWatts
                    : Units.computePowerWatts(totalWh, seconds);
            trader.increase(order, segments.getSlot(), segments.getStart(segment), seconds, (int) watts, false);
        }
        return energyWh;
    }

    /** Returns a lower bound on what {@link #fill} would add to the workspace's schedule, which holds {@code filledWh}. */
    long computeFillableWh(int order, long filledWh, long quoteVersion) {
        collectSlots(order, quoteVersion, false);
        long limitedWh = 0;
        long unlimitedWh = 0;
        for (int fillCount = schedule.size();
                !slots.isEmpty() && fillCount < Schedule.MAX_SIZE;
                fillCount += segments.size()) {
            collectSegments(order, slots.pollCheapest(), false);
            // The segments of one slot share its headroom, so only the first is certain.
            if (segments.size() > 0) {
                long energyWh = computeAvailableWh(order, 0, computeMaxWatts(order, 0), Long.MAX_VALUE, quoteVersion);
                boolean limited = isLimitedByAdvanceShare(order, segments.getSlot());
                limitedWh += limited ? energyWh : 0;
                unlimitedWh += limited ? 0 : energyWh;
            }
        }
        return unlimitedWh + IntegerMath.clamp(book.rationing.computeAdvanceLimitWh(order) - filledWh, 0, limitedWh);
    }

    private long computeMaxWatts(int order, int segment) {
        long headroom = Math.max(0, book.offers.getHeadroom(getSegmentRow(order), orders.getLevel(order)));
        int unusedWatts = homeBookings.getMaxWatts(segments.getSlot()) - getPeakWatts(segment);
        return segments.getHeldWatts(segment) + Math.min(unusedWatts, headroom + getSharedWatts(segment));
    }

    /** Returns the power that a part-slot segment can add inside the headroom that the order's other such fills hold. */
    private int getSharedWatts(int segment) {
        int slot = segments.getSlot();
        return horizon.coversRestOfSlot(slot, segments.getStart(segment), segments.getSeconds(segment))
                ? 0
                : trader.getPartSlotWatts(slot) - segments.getHeldWatts(segment);
    }

    private int getPeakWatts(int segment) {
        return schedule.getPeakWatts(
                segments.getStart(segment), segments.getStart(segment) + segments.getSeconds(segment));
    }

    private long computeAvailableWh(int order, int segment, long maxWatts, long maxWh, long quoteVersion) {
        long energyWh = Math.min(
                maxWh, Units.computeEnergyWh(maxWatts, segments.getSeconds(segment)) - segments.getHeldWh(segment));
        return energyWh <= 0
                ? 0
                : book.maker.limitByCost(
                        getSegmentRow(order), energyWh, getMaxCost(order, segments.getSlot(), quoteVersion));
    }

    private int getSegmentRow(int order) {
        return Horizon.toRow(segments.getSlot(), orders.getDirection(order));
    }

    private int getMaxCost(int order, int slot, long quoteVersion) {
        if (quoteVersion == Command.NO_QUOTE) {
            return orders.getMaxCost(order);
        }
        int price = book.quotes.getPrice(quoteVersion, slot);
        return price == Boundary.NO_PRICE
                ? Integer.MIN_VALUE
                : Math.min(orders.getMaxCost(order), orders.getDirection(order).getSign() * price);
    }

    private void collectSlots(int order, long quoteVersion, boolean deferred) {
        slots.clear();
        int endSlot = book.getEndSlot(order);
        Offers offers = book.offers;
        Direction direction = orders.getDirection(order);
        int level = orders.getLevel(order);
        int slot =
                offers.findOpenSlot(horizon.getSlot(book.getWindowStart(order)), endSlot, direction, level, deferred);
        if (slot >= endSlot) {
            return;
        }
        homeBookings.load(book, order, endSlot);
        preferences.loadOrder(order);
        for (; slot < endSlot; slot = offers.findOpenSlot(slot + 1, endSlot, direction, level, deferred)) {
            int row = Horizon.toRow(slot, direction);
            int cost = Math.max(offers.getCost(row), homeBookings.getCostFloor(slot));
            if (cost <= getMaxCost(order, slot, quoteVersion)) {
                slots.add(slot, cost + preferences.computeExpectedRent(row));
            }
        }
    }

    /** Collects the segments of the order's window in {@code slot}, or none if it yields the slot. */
    private void collectSegments(int order, int slot, boolean rationing) {
        long start = Math.max(book.getWindowStart(order), horizon.getStartSecond(slot));
        long end = Math.min(orders.getDeadline(order), horizon.getEndSecond(slot));
        boolean mayYield = rationing || !horizon.hasReachedGate(slot);
        if (end - start < horizon.getSlotSeconds()
                && (preferences.waitsForStart(order, slot) || (mayYield && preferences.yieldsPartSlot(order, slot)))) {
            segments.reset(slot);
        } else {
            splitAtFills(slot, start, end);
        }
    }

    /** Replaces the segments with {@code [start, end)}, split at the order's fills. */
    private void splitAtFills(int slot, long start, long end) {
        segments.reset(slot);
        long gapStart = start;
        long gapEnd = end;
        for (int fill = schedule.findFirstEndingAfter(start);
                fill < schedule.size() && schedule.getStart(fill) < end;
                fill++) {
            if (schedule.givesRelief(fill) && isOutside(fill, start, end)) {
                // Its release may wait until the slot ends, so further power goes on top of it. That ends a second
                // earlier, or the two would become indistinguishable in an event once both have begun.
                gapEnd = Math.min(end, schedule.getEnd(fill) - 1);
                continue;
            }
            if (gapStart < schedule.getStart(fill)) {
                segments.add(gapStart, schedule.getStart(fill), 0);
            }
            if (!isOutside(fill, gapStart, end) && schedule.getWatts(fill) < homeBookings.getMaxWatts(slot)) {
                segments.add(schedule.getStart(fill), schedule.getEnd(fill), schedule.getWatts(fill));
            }
            gapStart = Math.max(gapStart, schedule.getEnd(fill));
        }
        if (gapStart < gapEnd) {
            segments.add(gapStart, gapEnd, 0);
        }
    }

    /** Returns whether any part of {@code fill} lies outside {@code [start, end)}. */
    private boolean isOutside(int fill, long start, long end) {
        return schedule.getStart(fill) < start || schedule.getEnd(fill) > end;
    }

    /**
     * Returns the further power that the order would take in {@code slot} if headroom were unlimited. The workspace must
     * hold the order's schedule and home bookings.
     */
    long computeRequestedWatts(int order, int slot) {
        long start = Math.max(book.getWindowStart(order), horizon.getStartSecond(slot));
        long end = Math.min(orders.getDeadline(order), horizon.getEndSecond(slot));
        if (end - start < MIN_REQUEST_SECONDS
                || homeBookings.getCostFloor(slot) > orders.getMaxCost(order)
                || preferences.waitsForStart(order, slot)) {
            return 0;
        }
        // Each fill can cut the window into more segments, and each segment rounds down to whole Wh.
        long neededWh = orders.getUnfilledWh(order);
        for (int fill = schedule.findFirstEndingAfter(start);
                fill < schedule.size() && schedule.getStart(fill) < end;
                fill++) {
            if (!schedule.givesRelief(fill) && isOutside(fill, start, end)) {
                return 0;
            }
            neededWh += schedule.getSeconds(fill) != end - start ? 2 : 0;
        }
        int heldWatts = schedule.getPeakWatts(start, end);
        long completeWatts =
                Units.computePowerWatts(Units.computeEnergyWh(heldWatts, end - start) + neededWh, end - start);
        int lowestWatts =
                neededWh == orders.getUnfilledWh(order) ? heldWatts : findLowestWatts(slot, start, end, heldWatts);
        return Math.max(0, Math.min(completeWatts - heldWatts, homeBookings.getMaxWatts(slot) - lowestWatts));
    }

    /**
     * Returns the {@linkplain #computeRequestedWatts requested power} that the order can add as one fill over the rest of {@code
     * slot}, which its window must cover.
     */
    long computeCrossableWatts(int order, int slot) {
        long start = Math.max(horizon.getStartSecond(slot), horizon.getTradingSecond());
        return schedule.isFull()
                        || schedule.getPeakWatts(start, horizon.getEndSecond(slot)) > schedule.getReliefWatts(start)
                ? 0
                : computeRequestedWatts(order, slot);
    }

    /** Returns the order's lowest power in a segment of {@code [start, end)} that is long enough for a request. */
    private int findLowestWatts(int slot, long start, long end, int peakWatts) {
        splitAtFills(slot, start, end);
        int watts = peakWatts;
        for (int segment = 0; segment < segments.size(); segment++) {
            if (segments.getSeconds(segment) >= MIN_REQUEST_SECONDS) {
                watts = Math.min(watts, getPeakWatts(segment));
            }
        }
        return watts;
    }

    /** Returns whether {@link #fill} may give the order more at the gate than {@link #fillAheadOfOthers} has. */
    boolean mayHaveYielded(int order) {
        return horizon.hasReachedGate(book.getFirstSlot(order))
                && (orders.getEarliestStart(order) > horizon.getTradingSecond()
                        || preferences.endsInsideUncontestedSlot(order));
    }

    int computeSlotRank(int order, int slot) {
        return preferences.computeSlotRank(order, slot);
    }

    void collectHotObjects(List<Object> objects) {
        Collections.addAll(objects, this, preferences);
    }
}
