package org.gridmarket.core.allowance;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.gridmarket.core.Limits;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.state.Codec;

/** A node's scheduled limits. At each instant the lowest one applies or, where there is none, the normal rating. */
final class LimitSchedule {
    private final long[] ratings;

    /** The list is replaced, never modified, so that copies of the schedule can share it. */
    private List<ScheduledLimit> entries = List.of();

    /** The resulting limits by direction that apply from each key, in epoch milliseconds, until the next key. */
    private final NavigableMap<Long, long[]> steps = new TreeMap<>();

    LimitSchedule(NetworkNode node) {
        ratings = new long[] {node.importLimitWatts(), node.exportLimitWatts()};
        steps.put(0L, ratings);
    }

    /**
     * Adds {@code limits}. Each removes the entries of its direction that have the same remaining period or, with {@code
     * replace}, the parts of all entries inside its period.
     */
    void addLimits(List<ScheduledLimit> limits, boolean replace, long nowMillis) {
        List<ScheduledLimit> updated = entries;
        for (ScheduledLimit limit : limits) {
            updated = mergeLimit(updated, limit, replace, nowMillis);
        }
        Limits.checkRange("scheduled limit count", updated.size(), 0, Limits.MAX_SCHEDULED_LIMITS);
        entries = updated;
        limits.forEach(limit -> updateSteps(limit.direction(), limit.startMillis(), limit.endMillis()));
    }

    private static List<ScheduledLimit> mergeLimit(
            List<ScheduledLimit> entries, ScheduledLimit limit, boolean replace, long nowMillis) {
        long startMillis = Math.max(limit.startMillis(), nowMillis);
        long endMillis = limit.endMillis();
        List<ScheduledLimit> merged = new ArrayList<>();
        for (ScheduledLimit entry : entries) {
            if (!entry.overlaps(limit.direction(), startMillis, endMillis)) {
                merged.add(entry);
            } else if (replace) {
                merged.add(entry.withPeriod(entry.startMillis(), startMillis));
                merged.add(entry.withPeriod(endMillis, entry.endMillis()));
            } else if (entry.endMillis() != endMillis || Math.max(entry.startMillis(), nowMillis) != startMillis) {
                merged.add(entry);
            }
        }
        if (limit.watts() != ScheduledLimit.NORMAL) {
            merged.add(limit.withPeriod(startMillis, endMillis));
        }
        merged.removeIf(entry -> entry.endMillis() <= Math.max(entry.startMillis(), nowMillis));
        return merged;
    }

    private void updateSteps(Direction direction, long startMillis, long endMillis) {
        writeSteps(direction, startMillis, endMillis, ratings[direction.getIndex()]);
        entries.stream()
                .filter(entry -> entry.overlaps(direction, startMillis, endMillis))
                .sorted(Comparator.comparingLong(ScheduledLimit::watts).reversed())
                .forEachOrdered(entry -> writeSteps(
                        direction,
                        Math.max(startMillis, entry.startMillis()),
                        Math.min(endMillis, entry.endMillis()),
                        entry.watts()));
    }

    private void writeSteps(Direction direction, long startMillis, long endMillis, long watts) {
        steps.put(endMillis, getLimits(endMillis));
        steps.put(startMillis, getLimits(startMillis));
        steps.subMap(startMillis, endMillis).replaceAll((millis, limits) -> {
            long[] updated = limits.clone();
            updated[direction.getIndex()] = watts;
            return updated;
        });
    }

    /** Returns the entries that end after {@code nowMillis}, by start, end and direction. */
    List<ScheduledLimit> listEntries(long nowMillis) {
        return entries.stream()
                .filter(entry -> entry.endMillis() > nowMillis)
                .sorted(Comparator.comparingLong(ScheduledLimit::startMillis)
                        .thenComparingLong(ScheduledLimit::endMillis)
                        .thenComparing(ScheduledLimit::direction))
                .toList();
    }

    void copyFrom(LimitSchedule other) {
        entries = other.entries;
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
        entries = codec.getVersion() == 1
                ? convertStepsToEntries()
                : codec.transferList(
                        entries,
                        new ScheduledLimit(Direction.IMPORT, 0, 0, 0),
                        entry -> new ScheduledLimit(
                                codec.transfer(entry.direction() == Direction.IMPORT)
                                        ? Direction.IMPORT
                                        : Direction.EXPORT,
                                codec.transfer(entry.startMillis()),
                                codec.transfer(entry.endMillis()),
                                codec.transfer(entry.watts())));
    }

    /** Version 1 stores only the steps. Each one that differs from the rating becomes an entry. */
    private List<ScheduledLimit> convertStepsToEntries() {
        List<ScheduledLimit> converted = new ArrayList<>();
        steps.headMap(Limits.MAX_TIME_MILLIS).forEach((startMillis, limits) -> {
            long endMillis = Objects.requireNonNullElse(steps.higherKey(startMillis), Limits.MAX_TIME_MILLIS);
            for (Direction direction : Direction.values()) {
                if (limits[direction.getIndex()] != ratings[direction.getIndex()]) {
                    converted.add(new ScheduledLimit(direction, startMillis, endMillis, limits[direction.getIndex()]));
                }
            }
        });
        return converted;
    }
}
