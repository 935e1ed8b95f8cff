package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.gridmarket.shard.clock.TimeSource;
import org.junit.jupiter.api.Test;

class RoundClockTest {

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
