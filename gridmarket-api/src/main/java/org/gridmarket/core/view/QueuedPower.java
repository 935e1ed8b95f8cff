package org.gridmarket.core.view;

import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.network.Direction;

/**
 * The power, by slot start, that queued orders would take if they had headroom. An order counts in every open slot of its
 * window whose price without rent it accepts, so the slots do not add up.
 */
public record QueuedPower(Map<Long, Long> importWatts, Map<Long, Long> exportWatts) {
    public static QueuedPower createEmpty() {
        return new QueuedPower(new TreeMap<>(), new TreeMap<>());
    }

    public static QueuedPower sum(Iterable<QueuedPower> parts) {
        QueuedPower total = createEmpty();
        for (QueuedPower part : parts) {
            for (Direction direction : Direction.BOTH) {
                part.getSeries(direction)
                        .forEach((startMillis, watts) -> total.addWatts(direction, startMillis, watts));
            }
        }
        return total;
    }

    public long getWatts(Direction direction, long slotStartMillis) {
        return getSeries(direction).getOrDefault(slotStartMillis, 0L);
    }

    public void addWatts(Direction direction, long slotStartMillis, long watts) {
        if (watts > 0) {
            getSeries(direction).merge(slotStartMillis, watts, Long::sum);
        }
    }

    private Map<Long, Long> getSeries(Direction direction) {
        return direction == Direction.IMPORT ? importWatts : exportWatts;
    }
}
