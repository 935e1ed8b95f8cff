package org.gridmarket.replication.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.replication.proto.GroupMembership;
import org.gridmarket.replication.proto.ProbeReport;
import org.gridmarket.replication.storage.LogEnd;
import org.gridmarket.replication.storage.LogPosition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerLogStatesTest {
    @Test
    void memberNeedsEveryOtherMember() {
        PeerLogStates reports = new PeerLogStates("a", ProbeReport.getDefaultInstance());
        reports.addReport("b", createReport(9, 2, 40, "a", "b", "c"));
        assertThat(reports.isSufficient()).isFalse();

        reports.addReport("c", createReport(3, 3, 30, "a", "b", "c"));

        assertThat(reports.isSufficient()).isTrue();
        assertThat(reports.computeTarget()).isEqualTo(new RejoinTarget(9, new LogPosition(3, 30)));
    }

    @Test
    void followsNewestMembershipAndIgnoresRetiredReplica() {
        PeerLogStates reports = new PeerLogStates("a", createReport(1, 1, 1, "a", "b", "c"));
        reports.addReport("c", createReport(99, 2, 10, "a", "b", "c"));
        reports.addReport("b", createReport(3, 3, 20, "a", "b", "d"));
        assertThat(reports.isSufficient()).isFalse();
        assertThat(reports.listMissingMembers()).containsExactly("d");

        reports.addReport("d", createReport(4, 3, 25, "a", "b", "d"));

        assertThat(reports.isSufficient()).isTrue();
        assertThat(reports.computeTarget()).isEqualTo(new RejoinTarget(4, new LogPosition(3, 25)));
    }

    @Test
    void spareNeedsMajorityThatHasRejoined() {
        PeerLogStates reports = new PeerLogStates("spare", ProbeReport.getDefaultInstance());
        ProbeReport probing = createReport(2, 2, 5, "a", "b", "c");
        ProbeReport rejoined = probing.toBuilder().setRejoined(true).build();
        reports.addReport("a", rejoined);
        reports.addReport("b", probing);
        assertThat(reports.isSufficient()).isFalse();

        reports.addReport("b", rejoined);

        assertThat(reports.isSufficient()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"4096, 990, false", "4096, 10, false", "4096, 0, true", "1000000, 990, false", "1000000, 10, true"})
    void hiddenEndOfALogWaitsOnlyIfAPeerMayHaveLostEntriesToo(long hiddenBytes, long lastIndexOfC, boolean expected) {
        PeerLogStates reports = new PeerLogStates("a", ProbeReport.getDefaultInstance());
        reports.addReport("b", createReport(2, 2, 1000, "a", "b", "c"));
        reports.addReport("c", createReport(2, 2, lastIndexOfC, "a", "b", "c"));

        assertThat(reports.suggestsLostEntries(new LogEnd(new LogPosition(2, 900), hiddenBytes)))
                .isEqualTo(expected);
    }

    private static ProbeReport createReport(long term, long lastLogTerm, long lastLogIndex, String... members) {
        return ProbeReport.newBuilder()
                .setTerm(term)
                .setLastLogTerm(lastLogTerm)
                .setLastLogIndex(lastLogIndex)
                .setMembership(GroupMembership.newBuilder().addAllMembers(List.of(members)))
                .build();
    }
}
