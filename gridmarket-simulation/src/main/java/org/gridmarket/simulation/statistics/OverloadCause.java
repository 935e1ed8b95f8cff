package org.gridmarket.simulation.statistics;

/** Why a flow exceeded a limit. Where several causes apply to one node, the last in this order is reported. */
public enum OverloadCause {
    NONE,
    /** Base load fits the normal rating, but not a limit that an event lowered. */
    DERATING,
    /** Base load exceeds the normal rating. */
    BASE_LOAD,
    /** Flexible load caused the excess or added to it. */
    FLEXIBLE_LOAD
}
