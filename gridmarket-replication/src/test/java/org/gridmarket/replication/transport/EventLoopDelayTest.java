package org.gridmarket.replication.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.gridmarket.core.fixture.ExpectedFailure;
import org.junit.jupiter.api.Test;

class EventLoopDelayTest {
    private final EventLoopDelay delay = new EventLoopDelay(0);
    private long nowNanos;

    @Test
    void punctualLoopOrOnePauseExtendsNothing() {
        assertThat(recordSamples(50, 120)).isZero();
        assertThat(recordSamples(1, 3000)).isZero();
        assertThat(recordSamples(5, 100)).isZero();
    }

    @Test
    void lateLoopExtendsTimeoutsUntilSecondsAfterItsOverload() {
        assertThat(recordSamples(2, 320)).isEqualTo(1600);
        assertThat(recordSamples(31, 100)).isBetween(790L, 810L);
        assertThat(recordSamples(400, 100)).isZero();
        assertThat(recordSamples(2, 9000)).isEqualTo(5000);
    }

    @Test
    @ExpectedFailure("An overloaded follower waits longer than the election timeout, because its leader may be as late")
    void lateLoopThatHasReadAllMessagesExtendsNoElectionTimeout() {
        assertThat(recordSamples(2, 320)).isZero();
    }

    @Test
    void overdueSampleCountsAtOnce() {
        assertThat(delay.computeTimeoutExtensionNanos(MILLISECONDS.toNanos(1120)))
                .isEqualTo(MILLISECONDS.toNanos(1000));
    }

    /** Returns the extension in milliseconds. */
    private long recordSamples(int count, long intervalMillis) {
        for (int index = 0; index < count; index++) {
            nowNanos += MILLISECONDS.toNanos(intervalMillis);
            delay.recordSample(nowNanos);
        }
        return NANOSECONDS.toMillis(delay.computeTimeoutExtensionNanos(nowNanos));
    }
}
