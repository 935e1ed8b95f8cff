package org.gridmarket.core.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.LimitSource;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.state.Codec;

/**
 * Reads the scheduled limits of format versions 1 to 3. Those do not store who set a limit, so each takes an id of its own,
 * and stays until an operator removes it or it ends.
 */
public final class LimitsWithoutIds {
    private final List<ScheduledLimit> limits = new ArrayList<>();

    private LimitsWithoutIds() {}

    /** Reads the limits that follow {@code steps}, which {@code reader} has just read: the limits by direction from each key. */
    public static List<ScheduledLimit> readLimits(Codec reader, NavigableMap<Long, long[]> steps, long[] ratings) {
        LimitsWithoutIds result = new LimitsWithoutIds();
        if (reader.getVersion() == 1) {
            for (Direction direction : Direction.values()) {
                result.convertSteps(steps, direction, ratings[direction.getIndex()]);
            }
        } else {
            result.readEntries(reader);
        }
        return List.copyOf(result.limits);
    }

    /** Version 1 stores only the steps. Each period in which a direction has one value other than its rating becomes a limit. */
    private void convertSteps(NavigableMap<Long, long[]> steps, Direction direction, long ratingWatts) {
        long startMillis = 0;
        long watts = ratingWatts;
        for (Map.Entry<Long, long[]> step :
                steps.headMap(InputBounds.MAX_TIME_MILLIS).entrySet()) {
            long stepWatts = step.getValue()[direction.getIndex()];
            if (stepWatts != watts) {
                if (watts != ratingWatts) {
                    addLimit(direction, startMillis, step.getKey(), watts);
                }
                startMillis = step.getKey();
                watts = stepWatts;
            }
        }
        if (watts != ratingWatts) {
            addLimit(direction, startMillis, InputBounds.MAX_TIME_MILLIS, watts);
        }
    }

    private void readEntries(Codec reader) {
        for (int remainingCount = reader.readOrWriteField(0); remainingCount > 0; remainingCount--) {
            Direction direction = reader.readOrWriteField(false) ? Direction.IMPORT : Direction.EXPORT;
            addLimit(direction, reader.readOrWriteField(0L), reader.readOrWriteField(0L), reader.readOrWriteField(0L));
            if (reader.getVersion() == 3) {
                // The requested start, by which a later call selected the limit that it superseded.
                reader.readOrWriteField(0L);
            }
        }
    }

    private void addLimit(Direction direction, long startMillis, long endMillis, long watts) {
        String limitId = LimitSource.UPGRADE.getIdPrefix() + (limits.size() + 1);
        limits.add(new ScheduledLimit(limitId, direction, startMillis, endMillis, watts));
    }
}
