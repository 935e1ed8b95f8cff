package org.gridmarket.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SendPacerTest {
    @ParameterizedTest
    @CsvSource({"50, 32, 100, 32", "50, 0, 100, 10", "5, 32, 100, 5", "0, 32, 100, 0", "50, 10, 2, 8", "50, 32, 2, 32"})
    void followsTheLeadersIntervalWithinItsOwnLimits(
            int maxDelayMillis, int requestedMillis, int commandCount, int expectedMillis) {
        SendPacer pacer = new SendPacer(Duration.ofMillis(maxDelayMillis), 0);

        pacer.adoptRounds(requestedMillis, MILLISECONDS.toNanos(160));
        pacer.recordBatch(commandCount, false, 0);

        assertThat(pacer.computeWaitNanos(false, 0)).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
    }

    @Test
    void convergesOnThePhaseThatTheNodeRequests() {
        SendPacer pacer = new SendPacer(Duration.ofMillis(50), 0);
        for (int round = 0; round < 50; round++) {
            pacer.adoptRounds(40, MILLISECONDS.toNanos(40L * round + 27));
        }

        assertThat(pacer.computeWaitNanos(false, MILLISECONDS.toNanos(2000)) / 1e6)
                .isBetween(26.9, 27.1);
    }

    @Test
    void idleStreamForgetsTheIntervalOfAnEndedLoad() {
        SendPacer pacer = new SendPacer(Duration.ofMillis(160), 0);
        pacer.adoptRounds(160, MILLISECONDS.toNanos(160));

        assertThat(pacer.computeWaitNanos(false, MILLISECONDS.toNanos(3000))).isZero();
    }

    @Test
    void sendsAFullBatchEarlyWithoutDelayingTheNext() {
        SendPacer pacer = new SendPacer(Duration.ofMillis(10), 0);
        pacer.recordBatch(100, false, 0);
        long nowNanos = MILLISECONDS.toNanos(7);

        assertThat(pacer.computeWaitNanos(true, nowNanos)).isZero();
        pacer.recordBatch(CommandQueue.MAX_BATCH_COMMANDS, false, nowNanos);

        assertThat(pacer.computeWaitNanos(false, nowNanos)).isEqualTo(MILLISECONDS.toNanos(3));
    }
}
