package org.gridmarket.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StarvationDetectorTest {
    private final StarvationDetector detector = new StarvationDetector(0, 0);
    private long nowNanos;
    private long cpuNanos;

    @ParameterizedTest
    @CsvSource({"150, 10, 14", "600, 30, 2"})
    void detectsLateSamplesWithLittleCpuTime(long elapsedMillis, long cpuMillis, int expectedSampleCount) {
        assertThat(IntStream.rangeClosed(1, 100)
                        .filter(count -> recordSample(elapsedMillis, cpuMillis))
                        .findFirst())
                .hasValue(expectedSampleCount);
        assertThat(detector.isHealthy(nowNanos, cpuNanos)).isFalse();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({"idle, 101, 0", "overload, 300, 300", "overload on a core shared by three nodes, 300, 100"})
    void ignoresPunctualOrBusyProcess(String name, long elapsedMillis, long cpuMillis) {
        assertThat(IntStream.range(0, 100)).noneMatch(index -> recordSample(elapsedMillis, cpuMillis));
        assertThat(detector.isHealthy(nowNanos, cpuNanos)).isTrue();
    }

    @Test
    void ignoresSeparatePauses() {
        assertThat(IntStream.range(0, 100)).noneMatch(index -> recordSample(index % 2 == 0 ? 3000 : 100, 0));
    }

    @Test
    void overdueSampleIsUnhealthyUnlessTheProcessWasBusy() {
        assertThat(detector.isHealthy(MILLISECONDS.toNanos(300), 0)).isFalse();
        assertThat(detector.isHealthy(MILLISECONDS.toNanos(300), MILLISECONDS.toNanos(280)))
                .isTrue();
    }

    private boolean recordSample(long elapsedMillis, long cpuMillis) {
        nowNanos += MILLISECONDS.toNanos(elapsedMillis);
        cpuNanos += MILLISECONDS.toNanos(cpuMillis);
        return detector.recordSample(nowNanos, cpuNanos);
    }
}
