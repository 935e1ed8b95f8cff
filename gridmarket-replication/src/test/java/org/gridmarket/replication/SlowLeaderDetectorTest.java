package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.gridmarket.replication.SlowLeaderDetector.Cause;
import org.gridmarket.replication.SlowLeaderDetector.Sample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each replica is a function from virtual time, in milliseconds, to its sample. The leader always has an overdue entry. */
class SlowLeaderDetectorTest {
    private record Detection(Cause cause, long millis) {}

    /** The leader proposes at most eight entries more than it has applied, so the follower is at most that far ahead. */
    @ParameterizedTest
    @ValueSource(longs = {125, 250, 1000, 8000})
    void detectsSlowDiskAfterTheMaximumLag(long writeMillis) {
        assertThat(findDetection(
                        millis -> new Sample(millis / writeMillis, true, 1, 0),
                        millis -> new Sample(Math.min(millis / 20, millis / writeMillis + 8), false, 1, 0)))
                .hasValue(new Detection(Cause.SLOW_DISK, 400));
    }

    @Test
    void ignoresSlowDiskOfBothReplicas() {
        assertThat(findDetection(
                        millis -> new Sample(millis / 250, true, 1, 0),
                        millis -> new Sample(millis / 250 + 1, true, 1, 0)))
                .isEmpty();
    }

    @Test
    void ignoresSeparateSlowAppends() {
        assertThat(findDetection(
                        millis -> new Sample(millis / 20, millis % 500 < 400, 1, 0),
                        SlowLeaderDetectorTest::createHealthySample))
                .isEmpty();
    }

    @Test
    void waitsUntilTheFollowerHasAppliedAsMuchAsTheLeader() {
        assertThat(findDetection(millis -> new Sample(50, true, 0.3, 0), SlowLeaderDetectorTest::createHealthySample))
                .hasValue(new Detection(Cause.SLOW_DISK, 1000));
    }

    @ParameterizedTest
    @CsvSource({"0.3, 1, true", "0.3, 0.7, true", "0.3, 0.55, false", "0.54, 1, false", "1, 1, false"})
    void movesBusyLeaderOnlyToTwiceItsCoreShare(double leaderShare, double followerShare, boolean isMoved) {
        assertThat(findDetection(
                        millis -> new Sample(millis / 100, false, leaderShare, 0),
                        millis -> new Sample(millis / 100 + 2, false, followerShare, 0)))
                .isEqualTo(isMoved ? Optional.of(new Detection(Cause.CPU_SHORTAGE, 400)) : Optional.empty());
    }

    @ParameterizedTest
    @CsvSource({"0, 0.3, true", "0.07, 0.25, true", "0, 0.15, false", "0.15, 0.6, false"})
    void movesSaturatedLeaderOnlyToAFollowerWithIdleTime(
            double leaderIdleCores, double followerIdleCores, boolean isMoved) {
        assertThat(findDetection(
                        millis -> new Sample(millis / 100, false, 0.55, leaderIdleCores),
                        millis -> new Sample(millis / 100 + 2, false, 0.75, followerIdleCores)))
                .isEqualTo(isMoved ? Optional.of(new Detection(Cause.CPU_SHORTAGE, 400)) : Optional.empty());
    }

    @Test
    void detectsBlockedApplyThreadOnAHealthyNode() {
        assertThat(findDetection(millis -> createHealthySample(0), SlowLeaderDetectorTest::createHealthySample))
                .hasValue(new Detection(Cause.LAG, 500));
    }

    /** The lag is a command's wait so far. */
    @ParameterizedTest
    @ValueSource(longs = {22, 28, 40, 100})
    void detectsGrowingLagBeforeItReachesASecond(long entryMillis) {
        assertThat(findDetection(
                        millis -> new Sample(millis / entryMillis, false, 1, 0),
                        SlowLeaderDetectorTest::createHealthySample))
                .map(Detection::millis)
                .hasValueSatisfying(
                        millis -> assertThat(millis - millis / entryMillis * 20).isLessThanOrEqualTo(1000));
    }

    /** The follower applies at once the eight entries that the leader has proposed beyond its own. */
    @ParameterizedTest
    @ValueSource(longs = {70, 100, 125, 250})
    void detectsSlowEntriesWithinASecond(long entryMillis) {
        assertThat(findDetection(
                        millis -> new Sample(millis / entryMillis, false, 1, 0),
                        millis -> new Sample(Math.min(millis / 20, millis / entryMillis + 8), false, 1, 0)))
                .map(Detection::millis)
                .hasValueSatisfying(millis -> assertThat(millis).isLessThanOrEqualTo(1000));
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 200, 300, 380})
    void ignoresStallOrConstantLagBelowTheLimit(long lagMillis) {
        assertThat(findDetection(createStalledReplica(3000, lagMillis), SlowLeaderDetectorTest::createHealthySample))
                .isEmpty();
        assertThat(findDetection(
                        millis -> createHealthySample(Math.max(0, millis - lagMillis)),
                        SlowLeaderDetectorTest::createHealthySample))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {300, 1200, 8000})
    void ignoresEntryThatIsExpensiveOnAllReplicas(long costMillis) {
        for (long differenceMillis = -300; differenceMillis <= 500; differenceMillis += 50) {
            assertThat(findDetection(
                            createStalledReplica(3000, costMillis),
                            createStalledReplica(3000, costMillis + differenceMillis)))
                    .as("the follower takes %d ms longer", differenceMillis)
                    .isEmpty();
        }
    }

    private static LongFunction<Sample> createStalledReplica(long startMillis, long durationMillis) {
        return millis ->
                createHealthySample(millis < startMillis + durationMillis ? Math.min(millis, startMillis) : millis);
    }

    private static Sample createHealthySample(long millis) {
        return new Sample(millis / 20, false, 1, 0);
    }

    private static Optional<Detection> findDetection(LongFunction<Sample> leader, LongFunction<Sample> follower) {
        SlowLeaderDetector detector = new SlowLeaderDetector(Duration.ofMillis(400));
        for (long millis = 0; millis < 20_000; millis += 100) {
            Cause cause = detector.compareSamples(
                    leader.apply(millis), follower.apply(millis), TimeUnit.MILLISECONDS.toNanos(millis));
            if (cause != null) {
                return Optional.of(new Detection(cause, millis));
            }
        }
        return Optional.empty();
    }
}
