package org.gridmarket.core.order;

/** The layout of a feeder's table of homes. The classes named below share it, so that a command has one cache miss for its home. */
public final class HomeRow {
    // OrderIndex.
    static final int FIRST_DEVICE = 0;
    static final int DEVICE_COUNT = 1;

    /** By direction. */
    static final int ORDER_COUNT = 2;

    /** By direction, a long. */
    static final int LIVE_WH = 4;

    /** The first column of the policy's accounts. Format versions 2 and 3 store only the earlier ones in this table. */
    public static final int ACCOUNTS = LIVE_WH + 4;

    public static final int ACCOUNT_COUNT = 8;

    /** DeliveredFloors, by direction. */
    public static final int DELIVERED_FLOOR = ACCOUNTS + ACCOUNT_COUNT;

    static final int COLUMN_COUNT = DELIVERED_FLOOR + 2;

    private HomeRow() {}
}
