package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.gridmarket.replication.SlowLeaderDetector.Progress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each replica is a function from virtual time, in milliseconds, to its progress. */
@SuppressWarnings("UnnecessaryLambda") // The constants are test data.
class SlowLeaderDetectorTest {
    private static final LongFunction<Progress> BLOCKED = millis -> createProgress(0, millis);
    private static final LongFunction<Progress> STORING = millis -> new Progress(millis / 20, 0, 0, 0);
    private static final LongFunction<Progress> SATURATED = millis -> createProgress(millis / 20, millis);

    /** Applies entries four times a second, in a twentieth of the time. */
    private static final LongFunction<Progress> HEALTHY_FOLLOWER =
            millis -> createProgress((millis - millis % 250) / 20, millis / 20);

    @Test
    void detectsBlockedApplyThread() {
        assertThat(findDetectionMillis(BLOCKED, HEALTHY_FOLLOWER, false)).hasValue(700L);
    }

    @Test
    void detectsSlowDiskWithIdleApplyThread() {
        assertThat(findDetectionMillis(millis -> createProgress(0, 0), HEALTHY_FOLLOWER, false))
                .hasValue(700L);
    }

    @Test
    void detectsBlockedWritesBeforeTheFollowerAppliesItsEntries() {
        assertThat(findDetectionMillis(BLOCKED, STORING, false)).hasValue(500L);
    }

    /** The transfer and the clients' reconnection need the other second of a failover. */
    @Test
    void detectsSlowlyGrowingLagWithinASecond() {
        assertThat(findDetectionMillis(millis -> createProgress(millis / 28, 0), HEALTHY_FOLLOWER, false))
                .hasValueSatisfying(millis -> assertThat(millis).isLessThanOrEqualTo(1000));
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 200, 300, 380})
    void ignoresStallOrConstantLagBelowTheLimit(long lagMillis) {
        LongFunction<Progress> follower = millis -> createProgress(millis / 20, 0);
        for (long startMillis = 3000; startMillis < 3100; startMillis += 20) {
            long stallMillis = startMillis;
            LongFunction<Progress> stalled =
                    millis -> follower.apply(millis < stallMillis + lagMillis ? Math.min(millis, stallMillis) : millis);
            assertThat(findDetectionMillis(stalled, follower, false)).isEmpty();
        }
        assertThat(findDetectionMillis(millis -> follower.apply(Math.max(0, millis - lagMillis)), follower, false))
                .isEmpty();
    }

    /** The lag is a command's wait so far. */
    @ParameterizedTest
    @ValueSource(longs = {22, 28, 40, 100})
    void detectsGrowingLagBeforeItReachesASecond(long entryMillis) {
        assertThat(findDetectionMillis(millis -> createProgress(millis / entryMillis, 0), HEALTHY_FOLLOWER, false))
                .hasValueSatisfying(
                        millis -> assertThat(millis - millis / entryMillis * 20).isLessThanOrEqualTo(1000));
    }

    @ParameterizedTest
    @CsvSource({"70, false", "70, true", "100, false", "100, true", "125, false", "125, true", "250, true"})
    void detectsSlowEntriesWithinASecond(long entryMillis, boolean isInBackoff) {
        assertThat(findDetectionMillis(
                        createSlowLeader(entryMillis), createFollowerOfSlowLeader(entryMillis, 10), isInBackoff))
                .hasValueSatisfying(millis -> assertThat(millis).isLessThanOrEqualTo(1000));
    }

    @Test
    void ignoresBusyLeaderWhoseFollowerIsSlightlyFaster() {
        assertThat(findDetectionMillis(createSlowLeader(70), createFollowerOfSlowLeader(70, 35), true))
                .isEmpty();
        assertThat(findDetectionMillis(createSlowLeader(100), createFollowerOfSlowLeader(100, 30), true))
                .isEmpty();
    }

    /** Stores its entries at once, and takes {@code entryMillis} to apply each. */
    private static LongFunction<Progress> createSlowLeader(long entryMillis) {
        return millis -> new Progress(
                countProposals(millis, entryMillis), millis / entryMillis, TimeUnit.MILLISECONDS.toNanos(millis), 0);
    }

    /** Learns of a commit 100 ms late, and applies entries four times a second. */
    private static LongFunction<Progress> createFollowerOfSlowLeader(long leaderEntryMillis, long entryMillis) {
        return millis -> {
            long appliedIndex = countProposals(Math.max(0, millis - millis % 250 - 100), leaderEntryMillis);
            long applyNanos = TimeUnit.MILLISECONDS.toNanos(appliedIndex * entryMillis);
            return new Progress(countProposals(millis, leaderEntryMillis), appliedIndex, applyNanos, 0);
        };
    }

    /** A shard's leader proposes an entry every 20 ms while fewer than eight are unapplied. */
    private static long countProposals(long millis, long entryMillis) {
        return Math.min(millis / 20, millis / entryMillis + 8);
    }

    @Test
    void ignoresUnappliedEntriesOfAFollowerWhileTheLeaderStoresOrAppliesThem() {
        assertThat(findDetectionMillis(STORING, STORING, false)).isEmpty();
        assertThat(findDetectionMillis(millis -> new Progress(0, millis / 20, 0, 0), STORING, false))
                .isEmpty();
    }

    @Test
    void ignoresFollowerThatHasAppliedLessThanTheBlockedLeader() {
        assertThat(findDetectionMillis(millis -> new Progress(50, 50, 0, 0), STORING, false))
                .isEmpty();
    }

    @Test
    void detectsSaturatedLeaderThatDoesNotLag() {
        assertThat(findDetectionMillis(SATURATED, HEALTHY_FOLLOWER, false)).hasValue(1200L);
    }

    @Test
    void detectsSlowMachineBeforeItSaturates() {
        LongFunction<Progress> slowLeader = millis -> createProgress(millis / 20, millis * 3 / 20);

        assertThat(findDetectionMillis(slowLeader, HEALTHY_FOLLOWER, false)).hasValue(8000L);
        assertThat(findDetectionMillis(slowLeader, HEALTHY_FOLLOWER, true)).isEmpty();
        assertThat(findDetectionMillis(slowLeader, millis -> createProgress(millis / 60, millis / 20), false))
                .isEmpty();
    }

    @Test
    void ignoresSlightlySlowerOrNearlyIdleLeader() {
        assertThat(findDetectionMillis(
                        millis -> createProgress(millis / 20, millis * 11 / 100), HEALTHY_FOLLOWER, false))
                .isEmpty();
        assertThat(findDetectionMillis(HEALTHY_FOLLOWER, millis -> createProgress(millis / 20, millis / 200), false))
                .isEmpty();
    }

    @Test
    void loadedLeaderRequestsOccasionalReports() {
        SlowLeaderDetector detector = new SlowLeaderDetector(Duration.ofMillis(400));

        assertThat(LongStream.rangeClosed(1, 30)
                        .filter(index ->
                                detector.recordLeader(createProgress(index, 20 * index), index, 100_000_000 * index)))
                .containsExactly(12L, 24L);
    }

    @Test
    void ignoresReportFromBeforeAPause() {
        SlowLeaderDetector detector = new SlowLeaderDetector(Duration.ofMillis(400));
        long resumeNanos = TimeUnit.SECONDS.toNanos(5);

        detector.recordFollower("b", HEALTHY_FOLLOWER.apply(0), SATURATED.apply(0), 0);
        detector.recordFollower("b", HEALTHY_FOLLOWER.apply(5000), SATURATED.apply(5000), resumeNanos);

        assertThat(detector.findMatchingRule("b", false, SATURATED.apply(5000), resumeNanos))
                .isNull();
    }

    @Test
    void waitsLongerForFollowerInBackoff() {
        assertThat(findDetectionMillis(BLOCKED, HEALTHY_FOLLOWER, true)).hasValue(1100L);
    }

    @Test
    void ignoresOverloadOfAllReplicas() {
        assertThat(findDetectionMillis(BLOCKED, BLOCKED, false)).isEmpty();
        assertThat(findDetectionMillis(SATURATED, SATURATED, false)).isEmpty();
        assertThat(findDetectionMillis(SATURATED, millis -> createProgress(millis / 20 + 6, millis / 3), false))
                .isEmpty();
    }

    @Test
    void ignoresIdleFollowerThatMakesNoProgress() {
        assertThat(findDetectionMillis(SATURATED, millis -> createProgress(0, 0), false))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 700, 900, 1200, 8000})
    void ignoresEntryThatIsExpensiveOnAllReplicas(long costMillis) {
        for (long followerDelayMillis = -300; followerDelayMillis <= 500; followerDelayMillis += 50) {
            assertThat(findDetectionMillis(
                            createExpensiveEntry(3000, costMillis),
                            createExpensiveEntry(3000 + followerDelayMillis, costMillis),
                            false))
                    .as("follower delay of %d ms", followerDelayMillis)
                    .isEmpty();
        }
    }

    /** Entry 150 takes {@code costMillis}, and the others take no time. */
    private static LongFunction<Progress> createExpensiveEntry(long startMillis, long costMillis) {
        return millis -> createProgress(
                millis < startMillis + costMillis ? Math.min(149, millis / 20) : millis / 20,
                Math.max(0, Math.min(costMillis, millis - startMillis)));
    }

    private static Progress createProgress(long completedIndex, long applyMillis) {
        long applyNanos = TimeUnit.MILLISECONDS.toNanos(applyMillis);
        return new Progress(completedIndex, completedIndex, applyNanos, applyNanos);
    }

    /** Compares every sample, which is the case most prone to a false detection. */
    private static Optional<Long> findDetectionMillis(
            LongFunction<Progress> leader, LongFunction<Progress> follower, boolean isInBackoff) {
        SlowLeaderDetector detector = new SlowLeaderDetector(Duration.ofMillis(400));
        for (long millis = 0; millis < 20_000; millis += 100) {
            long nanos = TimeUnit.MILLISECONDS.toNanos(millis);
            detector.recordFollower("b", follower.apply(millis), leader.apply(millis), nanos);
            if (detector.findMatchingRule("b", isInBackoff, leader.apply(millis), nanos) != null) {
                return Optional.of(millis);
            }
        }
        return Optional.empty();
    }

    @Test
    void requestsReportsOnlyForLaggingSaturatedOrLateLeader() {
        SlowLeaderDetector detector = new SlowLeaderDetector(Duration.ofMillis(400));

        assertThat(detector.recordLeader(createProgress(4, 30), 5, 100_000_000)).isFalse();
        assertThat(detector.recordLeader(createProgress(9, 60), 10, 200_000_000))
                .isFalse();
        assertThat(detector.recordLeader(createProgress(9, 60), 15, 300_000_000))
                .isTrue();
        assertThat(detector.recordLeader(createProgress(19, 150), 20, 400_000_000))
                .isTrue();
        assertThat(detector.recordLeader(createProgress(20, 150), 20, 700_000_000))
                .isTrue();
    }
}
