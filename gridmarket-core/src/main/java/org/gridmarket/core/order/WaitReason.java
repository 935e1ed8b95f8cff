package org.gridmarket.core.order;

/** Why a queued order takes no more power in the running slot. Stored state depends on the order of the constants. */
public enum WaitReason {
    /** No reason has been recorded since the slot began, or the order's window starts in a later slot. */
    UNRECORDED,
    /** The slot has room, but the order's terms, its device's rating or its wait for a cheaper slot keep it out. */
    TERMS,
    NO_HEADROOM,
    NO_SUPPLY,
    LIMIT_PRICE
}
