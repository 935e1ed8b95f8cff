package org.gridmarket.core.supply;

/** The tranche of the next Wh that a {@link SupplyPosition} trades in one direction of one slot. It saves a search in each price lookup. */
final class NextTranche {
    static final int NO_SUPPLY = -1;
    static final long NO_SLOT = Long.MIN_VALUE;

    /** The slot for which the other fields are valid. */
    long epochSlot = NO_SLOT;

    int index;
    int price;

    // The tranche is the next one while the position's load lies in this range, ends included.
    long minLoadWh;
    long maxLoadWh;

    boolean holdsAt(long loadWh) {
        return loadWh >= minLoadWh && loadWh <= maxLoadWh;
    }
}
