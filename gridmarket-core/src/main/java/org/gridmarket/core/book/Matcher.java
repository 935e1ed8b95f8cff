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
    private final Segments segments;
    private final HomeBookings homeBookings;
    private final SlotPreferences preferences;

    Matcher(Book book, Trader trader) {
        this.book = book;
        this.trader = trader;

        orders = book.orders;
        horizon = book.horizon;
        schedule = book.workspace.schedule;
        segments = book.workspace.segments;
        homeBookings = book.workspace.homeBookings;
        preferences = new SlotPreferences(book);
    }

    /** Fills what it can of the order in the open transaction, at no worse than the prices of {@code quoteVersion}. */
    void fill(int order, long quoteVersion) {
        fillSegments(order, quoteVersion, false);
    }

    /** Fills the order while others wait, so that it {@linkplain SlotPreferences#yieldsPartSlot yields part slots} at the gate too. */
    void fillAheadOfOthers(int order) {
        fillSegments(order, Command.NO_QUOTE, true);
    }

    private void fillSegments(int order, long quoteVersion, boolean rationing) {
        if (orders.getUnfilledWh(order) == 0) {
            return;
        }
        long advanceLimitWh = book.rationing.computeAdvanceLimitWh(order);
        long advanceWh = advanceLimitWh - orders.getFilledWh(order);
        collectSegments(order, quoteVersion, advanceWh <= 0, rationing);

        while (segments.size() > 0 && orders.getUnfilledWh(order) > 0 && !schedule.isFull()) {
            int segment = segments.pollCheapest();
            long unfilledWh = orders.getUnfilledWh(order);
            if (advanceWh >= unfilledWh || !book.offers.isLimitedByAdvanceShare(toRow(order, segment))) {
                fillSegment(order, segment, unfilledWh, quoteVersion);
            } else if (advanceWh > 0) {
                advanceWh -= fillSegment(order, segment, advanceWh, quoteVersion);
            }
        }
        orders.setDeferred(order, orders.getFilledWh(order) >= advanceLimitWh);
    }

    private long fillSegment(int order, int segment, long maxWh, long quoteVersion) {
        book.prefetchSlot(segments.getSlot(segment));
        long maxWatts = computeMaxWatts(order, segment);
        long energyWh = computeAvailableWh(order, segment, maxWatts, maxWh, quoteVersion);
        if (energyWh > 0) {
            int seconds = segments.getSeconds(segment);
            long totalWh = segments.getHeldWh(segment) + energyWh;
            // The last watts add no whole Wh, but taking them leaves no unusable remainder of headroom.
            long watts = totalWh == Units.computeEnergyWh(maxWatts, seconds)
                    ? maxWatts
                    : Units.computePowerWatts(totalWh, seconds);
            trader.increase(order, segments.getSlot(segment), segments.getStart(segment), seconds, (int) watts, false);
        }
        return energyWh;
    }

    /** Returns a lower bound on what {@link #fill} would add to the workspace's schedule, which holds {@code filledWh}. */
    long computeFillableWh(int order, long filledWh, long quoteVersion) {
        collectSegments(order, quoteVersion, false, false);
        long limitedWh = 0;
        long unlimitedWh = 0;
        for (int segment = 0; segment < Math.min(segments.size(), Schedule.MAX_SIZE - schedule.size()); segment++) {
            // The segments of one slot share its headroom, so only the first is certain.
            if (segment == 0 || segments.getSlot(segment) != segments.getSlot(segment - 1)) {
                long energyWh = computeAvailableWh(
                        order, segment, computeMaxWatts(order, segment), Long.MAX_VALUE, quoteVersion);
                boolean limited = book.offers.isLimitedByAdvanceShare(toRow(order, segment));
                limitedWh += limited ? energyWh : 0;
                unlimitedWh += limited ? 0 : energyWh;
            }
        }
        return unlimitedWh + IntegerMath.clamp(book.rationing.computeAdvanceLimitWh(order) - filledWh, 0, limitedWh);
    }

    private long computeMaxWatts(int order, int segment) {
        long headroom = Math.max(0, book.offers.getHeadroom(toRow(order, segment), orders.getLevel(order)));
        int unusedWatts = homeBookings.getMaxWatts(segments.getSlot(segment)) - getPeakWatts(segment);
        return segments.getHeldWatts(segment) + Math.min(unusedWatts, headroom);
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
                        toRow(order, segment), energyWh, getMaxCost(order, segments.getSlot(segment), quoteVersion));
    }

    private int toRow(int order, int segment) {
        return Horizon.toRow(segments.getSlot(segment), orders.getDirection(order));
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

    private void collectSegments(int order, long quoteVersion, boolean deferred, boolean rationing) {
        segments.clear();
        homeBookings.load(book, order);
        long windowStart = book.getWindowStart(order);
        int endSlot = book.getEndSlot(order);
        int firstSlot = horizon.getSlot(windowStart);
        Offers offers = book.offers;
        Direction direction = orders.getDirection(order);
        int level = orders.getLevel(order);
        preferences.loadOrder(order);
        int fill = 0;
        for (int slot = firstSlot; slot < endSlot; slot++) {
            int row = Horizon.toRow(slot, direction);
            if (!offers.isOpenTo(row, level) || (deferred && offers.isLimitedByAdvanceShare(row))) {
                continue;
            }
            int cost = Math.max(offers.getCost(row), homeBookings.getCostFloor(slot));
            boolean mayYield =
                    (slot == firstSlot || slot == endSlot - 1) && (rationing || !horizon.hasReachedGate(slot));
            if (cost <= getMaxCost(order, slot, quoteVersion)
                    && !(mayYield && preferences.yieldsPartSlot(order, slot))) {
                long start = Math.max(windowStart, horizon.getStartSecond(slot));
                long end = Math.min(orders.getDeadline(order), horizon.getEndSecond(slot));
                fill = collectSlotSegments(slot, start, end, cost + preferences.computeExpectedRent(row), fill);
            }
        }
    }

    /** Splits {@code [start, end)} at the fills from {@code firstFill} on, and returns the fill at which it stopped. */
    private int collectSlotSegments(int slot, long start, long end, int cost, int firstFill) {
        int fill = firstFill;
        long gapStart = start;
        for (; fill < schedule.size() && schedule.getStart(fill) < end; fill++) {
            if (schedule.givesRelief(fill) && isOutside(fill, start, end)) {
                // Its release may wait until the slot ends, so further power goes on top of it.
                continue;
            }
            if (gapStart < schedule.getStart(fill)) {
                segments.add(slot, gapStart, schedule.getStart(fill), 0, cost);
            }
            if (!isOutside(fill, gapStart, end) && schedule.getWatts(fill) < homeBookings.getMaxWatts(slot)) {
                segments.add(slot, schedule.getStart(fill), schedule.getEnd(fill), schedule.getWatts(fill), cost);
            }
            gapStart = Math.max(gapStart, schedule.getEnd(fill));
        }
        if (gapStart < end) {
            segments.add(slot, gapStart, end, 0, cost);
        }
        return fill;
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
        if (end - start < MIN_REQUEST_SECONDS || homeBookings.getCostFloor(slot) > orders.getMaxCost(order)) {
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

    /** Returns the order's lowest power in a segment of {@code [start, end)} that is long enough for a request. */
    private int findLowestWatts(int slot, long start, long end, int peakWatts) {
        segments.clear();
        collectSlotSegments(slot, start, end, 0, 0);
        int watts = peakWatts;
        for (int segment = 0; segment < segments.size(); segment++) {
            if (segments.getSeconds(segment) >= MIN_REQUEST_SECONDS) {
                watts = Math.min(watts, getPeakWatts(segment));
            }
        }
        return watts;
    }

    int computeSlotRank(int order, int slot) {
        return preferences.computeSlotRank(order, slot);
    }

void collectHotObjects(List<Object> objects) { Collections.addAll(objects, this, preferences); }
}
