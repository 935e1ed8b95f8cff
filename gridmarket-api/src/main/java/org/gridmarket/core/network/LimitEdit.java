package org.gridmarket.core.network;

import java.util.List;
import java.util.function.Predicate;

/**
 * A change of a node's scheduled limits.
 *
 * @param limits at most one for each direction. One with the power {@link ScheduledLimit#NORMAL} only removes others
 * @param replacesId selects the stored limits that lose their part inside the direction and period of one of {@code limits}
 */
public record LimitEdit(List<ScheduledLimit> limits, Predicate<String> replacesId) {
    /** Returns whether the edit removes all or part of {@code stored}. */
    public boolean replaces(ScheduledLimit stored) {
        return limits.stream().anyMatch(stored::overlaps) && replacesId.test(stored.limitId());
    }
}
