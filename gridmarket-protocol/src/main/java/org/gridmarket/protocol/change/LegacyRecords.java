package org.gridmarket.protocol.change;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeSubject.Kind;

/**
 * Converts the change records of 0.1.0, in which a limit has no direction and a scenario's row has no mark. Each load ran in a
 * client of its own, so the calls of a client show whether it was one. Any other client counts as an operator's.
 */
final class LegacyRecords {
    private LegacyRecords() {}

    /** The records of one {@code Operations.applyAll} on this shard. */
    private static final class Call {
        private final Set<Kind> kinds = EnumSet.noneOf(Kind.class);
        private int subjectCount;
        private int setupOperationCount;

        /** In 0.1.0, an operation that adds or opens a market has no subject, and any other has one. */
        void addRecord(ChangeRecord record) {
            record.getSubjectsList().forEach(subject -> kinds.add(subject.getKind()));
            subjectCount += record.getSubjectsCount();
            setupOperationCount +=
                    Math.max(0, ChangeLedger.parseResponse(record).getAppliedCount() - record.getSubjectsCount());
        }

        /** A record that a move has copied has subjects only. */
        boolean isSetup() {
            return setupOperationCount > 1 || kinds.containsAll(Set.of(Kind.ENROLMENT, Kind.BASE_LOAD));
        }

        boolean hasOnly(Kind kind) {
            return kinds.equals(Set.of(kind));
        }
    }

    /** Returns {@code records} in the present format. A load's rows get the time 0, so that any file may overwrite them. */
    static List<ChangeRecord> convertRecords(List<ChangeRecord> records) {
        Set<Long> loaderIds = findLoaderIds(records);
        List<ChangeRecord> convertedRecords = new ArrayList<>();
        for (ChangeRecord record : records) {
            ChangeRecord.Builder converted = record.toBuilder();
            record.getSubjectsList().stream()
                    .filter(subject -> subject.getKind() == Kind.LIMIT)
                    .forEach(
                            subject -> converted.addSubjects(subject.toBuilder().setKind(Kind.EXPORT_LIMIT)));
            if (loaderIds.contains(record.getTicket().getClientId())) {
                converted.getTicketBuilder().setFromTimetable(true).clearStartMillis();
            }
            convertedRecords.add(converted.build());
        }
        return convertedRecords;
    }

    private static Set<Long> findLoaderIds(List<ChangeRecord> records) {
        Map<Long, NavigableMap<Long, Call>> callsByClientId = new HashMap<>();
        for (ChangeRecord record : records) {
            callsByClientId
                    .computeIfAbsent(record.getTicket().getClientId(), clientId -> new TreeMap<>())
                    .computeIfAbsent(record.getTicket().getClientStartNanos(), startNanos -> new Call())
                    .addRecord(record);
        }
        callsByClientId.remove(0L);
        callsByClientId.values().removeIf(calls -> !isFirstLoad(calls) && !isRepeatedLoad(calls));
        return callsByClientId.keySet();
    }

    /** A first load sets up markets and enrols devices. Its last call also has the supply and the limits. */
    private static boolean isFirstLoad(NavigableMap<Long, Call> calls) {
        boolean endsWithSupply = calls.lastEntry().getValue().kinds.contains(Kind.SUPPLY);
        return calls.values().stream().anyMatch(Call::isSetup)
                && calls.headMap(calls.lastKey(), !endsWithSupply).values().stream()
                        .allMatch(call -> call.isSetup() || call.hasOnly(Kind.ENROLMENT));
    }

    /** A repeated load sends base load in batches, unlike the HTTP API, and then the supply in one call. */
    private static boolean isRepeatedLoad(NavigableMap<Long, Call> calls) {
        boolean endsWithSupply = calls.lastEntry().getValue().hasOnly(Kind.SUPPLY);
        return calls.values().stream().anyMatch(call -> call.hasOnly(Kind.BASE_LOAD) && call.subjectCount > 1)
                && calls.headMap(calls.lastKey(), !endsWithSupply).values().stream()
                        .allMatch(call -> call.hasOnly(Kind.BASE_LOAD));
    }
}
