package org.gridmarket.replication;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LeadershipBackoffTest {
    private final LeadershipBackoff backoff = new LeadershipBackoff();
    private long nowSeconds;

    @Test
    void doublesOnRepeatsAndResetsAfterAHealthyPeriod() {
        assertThat(backoff.isActive(0)).isFalse();
        for (long expectedSeconds : new long[] {10, 20, 40, 80, 160, 320, 320}) {
            assertThat(measureBackoffSeconds(0)).isEqualTo(expectedSeconds);
        }
        nowSeconds += 320;
        assertThat(measureBackoffSeconds(0)).isEqualTo(10);
    }

    @Test
    void lastsWhileTheReplicaLagsAsAFollower() {
        assertThat(measureBackoffSeconds(60)).isEqualTo(70);
    }

    /** One entry commits each second, and the replica completes none for {@code stallSeconds}. */
    private long measureBackoffSeconds(long stallSeconds) {
        long startSeconds = nowSeconds;
        backoff.start(SECONDS.toNanos(nowSeconds));
        for (; backoff.isActive(SECONDS.toNanos(nowSeconds)); nowSeconds++) {
            long completedIndex = nowSeconds - startSeconds <= stallSeconds ? startSeconds : nowSeconds - 1;
            backoff.recordFollowerProgress("group", completedIndex, nowSeconds, SECONDS.toNanos(nowSeconds));
        }
        return nowSeconds - startSeconds;
    }
}
