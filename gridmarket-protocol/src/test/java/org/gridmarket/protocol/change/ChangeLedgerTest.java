package org.gridmarket.protocol.change;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.protocol.change.ChangeTickets.createTicket;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.view.StoredPeriods;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.ChangeLedgerState;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeSubject;
import org.gridmarket.protocol.v1.ChangeTicket;
import org.junit.jupiter.api.Test;

class ChangeLedgerTest {
    private static final long LOAD_MILLIS = 1000;
    private static final long LOADER_ID = 7;
    private static final long OPERATOR_ID = 8;
    private static final ChangeSubject SUPPLY = ChangeSubjects.createSubject(ChangeSubject.Kind.SUPPLY, "g");
    private static final ChangeSubject FIRST_FORECAST = ChangeSubjects.createSubject(ChangeSubject.Kind.BASE_LOAD, "f");
    private static final ChangeSubject SECOND_FORECAST =
            ChangeSubjects.createSubject(ChangeSubject.Kind.BASE_LOAD, "g");

    private final ChangeLedger ledger = new ChangeLedger(ChangeLedgerState.getDefaultInstance(), 200);

    @Test
    void laterOrderSupersedesWhateverTheClocksSay() {
        execute(createTicket(2, 1000), createLimit("f", 0, 9));

        assertThat(ledger.findConflict(createTicket(1, 5000), createLimit("f", 9, 20)))
                .contains("limit change of 'f'");
        assertThat(ledger.findConflict(createTicket(3, 1000), createLimit("f", 9, 20)))
                .isNull();
    }

    @Test
    void laterStartSupersedesAChangeThatWaitedForItsTicket() {
        execute(createTicket(1, 1000), createLimit("f", 0, 9));

        assertThat(ledger.findConflict(createTicket(2, 999), createLimit("f", 0, 9)))
                .isNotNull();
    }

    @Test
    void changesOfOneClientFollowThatClientsClock() {
        ChangeTicket first = createTicket(2, 1001).toBuilder()
                .setClientId(7)
                .setClientStartNanos(10)
                .build();
        ChangeTicket second = createTicket(1, 1000).toBuilder()
                .setClientId(7)
                .setClientStartNanos(11)
                .build();
        execute(first, createLimit("f", 0, 9));
        execute(second, createLimit("g", 0, 9));

        assertThat(ledger.findConflict(second, createLimit("f", 0, 9))).isNull();
        assertThat(ledger.findConflict(first, createLimit("g", 0, 9))).isNotNull();
    }

    @Test
    void disjointAndCommutingChangesExecuteInAnyOrder() {
        List<ChangeSubject> enrolment = List.of(ChangeSubjects.createSubject(ChangeSubject.Kind.ENROLMENT, "f"));
        execute(createTicket(2, 0), createLimit("f", 0, 9));
        execute(createTicket(3, 0), enrolment);
        ChangeTicket earlier = createTicket(1, 0);

        assertThat(ledger.findConflict(earlier, createLimit("f", 10, 19))).isNull();
        assertThat(ledger.findConflict(earlier, createLimit("g", 0, 9))).isNull();
        assertThat(ledger.findConflict(earlier, enrolment)).isNull();
        assertThat(ledger.findConflict(earlier, List.of(ChangeSubjects.createSubject(ChangeSubject.Kind.REMOVAL, "f"))))
                .isNotNull();
    }

    @Test
    void evictedChangeCannotExecuteAgainAfterASnapshot() {
        ChangeTicket first = createTicket(1, 0);
        execute(first, createLimit("f", 0, 9));
        for (int order = 2; order <= 101; order++) {
            execute(createTicket(order, 0), createLimit("g", 0, 9));
        }
        ChangeLedger restored = new ChangeLedger(ledger.captureState(), 200);

        assertThat(restored.findRecord(first)).isNull();
        assertThat(restored.findConflict(first, createLimit("f", 0, 9))).contains("older than");
        assertThat(restored.findConflict(createTicket(50, 0), createLimit("f", 0, 9)))
                .isNull();
        assertThat(restored.captureState()).isEqualTo(ledger.captureState());
    }

    @Test
    void changesFollowAMovedMarket() {
        execute(createTicket(900, 1000), createLimit("f", 0, 9));
        ChangeLedger destination = new ChangeLedger(ChangeLedgerState.getDefaultInstance(), 200);
        ChangeTicket beforeMove = createTicket(destination.issueOrder(0), 1000);

        destination.importRecords(ledger.exportRecords(Set.of("f")));

        assertThat(destination.findConflict(beforeMove, createLimit("f", 0, 9))).isNotNull();
        assertThat(destination.findConflict(createTicket(destination.issueOrder(0), 999), createLimit("f", 0, 9)))
                .isNotNull();
        assertThat(destination.findConflict(createTicket(destination.issueOrder(0), 1001), createLimit("f", 0, 9)))
                .isNull();
    }

    @Test
    void evictedChangeSupersedesARowAfterASnapshotAndAMove() {
        execute(createTicket(1, 1000), createLimit("f", 10, 19));
        for (int order = 2; order <= 101; order++) {
            execute(createTicket(order, 2000), createLimit("f", 30, 39));
        }
        ChangeLedger destination = new ChangeLedger(ChangeLedgerState.getDefaultInstance(), 200);

        destination.importChangeTimes(new ChangeLedger(ledger.captureState(), 200).exportChangeTimes(Set.of("f")));

        assertThat(destination.listChangedParts(createRowTicket(1, 1000), createLimit("f", 0, 29)))
                .isEqualTo(createLimit("f", 10, 19));
        assertThat(destination.findConflict(createRowTicket(1, 1001), createLimit("f", 0, 29)))
                .isNull();
        assertThat(destination.captureState().getChangeTimesList()).hasSize(2);
    }

    @Test
    void onlyTheStateOfAnEarlierReleaseTakesChangeTimesFromItsRecords() {
        execute(createTicket(1, 1000), createLimit("f", 10, 19));
        ledger.removeEndedPeriods(createLimit("f", 0, 0), 20);
        ChangeLedgerState state = ledger.captureState();
        ChangeLedgerState earlierState =
                state.toBuilder().clearIncludesChangeTimes().build();

        assertThat(new ChangeLedger(state, 200).captureState().getChangeTimesList())
                .isEmpty();
        assertThat(new ChangeLedger(earlierState, 200).findConflict(createRowTicket(2, 0), createLimit("f", 0, 29)))
                .isNotNull();
    }

    @Test
    void missingChangeTimesLeaveRecordedTimesUnchanged() {
        execute(createTicket(1, 1000), createLimit("f", 10, 19));

        addUnrecordedLimit();

        assertThat(ledger.listChangedParts(createRowTicket(2, 1001), createLimit("f", 0, 39)))
                .isEmpty();
        assertThat(ledger.listUnrecordedParts(createRowTicket(2, 1001), createLimit("f", 0, 39)))
                .isEqualTo(createLimit("f", 20, 29));
        assertThat(ledger.listUnrecordedParts(createRowTicket(2, 5000), createLimit("f", 0, 39)))
                .isEqualTo(createLimit("f", 20, 29));
        assertThat(ledger.listUnrecordedParts(createRowTicket(2, 5001), createLimit("f", 0, 39)))
                .isEmpty();
    }

    @Test
    void inferredTimeSurvivesARowASnapshotAndAMove() {
        addUnrecordedLimit();
        execute(createRowTicket(1, 1000), createLimit("f", 10, 19));
        ChangeLedger destination = new ChangeLedger(ChangeLedgerState.getDefaultInstance(), 200);

        destination.importChangeTimes(new ChangeLedger(ledger.captureState(), 200).exportChangeTimes(Set.of("f")));

        assertThat(destination.listUnrecordedParts(createRowTicket(2, 2000), createLimit("f", 0, 39)))
                .isEqualTo(createLimit("f", 10, 29));
        assertThat(destination.listChangedParts(createRowTicket(2, 999), createLimit("f", 0, 39)))
                .isEqualTo(createLimit("f", 10, 19));
    }

    @Test
    @ExpectedFailure("without a record, a limit that an earlier row set equals an operator's change")
    void dueRowMayRaiseAnUnrecordedLimitOfAnEarlierRow() {
        addUnrecordedLimit();

        assertThat(ledger.listUnrecordedParts(createRowTicket(1, 4000), createLimit("f", 10, 29)))
                .isEmpty();
    }

    @Test
    @ExpectedFailure("0.1.0 kept a departed market's records, which hide a change that another shard has evicted")
    void staleRecordOfAReturnedMarketAllowsNoRelaxingRow() {
        // The market left after this change. It returned without the record of a change at 3000.
        execute(createTicket(1, 1000), createLimit("f", 10, 29));

        addUnrecordedLimit();

        assertThat(ledger.listUnrecordedParts(createRowTicket(2, 2000), createLimit("f", 10, 29)))
                .isNotEmpty();
    }

    @Test
    @ExpectedFailure("a limit that an operator removed without a record leaves nothing in the stored state")
    void rowDoesNotRestoreALimitWhoseRemovalHasNoRecord() {
        ledger.addMissingChangeTimes(new StoredPeriods("f", List.of(), List.of(), List.of(), false), 10, 5000);

        assertThat(ledger.listUnrecordedParts(createRowTicket(1, 2000), createLimit("f", 10, 29)))
                .isNotEmpty();
    }

    private void addUnrecordedLimit() {
        List<ScheduledLimit> limits = List.of(new ScheduledLimit(Direction.IMPORT, 10, 30, 1));
        ledger.addMissingChangeTimes(new StoredPeriods("f", List.of(), List.of(), limits, false), 10, 5000);
    }

    @Test
    void subjectsOfStoredPeriodsCoverNoGap() {
        List<Long> startsMillis =
                LongStream.range(0, 200).mapToObj(index -> 20 * index).toList();

        assertThat(ChangeSubjects.listSubjects(new StoredPeriods("g", List.of(), startsMillis, List.of(), false), 10))
                .allMatch(subject -> subject.getLast() == subject.getFirst() + 9)
                .extracting(ChangeSubject::getFirst)
                .isEqualTo(startsMillis);
    }

    @Test
    void loneSubjectThatAnEarlierReleaseLoadedSupersedesNoRow() {
        assertThat(listProtectedSubjects(createLegacyRecord(LOADER_ID, 1, 3, SUPPLY)))
                .isEmpty();
        assertThat(listProtectedSubjects(createLegacyRecord(LOADER_ID, 1, 5, FIRST_FORECAST)))
                .isEmpty();
    }

    @Test
    void baseLoadThatAnEarlierReleaseLoadedSupersedesNoRow() {
        assertThat(listProtectedSubjects(
                        createLegacyRecord(LOADER_ID, 1, 6, FIRST_FORECAST, SECOND_FORECAST),
                        createLegacyRecord(LOADER_ID, 2, 2, SUPPLY, SUPPLY),
                        createLegacyRecord(OPERATOR_ID, 3, 1, SECOND_FORECAST)))
                .containsExactly(SECOND_FORECAST);
    }

    @Test
    void loadOfAnEarlierReleaseSupersedesAnEarlierRow() {
        assertThat(listProtectedSubjects(LOAD_MILLIS - 1, createLegacyRecord(LOADER_ID, 1, 6, FIRST_FORECAST, SUPPLY)))
                .containsExactly(FIRST_FORECAST, SUPPLY);
    }

    @Test
    @ExpectedFailure("0.1.0 stored no row times, so a repeated load equals an operator's change")
    void repeatedLoadOfAnEarlierReleaseSupersedesNoEditedRow() {
        assertThat(listProtectedSubjects(createLegacyRecord(LOADER_ID, 1, 2, FIRST_FORECAST, SUPPLY)))
                .isEmpty();
    }

    @Test
    void newFeederOfAnEarlierReleaseIsNoLoad() {
        assertThat(listProtectedSubjects(
                        createLegacyRecord(OPERATOR_ID, 1, 4, FIRST_FORECAST),
                        createLegacyRecord(OPERATOR_ID, 2, 1, SUPPLY)))
                .containsExactly(FIRST_FORECAST, SUPPLY);
    }

    @Test
    void operatorChangesOfAnEarlierReleaseSupersedeRows() {
        assertThat(listProtectedSubjects(createLegacyRecord(OPERATOR_ID, 1, 1, SUPPLY)))
                .containsExactly(SUPPLY);
        assertThat(listProtectedSubjects(createLegacyRecord(OPERATOR_ID, 1, 2, FIRST_FORECAST, SUPPLY)))
                .containsExactly(FIRST_FORECAST, SUPPLY);
        assertThat(listProtectedSubjects(createLegacyRecord(OPERATOR_ID, 1, 2, FIRST_FORECAST, SECOND_FORECAST)))
                .containsExactly(FIRST_FORECAST, SECOND_FORECAST);
    }

    private static List<ChangeSubject> listProtectedSubjects(ChangeRecord... legacyRecords) {
        return listProtectedSubjects(LOAD_MILLIS, legacyRecords);
    }

    private static List<ChangeSubject> listProtectedSubjects(long rowMillis, ChangeRecord... legacyRecords) {
        ChangeLedgerState state = ChangeLedgerState.newBuilder()
                .addAllRecords(List.of(legacyRecords))
                .build();
        return new ChangeLedger(state, 200)
                .listChangedParts(createRowTicket(10, rowMillis), List.of(FIRST_FORECAST, SECOND_FORECAST, SUPPLY));
    }

    private static ChangeRecord createLegacyRecord(
            long clientId, long order, int appliedCount, ChangeSubject... subjects) {
        return ChangeRecord.newBuilder()
                .setTicket(createTicket(order, LOAD_MILLIS).toBuilder()
                        .setClientId(clientId)
                        .setClientStartNanos(order))
                .addAllSubjects(List.of(subjects))
                .setResponse(ApplyOperationsResponse.newBuilder()
                        .setAppliedCount(appliedCount)
                        .build()
                        .toByteString())
                .build();
    }

    @Test
    void returningMarketDoesNotMultiplyItsRecords() {
        execute(createTicket(1, 1000), createLimit("f", 0, 9));

        ledger.importRecords(ledger.exportRecords(Set.of("f")));

        assertThat(ledger.exportRecords(Set.of("f"))).hasSize(1);
    }

    private static ChangeTicket createRowTicket(long order, long timeMillis) {
        return createTicket(order, timeMillis).toBuilder()
                .setFromTimetable(true)
                .build();
    }

    private void execute(ChangeTicket ticket, List<ChangeSubject> subjects) {
        ledger.addRecord(ChangeRecord.newBuilder()
                .setTicket(ticket)
                .addAllSubjects(subjects)
                .build());
    }

    private static List<ChangeSubject> createLimit(String marketId, long first, long last) {
        return List.of(ChangeSubjects.createSubject(ChangeSubject.Kind.LIMIT, marketId).toBuilder()
                .setFirst(first)
                .setLast(last)
                .build());
    }
}
