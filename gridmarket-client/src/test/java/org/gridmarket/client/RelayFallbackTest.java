package org.gridmarket.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RelayFallbackTest {
    @Test
    void searchBeginsOnlyAfterAnElectionWouldHaveEnded() {
        RelayFallback fallback = new RelayFallback();
        long answerNanos = System.nanoTime();

        fallback.recordRefusal(answerNanos + MILLISECONDS.toNanos(900));
        assertThat(fallback.isSearchDue(answerNanos)).isFalse();

        fallback.recordRefusal(answerNanos + MILLISECONDS.toNanos(1100));
        assertThat(fallback.isSearchDue(answerNanos)).isTrue();
    }

    @Test
    void doesNotEndWhileTheDirectLeaderIsSilent() {
        RelayFallback fallback = new RelayFallback();
        long silenceNanos = System.nanoTime();

        fallback.recordDirectSilence(silenceNanos);

        assertThat(fallback.isActive(silenceNanos + MILLISECONDS.toNanos(900))).isTrue();
        assertThat(fallback.isActive(silenceNanos + MILLISECONDS.toNanos(1100))).isFalse();
    }
}
