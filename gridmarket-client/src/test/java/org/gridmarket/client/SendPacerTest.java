package org.gridmarket.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendPacerTest {
    @ParameterizedTest
    @CsvSource({"50, 32, 100, 32", "50, 0, 100, 10", "5, 32, 100, 5", "0, 32, 100, 0", "50, 32, 2, 8"})
    void followsTheLeadersIntervalWithinItsOwnLimits(
            int maxDelayMillis, int requestedMillis, int commandCount, int expectedMillis) {
        SendPacer pacer = new SendPacer(Duration.ofMillis(maxDelayMillis), 0);

        pacer.setRequestedInterval(requestedMillis);
        pacer.recordBatch(commandCount, 0);

        assertThat(pacer.computeWaitNanos(false, 0)).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
    }

    @Test
    void sendsAFullBatchEarlyWithoutDelayingTheNext() {
        SendPacer pacer = new SendPacer(Duration.ofMillis(10), 0);
        pacer.recordBatch(100, 0);
        long nowNanos = MILLISECONDS.toNanos(7);

        assertThat(pacer.computeWaitNanos(true, nowNanos)).isZero();
        pacer.recordBatch(CommandQueue.MAX_BATCH_COMMANDS, nowNanos);

        assertThat(pacer.computeWaitNanos(false, nowNanos)).isEqualTo(MILLISECONDS.toNanos(3));
    }
}
