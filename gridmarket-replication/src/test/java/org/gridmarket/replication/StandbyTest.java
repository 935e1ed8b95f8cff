package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;

/** Node a leads, b executes, and c defers its entries. */
class StandbyTest extends ClusterFixture {
    /** Spans a whole bucket of {@link ReplayCost}, or the source would estimate no cost and offer no snapshot. */
    private static final int MAX_DEFERRED_ENTRIES = 32;

    /** Tags a test in which no replica may catch up by a snapshot, which could leave c with no entry after its latest one. */
    private static final String REPLAY_ONLY = "replay-only";

    private ListStateMachine standby;

    @BeforeEach
    void startDeferring(TestInfo test) throws IOException {
        cluster.options = ReplicationOptions.DEFAULTS
                .withElectionTimeout(Duration.ofSeconds(2))
                .withSnapshotThresholds(2000, 1000)
                .withMaxCatchUpReplay(
                        test.getTags().contains(REPLAY_ONLY) ? Duration.ofHours(1) : Duration.ofMillis(1));
        startMembers();
        cluster.moveLeadership("a");
        // An election entry that follows c's last applied value counts in its appliedIndex, but not in its snapshot's
        // index.
        cluster.commitValues(1);
        cluster.assertNoValueLost("c");
        standby = cluster.getNode("c").stateMachine();
        standby.maxDeferredEntries = Integer.MAX_VALUE;
        commitUntil(() -> cluster.getStatus("c").hasDeferredEntries());
    }

    @Test
    void compactsItsLogWithoutExecutingAndAloneRecoversEveryValue() throws IOException {
        int applyCount = standby.applyCount.get();
        int restoreCount = standby.restoreCount.get();
        var firstSegment =
                TestFiles.findFiles(cluster.getDirectory("c"), ".log").get(0);

        copySnapshots(3);

        assertThat(standby.applyCount).hasValue(applyCount);
        assertThat(standby.restoreCount).hasValue(restoreCount);
        cluster.waitFor(() -> !firstSegment.toFile().exists());
        cluster.waitFor(() ->
                cluster.getStatus("c").lastLogIndex() >= cluster.getStatus("a").appliedIndex());
        cluster.stopNodes("c", "a", "b");
        cluster.assertReplayLosesNoValue("c", "b");
        ReplicaDirectories.forceRecovery(cluster.getDirectory("c"), 1);
        cluster.assertReplayLosesNoValue("c");
        cluster.startNodes("c");
        cluster.assertNoValueLost("c");
    }

    @Test
    void defersWhileTheLeadershipMovesBetweenItsPeers() {
        int applyCount = standby.applyCount.get();
        ListStateMachine successor = cluster.getNode("b").stateMachine();
        // The successor reports that it leads only after it has applied this value.
        successor.applyPermission = new CompletableFuture<>();
        try {
            cluster.commitValues(1);
            cluster.getNode("a").log().transferLeadership("b").join();

            // The checks are 50 ms apart, so these span several probes.
            int endCheckCount = standby.deferralCheckCount.get() + 40;
            cluster.waitFor(
                    () -> standby.deferralCheckCount.get() > endCheckCount || standby.applyCount.get() > applyCount);
        } finally {
            successor.applyPermission.complete(null);
        }

        assertThat(standby.applyCount).hasValue(applyCount);
    }

    @Test
    void copiesASnapshotAlthoughEntriesBecameSlowerDuringTheSourcesPreviousOne() {
        int applyCount = standby.applyCount.get();
        ListStateMachine source = cluster.getNode("b").stateMachine();
        cluster.commitValues(1);
        cluster.assertNoValueLost("b");
        int captureCount = source.captureCount.get();
        source.snapshotPermission = new CompletableFuture<>();
        CompletableFuture<Void> snapshot = cluster.getNode("b").log().takeSnapshot();
        cluster.waitFor(() -> source.captureCount.get() > captureCount);
        commitSlowValues();
        source.snapshotPermission.complete(null);
        snapshot.join();

        long index = cluster.getStatus("c").snapshotIndex();
        standby.maxDeferredEntries = MAX_DEFERRED_ENTRIES;
        commitUntil(() -> cluster.getStatus("c").snapshotIndex() > index || standby.applyCount.get() > applyCount);

        assertThat(standby.applyCount).hasValue(applyCount);
    }

    @Test
    void copiesASnapshotInPlaceOfFewButCostlyEntries() {
        int applyCount = standby.applyCount.get();
        long index = cluster.getStatus("b").appliedIndex();
        standby.maxDeferredReplay = Duration.ofMillis(300);
        cluster.getNode("a").stateMachine().applyCostNanos = 50_000_000;
        cluster.getNode("b").stateMachine().applyCostNanos = 50_000_000;

        cluster.commitValues(8);

        cluster.waitFor(() -> cluster.getStatus("c").snapshotIndex() > index);
        assertThat(standby.applyCount).hasValue(applyCount);
    }

    @Test
    void limitsTheRateOfItsCopyOnlyWhileItMayDefer() {
        standby.deferredCopyBytesPerSecond = 1;
        limitDeferredEntries();
        // A copy that began during the set-up can end at any time before the limited one starts.
        int setUpCheckCount = standby.copyRateCheckCount.get();
        commitUntil(() -> standby.copyRateCheckCount.get() > setUpCheckCount + 2);
        int restoreCount = standby.restoreCount.get();
        long index = cluster.getStatus("c").snapshotIndex();

        // The checks are 100 ms apart.
        int checkCount = standby.copyRateCheckCount.get();
        cluster.waitFor(() -> standby.copyRateCheckCount.get() > checkCount + 10);
        assertThat(cluster.getStatus("c").snapshotIndex()).isEqualTo(index);

        standby.maxDeferredEntries = 0;

        waitForExecution();
        assertThat(standby.restoreCount).hasValue(restoreCount + 1);
    }

    @Test
    void defersLoadingASnapshotThatItCopiedWhileExecuting() {
        int restoreCount = standby.restoreCount.get();
        long index = cluster.getStatus("b").appliedIndex();
        commitSlowValues();
        standby.applyCostNanos = Duration.ofMillis(200).toNanos();
        standby.defersRestore = true;

        standby.maxDeferredEntries = 0;

        cluster.waitFor(() -> cluster.getStatus("c").snapshotIndex() > index + MAX_DEFERRED_ENTRIES / 2);
        int checkCount = standby.deferralCheckCount.get();
        commitUntil(() -> standby.deferralCheckCount.get() > checkCount + 5);
        assertThat(standby.restoreCount).hasValue(restoreCount);
    }

    @Test
    void replaysOnSpareCpuWhatItWasAllowedToDefer() {
        int restoreCount = standby.restoreCount.get();
        standby.standbyNodeId = "c";
        commitSlowValues();
        standby.applyCostNanos = Duration.ofMillis(100).toNanos();

        standby.maxDeferredEntries = 0;

        waitForExecution();
        assertThat(standby.restoreCount).hasValue(restoreCount);
    }

    @Test
    void resumesFromTheCopiedSnapshotAndThenTakesItsOwn() throws IOException {
        copySnapshots(2);

        standby.maxDeferredEntries = 0;

        waitForExecution();
        cluster.commitValues(1);
        cluster.assertNoValueLost("c");
        cluster.waitFor(
                () -> TestCluster.isSuccessful(cluster.getNode("c").log().takeSnapshot()));
        cluster.stopNodes("c");
        cluster.startNodes("c");
        cluster.assertNoValueLost("c");
    }

    @Test
    void executesWhenTheOtherFollowerStops() {
        copySnapshots(1);
        cluster.stopNodes("b");
        cluster.commitValues(3);
        waitForExecution();
    }

    @Test
    void executesWhenTheSourceIsCutOffDuringACopy() throws IOException {
        ListStateMachine source = cluster.getNode("b").stateMachine();
        source.snapshotPermission = new CompletableFuture<>();
        limitDeferredEntries();
        commitUntil(() -> source.captureCount.get() > 0);

        cluster.isolateNode("b");

        waitForExecution();
    }

    @Test
    void defersNoMoreThanItsLimitWhileItWaitsForASnapshot() {
        ListStateMachine source = cluster.getNode("b").stateMachine();
        source.snapshotPermission = new CompletableFuture<>();
        try {
            limitDeferredEntries();
            commitUntil(() -> source.captureCount.get() > 0);
            long limit = cluster.getStatus("a").appliedIndex()
                    - cluster.getStatus("c").appliedIndex();
            standby.hardDeferralLimit = limit;

            cluster.commitValues(10);

            long minIndex = cluster.getStatus("a").appliedIndex() - limit;
            // The request for a snapshot times out only after a minute.
            assertThat(Conditions.pollCondition(
                            Duration.ofSeconds(30), () -> cluster.getStatus("c").appliedIndex() >= minIndex))
                    .isTrue();
        } finally {
            source.snapshotPermission.complete(null);
        }
    }

    @Test
    void passesAReadBarrierOnlyAfterApplying() {
        cluster.commitValues(5);
        cluster.getNode("c").log().requestReadBarrier().join();
        assertThat(standby.copyValues()).containsAll(cluster.acknowledgedValues);
    }

    @Test
    @Tag(REPLAY_ONLY)
    void savesTheAppliedStateUnderItsOwnIndex() throws IOException {
        cluster.commitValues(5);
        long appliedIndex = cluster.getStatus("c").appliedIndex();

        cluster.getNode("c").log().takeSnapshot().join();

        assertThat(cluster.getStatus("c").snapshotIndex()).isEqualTo(appliedIndex);
        cluster.stopNodes("a", "b", "c");
        cluster.startNodes("a", "b", "c");
        cluster.assertNoValueLost("c");
    }

    @Test
    void leavesTheLeadershipToTheExecutingFollower() {
        cluster.commitValues(5);
        cluster.assertNoValueLost("b");
        standby.applyPermission = new CompletableFuture<>();

        cluster.stopNodes("a");

        assertThat(cluster.commitValues(1)).isEqualTo("b");
    }

    @Test
    void handsOverTheLeadershipThatItsLongerLogWon() throws IOException {
        standby.applyPermission = new CompletableFuture<>();
        cluster.commitValues(100);
        cluster.assertNoValueLost("b");
        cluster.isolateNode("b");
        cluster.commitValues(2);
        cluster.stopNodes("a");

        cluster.reconnectNode("b");

        assertThat(cluster.commitValues(1)).isEqualTo("b");
        standby.applyPermission.complete(null);
        cluster.assertNoValueLost("b", "c");
    }

    private void limitDeferredEntries() {
        commitSlowValues();
        standby.maxDeferredEntries = MAX_DEFERRED_ENTRIES;
    }

    private void commitSlowValues() {
        cluster.getNode("b").stateMachine().applyCostNanos =
                Duration.ofMillis(20).toNanos();
        cluster.commitValues(MAX_DEFERRED_ENTRIES);
        cluster.assertNoValueLost("b");
    }

    private void copySnapshots(int count) {
        limitDeferredEntries();
        for (int copy = 0; copy < count; copy++) {
            long index = cluster.getStatus("c").snapshotIndex();
            commitUntil(() -> cluster.getStatus("c").snapshotIndex() > index);
        }
    }

    private void commitUntil(BooleanSupplier condition) {
        cluster.waitFor(() -> {
            cluster.commitValues(4);
            cluster.assertNoValueLost("b");
            return condition.getAsBoolean();
        });
    }

    /** Uses no read barrier, which would itself end the deferral. */
    private void waitForExecution() {
        cluster.waitFor(() -> !cluster.getStatus("c").hasDeferredEntries()
                && standby.copyValues()
                        .equals(cluster.getNode("a").stateMachine().copyValues()));
    }
}
