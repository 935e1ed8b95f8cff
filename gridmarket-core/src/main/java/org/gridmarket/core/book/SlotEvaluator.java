package org.gridmarket.core.book;

import org.gridmarket.core.allowance.AllowanceState;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTable;
import org.gridmarket.core.time.Horizon;
import org.gridmarket.core.view.Explanation.Constraint;

/**
 * Decides whether an order may book a slot now, and at what cost it compares with its other slots. Matching, the check of a
 * named quote and explanations all use this one evaluation. It holds scratch values of the loaded order.
 */
final class SlotEvaluator {
    private final Book book;
    private final OrderTable orders;
    private final SlotAvailability availability;
    private final HomeBookings homeBookings;

    private int order;
    private Direction direction = Direction.IMPORT;
    private int level;
    private int minWatts;
    private int maxCost;
    private int firstSlot;
    private int lastSlot;
    private long quoteVersion;
    private boolean othersWait;

    /** Whether a commitment, a fill below the minimum power or scarce memory may exclude a slot. All three are rare. */
    private boolean mayConflict;

    private boolean hasFillBelowMinimum;
    private int cost;

    SlotEvaluator(Book book) {
        this.book = book;
        orders = book.orders;
        availability = book.availability;
        homeBookings = book.scratch.homeBookings;
    }

    /**
     * Selects the order to evaluate, and loads its {@link HomeBookings}. The scratch buffers must hold its schedule.
     *
     * @param othersWait whether orders of lower rank are yet to be served, so that the order yields part slots at the gate too
     */
    void loadOrder(int order, long quoteVersion, boolean othersWait) {
        this.order = order;
        this.quoteVersion = quoteVersion;
        this.othersWait = othersWait;
        direction = orders.getDirection(order);
        level = orders.getLevel(order);
        firstSlot = book.horizon.getSlot(book.getWindowStart(order));
        lastSlot = book.getEndSlot(order) - 1;
        homeBookings.load(book, order);
        minWatts = orders.getMinWatts(order);
        maxCost = orders.getMaxCost(order);
        hasFillBelowMinimum = book.scratch.schedule.hasFillBelow(minWatts);
        mayConflict = hasFillBelowMinimum || book.reliefReservations.hasCommitments() || book.isMemoryScarce();
    }

    /** Adds the slots from {@code startSlot} on that the order may book to the scratch queue, and notes those that lack its minimum power. */
    void collectSlots(int startSlot, boolean deferred) {
        ScratchBuffers scratch = book.scratch;
        int uncertainCount = collectCertainSlots(startSlot, deferred);
        for (int index = 0; index < uncertainCount; index++) {
            int slot = scratch.uncertainSlots[index];
            int row = Horizon.toRow(slot, direction);
            if (cannotReachMinimum(slot, row)) {
                availability.awaitMinimum(row, level, minWatts);
                scratch.slotsBelowMinimum.add(slot);
            } else if (evaluateWithHeadroom(slot, deferred) == Constraint.NONE) {
                scratch.slotQueue.add(slot, cost);
            }
        }
    }

    /**
     * Queues the open slots in which only the limit price can be a constraint, and returns how many others it has listed. The loop
     * makes no call, so the compiler keeps the order's terms in registers.
     */
    private int collectCertainSlots(int startSlot, boolean deferred) {
        boolean hasOtherConstraints = mayConflict || namesQuote() || homeBookings.hasLaterCostFloors();
        int firstUncertainSlot = hasOtherConstraints ? 0 : lastSlot;
        int[] costs = availability.getCurrentCosts();
        int uncertainCount = 0;
        for (int slot = startSlot, row = Horizon.toRow(slot, direction);
                slot <= lastSlot;
                slot++, row += Horizon.ROWS_PER_SLOT) {
            if (!availability.isOpenTo(row, level, deferred)) {
                continue;
            }
            if (slot == firstSlot || slot >= firstUncertainSlot || availability.mayLackHeadroom(row, minWatts)) {
                book.scratch.uncertainSlots[uncertainCount++] = slot;
            } else if (availability.getCost(costs, row) <= maxCost) {
                book.scratch.slotQueue.add(slot, availability.getCost(costs, row) + computeShadowPrice(row));
            }
        }
        return uncertainCount;
    }

    private int computeShadowPrice(int row) {
        return availability.isLimitedByAdvanceShare(row) ? book.policy.computeShadowPrice(order, row) : 0;
    }

    /**
     * Returns what keeps the order from booking {@code slot}. After {@link Constraint#NONE}, {@link #getCost} is that of the slot.
     *
     * @param deferred whether the order has reached its advance limit
     */
    private Constraint evaluateSlot(int slot, boolean deferred) {
        int row = Horizon.toRow(slot, direction);
        if (!availability.isOpenTo(row, level) || cannotReachMinimum(slot, row)) {
            return findHeadroomConstraint(row);
        }
        return evaluateWithHeadroom(slot, deferred);
    }

    /** Returns what would keep the order from booking {@code slot} if the row had enough headroom. */
    Constraint evaluateWithHeadroom(int slot, boolean deferred) {
        int row = Horizon.toRow(slot, direction);
        if (mayConflict && (book.reliefReservations.conflictsWithCommitment(order, slot) || holdsRemainder(slot))) {
            return Constraint.NO_HEADROOM;
        }
        cost = computeCost(slot);
        if (cost > getMaxCost(slot)) {
            return Constraint.LIMIT_PRICE;
        }
        if ((deferred && availability.isLimitedByAdvanceShare(row)) || lacksFillMemory(slot)) {
            return Constraint.ADVANCE_SHARE;
        }
        if ((slot == firstSlot || slot == lastSlot)
                && (othersWait || !book.horizon.hasReachedGate(slot))
                && book.yieldsPartSlot(order, row)) {
            return Constraint.PART_SLOT;
        }
        cost += computeShadowPrice(row);
        return Constraint.NONE;
    }

    /** Names the limit price before the headroom, because an order requests no allowance beyond its limit price. */
    Constraint explainSlot(int slot, boolean deferred) {
        Constraint constraint = evaluateSlot(slot, deferred);
        return constraint != Constraint.NOT_OPEN && computeCost(slot) > getMaxCost(slot)
                ? Constraint.LIMIT_PRICE
                : constraint;
    }

    private int computeCost(int slot) {
        return Math.max(availability.getCost(Horizon.toRow(slot, direction)), homeBookings.getCostFloor(slot));
    }

    /** The check of a named quote has counted the order's fills. */
    boolean lacksFillMemory(int slot) {
        return mayConflict && !namesQuote() && book.lacksFillMemory(order, slot);
    }

    /** Other fills are being cut so that a fill below the minimum power can go, and a refill would waste those cuts. */
    private boolean holdsRemainder(int slot) {
        return hasFillBelowMinimum
                && book.positions.hasWaitingCurtailment(slot)
                && orders.isBelowMinimum(order, getHeldWatts(slot));
    }

    private int getHeldWatts(int slot) {
        return book.scratch.schedule.getPeakWatts(book.horizon.getStartSecond(slot), book.horizon.getEndSecond(slot));
    }

    private boolean cannotReachMinimum(int slot, int row) {
        return availability.lacksHeadroom(row, level, minWatts) && getHeldWatts(slot) == 0;
    }

    private Constraint findHeadroomConstraint(int row) {
        if (!book.allowanceState.isOpen(row)) {
            return Constraint.NOT_OPEN;
        }
        return availability.getFreeWatts(row) < Math.max(1, minWatts)
                        || availability.getHeadroom(row, level) == availability.getFreeWatts(row)
                        || book.allowanceState.isClaimedAbove(row, level, book.positions.getFloor(row))
                ? Constraint.NO_HEADROOM
                : Constraint.HOLDBACK;
    }

    /** Returns the cost of one Wh plus the shadow price. */
    int getCost() {
        return cost;
    }

    boolean namesQuote() {
        return quoteVersion != Command.NO_QUOTE;
    }

    /** Returns the highest cost that the order's limit price and its named quote allow in {@code slot}. */
    int getMaxCost(int slot) {
        if (quoteVersion == Command.NO_QUOTE) {
            return maxCost;
        }
        int price = book.quotes.getPrice(quoteVersion, slot);
        return price == AllowanceState.NO_PRICE ? Integer.MIN_VALUE : Math.min(maxCost, direction.getSign() * price);
    }
}
