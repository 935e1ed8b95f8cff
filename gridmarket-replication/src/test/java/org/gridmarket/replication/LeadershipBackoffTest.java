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

    @Test
    void followerOfAnotherGroupExtendsItOnlyByStoringSlowly() {
        assertThat(measureBackoffSeconds("other", 0, 60)).isEqualTo(10);
        nowSeconds += 320;
        assertThat(measureBackoffSeconds("other", 60, 60)).isEqualTo(70);
    }

    private long measureBackoffSeconds(long stallSeconds) {
        return measureBackoffSeconds("group", 0, stallSeconds);
    }

    /** One entry commits each second. The follower stores none for {@code diskStallSeconds}, and completes none for {@code stallSeconds}. */
    private long measureBackoffSeconds(String groupId, long diskStallSeconds, long stallSeconds) {
        long startSeconds = nowSeconds;
        backoff.startAfterTransfer("group", SECONDS.toNanos(nowSeconds));
        for (; backoff.isActive(SECONDS.toNanos(nowSeconds)); nowSeconds++) {
            long completedIndex = nowSeconds - startSeconds <= stallSeconds ? startSeconds : nowSeconds - 1;
            long storedIndex = nowSeconds - startSeconds <= diskStallSeconds ? startSeconds : nowSeconds - 1;
            backoff.recordFollowerProgress(
                    groupId, storedIndex, completedIndex, nowSeconds, SECONDS.toNanos(nowSeconds));
        }
        return nowSeconds - startSeconds;
    }
}
