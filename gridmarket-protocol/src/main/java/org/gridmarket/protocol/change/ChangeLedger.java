package org.gridmarket.protocol.change;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.gridmarket.core.view.StoredPeriods;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.ChangeLedgerState;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeSubject;
import org.gridmarket.protocol.v1.ChangeTicket;
import org.gridmarket.protocol.v1.ChangeTime;
import org.jspecify.annotations.Nullable;

/**
 * A shard's recent operator changes. It recognizes a repeated change, and one that a later change has superseded. It is
 * deterministic and not thread-safe.
 *
 * <p>A change is sent only after its ticket was issued. One that begins after another has ended, even by a timeout,
 * therefore has the later ticket, whatever the clocks say. Start times order the rest: a change that waited for its
 * ticket while a later one executed.
 */
public final class ChangeLedger {

    /** A few large changes must not expire the tickets of those that run beside them. */
    private static final int MIN_RECORD_COUNT = 64;

    private final int maxEntryCount;
    private final Map<Long, ChangeRecord> recordsByTicketId = new HashMap<>();
    private final Deque<ChangeRecord> records = new ArrayDeque<>();
    private final Map<Key, Deque<Write>> writesByKey = new HashMap<>();
    private final ChangeTimes changeTimes = new ChangeTimes();

    /** Separate from {@link #changeTimes}, so that a row which restricts a value does not let the next one relax it. */
    private final ChangeTimes inferredTimes = new ChangeTimes();

    private @Nullable ChangeTicket evicted;
    private long lastIssuedOrder;
    private int entryCount;

    private record Key(ChangeSubject.Kind kind, String name) {}

    private record Write(ChangeTicket ticket, ChangeSubject subject) {}

    /** @param maxEntryCount how many records and subjects to keep, in total */
    public ChangeLedger(ChangeLedgerState state, int maxEntryCount) {
        this.maxEntryCount = maxEntryCount;
        evicted = state.hasEvicted() ? state.getEvicted() : null;
        lastIssuedOrder = state.getLastIssuedOrder();
        importChangeTimes(state.getChangeTimesList());
        if (state.getIncludesChangeTimes()) {
            state.getRecordsList().forEach(this::appendRecord);
        } else {
            LegacyRecords.convertRecords(state.getRecordsList()).forEach(this::addRecord);
        }
    }

    /** Returns the default instance for a record of the control shard, and for one that a move has copied. */
    public static ApplyOperationsResponse parseResponse(ChangeRecord record) {
        try {
            return ApplyOperationsResponse.parseFrom(record.getResponse());
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException(
                    "the recorded response of change " + record.getTicket().getId() + " is malformed", exception);
        }
    }

    public ChangeLedgerState captureState() {
        ChangeLedgerState.Builder state = ChangeLedgerState.newBuilder()
                .addAllRecords(records)
                .setLastIssuedOrder(lastIssuedOrder)
                .addAllChangeTimes(listChangeTimes())
                .setIncludesChangeTimes(true);
        return (evicted == null ? state : state.setEvicted(evicted)).build();
    }

    /** Returns an order above {@code floor} and above all that were issued before. */
    public long issueOrder(long floor) {
        lastIssuedOrder = Math.max(lastIssuedOrder, floor) + 1;
        return lastIssuedOrder;
    }

    public @Nullable ChangeRecord findRecord(ChangeTicket ticket) {
        return recordsByTicketId.get(ticket.getId());
    }

    /** Returns why the change with {@code ticket} must not write {@code subjects}, or null if it may. */
    public @Nullable String findConflict(ChangeTicket ticket, List<ChangeSubject> subjects) {
        // A row's time may precede every record, so eviction must not refuse it.
        if (evicted != null
                && (ticket.getFromTimetable() ? evicted.getOrder() >= ticket.getOrder() : isLater(evicted, ticket))) {
            return "the change is older than the shard's record of changes, so it cannot execute now;"
                    + " read the present value, and repeat the call if it is still needed";
        }
        for (ChangeSubject subject : subjects) {
            Deque<Write> writes = writesByKey.get(new Key(getConflictingKind(subject.getKind()), subject.getName()));
            boolean hasLaterWrite = writes != null
                    && writes.stream()
                            .anyMatch(write -> overlaps(write.subject(), subject) && isLater(write.ticket(), ticket));
            if (hasLaterWrite || !listChangedParts(ticket, List.of(subject)).isEmpty()) {
                return "the "
                        + subject.getKind().name().toLowerCase(Locale.ROOT).replace('_', ' ') + " change"
                        + (subject.getName().isEmpty() ? "" : " of '" + subject.getName() + "'")
                        + " did not execute, because a later change has superseded it";
            }
        }
        return null;
    }

    /** Returns the parts of a row's {@code subjects} that have been changed since its time, and none for another change. */
    public List<ChangeSubject> listChangedParts(ChangeTicket ticket, List<ChangeSubject> subjects) {
        return listLaterParts(changeTimes, ticket, subjects);
    }

    /** Returns the parts of a row's {@code subjects} that an earlier release may have changed since its time without a record. */
    public List<ChangeSubject> listUnrecordedParts(ChangeTicket ticket, List<ChangeSubject> subjects) {
        return listLaterParts(inferredTimes, ticket, subjects);
    }

    private static List<ChangeSubject> listLaterParts(
            ChangeTimes times, ChangeTicket ticket, List<ChangeSubject> subjects) {
        return ticket.getFromTimetable()
                ? subjects.stream()
                        .flatMap(subject -> times.listChangedParts(subject, ticket.getStartMillis()).stream())
                        .toList()
                : List.of();
    }

    /** Removes the change times of periods before {@code endMillis}, for the kinds and markets of {@code subjects}. */
    public void removeEndedPeriods(List<ChangeSubject> subjects, long endMillis) {
        for (ChangeSubject subject : subjects) {
            changeTimes.removePeriodsBefore(subject, endMillis);
            inferredTimes.removePeriodsBefore(subject, endMillis);
        }
    }

    private List<ChangeTime> listChangeTimes() {
        return Stream.concat(
                        changeTimes.listTimes().stream(),
                        inferredTimes.listTimes().stream()
                                .map(time ->
                                        time.toBuilder().setIsInferred(true).build()))
                .toList();
    }

    public List<ChangeTime> exportChangeTimes(Set<String> marketIds) {
        return listChangeTimes().stream()
                .filter(time -> marketIds.contains(time.getSubject().getName()))
                .toList();
    }

    public void importChangeTimes(List<ChangeTime> exported) {
        for (ChangeTime time : exported) {
            (time.getIsInferred() ? inferredTimes : changeTimes).addTime(time.getSubject(), time.getMinRowMillis());
        }
    }

    /** Infers the time {@code changeMillis} for the periods of {@code stored} that have no change time. */
    public void addMissingChangeTimes(StoredPeriods stored, long slotMillis, long changeMillis) {
        String marketId = stored.marketId();
        StoredPeriods unrecorded = new StoredPeriods(
                marketId,
                listUnrecordedStarts(ChangeSubject.Kind.BASE_LOAD, marketId, stored.baseLoadStartsMillis()),
                listUnrecordedStarts(ChangeSubject.Kind.SUPPLY, marketId, stored.supplyStartsMillis()),
                stored.limits(),
                stored.hasMargin());
        ChangeSubjects.listSubjects(unrecorded, slotMillis).stream()
                .flatMap(subject -> changeTimes.listMissingParts(subject).stream())
                .forEach(part -> inferredTimes.addTime(part, changeMillis + 1));
    }

    /** A record of 0.1.0 ends at the start of its last period, so a time at the start counts for the whole period. */
    private List<Long> listUnrecordedStarts(ChangeSubject.Kind kind, String marketId, List<Long> startsMillis) {
        ChangeSubject key = ChangeSubjects.createSubject(kind, marketId);
        return startsMillis.stream()
                .filter(startMillis -> !changeTimes.hasTime(key, startMillis))
                .toList();
    }

    public void addRecord(ChangeRecord record) {
        changeTimes.addRecord(record);
        appendRecord(record);
    }

    private void appendRecord(ChangeRecord record) {
        records.add(record);
        recordsByTicketId.put(record.getTicket().getId(), record);
        for (ChangeSubject subject : record.getSubjectsList()) {
            writesByKey
                    .computeIfAbsent(getKey(subject), key -> new ArrayDeque<>(1))
                    .add(new Write(record.getTicket(), subject));
        }
        entryCount += 1 + record.getSubjectsCount();
        while (entryCount > maxEntryCount && records.size() > MIN_RECORD_COUNT) {
            evictRecord(records.remove());
        }
    }

    /** Returns what the destination of a move must know about the changes of {@code marketIds}. */
    public List<ChangeRecord> exportRecords(Set<String> marketIds) {
        return records.stream()
                .map(record -> ChangeRecord.newBuilder()
                        .setTicket(record.getTicket().toBuilder().clearId().clearOrder())
                        .addAllSubjects(record.getSubjectsList().stream()
                                .filter(subject -> marketIds.contains(subject.getName()))
                                .toList())
                        .build())
                .filter(record -> record.getSubjectsCount() > 0)
                // A market that has returned to this shard brought copies of its records.
                .distinct()
                .toList();
    }

    /** Adds exported records. They supersede the tickets that this shard has issued so far, and answer no repeat. */
    public void importRecords(List<ChangeRecord> exported) {
        for (ChangeRecord record : exported) {
            addRecord(record.toBuilder()
                    .setTicket(record.getTicket().toBuilder().clearId().setOrder(issueOrder(0)))
                    .build());
        }
    }

    private void evictRecord(ChangeRecord record) {
        ChangeTicket ticket = record.getTicket();
        recordsByTicketId.remove(ticket.getId());
        for (ChangeSubject subject : record.getSubjectsList()) {
            writesByKey.computeIfPresent(getKey(subject), (key, writes) -> {
                writes.remove();
                return writes.isEmpty() ? null : writes;
            });
        }
        entryCount -= 1 + record.getSubjectsCount();
        ChangeTicket previous = Objects.requireNonNullElse(evicted, ticket);
        evicted = ChangeTicket.newBuilder()
                .setOrder(Math.max(previous.getOrder(), ticket.getOrder()))
                .setStartMillis(Math.max(previous.getStartMillis(), ticket.getStartMillis()))
                .build();
    }

    private static boolean isLater(ChangeTicket executed, ChangeTicket candidate) {
        boolean hasLaterOrder = executed.getOrder() >= candidate.getOrder();
        if (candidate.getFromTimetable()) {
            return hasLaterOrder;
        }
        if (executed.getClientId() == 0 || executed.getClientId() != candidate.getClientId()) {
            return hasLaterOrder || hasLaterStart(executed, candidate);
        }
        long leadNanos = executed.getClientStartNanos() - candidate.getClientStartNanos();
        return leadNanos == 0 ? hasLaterOrder : leadNanos > 0;
    }

    private static boolean hasLaterStart(ChangeTicket executed, ChangeTicket candidate) {
        long startMillis = executed.getStartMillis();
        if (candidate.getIssueMillis() == 0) {
            return startMillis > candidate.getStartMillis();
        }
        return startMillis <= candidate.getMaxPlausibleMillis()
                && Math.min(startMillis, candidate.getIssueMillis()) > candidate.getStartMillis();
    }

    private static boolean overlaps(ChangeSubject first, ChangeSubject second) {
        return first.getFirst() <= second.getLast() && second.getFirst() <= first.getLast();
    }

    /** Two enrolments commute, and so do two removals. */
    private static ChangeSubject.Kind getConflictingKind(ChangeSubject.Kind kind) {
        return switch (kind) {
            case ENROLMENT -> ChangeSubject.Kind.REMOVAL;
            case REMOVAL -> ChangeSubject.Kind.ENROLMENT;
            default -> kind;
        };
    }

    private static Key getKey(ChangeSubject subject) {
        return new Key(subject.getKind(), subject.getName());
    }
}
