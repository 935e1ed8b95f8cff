package org.gridmarket.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.gridmarket.replication.SlowLeaderDetector.Rule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferBenefitTest {
    private final TransferBenefit benefit = new TransferBenefit(Duration.ofMillis(400));

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "both saturated, 0.6, 1, 1, 0, SLOW_ENTRIES, false",
        "both saturated with steal time, 0.25, 0.6, 0.75, 0.02, SLOW_ENTRIES, false",
        "a long entry or collection at the peak, 0.9, 1, 1, 0.4, LAG, false",
        "a long entry and a spare core, 0.9, 1, 1, 1, LAG, true",
        "a slow processor at the peak, 0.9, 1, 1, 0.4, SLOW_ENTRIES, true",
        "a slow disk in a herd, 0.05, 1, 1, 0, LAG, true",
        "busy neighbours in a herd, 0.2, 0.3, 1, 0, LAG, true"
    })
    void requiresMoreCpuTimeOnTheFollower(
            String name,
            double runningShare,
            double leaderShare,
            double followerShare,
            double followerIdleShare,
            Rule rule,
            boolean isExpectedUseful) {
        recordSample(0, 0);
        recordSample(Math.round(400 * runningShare), 400);

        assertThat(benefit.isTransferUseful(
                        rule,
                        new CoreAvailability.Sample(leaderShare, 0),
                        new CoreAvailability.Sample(followerShare, followerIdleShare)))
                .isEqualTo(isExpectedUseful);
    }

    @Test
    void countsOnlyTheWorkInTheWindowOfTheRule() {
        for (long millis = 0; millis <= 1400; millis += 100) {
            recordSample(Math.min(millis, 1000), millis);
        }

        assertThat(benefit.computeRunningShare(Rule.LAG)).isZero();
        assertThat(benefit.computeRunningShare(Rule.SATURATION)).isEqualTo(800.0 / 1200);
    }

    private void recordSample(long workMillis, long nowMillis) {
        benefit.recordLeader(MILLISECONDS.toNanos(workMillis), MILLISECONDS.toNanos(nowMillis));
    }
}
