package org.gridmarket.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelayFallbackTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({"a killed leader, 20, 510", "a paused leader, 700, 1110"})
    void searchBeginsOnlyAfterAnElectionWouldHaveEnded(String name, long firstRefusalMillis, long expectedMillis) {
        RelayFallback fallback = new RelayFallback();
        for (int outage = 0; outage < 2; outage++) {
            long answerNanos = System.nanoTime() + MILLISECONDS.toNanos(10_000L * outage);
            long millis = firstRefusalMillis - 10;
            while (!fallback.isSearchDue(answerNanos)) {
                millis += 10;
                fallback.recordRefusal(answerNanos, answerNanos + MILLISECONDS.toNanos(millis));
            }

            assertThat(millis).isEqualTo(expectedMillis);
        }
    }
}
