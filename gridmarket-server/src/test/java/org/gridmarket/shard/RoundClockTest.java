package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.gridmarket.shard.clock.TimeSource;
import org.junit.jupiter.api.Test;

class RoundClockTest {

    @Test
    void busyNodeHasRoundsOf20MillisUntilItIsClearlyIdle() {
        RoundClock clock = new RoundClock();

        assertThat(Stream.of(0.3, 0.5, 1.0, 1.0, 0.3, 0.1).map(utilization -> {
                    clock.update(utilization, 0, 0);
                    return clock.getRounds().getIntervalMillis();
                }))
                .containsExactly(10, 20, 20, 20, 20, 10);
    }

    @Test
    void translatesTheStartOfARoundToSystemNanoTime() {
        RoundClock clock = new RoundClock();
        TimeSource time = TimeSource.SYSTEM;
        long firstMonotonicNanos = time.getMonotonicNanos();
        clock.update(0, 0, firstMonotonicNanos);

        long beforeNanos = System.nanoTime();
        long originNanos = clock.getSystemRounds(time).originNanos();
        long elapsedNanos = time.getMonotonicNanos() - firstMonotonicNanos;

        assertThat(originNanos).isBetween(beforeNanos - elapsedNanos, beforeNanos + elapsedNanos);
    }
}
