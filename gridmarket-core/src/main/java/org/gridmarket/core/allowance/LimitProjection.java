package org.gridmarket.core.allowance;

import org.gridmarket.core.network.LimitEdit;
import org.gridmarket.core.network.ScheduledLimit;

/** A node's scheduled limits as they would be after a request. It shares no mutable state with the market. */
public final class LimitProjection {
    /** A node can always hold this many limits, and this many in force, so that no lack of memory prevents a derating. */
    private static final int UNCONDITIONAL_LIMIT_COUNT = 32;

    private final LimitSchedule schedule;
    private final long nowMillis;

    LimitProjection(LimitSchedule schedule, long nowMillis) {
        this.schedule = schedule;
        this.nowMillis = nowMillis;
    }

    public int getEntryCount() {
        return schedule.getEntryCount();
    }

    /** Applies {@code edit}, and returns how many entries it adds that need admission. */
    public int applyEdit(LimitEdit edit) {
        ScheduledLimit first = edit.limits().get(0);
        if (first.watts() != ScheduledLimit.NORMAL
                && !schedule.listEntries(nowMillis, entry -> entry.limitId().equals(first.limitId()))
                        .isEmpty()) {
            // The market ignores or refuses a second limit with one id.
            return 0;
        }
        int oldCount = schedule.getEntryCount();
        long oldPlannedCount = oldCount - schedule.countStartedEntries(nowMillis);
        schedule.editEntries(edit, nowMillis);
        long startedCount = schedule.countStartedEntries(nowMillis);
        // A replacement that starts now also leaves planned parts of the limits that outlast it.
        boolean addsPlannedEntry = schedule.getEntryCount() - startedCount > oldPlannedCount;
        long count = addsPlannedEntry ? schedule.getEntryCount() : startedCount;
        return count <= UNCONDITIONAL_LIMIT_COUNT ? 0 : Math.max(0, schedule.getEntryCount() - oldCount);
    }
}
