package org.gridmarket.replication;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeadershipBackoffTest {
    private final LeadershipBackoff backoff = new LeadershipBackoff();
    private long nowSeconds;

    @Test
    void growsOnRepeatsAndResetsAfterAHealthyPeriod() {
        for (long expectedSeconds : new long[] {60, 240, 960, 960}) {
            assertThat(measureBackoffSeconds(0)).isEqualTo(expectedSeconds);
        }
        nowSeconds += 960;
        assertThat(measureBackoffSeconds(0)).isEqualTo(60);
    }

    @Test
    void lastsWhileTheNodeIsSlow() {
        assertThat(measureBackoffSeconds(3600)).isEqualTo(3630);
    }

    @Test
    void slownessOfAFollowerStartsNoBackoff() {
        backoff.recordSlowness(0);

        assertThat(backoff.isActive(0)).isFalse();
    }

    private long measureBackoffSeconds(long slowSeconds) {
        long startSeconds = nowSeconds;
        backoff.start(SECONDS.toNanos(nowSeconds));
        for (; backoff.isActive(SECONDS.toNanos(nowSeconds)); nowSeconds++) {
            if (nowSeconds - startSeconds <= slowSeconds) {
                backoff.recordSlowness(SECONDS.toNanos(nowSeconds));
            }
        }
        return nowSeconds - startSeconds;
    }
}
