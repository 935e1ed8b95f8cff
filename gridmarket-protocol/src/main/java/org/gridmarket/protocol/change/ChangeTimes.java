package org.gridmarket.protocol.change;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeSubject;
import org.gridmarket.protocol.v1.ChangeSubject.Kind;
import org.gridmarket.protocol.v1.ChangeTicket;
import org.gridmarket.protocol.v1.ChangeTime;

/**
 * When each value that a scenario's row can set was last changed. Its size follows the number of values, not of changes, so
 * it needs no eviction.
 */
final class ChangeTimes {
    private static final Set<Kind> ROW_KINDS =
            Set.of(Kind.LIMIT, Kind.EXPORT_LIMIT, Kind.MARGIN, Kind.BASE_LOAD, Kind.SUPPLY);

    /** For each kind and market, maps a period to the earliest time of a row that may overwrite it. */
    private final Map<ChangeSubject, RangeMap<Long, Long>> minRowMillisByKey =
            new TreeMap<>(Comparator.comparing(ChangeSubject::getName).thenComparing(ChangeSubject::getKind));

    void addRecord(ChangeRecord record) {
        ChangeTicket ticket = record.getTicket();
        // A row does not supersede one of the same time, so that an edited file applies.
        long minRowMillis = ticket.getStartMillis() + (ticket.getFromTimetable() ? 0 : 1);
        record.getSubjectsList().stream()
                .filter(subject -> ROW_KINDS.contains(subject.getKind()))
                .forEach(subject -> addTime(subject, minRowMillis));
    }

    /** Returns the parts of {@code subject} that have no time. */
    List<ChangeSubject> listMissingParts(ChangeSubject subject) {
        RangeMap<Long, Long> missing = TreeRangeMap.create();
        missing.put(toRange(subject), 0L);
        listChangedParts(subject, Long.MIN_VALUE).forEach(part -> missing.remove(toRange(part)));
        return encodeTimes(subject, missing).stream()
                .map(ChangeTime::getSubject)
                .toList();
    }

    /** Returns whether the kind and market of {@code subject} have a change time at {@code millis}. */
    boolean hasTime(ChangeSubject subject, long millis) {
        RangeMap<Long, Long> periods = minRowMillisByKey.get(subject);
        return periods != null && periods.get(millis) != null;
    }

    List<ChangeTime> listTimes() {
        List<ChangeTime> times = new ArrayList<>();
        minRowMillisByKey.forEach((key, periods) -> times.addAll(encodeTimes(key, periods)));
        return times;
    }

    /** Returns the parts of {@code subject} that a row with the time {@code rowMillis} must not overwrite. */
    List<ChangeSubject> listChangedParts(ChangeSubject subject, long rowMillis) {
        RangeMap<Long, Long> periods = minRowMillisByKey.get(subject);
        return periods == null
                ? List.of()
                : encodeTimes(subject, periods.subRangeMap(toRange(subject))).stream()
                        .filter(time -> time.getMinRowMillis() > rowMillis)
                        .map(ChangeTime::getSubject)
                        .toList();
    }

    /** Removes the periods before {@code endMillis} for the kind and market of {@code subject}. A margin has no period. */
    void removePeriodsBefore(ChangeSubject subject, long endMillis) {
        RangeMap<Long, Long> periods = minRowMillisByKey.get(subject);
        if (periods != null && subject.getKind() != Kind.MARGIN) {
            periods.remove(Range.lessThan(endMillis));
        }
    }

    void addTime(ChangeSubject subject, long minRowMillis) {
        RangeMap<Long, Long> periods = minRowMillisByKey.computeIfAbsent(subject, key -> TreeRangeMap.create());
        List<ChangeTime> previousTimes = encodeTimes(subject, periods.subRangeMap(toRange(subject)));
        periods.putCoalescing(toRange(subject), minRowMillis);
        previousTimes.stream()
                .filter(time -> time.getMinRowMillis() > minRowMillis)
                .forEach(time -> periods.putCoalescing(toRange(time.getSubject()), time.getMinRowMillis()));
    }

    private static List<ChangeTime> encodeTimes(ChangeSubject key, RangeMap<Long, Long> periods) {
        return periods.asMapOfRanges().entrySet().stream()
                .map(period -> ChangeTime.newBuilder()
                        .setSubject(key.toBuilder()
                                .setFirst(period.getKey().lowerEndpoint())
                                .setLast(period.getKey().upperEndpoint() - 1))
                        .setMinRowMillis(period.getValue())
                        .build())
                .toList();
    }

    private static Range<Long> toRange(ChangeSubject subject) {
        return Range.closedOpen(subject.getFirst(), subject.getLast() + 1);
    }
}
