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
    private final List<Entry> entries = new ArrayList<>();

    /** @param isUnplanned whether the requested start may have been in the past when the change executed */
    private record Entry(ScheduledLimit limit, boolean isUnplanned) {
        Entry withPeriod(long startMillis, long endMillis) {
            return new Entry(limit.withPeriod(startMillis, endMillis), isUnplanned);
        }
    }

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
            if (change.replace()) {
                entries.clear();
            } else {
                removeSuperseded(change, changeMillis);
            }
            if (watts != ScheduledLimit.NORMAL) {
                entries.add(new Entry(
                        new ScheduledLimit(direction, change.startMillis(), change.endMillis(), watts),
                        change.startMillis() < changeMillis));
            }
        } else if (change.replace()) {
            entries.replaceAll(entry -> {
                ScheduledLimit limit = entry.limit();
                return change.endMillis() <= instantMillis
                        ? entry.withPeriod(Math.max(limit.startMillis(), change.endMillis()), limit.endMillis())
                        : entry.withPeriod(limit.startMillis(), Math.min(limit.endMillis(), change.startMillis()));
            });
        }
    }

    /** Removes the limits with the period of {@code change} or, if there is none, the unplanned ones with its remaining period. */
    private void removeSuperseded(SetLimit change, long changeMillis) {
        List<Entry> candidates = entries.stream()
                .filter(entry -> entry.limit().endMillis() == change.endMillis()
                        && Math.max(entry.limit().startMillis(), changeMillis)
                                == Math.max(change.startMillis(), changeMillis))
                .toList();
        List<Entry> withSameStart = candidates.stream()
                .filter(entry -> entry.limit().startMillis() == change.startMillis())
                .toList();
        entries.removeAll(
                withSameStart.isEmpty()
                        ? candidates.stream().filter(Entry::isUnplanned).toList()
                        : withSameStart);
    }

    long computeWatts(long ratingWatts) {
        return entries.stream().mapToLong(entry -> entry.limit().watts()).min().orElse(ratingWatts);
    }
}
