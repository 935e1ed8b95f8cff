package org.gridmarket.shard.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.gridmarket.protocol.v1.log.ClockReading;
import org.junit.jupiter.api.Test;

class SuspensionDetectorTest {
    private final ManualTime time = new ManualTime();
    private final SuspensionDetector detector = new SuspensionDetector(time);

    @Test
    void countsASuspensionOnceAlthoughBothPeersShowIt() {
        exchangeReadings("b", 1, 0, 0);
        exchangeReadings("c", 2, 50_000, 0);

        exchangeReadings("b", 1, 600, 0);
        exchangeReadings("c", 2, 50_600, 0);

        assertThat(detector.getSuspendedMillis()).isEqualTo(600);
    }

    @Test
    void slowExchangeIsNoSuspensionAndHidesNone() {
        exchangeReadings("b", 1, 0, 0);
        exchangeReadings("b", 1, 0, 400);
        assertThat(detector.getSuspendedMillis()).isZero();

        exchangeReadings("b", 1, 300, 0);
        assertThat(detector.getSuspendedMillis()).isEqualTo(300);
    }

    @Test
    void restartedPeerIsComparedOnlyFromItsFirstReading() {
        long firstMillis = exchangeReadings("b", 1, 0, 0);
        time.advance(5000);
        assertThat(exchangeReadings("b", 1, 0, 0)).isEqualTo(firstMillis);

        assertThat(exchangeReadings("b", 2, 90_000, 0)).isEqualTo(firstMillis + 5000);
        assertThat(detector.getSuspendedMillis()).isZero();
    }

    /** The request takes {@code delayMillis}, and the peer's monotonic clock is {@code offsetMillis} ahead. */
    private long exchangeReadings(String peerId, long processId, long offsetMillis, long delayMillis) {
        long sentStampMillis = detector.getStampMillis();
        time.advance(delayMillis);
        return detector.observePeer(
                peerId,
                ClockReading.newBuilder()
                        .setProcessId(processId)
                        .setMonotonicMillis(time.getMonotonicMillis() + offsetMillis)
                        .build(),
                sentStampMillis);
    }
}
