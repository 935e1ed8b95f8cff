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
                    clock.update(utilization, false, 0, 0);
                    return clock.getRounds().getIntervalMillis();
                }))
                .containsExactly(10, 20, 20, 20, 20, 10);
    }

    @Test
    void saturatedNodeHasRoundsOf40MillisAndThenOf20() {
        RoundClock clock = new RoundClock();

        clock.update(0.3, /* isSaturated= */ true, 0, 0);

        assertThat(clock.getRounds().getIntervalMillis()).isEqualTo(40);
        clock.update(0.3, /* isSaturated= */ false, 0, 0);
        assertThat(clock.getRounds().getIntervalMillis()).isEqualTo(20);
    }

    @Test
    void phaseFollowsARoundingErrorGraduallyAndAJumpAtOnce() {
        RoundClock clock = new RoundClock();
        clock.update(0, false, 0, 0);

        clock.update(0, false, 40, 40_800_000);
        assertThat(clock.getRounds().computePhase(0)).isEqualTo(-100_000);
        clock.update(0, false, 80, 83_000_000);
        assertThat(clock.getRounds().computePhase(0)).isEqualTo(-3_000_000);
    }

    @Test
    void translatesTheStartOfARoundToSystemNanoTime() {
        RoundClock clock = new RoundClock();
        TimeSource time = TimeSource.SYSTEM;
        long firstMonotonicNanos = time.getMonotonicNanos();
        clock.update(0, false, 0, firstMonotonicNanos);

        long beforeNanos = System.nanoTime();
        long originNanos = clock.getSystemRounds(time).originNanos();
        long elapsedNanos = time.getMonotonicNanos() - firstMonotonicNanos;

        assertThat(originNanos).isBetween(beforeNanos - elapsedNanos, beforeNanos + elapsedNanos);
    }
}
