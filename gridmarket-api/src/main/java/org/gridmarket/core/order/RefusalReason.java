package org.gridmarket.core.order;

/** Why a market refused a well-formed command. A refusal consumes the sequence number and changes no order. */
public enum RefusalReason {
    /** The named quote is over 1 s old, predates a change of leader, or was never issued. */
    QUOTE_EXPIRED,
    /** The order cannot fill whole at the named quote's prices or better. */
    QUOTE_UNFILLABLE,
    /** The order id belongs to a live or unsettled order of this device. */
    DUPLICATE_ORDER_ID,
    /** The device has no live order with this id. */
    UNKNOWN_ORDER,
    SIDE_CHANGED,
    DEADLINE_PASSED,
    /** The device's rating in the order's direction is zero. */
    DIRECTION_UNSUPPORTED,
    TOO_MANY_ORDERS,
    DEVICE_REMOVED,
    /** The disks of the market's replicas are nearly full, so it takes no new order. */
    DISK_FULL,
    /** The shard's nodes have no memory for a further or larger order of the device. */
    MEMORY_FULL,
    /** A forced recovery may have revived the order's fills, and its feeder's ancestors have not reserved them yet. */
    FILLS_NOT_FIRM
}
