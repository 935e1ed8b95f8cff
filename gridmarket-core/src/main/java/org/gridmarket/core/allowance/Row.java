package org.gridmarket.core.allowance;

/**
 * The layout of a market's own table, with one row for each slot and direction. The classes named below each own some
 * columns. They share the table so that a trade reads three cache lines, not a dozen.
 */
public final class Row {
    // AllowanceState: a copy of the link's values. The allowance is a long.
    static final int ALLOWANCE = 0;
    static final int TARGET = ALLOWANCE + 2;
    static final int ENERGY_PRICE = TARGET + 1;
    static final int TERMS = ENERGY_PRICE + 1;
    /** The trading limit before the capacity caps it. A trade reads it a dozen times. */
    static final int GRANTED_LIMIT = TERMS + 1;

    // Capacity.
    static final int CAPACITY = GRANTED_LIMIT + 1;

    // MarketMaker.
    /** The net energy in the row's direction; the two rows of a slot hold opposite values. */
    public static final int NET_WH = CAPACITY + 1;

    public static final int GATE_LEVEL = NET_WH + 1;

    // SlotAvailability.
    /** One more than the rent in the next quote, or 0 before the first. */
    public static final int QUOTED_RENT = GATE_LEVEL + 1;
    /** The headroom at the last refresh, up to the power that gives one Wh in any segment. */
    public static final int SMALL_HEADROOM_WATTS = QUOTED_RENT + 1;

    // Positions.
    public static final int POSITION = SMALL_HEADROOM_WATTS + 1;
    /** The headroom that a curtailment in the opposite direction waits for. */
    public static final int REQUIRED_WATTS = POSITION + 1;
    /** One long for each service level. */
    public static final int SOLD_WATTS = REQUIRED_WATTS + 1;

    static final int COLUMN_COUNT = SOLD_WATTS + 2 * Summary.SERVICE_LEVEL_COUNT;

    private Row() {}
}
