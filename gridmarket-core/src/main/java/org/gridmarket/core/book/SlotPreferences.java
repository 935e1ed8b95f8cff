package org.gridmarket.core.book;

import org.gridmarket.core.Units;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fairness.ShortageMemory;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.pricing.RentLadder;
import org.gridmarket.core.time.Horizon;

/** Moves an order toward the slots in which it displaces the least energy of other orders. */
final class SlotPreferences {
    static final int NO_SLOT = -1;

    /** A gold order that needs more than this share of its window at full power never yields a slot. */
    private static final int MAX_YIELDING_GOLD_DUTY_PERCENT = 66;

    /** On a first day that is expected to be short, an order yields a slot of which it covers less than this. */
    private static final int FIRST_DAY_MIN_COVERED_PERCENT = 70;

    /**
     * An order yields its first or last slot if it covers less than this and the adjacent slot is short. The slot's own
     * scarcity is too low for that, because the orders that it turns away fill in other slots and never wait in it.
     */
    private static final int EDGE_SLOT_MIN_COVERED_PERCENT = 35;

    /** Before a short slot, an order that covers less than this of its first slot gets it only near its own start. */
    private static final int GATE_MIN_COVERED_PERCENT = 70;

    /** Below this scarcity, a part slot can deliver much more to some orders than to those that last waited in it. */
    private static final int MAX_UNCONTESTED_SCARCITY_PERCENT = 50;

    /**
     * The least scarcity of a distant slot for a buy. Later orders will raise that slot's price, whereas cheap supply in a
     * near slot perishes; see journal/supply-cost.md.
     */
    private static final int DISTANT_SCARCITY_PERCENT = 3;

    private static final int DISTANT_SECONDS = 2 * Units.SECONDS_PER_HOUR;

    private final Book book;
    private final OrderTable orders;
    private final Horizon horizon;

    // Scratch values for the loaded order.
    private int firstDayRow;
    private int rentPerPercent;
    private int coldEndSlot;
    private int firstDistantRow;

    SlotPreferences(Book book) {
        this.book = book;
        orders = book.orders;
        horizon = book.horizon;
    }

    /** Prepares {@link #computeExpectedRent} for the order. */
    void loadOrder(int order) {
        Direction direction = orders.getDirection(order);
        firstDayRow = book.shortages.toDayRow(0);
        rentPerPercent = horizon.getRules().get(Parameter.EXPECTED_RENT) / 100;
        firstDistantRow = direction == Direction.IMPORT
                ? Horizon.toRow(DISTANT_SECONDS / horizon.getSlotSeconds(), direction)
                : Integer.MAX_VALUE;
        // Without history, the end of a window is the best guess at slots that few other windows cover.
        coldEndSlot =
                book.rationing.expectsFirstDayShortage(direction) ? horizon.getSlot(orders.getDeadline(order)) - 1 : 0;
    }

    /** Returns what the loaded order adds to the cost of {@code row} when it compares slots. It is never charged. */
    int computeExpectedRent(int row) {
        int scarcityPercent = book.offers.isLimitedByAdvanceShare(row)
                ? estimateIfUnknown(book.shortages.computeContendedScarcityPercent(firstDayRow + row), row)
                : 0;
        return rentPerPercent * Math.max(scarcityPercent, row < firstDistantRow ? 0 : DISTANT_SCARCITY_PERCENT);
    }

    /** Returns {@code scarcityPercent}, or the loaded order's estimate for {@code row} if that is unknown. */
    private int estimateIfUnknown(int scarcityPercent, int row) {
        if (scarcityPercent == ShortageMemory.UNKNOWN_SCARCITY) {
            return Horizon.toSlot(row) < coldEndSlot ? 100 : 0;
        }
        return scarcityPercent;
    }

    /**
     * Returns whether the order leaves {@code slot} to orders that cover more of it, because a fill takes headroom for
     * the whole slot. An early end is harmless once the slot is ranked: the headroom returns to the queue when the fill
     * ends.
     */
    boolean yieldsPartSlot(int order, int slot) {
        boolean startsLate =
                orders.getEarliestStart(order) > Math.max(horizon.getStartSecond(slot), horizon.getTradingSecond());
        boolean endsEarly = orders.getDeadline(order) < horizon.getEndSecond(slot) && !horizon.isRanked(slot);
        if (!(startsLate || endsEarly) || needsPartSlots(order)) {
            return false;
        }
        int row = Horizon.toRow(slot, orders.getDirection(order));
        if (book.maker.getRentLevel(row) == RentLadder.TOP_LEVEL) {
            return true;
        }
        if (computeCoveredPercent(order, slot) < EDGE_SLOT_MIN_COVERED_PERCENT
                && getScarcityPercent(endsEarly ? row - Horizon.ROWS_PER_SLOT : row + Horizon.ROWS_PER_SLOT) > 0) {
            return true;
        }
        if (!book.offers.isLimitedByAdvanceShare(row)) {
            return false;
        }
        int scarcityPercent = getScarcityPercent(row);
        if (scarcityPercent == ShortageMemory.UNKNOWN_SCARCITY) {
            scarcityPercent = book.rationing.expectsFirstDayShortage(orders.getDirection(order))
                    ? FIRST_DAY_MIN_COVERED_PERCENT
                    : 0;
        }
        return computeCoveredPercent(order, slot) < scarcityPercent;
    }

    /**
     * Returns whether the order leaves a ranked {@code slot} to orders that are yet to be placed, until the last review
     * before its own start. Any that is placed meanwhile covers more of the slot with the same headroom.
     */
    boolean waitsForStart(int order, int slot) {
        long startSecond = orders.getEarliestStart(order);
        if (startSecond <= horizon.getStartSecond(slot)
                || !horizon.isRanked(slot)
                || !horizon.isAfterNextGate(startSecond)) {
            return false;
        }
        return computeCoveredPercent(order, slot) < GATE_MIN_COVERED_PERCENT
                && getScarcityPercent(Horizon.toRow(slot + 1, orders.getDirection(order))) > 0
                && !needsPartSlots(order);
    }

    /**
     * Returns the energy that the loaded order does not book in a contested {@code slot}, because its last slot should
     * still deliver it. That slot can be full ahead, yet its headroom returns to the queue as the shorter fills in it end.
     * Gold reserves nothing, because it would lose the time until then.
     */
    long computeReservedWh(int order, int slot) {
        int contestedRow = Horizon.toRow(slot, orders.getDirection(order));
        int contestedPercent =
                estimateIfUnknown(book.shortages.getScarcityPercent(firstDayRow + contestedRow), contestedRow);
        if (contestedPercent < MAX_UNCONTESTED_SCARCITY_PERCENT
                || orders.getLevel(order) == ServiceLevel.GOLD.ordinal()) {
            return 0;
        }
        int lastSlot = book.getEndSlot(order) - 1;
        int row = Horizon.toRow(lastSlot, orders.getDirection(order));
        int scarcityPercent = estimateIfUnknown(book.shortages.getScarcityPercent(firstDayRow + row), row);
        int maxCost = book.offers.getCost(contestedRow) + rentPerPercent * (contestedPercent - scarcityPercent);
        if (!endsInsideUncontestedSlot(order)
                || slot == lastSlot
                || computeCoveredPercent(order, lastSlot) < Math.max(scarcityPercent, EDGE_SLOT_MIN_COVERED_PERCENT)
                || !book.boundary.isOpen(row)
                || book.offers.getCost(row) > Math.min(maxCost, orders.getMaxCost(order))) {
            return 0;
        }
        long startSecond = horizon.getStartSecond(lastSlot);
        int watts = book.workspace.homeBookings.getMaxWatts(lastSlot)
                - book.workspace.schedule.getPeakWatts(orders.getDeadline(order) - 1, orders.getDeadline(order));
        return Units.computeEnergyWh(Math.max(0, watts), orders.getDeadline(order) - startSecond);
    }

    boolean endsInsideUncontestedSlot(int order) {
        int slot = book.getEndSlot(order) - 1;
        return orders.getDeadline(order) < horizon.getEndSecond(slot)
                && getScarcityPercent(Horizon.toRow(slot, orders.getDirection(order)))
                        < MAX_UNCONTESTED_SCARCITY_PERCENT;
    }

    private int getScarcityPercent(int row) {
        return book.shortages.getScarcityPercent(book.shortages.toDayRow(row));
    }

    /**
     * Returns the slot that the order may book beyond its advance share, or {@link #NO_SLOT}. An order that is served at a
     * gate would otherwise fill in the scarce slots, and leave its last part slot idle.
     */
    int findExemptSlot(int order) {
        int slot = book.getEndSlot(order) - 1;
        if (!horizon.hasReachedGate(book.getFirstSlot(order)) || !endsInsideUncontestedSlot(order)) {
            return NO_SLOT;
        }
        int row = Horizon.toRow(slot, orders.getDirection(order));
        boolean exempt = book.offers.isLimitedByAdvanceShare(row) && book.offers.isOpenTo(row, orders.getLevel(order));
        return exempt ? slot : NO_SLOT;
    }

    /** Returns the order's rank in {@code slot}. Orders that yield it rank below others, by the share that they cover. */
    int computeSlotRank(int order, int slot) {
        return yieldsPartSlot(order, slot) ? computeCoveredPercent(order, slot) : book.rationing.computeRank(order);
    }

    private boolean needsPartSlots(int order) {
        long windowSeconds = orders.getDeadline(order) - orders.getEarliestStart(order);
        return windowSeconds < 2L * horizon.getSlotSeconds()
                || (orders.getLevel(order) == ServiceLevel.GOLD.ordinal()
                        && orders.getEnergyWh(order) * 100L
                                > Units.computeEnergyWh(orders.getUsableWatts(order), windowSeconds)
                                        * MAX_YIELDING_GOLD_DUTY_PERCENT);
    }

    private int computeCoveredPercent(int order, int slot) {
        long seconds = Math.min(orders.getDeadline(order), horizon.getEndSecond(slot))
                - Math.max(orders.getEarliestStart(order), horizon.getStartSecond(slot));
        return (int) seconds * 100 / horizon.getSlotSeconds();
    }
}
