package org.gridmarket.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransferBenefitTest {
    private final TransferBenefit benefit = new TransferBenefit(Duration.ofMillis(400));

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "both saturated, 0.6, 1, 1, 0, 2.5, false",
        "both saturated with steal time, 0.25, 0.6, 0.75, 0.02, 2.5, false",
        "a long entry or collection at the peak, 0.9, 1, 1, 0.4, 1, false",
        "a long entry and a spare core, 0.9, 1, 1, 1, 1, true",
        "a slow processor at the peak, 0.9, 1, 1, 0.4, 2.5, true",
        "a slow disk in a herd, 0.05, 1, 1, 0, 1, true",
        "busy neighbours in a herd, 0.2, 0.3, 1, 0, 1, true"
    })
    void requiresMoreCpuTimeOnTheFollower(
            String name,
            double runningShare,
            double leaderShare,
            double followerShare,
            double followerIdleShare,
            double speedup,
            boolean isExpectedUseful) {
        recordSample(0, 0);
        recordSample(Math.round(400 * runningShare), 400);

        assertThat(benefit.isTransferUseful(
                        new CoreAvailability.Sample(leaderShare, 0),
                        new CoreAvailability.Sample(followerShare, followerIdleShare),
                        speedup))
                .isEqualTo(isExpectedUseful);
    }

    @Test
    void forgetsWorkBeforeTheWindow() {
        for (long millis = 0; millis <= 1400; millis += 100) {
            recordSample(Math.min(millis, 1000), millis);
        }

        assertThat(benefit.getRunningShare()).isZero();
    }

    private void recordSample(long workMillis, long nowMillis) {
        benefit.recordLeader(MILLISECONDS.toNanos(workMillis), MILLISECONDS.toNanos(nowMillis));
    }
}
