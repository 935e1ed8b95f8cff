package org.gridmarket.core.allowance;

import java.util.List;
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

    /** Applies {@code limits}, and returns how many entries they add that need admission. */
    public int addLimits(List<ScheduledLimit> limits, boolean replace) {
        int oldCount = schedule.getEntryCount();
        schedule.addEntries(limits, replace, nowMillis);
        boolean startsNow = limits.stream().allMatch(limit -> limit.startMillis() <= nowMillis);
        long count = startsNow ? schedule.countStartedEntries(nowMillis) : schedule.getEntryCount();
        return count <= UNCONDITIONAL_LIMIT_COUNT ? 0 : Math.max(0, schedule.getEntryCount() - oldCount);
    }
}
