package org.gridmarket.core.order;

/** The cause of a device event. The first four are decisions: each executed command yields exactly one of them. */
public enum EventType {
    ACCEPTED,
    AMENDED,
    CANCELLED,
    REFUSED,
    /** Queued energy was filled. */
    FILLED,
    /** A release that had waited for headroom was executed, or a release of no power charged the premium of withdrawn relief or paid a rebate. */
    RELEASED,
    CURTAILED,
    /** The deadline passed with energy unfilled. */
    EXPIRED
}
