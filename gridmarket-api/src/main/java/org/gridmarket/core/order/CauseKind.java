package org.gridmarket.core.order;

/** Why an order was curtailed or, from {@link #NO_HEADROOM} on, why it expired unfilled. Stored state depends on the order. */
public enum CauseKind {
    /** A lower limit or rating. */
    LIMIT,
    OUTAGE,
    MARGIN,
    /** The binding market's own forecast. */
    BASE_LOAD,
    /** The forecast of one of its descendants. */
    BASE_LOAD_BELOW,
    MEASUREMENT,
    /** Flow without an allowance, which a recovery, an upgrade or a switched feeder has left. */
    UNRESERVED_FLOW,
    /** The fill fitted only against an opposite one, which had to go, or against base load that an outage has removed. */
    LOST_OFFSET,
    /** An earlier curtailment left the fill below its minimum power. */
    MINIMUM_POWER,
    NO_HEADROOM,
    NO_SUPPLY,
    LIMIT_PRICE,
    /** The window, the powers and the device's rating could not deliver the energy. */
    TERMS
}
