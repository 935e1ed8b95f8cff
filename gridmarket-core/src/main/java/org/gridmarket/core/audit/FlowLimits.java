package org.gridmarket.core.audit;

/** The flexible flow that one node may carry, as a {@link FlowAudit} compares it with the schedule. */
public interface FlowLimits {
    /** The permitted range of net flexible import. It excludes zero where base load alone exceeds a limit. */
    record Bounds(long minimumWatts, long maximumWatts) {}

    Bounds computeBounds(long instantMillis);

    /** Returns whether no fill may exist below the node, not even two that offset each other. */
    default boolean hasOutage(long instantMillis) {
        return false;
    }
}
