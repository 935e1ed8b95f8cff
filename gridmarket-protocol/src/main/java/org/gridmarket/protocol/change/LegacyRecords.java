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
 * Converts the change records of 0.1.0, in which a limit has no direction and a scenario's row has no mark. Only a first load
 * is recognizable, by the markets that its client opened. Any other record counts as an operator's change.
 */
final class LegacyRecords {
    /** AddMarket, SetBaseLoad, OpenMarket and AddChild. */
    private static final int ADD_FEEDER_OPERATION_COUNT = 4;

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

        /** A node adds a feeder through the client of its HTTP API, so that call must not count. */
        boolean isSetup() {
            boolean mayAddFeeder = setupOperationCount + subjectCount <= ADD_FEEDER_OPERATION_COUNT
                    && (kinds.isEmpty() || hasOnly(Kind.BASE_LOAD));
            return setupOperationCount > 1 && !mayAddFeeder;
        }

        boolean hasOnly(Kind kind) {
            return kinds.equals(Set.of(kind));
        }
    }

    /** Returns {@code records} in the present format. A load's rows take its start, the latest time that they can have had. */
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
                converted.getTicketBuilder().setFromTimetable(true);
            }
            convertedRecords.add(converted.build());
        }
        return convertedRecords;
    }

    private static Set<Long> findLoaderIds(List<ChangeRecord> records) {
        Map<Long, NavigableMap<Long, Call>> callsByClientId = new HashMap<>();
        for (ChangeRecord record : records) {
            // A record that a move has copied has no id, and only some of its call.
            if (record.getTicket().getId() != 0) {
                callsByClientId
                        .computeIfAbsent(record.getTicket().getClientId(), clientId -> new TreeMap<>())
                        .computeIfAbsent(record.getTicket().getClientStartNanos(), startNanos -> new Call())
                        .addRecord(record);
            }
        }
        callsByClientId.remove(0L);
        callsByClientId.values().removeIf(calls -> !isFirstLoad(calls));
        return callsByClientId.keySet();
    }

    /** A first load sets up markets and enrols devices. Its last call also has the supply and the limits. */
    private static boolean isFirstLoad(NavigableMap<Long, Call> calls) {
        Call last = calls.lastEntry().getValue();
        boolean endsWithSupply = last.kinds.contains(Kind.SUPPLY) && last.subjectCount > 1;
        return calls.values().stream().anyMatch(Call::isSetup)
                && calls.headMap(calls.lastKey(), !endsWithSupply).values().stream()
                        .allMatch(call -> call.isSetup() || call.hasOnly(Kind.ENROLMENT));
    }
}
