package org.gridmarket.core.allowance;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.migration.LimitsWithoutIds;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.LimitEdit;
import org.gridmarket.core.network.LimitSource;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.state.Codec;

/** A node's scheduled limits. At each instant the lowest one applies or, where there is none, the normal rating. */
public final class LimitSchedule {
    /** By direction. The array is replaced, never modified. */
    private long[] ratings;

    /** By direction, the rating that an operator has set, which no row of a scenario may exceed. */
    private long[] maxRowWatts = {InputBounds.MAX_NODE_WATTS, InputBounds.MAX_NODE_WATTS};

    /** The list is replaced, never modified, so that copies of the schedule can share it. */
    private List<ScheduledLimit> entries = List.of();

    /** The resulting limits by direction that apply from each key, in epoch milliseconds, until the next key. */
    private final NavigableMap<Long, long[]> steps = new TreeMap<>();

    LimitSchedule(NetworkNode node) {
        ratings = new long[] {node.importLimitWatts(), node.exportLimitWatts()};
        steps.put(0L, ratings);
    }

    private LimitSchedule(LimitSchedule other) {
        ratings = other.ratings;
        maxRowWatts = other.maxRowWatts;
        entries = other.entries;
    }

    /** Takes constant time, because a projection needs no steps. */
    LimitProjection createProjection(long nowMillis) {
        return new LimitProjection(new LimitSchedule(this), nowMillis);
    }

    void applyEdit(LimitEdit edit, long nowMillis) {
        for (ScheduledLimit changed : editEntries(edit, nowMillis)) {
            updateSteps(changed.direction(), changed.startMillis(), changed.endMillis());
        }
    }

    /** A lower rating also lowers the limits above it, which would otherwise override it. */
    void setRating(Direction direction, long watts) {
        int index = direction.getIndex();
        if (watts < ratings[index] || watts == 0) {
            entries = entries.stream()
                    .map(entry -> entry.direction() == direction ? capLimit(entry, watts) : entry)
                    .toList();
        }
        ratings = ratings.clone();
        ratings[index] = watts;
        maxRowWatts = maxRowWatts.clone();
        maxRowWatts[index] = watts;
        updateSteps(direction, 0, InputBounds.MAX_TIME_MILLIS);
    }

    private static ScheduledLimit capLimit(ScheduledLimit limit, long maxWatts) {
        return new ScheduledLimit(
                limit.limitId(),
                limit.direction(),
                limit.startMillis(),
                limit.endMillis(),
                Math.min(limit.watts(), maxWatts));
    }

    /** Leaves the steps as they are, and returns for each changed direction a period that covers its changes. */
    List<ScheduledLimit> editEntries(LimitEdit edit, long nowMillis) {
        List<ScheduledLimit> updated = entries;
        List<ScheduledLimit> changedPeriods = new ArrayList<>();
        for (ScheduledLimit requested : edit.limits()) {
            ScheduledLimit limit =
                    requested.withPeriod(Math.max(requested.startMillis(), nowMillis), requested.endMillis());
            List<ScheduledLimit> merged = new ArrayList<>(updated.size() + 1);
            LongSummaryStatistics changedMillis = new LongSummaryStatistics();
            for (ScheduledLimit entry : updated) {
                if (entry.overlaps(limit) && edit.replacesId().test(entry.limitId())) {
                    merged.add(entry.withPeriod(entry.startMillis(), limit.startMillis()));
                    merged.add(entry.withPeriod(limit.endMillis(), entry.endMillis()));
                    changedMillis.accept(Math.max(entry.startMillis(), limit.startMillis()));
                    changedMillis.accept(Math.min(entry.endMillis(), limit.endMillis()));
                } else {
                    merged.add(entry);
                }
            }
            if (limit.watts() != ScheduledLimit.NORMAL && limit.endMillis() > nowMillis) {
                boolean isRow = LimitSource.ofLimitId(limit.limitId()) == LimitSource.SCENARIO;
                merged.add(isRow ? capLimit(limit, maxRowWatts[limit.direction().getIndex()]) : limit);
                changedMillis.accept(limit.startMillis());
                changedMillis.accept(limit.endMillis());
            }
            merged.removeIf(entry -> entry.endMillis() <= Math.max(entry.startMillis(), nowMillis));
            updated = merged;
            if (changedMillis.getCount() > 0) {
                changedPeriods.add(limit.withPeriod(changedMillis.getMin(), changedMillis.getMax()));
            }
        }
        InputBounds.checkRange("scheduled limit count", updated.size(), 0, InputBounds.MAX_SCHEDULED_LIMITS);
        entries = updated;
        return changedPeriods;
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

    /** Returns the entries that end after {@code nowMillis} and match {@code filter}, by start, end and direction. */
    public List<ScheduledLimit> listEntries(long nowMillis, Predicate<ScheduledLimit> filter) {
        return entries.stream()
                .filter(entry -> entry.endMillis() > nowMillis && filter.test(entry))
                .sorted(Comparator.comparingLong(ScheduledLimit::startMillis)
                        .thenComparingLong(ScheduledLimit::endMillis)
                        .thenComparing(ScheduledLimit::direction))
                .toList();
    }

    int getEntryCount() {
        return entries.size();
    }

    void removeEndedEntries(long millis) {
        if (entries.stream().anyMatch(entry -> entry.endMillis() <= millis)) {
            entries =
                    entries.stream().filter(entry -> entry.endMillis() > millis).toList();
        }
    }

    long countStartedEntries(long nowMillis) {
        return entries.stream()
                .filter(entry -> entry.startMillis() <= nowMillis)
                .count();
    }

    /** Returns the lowest limit in {@code [startMillis, endMillis)}. */
    public long getMinimumWatts(long startMillis, long endMillis, Direction direction) {
        long minimum = getLimits(startMillis)[direction.getIndex()];
        if (steps.size() > 1) {
            for (long[] limits : steps.subMap(startMillis, endMillis).values()) {
                minimum = Math.min(minimum, limits[direction.getIndex()]);
            }
        }
        return minimum;
    }

    /** Returns the first time after {@code millis} at which a limit changes, or {@link Long#MAX_VALUE}. */
    long findNextStepMillis(long millis) {
        return Objects.requireNonNullElse(steps.higherKey(millis), Long.MAX_VALUE);
    }

    /** Returns whether both limits are 0 at some instant of {@code [startMillis, endMillis)}. */
    boolean hasOutage(long startMillis, long endMillis) {
        return isOutage(getLimits(startMillis))
                || (steps.size() > 1
                        && steps.subMap(startMillis, endMillis).values().stream()
                                .anyMatch(LimitSchedule::isOutage));
    }

    private static boolean isOutage(long[] limits) {
        return limits[0] == 0 && limits[1] == 0;
    }

    void discardBefore(long millis) {
        long[] current = getLimits(millis);
        steps.headMap(millis, true).clear();
        steps.put(0L, current);
    }

    private long[] getLimits(long millis) {
        return Objects.requireNonNull(steps.floorEntry(millis)).getValue();
    }

    void readOrWriteFields(Codec codec) {
        codec.readOrWriteMap(steps, new long[0], codec::readOrWriteField);
        if (codec.hasFieldsOf(4)) {
            maxRowWatts = codec.readOrWriteField(maxRowWatts);
        }
        entries = !codec.hasFieldsOf(4)
                ? LimitsWithoutIds.readLimits(codec, steps, ratings)
                : codec.readOrWriteList(
                        entries,
                        new ScheduledLimit("", Direction.IMPORT, 0, 0, 0),
                        entry -> new ScheduledLimit(
                                codec.readOrWriteField(entry.limitId()),
                                codec.readOrWriteField(entry.direction() == Direction.IMPORT)
                                        ? Direction.IMPORT
                                        : Direction.EXPORT,
                                codec.readOrWriteField(entry.startMillis()),
                                codec.readOrWriteField(entry.endMillis()),
                                codec.readOrWriteField(entry.watts())));
    }
}
