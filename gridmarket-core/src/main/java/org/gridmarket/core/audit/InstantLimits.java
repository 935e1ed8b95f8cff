package org.gridmarket.core.audit;

import java.util.HashMap;
import java.util.Map;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.FileRow;
import org.gridmarket.core.network.LimitSource;
import org.gridmarket.core.network.ScheduledLimit;

/** The scheduled limits that cover one instant in one direction. It shares no logic with the market's schedule. */
final class InstantLimits {
    /** The history of an earlier release has no ids, so its latest change stands for all its limits. */
    private static final String ID_BEFORE_UPGRADE = FileRow.NONE.formatLimitId();

    private final long instantMillis;
    private final Direction direction;
    private final Map<String, Long> wattsByLimitId = new HashMap<>();
    private long ratingWatts;
    private long maxRowWatts = Long.MAX_VALUE;

    InstantLimits(long instantMillis, Direction direction, long ratingWatts) {
        this.instantMillis = instantMillis;
        this.direction = direction;
        this.ratingWatts = ratingWatts;
    }

    /** Receives a change of the limits or of the rating. */
    void applyChange(Operation change) {
        if (change instanceof Operation.LimitChange limit) {
            applyLimit(limit);
            return;
        }
        long watts = ((Operation.SetRating) change).getWatts(direction);
        if (watts != ScheduledLimit.UNCHANGED) {
            if (watts < ratingWatts || watts == 0) {
                wattsByLimitId.replaceAll((id, limitWatts) -> Math.min(limitWatts, watts));
            }
            ratingWatts = watts;
            maxRowWatts = watts;
        }
    }

    private void applyLimit(Operation.LimitChange change) {
        if (!(change instanceof Operation.NewLimit limit)) {
            wattsByLimitId.remove(change.limitId());
            if (LimitSource.ofLimitId(change.limitId()) == LimitSource.UPGRADE) {
                // The history does not tell which of those limits the id names, so the looser reading applies.
                wattsByLimitId.computeIfPresent(ID_BEFORE_UPGRADE, (id, watts) -> watts > ratingWatts ? watts : null);
            }
            return;
        }
        long watts = limit.getWatts(direction);
        if (watts == ScheduledLimit.UNCHANGED
                || instantMillis < limit.startMillis()
                || instantMillis >= limit.endMillis()) {
            return;
        }
        if (limit instanceof Operation.SetLimit row) {
            String filePrefix = row.row().formatFilePrefix();
            wattsByLimitId.keySet().removeIf(id -> id.startsWith(filePrefix));
        } else if (((Operation.AddLimit) limit).replace()) {
            wattsByLimitId.clear();
        }
        if (watts != ScheduledLimit.NORMAL) {
            wattsByLimitId.put(
                    limit.limitId(), limit instanceof Operation.SetLimit ? Math.min(watts, maxRowWatts) : watts);
        }
    }

    long computeWatts() {
        return wattsByLimitId.values().stream().min(Long::compare).orElse(ratingWatts);
    }
}
