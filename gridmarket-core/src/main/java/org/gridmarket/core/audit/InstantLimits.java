package org.gridmarket.core.audit;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.market.Operation.SetLimit;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.ScheduledLimit;

/** The scheduled limits that cover one instant in one direction. It shares no logic with the market's schedule. */
final class InstantLimits {
    private final long instantMillis;
    private final Direction direction;
    private final List<ScheduledLimit> limits = new ArrayList<>();

    InstantLimits(long instantMillis, Direction direction) {
        this.instantMillis = instantMillis;
        this.direction = direction;
    }

    /** Applies {@code change}, which executed no later than {@code changeMillis}. */
    void applyChange(SetLimit change, long changeMillis) {
        long watts = change.getWatts(direction);
        if (watts == ScheduledLimit.UNCHANGED) {
            return;
        }
        if (change.startMillis() <= instantMillis && instantMillis < change.endMillis()) {
            limits.removeIf(limit -> change.replace()
                    || (limit.endMillis() == change.endMillis()
                            && Math.max(limit.startMillis(), changeMillis)
                                    == Math.max(change.startMillis(), changeMillis)));
            if (watts != ScheduledLimit.NORMAL) {
                limits.add(new ScheduledLimit(direction, change.startMillis(), change.endMillis(), watts));
            }
        } else if (change.replace()) {
            limits.replaceAll(limit -> change.endMillis() <= instantMillis
                    ? limit.withPeriod(Math.max(limit.startMillis(), change.endMillis()), limit.endMillis())
                    : limit.withPeriod(limit.startMillis(), Math.min(limit.endMillis(), change.startMillis())));
        }
    }

    long computeWatts(long ratingWatts) {
        return limits.stream().mapToLong(ScheduledLimit::watts).min().orElse(ratingWatts);
    }
}
