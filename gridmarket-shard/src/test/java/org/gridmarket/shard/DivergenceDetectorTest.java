package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gridmarket.protocol.v1.log.StateHash;
import org.gridmarket.protocol.v1.log.StateHashReport;
import org.gridmarket.shard.DivergenceDetector.Divergence;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DivergenceDetectorTest {
    private final DivergenceDetector detector = new DivergenceDetector();

    @BeforeEach
    void recordOwnHash() {
        detector.recordOwnHash(createHash(100), 0);
    }

    @Test
    void oneDifferingPeerDoesNotOutvoteTheReplica() {
        assertThat(receiveHash("b", 100)).isNull();
        assertThat(receiveHash("c", 200)).isEqualTo(new Divergence(7, false));
        assertThat(receiveHash("retired", 200)).isEqualTo(new Divergence(7, false));
    }

    @Test
    void onlyPeersThatAgreeOutvoteTheReplica() {
        receiveHash("b", 200);
        assertThat(receiveHash("c", 300)).isEqualTo(new Divergence(7, false));
        assertThat(receiveHash("c", 200)).isEqualTo(new Divergence(7, true));
    }

    @Test
    void anUnverifiedCopyOutvotesAFollowerButNotALeader() {
        DivergenceDetector copy = new DivergenceDetector();
        copy.recordCopiedState(3, "a");
        copy.recordOwnHash(createHash(200), 0);
        List<String> memberIds = List.of("a", "b", "c");
        receiveHash("b", 200);

        assertThat(detector.compare("c", copy.createReport(), memberIds, false)).isEqualTo(new Divergence(7, true));
        assertThat(detector.compare("c", copy.createReport(), memberIds, true)).isEqualTo(new Divergence(7, false));

        for (int checkpoint = 0; checkpoint < 20; checkpoint++) {
            copy.recordOwnHash(createHash(200), 0);
        }
        assertThat(detector.compare("c", copy.createReport(), memberIds, true)).isEqualTo(new Divergence(7, true));
    }

    @Test
    void anUnverifiedCopyThatContradictsTheLeaderArbitratesAndThenOutvotesIt() {
        List<String> memberIds = List.of("a", "b", "c");
        DivergenceDetector copy = new DivergenceDetector();
        copy.recordCopiedState(3, "c");
        copy.recordOwnHash(createHash(200), 0);
        copy.compare("a", detector.createReport(), memberIds, false);
        copy.compare(
                "b", StateHashReport.newBuilder().addHashes(createHash(200)).build(), memberIds, false);
        receiveHash("b", 200);

        assertThat(copy.advanceArbitration("b")).isFalse();
        assertThat(copy.advanceArbitration("a")).isTrue();
        copy.reset();
        copy.recordCopiedState(3, "a");
        copy.recordOwnHash(createHash(200), 0);
        assertThat(copy.advanceArbitration("a")).isFalse();

        assertThat(detector.compare("c", copy.createReport(), memberIds, true)).isEqualTo(new Divergence(7, true));
    }

    @Test
    void aCopyOfTheLeaderConfirmsItOnlyAfterAReplay() {
        List<String> memberIds = List.of("a", "b", "c");
        DivergenceDetector copy = new DivergenceDetector();
        copy.recordCopiedState(4, "b");
        copy.recordOwnHash(createHash(200), 0);
        copy.compare("a", detector.createReport(), memberIds, false);
        copy.compare(
                "b", StateHashReport.newBuilder().addHashes(createHash(200)).build(), memberIds, false);
        assertThat(copy.advanceArbitration("a")).isTrue();
        assertThat(copy.findMinStateAge()).isNull();
        copy.reset();
        copy.recordCopiedState(4, "b");
        copy.recordOwnHash(createHash(100), 0);

        assertThat(copy.createReport().getHashesList()).isEmpty();
        assertThat(copy.advanceArbitration("a")).isTrue();
        assertThat(copy.findMinStateAge()).hasSeconds(80);

        copy.reset();
        copy.recordCopiedState(4, "b");
        copy.recordOwnHash(createHash(100), 0);
        assertThat(copy.createReport()).isEqualTo(detector.createReport());
        assertThat(copy.findMinStateAge()).isNull();
    }

    @Test
    void aCopyThatCameFromTheLeaderOutvotesNoFollowerAndReplays() {
        DivergenceDetector copy = new DivergenceDetector();
        copy.recordCopiedState(4, "a");
        copy.recordOwnHash(createHash(200), 0);
        receiveHash("a", 200);
        assertThat(receiveReport("c", copy.createReport())).isEqualTo(new Divergence(7, false));

        copy.compare("a", createReport(createHash(200)), List.of("a", "b", "c"), false);
        copy.compare("b", detector.createReport(), List.of("a", "b", "c"), false);
        assertThat(copy.advanceArbitration("a")).isTrue();
        assertThat(copy.findMinStateAge()).isNotNull();
    }

    /** The caller acts on an arbitration only together with a divergence. */
    @Test
    void aHashThatFollowsTheComparisonStartsNoArbitrationBeforeTheNext() {
        List<String> memberIds = List.of("a", "b", "c");
        DivergenceDetector copy = new DivergenceDetector();
        copy.recordCopiedState(4, "b");
        copy.compare("a", detector.createReport(), memberIds, false);
        assertThat(copy.compare("b", createReport(createHash(200)), memberIds, false))
                .isNull();

        copy.recordOwnHash(createHash(200), 0);

        assertThat(copy.advanceArbitration("a")).isFalse();
        assertThat(copy.compare("a", detector.createReport(), memberIds, false)).isNotNull();
        assertThat(copy.advanceArbitration("a")).isTrue();
    }

    @Test
    void aContradictedStateIsDisputedUntilAVerifiedPeerConfirmsIt() {
        detector.recordLoggedHash(createHash(100));
        assertThat(detector.isDisputed()).isFalse();
        detector.recordLoggedHash(createHash(200));
        assertThat(detector.isDisputed()).isTrue();

        StateHashReport copy =
                detector.createReport().toBuilder().setUnverifiedCopy(true).build();
        detector.compare("c", copy, List.of("a", "b", "c"), true);
        assertThat(detector.isDisputed()).isTrue();

        receiveHash("c", 100);
        assertThat(detector.isDisputed()).isFalse();
    }

    @Test
    void reportsPeersThatDisagreeWithoutAHashOfItsOwn() {
        detector.reset();
        receiveHash("b", 200);
        receiveHash("c", 300);
        assertThat(detector.doPeersDisagree()).isTrue();

        receiveHash("c", 200);
        assertThat(detector.doPeersDisagree()).isFalse();
    }

    @Test
    void aCheckpointBetweenTwoOwnCheckpointsIsADivergence() {
        detector.recordOwnHash(createHash(11, 101), 0);

        assertThat(receiveReport("b", createReport(createHash(3, 99), createHash(15, 102))))
                .isNull();
        assertThat(receiveReport("b", createReport(createHash(9, 200)))).isEqualTo(new Divergence(9, false));
        assertThat(detector.isDisputed()).isTrue();
        assertThat(receiveReport("c", createReport(createHash(9, 200)))).isEqualTo(new Divergence(9, true));
    }

    @Test
    void aLoggedCheckpointThatTheReplicaLacksIsADispute() {
        detector.recordLoggedHash(createHash(3, 99));
        assertThat(detector.isDisputed()).isFalse();
        detector.recordLoggedHash(createHash(9, 200));
        assertThat(detector.isDisputed()).isTrue();
    }

    @Test
    void peersWithInterleavedCheckpointsDisagree() {
        detector.reset();
        receiveReport("b", createReport(createHash(7, 100), createHash(11, 101)));
        receiveReport("c", createReport(createHash(9, 200), createHash(13, 201)));

        assertThat(detector.doPeersDisagree()).isTrue();
    }

    private static StateHashReport createReport(StateHash... hashes) {
        return StateHashReport.newBuilder().addAllHashes(List.of(hashes)).build();
    }

    private Divergence receiveReport(String peerId, StateHashReport report) {
        return detector.compare(peerId, report, List.of("a", "b", "c"), true);
    }

    private Divergence receiveHash(String peerId, long hash) {
        return receiveReport(peerId, createReport(createHash(hash)));
    }

    private static StateHash createHash(long hash) {
        return createHash(7, hash);
    }

    private static StateHash createHash(long index, long hash) {
        return StateHash.newBuilder().setIndex(index).setHash(hash).build();
    }
}
