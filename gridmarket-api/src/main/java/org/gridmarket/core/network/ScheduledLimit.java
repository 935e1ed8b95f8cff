package org.gridmarket.core.network;

import org.gridmarket.core.InputBounds;

/**
 * A limit in one direction for {@code [startMillis, endMillis)}. An open-ended one ends at {@link InputBounds#MAX_TIME_MILLIS}.
 *
 * @param limitId shared by both directions of a request, and by the parts that a replacement leaves
 */
public record ScheduledLimit(String limitId, Direction direction, long startMillis, long endMillis, long watts) {
    /** In a request, the power that leaves a direction as it is. */
    public static final long UNCHANGED = Long.MIN_VALUE;

    /** In a replacement, the power that adds no limit in place of the replaced ones. */
    public static final long NORMAL = Long.MIN_VALUE + 1;

    public LimitSource getSource() {
        return LimitSource.ofLimitId(limitId);
    }

    public boolean overlaps(ScheduledLimit other) {
        return overlaps(other.direction, other.startMillis, other.endMillis);
    }

    public boolean overlaps(Direction otherDirection, long fromMillis, long toMillis) {
        return direction == otherDirection && Math.max(startMillis, fromMillis) < Math.min(endMillis, toMillis);
    }

    public ScheduledLimit withPeriod(long newStartMillis, long newEndMillis) {
        return new ScheduledLimit(limitId, direction, newStartMillis, newEndMillis, watts);
    }
}
