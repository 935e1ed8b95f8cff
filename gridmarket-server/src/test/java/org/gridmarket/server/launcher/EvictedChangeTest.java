package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.protocol.change.ChangeLedger;
import org.gridmarket.protocol.change.ChangeSubjects;
import org.gridmarket.protocol.change.ChangeTickets;
import org.gridmarket.protocol.v1.ChangeLedgerState;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeSubject;
import org.gridmarket.protocol.v1.ChangeTicket;
import org.junit.jupiter.api.Test;

/** A scenario row is sent again after an operator's later change has left the shard's record. */
class EvictedChangeTest {
    private static final int MAX_ENTRY_COUNT = 200;
    private static final long ROW_MILLIS = 1000;

    private final ChangeLedger ledger = new ChangeLedger(ChangeLedgerState.getDefaultInstance(), MAX_ENTRY_COUNT);
    private final ChangeTicket rowTicket = ChangeTickets.createTicket(MAX_ENTRY_COUNT + 1, ROW_MILLIS).toBuilder()
            .setFromTimetable(true)
            .build();

    EvictedChangeTest() {
        for (int order = 1; order <= MAX_ENTRY_COUNT; order++) {
            ledger.addRecord(ChangeRecord.newBuilder()
                    .setTicket(ChangeTickets.createTicket(order, ROW_MILLIS + order))
                    .addAllSubjects(listSubjects("market-" + order))
                    .build());
        }
    }

    @Test
    void rowForAnUnchangedMarketApplies() {
        assertThat(ledger.findConflict(rowTicket, listSubjects("unchanged"))).isNull();
    }

    @Test
    void rowForAChangedMarketIsSuperseded() {
        assertThat(ledger.findConflict(rowTicket, listSubjects("market-1"))).isNotNull();
    }

    private static List<ChangeSubject> listSubjects(String marketId) {
        return List.of(ChangeSubjects.createSubject(ChangeSubject.Kind.LIMIT, marketId));
    }
}
