package org.gridmarket.core.allowance;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.state.Codec;

/** A node's import and export limits as a step function of time. */
final class LimitSchedule {
    /** The limits by direction that apply from each key, in epoch milliseconds, until the next key. */
    private final NavigableMap<Long, long[]> steps = new TreeMap<>();

    LimitSchedule(NetworkNode node) {
        steps.put(0L, new long[] {node.importLimitWatts(), node.exportLimitWatts()});
    }

    void set(long startMillis, long endMillis, long importLimitWatts, long exportLimitWatts) {
        steps.put(endMillis, getLimits(endMillis));
        steps.subMap(startMillis, endMillis).clear();
        steps.put(startMillis, new long[] {importLimitWatts, exportLimitWatts});
    }

    void copyFrom(LimitSchedule other) {
        steps.clear();
        steps.putAll(other.steps);
    }

    /** Returns the lowest limit in {@code [startMillis, endMillis)}. */
    long getMinimumWatts(long startMillis, long endMillis, Direction direction) {
        long minimum = getLimits(startMillis)[direction.getIndex()];
        if (steps.size() > 1) {
            for (long[] limits : steps.subMap(startMillis, endMillis).values()) {
                minimum = Math.min(minimum, limits[direction.getIndex()]);
            }
        }
        return minimum;
    }

    void discardBefore(long millis) {
        long[] current = getLimits(millis);
        steps.headMap(millis, true).clear();
        steps.put(0L, current);
    }

    private long[] getLimits(long millis) {
        return Objects.requireNonNull(steps.floorEntry(millis)).getValue();
    }

    void transfer(Codec codec) {
        codec.transferMap(steps, new long[0], codec::transfer);
    }
}
