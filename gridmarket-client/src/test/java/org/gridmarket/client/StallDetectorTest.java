package org.gridmarket.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StallDetectorTest {

    private static final long MILLISECOND_NANOS = 1_000_000;

    @Test
    void datesOnlyTheBacklogOfAStallToItsStart() {
        AtomicLong millis = new AtomicLong();
        StallDetector detector = new StallDetector(() -> millis.get() * MILLISECOND_NANOS);

        List<Long> arrivalMillis = Stream.of(200L, 400L, 5000L, 5100L, 5300L)
                .map(now -> {
                    millis.set(now);
                    return detector.estimateArrivalNanos() / MILLISECOND_NANOS;
                })
                .toList();

        assertThat(arrivalMillis).containsExactly(200L, 400L, 400L, 400L, 5300L);
    }
}
