package org.gridmarket.core.network;

import org.gridmarket.core.Limits;

/** A limit in one direction for {@code [startMillis, endMillis)}. An open-ended one ends at {@link Limits#MAX_TIME_MILLIS}. */
public record ScheduledLimit(Direction direction, long startMillis, long endMillis, long watts) {
    /** In a request, the power that leaves a direction as it is. */
    public static final long UNCHANGED = Long.MIN_VALUE;

    /** In a request, the power that removes a limit, so that the normal rating applies. */
    public static final long NORMAL = Long.MIN_VALUE + 1;

    public boolean overlaps(Direction otherDirection, long fromMillis, long toMillis) {
        return direction == otherDirection && Math.max(startMillis, fromMillis) < Math.min(endMillis, toMillis);
    }

    public ScheduledLimit withPeriod(long newStartMillis, long newEndMillis) {
        return new ScheduledLimit(direction, newStartMillis, newEndMillis, watts);
    }
}
