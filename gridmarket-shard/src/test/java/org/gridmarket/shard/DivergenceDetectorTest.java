package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.DivergenceDetector.Action.NONE;
import static org.gridmarket.shard.DivergenceDetector.Action.RECOVER;
import static org.gridmarket.shard.DivergenceDetector.Action.REPLAY;

import java.util.List;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.gridmarket.shard.DivergenceDetector.Action;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The detector is that of node b. */
class DivergenceDetectorTest {
    private static final int MARKET_COUNT = 3;
    private static final int CYCLE_LENGTH = DivergenceDetector.computeHashCycleLength(MARKET_COUNT);

    private final DivergenceDetector detector = new DivergenceDetector(1, "b");
    private boolean isLeader;
    private long nowNanos;

    @BeforeEach
    void loadOwnState() {
        restoreState(createReport("b", 100));
    }

    @Test
    void oneDifferingPeerDoesNotOutvoteTheReplica() {
        assertThat(receiveHash("a", 100)).isEqualTo(NONE);
        assertThat(receiveHash("c", 200)).isEqualTo(NONE);
        assertThat(receiveHash("retired", 200)).isEqualTo(NONE);
        assertThat(detector.isDisputed()).isFalse();
    }

    @Test
    void onlyPeersThatAgreeOutvoteTheReplica() {
        receiveHash("a", 200);
        assertThat(receiveHash("c", 300)).isEqualTo(NONE);
        assertThat(receiveHash("c", 200)).isEqualTo(RECOVER);
    }

    @Test
    void anOutvotedReplicaRecoversOnlyWhileBothPeersRun() {
        receiveHash("a", 200);
        nowNanos += DivergenceDetector.REPLAY_DELAY_NANOS;

        assertThat(receiveHash("c", 200)).isEqualTo(REPLAY);
    }

    /** Node a leads, c is down, and the state of b is correct. A disputed replica answers nothing. */
    @Test
    @ExpectedFailure("without a third vote, neither state is trusted until a replay has ended")
    void oneReplicaServesWhileTheOtherReplays() {
        DivergenceDetector leader = new DivergenceDetector(1, "a");
        leader.recordLoadedState(createReport("a", 200).build(), MARKET_COUNT);
        Action action = NONE;
        for (int count = 0; count < 3 && action != REPLAY; count++) {
            leader.compare("b", detector.createReport(), List.of("a", "b", "c"), true, nowNanos);
            action = receiveReport("a", leader.createReport().toBuilder());
            nowNanos += DivergenceDetector.REPLAY_DELAY_NANOS;
        }

        assertThat(action == REPLAY && detector.isDisputed() && leader.isDisputed())
                .as("b replays while both replicas are disputed")
                .isFalse();
    }

    @Test
    void aCopyAddsNoVoteToItsSource() {
        receiveHash("a", 200);

        assertThat(receiveReport("c", createReport("c", 200).addSourceNodeIds("a")))
                .isEqualTo(NONE);
        assertThat(receiveReport("c", createReport("c", 200).addSourceNodeIds("b")))
                .isEqualTo(RECOVER);
    }

    @Test
    void twoCopiesOfOneStateAreOneVote() {
        receiveReport("a", createReport("a", 200).addSourceNodeIds("retired"));

        assertThat(receiveReport("c", createReport("c", 200).addSourceNodeIds("retired")))
                .isEqualTo(NONE);
    }

    @Test
    void aCopyIsVerifiedOnlyByAnIndependentCycleOfHashes() {
        restoreState(createReport("a", 100));
        for (int count = 1; count <= 2 * CYCLE_LENGTH; count++) {
            detector.recordOwnHash(createHash(7 + count, count), 0);
            receiveReport("a", createReport("a", createHash(7 + count, count)));
        }
        assertThat(detector.createReport().getSourceNodeIdsList()).containsExactly("a", "b");

        restoreState(createReport("c", 100));
        for (int count = 1; count <= CYCLE_LENGTH; count++) {
            assertThat(detector.createReport().getSourceNodeIdsList()).containsExactly("b", "c");
            detector.recordOwnHash(createHash(7 + count, count), 0);
            receiveReport("a", createReport("a", createHash(7 + count, count)));
        }
        assertThat(detector.createReport().getSourceNodeIdsList()).containsExactly("b");
    }

    @Test
    void aContradictedStateIsDisputedUntilAnIndependentPeerConfirmsIt() {
        detector.recordLoggedHash(createHash(7, 100));
        assertThat(detector.isDisputed()).isFalse();
        detector.recordLoggedHash(createHash(7, 200));
        assertThat(detector.isDisputed()).isTrue();

        receiveReport("c", createReport("c", 100).addSourceNodeIds("b"));
        assertThat(detector.isDisputed()).isTrue();

        receiveHash("c", 100);
        assertThat(detector.isDisputed()).isFalse();
    }

    @Test
    void aDisputeLastsWhileTheOpponentReplays() {
        receiveHash("a", 200);

        receiveReport("a", createReport("a").setDisputed(true));
        assertThat(detector.isDisputed()).isTrue();

        receiveReport("a", createReport("a", 100).addSourceNodeIds("b"));
        assertThat(detector.isDisputed()).isFalse();
    }

    @Test
    void anUndecidedDisputeCausesTwoReplaysInStepWithTheOpponent() {
        assertThat(receiveLateReport(0)).isEqualTo(REPLAY);
        assertThat(detector.isSnapshotSuspect()).isFalse();
        restoreState(createReport("b"));
        assertThat(receiveLateReport(1)).isEqualTo(NONE);
        detector.recordOwnHash(createHash(7, 100), 0);
        assertThat(receiveLateReport(0)).isEqualTo(NONE);

        assertThat(receiveLateReport(1)).isEqualTo(REPLAY);
        assertThat(detector.isSnapshotSuspect()).isTrue();
        restoreState(createReport("b", 100));
        assertThat(receiveLateReport(2)).isEqualTo(NONE);
        assertThat(detector.isDisputed()).isTrue();
        assertThat(detector.hasDiverged()).isFalse();
    }

    @Test
    void copiesOfOneBackupOverruleALoggedHashAfterTheirLastReplay() {
        StateHashReport.Builder peerReport = createReport("a", 100).addSourceNodeIds("backup");
        for (int replayCount = 0; replayCount < 2; replayCount++) {
            restoreState(createReport("backup", 100));
            detector.recordLoggedHash(createHash(7, 200));
            receiveReport("a", peerReport);
            nowNanos += DivergenceDetector.REPLAY_DELAY_NANOS;
            assertThat(receiveReport("a", peerReport)).isEqualTo(REPLAY);
        }
        receiveReport("a", peerReport);
        assertThat(detector.isDisputed()).isTrue();

        restoreState(createReport("backup", 100));
        detector.recordLoggedHash(createHash(7, 200));
        receiveReport("a", peerReport);

        assertThat(detector.isDisputed()).isFalse();
    }

    @Test
    void aLeaderReplaysAfterItsOpponent() {
        isLeader = true;

        assertThat(receiveLateReport(0)).isEqualTo(NONE);
        assertThat(receiveLateReport(1)).isEqualTo(REPLAY);
    }

    @Test
    void aReplicaThatItsReplayContradictsRecoversInItsTurn() {
        receiveLateReport(0);
        restoreState(createReport("b"));
        detector.recordOwnHash(createHash(7, 200), 0);

        assertThat(receiveReport("a", createReport("a", 200).setDiverged(true))).isEqualTo(NONE);
        assertThat(detector.isDisputed()).isTrue();
        assertThat(receiveHash("c", 200)).isEqualTo(NONE);
        assertThat(receiveHash("a", 200)).isEqualTo(RECOVER);
        restoreState(createReport("a", 200));
        assertThat(detector.isDisputed()).isFalse();
    }

    @Test
    void reportsPeersThatDisagreeWithoutAHashOfItsOwn() {
        detector.startRestore();
        receiveHash("a", 200);
        receiveHash("c", 300);
        assertThat(detector.isVoteNeeded()).isTrue();

        receiveHash("c", 200);
        assertThat(detector.isVoteNeeded()).isFalse();
    }

    @Test
    void aCheckpointBetweenTwoOwnCheckpointsIsADivergence() {
        detector.recordOwnHash(createHash(11, 101), 0);

        receiveReport("a", createReport("a", createHash(3, 99), createHash(15, 102)));
        assertThat(detector.isDisputed()).isFalse();
        assertThat(receiveReport("a", createReport("a", createHash(9, 200)))).isEqualTo(NONE);
        assertThat(detector.isDisputed()).isTrue();
        assertThat(receiveReport("c", createReport("c", createHash(9, 200)))).isEqualTo(RECOVER);
    }

    @Test
    void aLoggedCheckpointThatTheReplicaLacksIsADisputeThatItsLastHashDecides() {
        detector.recordLoggedHash(createHash(3, 99));
        assertThat(detector.isDisputed()).isFalse();
        detector.recordLoggedHash(createHash(9, 200));
        assertThat(detector.isDisputed()).isTrue();

        receiveHash("c", 100);
        assertThat(detector.isDisputed()).isFalse();
    }

    @Test
    void peersWithInterleavedCheckpointsDisagree() {
        detector.startRestore();
        receiveReport("a", createReport("a", createHash(7, 100), createHash(11, 101)));
        receiveReport("c", createReport("c", createHash(9, 200), createHash(13, 201)));

        assertThat(detector.isVoteNeeded()).isTrue();
    }

    private void restoreState(StateHashReport.Builder writerReport) {
        detector.startRestore();
        detector.recordLoadedState(writerReport.build(), MARKET_COUNT);
    }

    /** Node a contradicts the initial state for the whole delay of a replay. */
    private Action receiveLateReport(int replayCount) {
        StateHashReport.Builder report =
                createReport("a", 200).setDisputed(true).setReplayCount(replayCount);
        Action action = receiveReport("a", report);
        nowNanos += DivergenceDetector.REPLAY_DELAY_NANOS;
        return action != NONE ? action : receiveReport("a", report);
    }

    private Action receiveReport(String peerId, StateHashReport.Builder report) {
        return detector.compare(peerId, report.build(), List.of("a", "b", "c"), isLeader, nowNanos);
    }

    private Action receiveHash(String peerId, long hash) {
        return receiveReport(peerId, createReport(peerId, hash));
    }

    private static StateHashReport.Builder createReport(String nodeId, long hash) {
        return createReport(nodeId, createHash(7, hash));
    }

    private static StateHashReport.Builder createReport(String nodeId, StateHash... hashes) {
        return StateHashReport.newBuilder().addSourceNodeIds(nodeId).addAllHashes(List.of(hashes));
    }

    private static StateHash createHash(long index, long hash) {
        return StateHash.newBuilder().setIndex(index).setHash(hash).build();
    }
}
