package org.gridmarket.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

/** The leader would use a whole core. */
class AdmissionLimitTest {
    private static final long MILLI_NANOS = 1_000_000;

    private final AdmissionLimit limit = new AdmissionLimit();
    private long nowNanos;
    private long leaderNanos;
    private long followerNanos;

    @Test
    void followerThatKeepsUpCostsNothing() {
        assertThat(measureLeaderShare(20, 1)).isEqualTo(1);
    }

    @Test
    void leaderKeepsASlowerFollowersPace() {
        measureLeaderShare(5, 0.5);

        assertThat(measureLeaderShare(60, 0.5)).isCloseTo(0.5, within(0.01));
        assertThat(leaderNanos - followerNanos).isLessThanOrEqualTo(Backlog.LIMIT_NANOS);
    }

    @Test
    void longBacklogShrinksWhileTheLeaderContinues() {
        leaderNanos = 6 * Backlog.LIMIT_NANOS;
        limit.update(leaderNanos, leaderNanos, nowNanos);

        assertThat(measureLeaderShare(20, 0.8)).isCloseTo(0.6, within(0.03));
        measureLeaderShare(10, 0.8);
        assertThat(leaderNanos - followerNanos).isLessThanOrEqualTo(Backlog.LIMIT_NANOS);
    }

    @Test
    void stoppedFollowerLeavesTheLeaderItsMinimumShare() {
        measureLeaderShare(5, 0);

        assertThat(measureLeaderShare(20, 0)).isCloseTo(0.3, within(0.01));
    }

    private double measureLeaderShare(int durationSeconds, double followerShare) {
        long startNanos = leaderNanos;
        for (int millis = 1; millis <= 1000 * durationSeconds; millis++) {
            nowNanos += MILLI_NANOS;
            leaderNanos += limit.isReached(leaderNanos) ? 0 : MILLI_NANOS;
            followerNanos = Math.min(leaderNanos, followerNanos + (long) (followerShare * MILLI_NANOS));
            if (millis % 100 == 0) {
                limit.update(leaderNanos, followerNanos, nowNanos);
            }
        }
        return (double) (leaderNanos - startNanos) / (1000 * MILLI_NANOS * durationSeconds);
    }
}
