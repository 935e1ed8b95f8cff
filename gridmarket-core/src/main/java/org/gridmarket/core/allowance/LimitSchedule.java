package org.gridmarket.core.allowance;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.state.Codec;

/** A node's scheduled limits. At each instant the lowest one applies or, where there is none, the normal rating. */
final class LimitSchedule {
    private final long[] ratings;

    /** The list is replaced, never modified, so that copies of the schedule can share it. */
    private List<Entry> entries = List.of();

    /** The resulting limits by direction that apply from each key, in epoch milliseconds, until the next key. */
    private final NavigableMap<Long, long[]> steps = new TreeMap<>();

    /** @param requestedStartMillis the start in the operator's request, which {@code limit} has only if it was not in the past */
    private record Entry(ScheduledLimit limit, long requestedStartMillis) {
        boolean isPlanned() {
            return requestedStartMillis == limit.startMillis();
        }

        boolean hasStart(long startMillis) {
            return startMillis == requestedStartMillis || startMillis == limit.startMillis();
        }

        Entry withPeriod(long startMillis, long endMillis) {
            return new Entry(
                    limit.withPeriod(startMillis, endMillis), isPlanned() ? startMillis : requestedStartMillis);
        }
    }

    LimitSchedule(NetworkNode node) {
        ratings = new long[] {node.importLimitWatts(), node.exportLimitWatts()};
        steps.put(0L, ratings);
    }

    private LimitSchedule(LimitSchedule other) {
        ratings = other.ratings;
        entries = other.entries;
    }

    /** Takes constant time, because a projection needs no steps. */
    LimitProjection createProjection(long nowMillis) {
        return new LimitProjection(new LimitSchedule(this), nowMillis);
    }

    /**
     * Adds {@code limits}. Each supersedes at most one entry or, with {@code replace}, the parts of all entries of its
     * direction inside its period.
     */
    void addLimits(List<ScheduledLimit> limits, boolean replace, long nowMillis) {
        addEntries(limits, replace, nowMillis);
        limits.forEach(limit -> updateSteps(limit.direction(), limit.startMillis(), limit.endMillis()));
    }

    void addEntries(List<ScheduledLimit> limits, boolean replace, long nowMillis) {
        List<Entry> updated = entries;
        for (ScheduledLimit limit : limits) {
            updated = mergeLimit(updated, limit, replace, nowMillis);
        }
        Limits.checkRange("scheduled limit count", updated.size(), 0, Limits.MAX_SCHEDULED_LIMITS);
        entries = updated;
    }

    private static List<Entry> mergeLimit(List<Entry> entries, ScheduledLimit limit, boolean replace, long nowMillis) {
        long startMillis = Math.max(limit.startMillis(), nowMillis);
        long endMillis = limit.endMillis();
        List<Entry> merged = new ArrayList<>();
        for (Entry entry : entries) {
            if (replace && entry.limit().overlaps(limit.direction(), startMillis, endMillis)) {
                merged.add(entry.withPeriod(entry.limit().startMillis(), startMillis));
                merged.add(entry.withPeriod(endMillis, entry.limit().endMillis()));
            } else {
                merged.add(entry);
            }
        }
        Optional<Entry> superseded = replace ? Optional.empty() : findSuperseded(entries, limit, nowMillis);
        superseded.ifPresent(merged::remove);
        if (limit.watts() != ScheduledLimit.NORMAL) {
            // A planned limit keeps its start, by which later requests select it.
            long listedStartMillis =
                    superseded.filter(Entry::isPlanned).isPresent() ? limit.startMillis() : startMillis;
            merged.add(new Entry(limit.withPeriod(listedStartMillis, endMillis), limit.startMillis()));
        }
        merged.removeIf(
                entry -> entry.limit().endMillis() <= Math.max(entry.limit().startMillis(), nowMillis));
        return merged;
    }

    /**
     * Selects, among the entries with the direction and remaining period of {@code limit}, the one with its start or else an
     * unplanned one, and of several the highest. A removal that has a start selects only by it, so a repeat removes no other.
     */
    private static Optional<Entry> findSuperseded(List<Entry> entries, ScheduledLimit limit, long nowMillis) {
        List<Entry> candidates = entries.stream()
                .filter(entry -> entry.limit().direction() == limit.direction()
                        && entry.limit().endMillis() == limit.endMillis()
                        && Math.max(entry.limit().startMillis(), nowMillis) == Math.max(limit.startMillis(), nowMillis))
                .toList();
        boolean isRemoval = limit.watts() == ScheduledLimit.NORMAL;
        long sameStartCount = candidates.stream()
                .filter(entry -> entry.hasStart(limit.startMillis()))
                .count();
        if (isRemoval && sameStartCount > 1) {
            throw new InvalidInputException(sameStartCount
                    + " limits have this start and end; give replace, with the limit that is to remain or with normal");
        }
        boolean needsStart = isRemoval && limit.startMillis() != 0;
        Optional<Entry> superseded = candidates.stream()
                .filter(entry -> entry.hasStart(limit.startMillis()) || !(needsStart || entry.isPlanned()))
                .max(Comparator.comparing((Entry entry) -> entry.hasStart(limit.startMillis()))
                        .thenComparingLong(entry -> entry.limit().watts()));
        if (isRemoval && superseded.isEmpty() && !candidates.isEmpty()) {
            ScheduledLimit other = candidates.get(0).limit();
            throw new InvalidInputException("no limit has this start and end; to remove the limit of " + other.watts()
                    + " W, give start " + Instant.ofEpochMilli(other.startMillis()) + ", or replace");
        }
        return superseded;
    }

    private void updateSteps(Direction direction, long startMillis, long endMillis) {
        writeSteps(direction, startMillis, endMillis, ratings[direction.getIndex()]);
        entries.stream()
                .map(Entry::limit)
                .filter(entry -> entry.overlaps(direction, startMillis, endMillis))
                .sorted(Comparator.comparingLong(ScheduledLimit::watts).reversed())
                .forEachOrdered(entry -> writeSteps(
                        direction,
                        Math.max(startMillis, entry.startMillis()),
                        Math.min(endMillis, entry.endMillis()),
                        entry.watts()));
        removeRepeatedSteps(startMillis, endMillis);
    }

    /** Removes each step in {@code [startMillis, endMillis]} that equals its predecessor, so that a removed limit frees its memory. */
    private void removeRepeatedSteps(long startMillis, long endMillis) {
        long firstMillis = Objects.requireNonNullElse(steps.lowerKey(startMillis), startMillis);
        Iterator<long[]> iterator =
                steps.subMap(firstMillis, true, endMillis, true).values().iterator();
        long[] previous = iterator.next();
        while (iterator.hasNext()) {
            long[] limits = iterator.next();
            if (Arrays.equals(limits, previous)) {
                iterator.remove();
            }
            previous = limits;
        }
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
                .map(Entry::limit)
                .filter(entry -> entry.endMillis() > nowMillis)
                .sorted(Comparator.comparingLong(ScheduledLimit::startMillis)
                        .thenComparingLong(ScheduledLimit::endMillis)
                        .thenComparing(ScheduledLimit::direction))
                .toList();
    }

    int getEntryCount() {
        return entries.size();
    }

    void removeEndedEntries(long millis) {
        if (entries.stream().anyMatch(entry -> entry.limit().endMillis() <= millis)) {
            entries = entries.stream()
                    .filter(entry -> entry.limit().endMillis() > millis)
                    .toList();
        }
    }

    long countStartedEntries(long nowMillis) {
        return entries.stream()
                .filter(entry -> entry.limit().startMillis() <= nowMillis)
                .count();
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

    void transfer(Codec codec, long nowMillis) {
        codec.transferMap(steps, new long[0], codec::transfer);
        entries = codec.getVersion() == 1
                ? convertStepsToEntries().stream()
                        .map(limit -> inferEntry(limit, nowMillis))
                        .toList()
                : codec.transferList(
                        entries,
                        new Entry(new ScheduledLimit(Direction.IMPORT, 0, 0, 0), 0),
                        entry -> transferEntry(codec, entry, nowMillis));
    }

    private static Entry transferEntry(Codec codec, Entry entry, long nowMillis) {
        ScheduledLimit limit = new ScheduledLimit(
                codec.transfer(entry.limit().direction() == Direction.IMPORT) ? Direction.IMPORT : Direction.EXPORT,
                codec.transfer(entry.limit().startMillis()),
                codec.transfer(entry.limit().endMillis()),
                codec.transfer(entry.limit().watts()));
        return codec.getVersion() >= 3
                ? new Entry(limit, codec.transfer(entry.requestedStartMillis()))
                : inferEntry(limit, nowMillis);
    }

    /**
     * Versions 1 and 2 store no requested start. They replaced a past start by the market time, which is rarely a whole
     * second, and to err toward planned only keeps a restriction. Version 1 stores a running limit from 0, which is also
     * the start of a call that gives none. If such a limit has an end, it becomes a planned one from the present second.
     */
    private static Entry inferEntry(ScheduledLimit limit, long nowMillis) {
        if (limit.startMillis() == 0 && limit.endMillis() > nowMillis && limit.endMillis() < Limits.MAX_TIME_MILLIS) {
            long startMillis = nowMillis - nowMillis % 1000;
            return new Entry(limit.withPeriod(startMillis, limit.endMillis()), startMillis);
        }
        boolean isPlanned = limit.startMillis() > nowMillis || limit.startMillis() % 1000 == 0;
        return new Entry(limit, isPlanned ? limit.startMillis() : 0);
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
