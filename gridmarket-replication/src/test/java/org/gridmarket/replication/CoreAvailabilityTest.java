package org.gridmarket.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoreAvailabilityTest {
    @Test
    void stealTimeIsBusyAndOtherCoresAndGuestTimeDoNotCount() {
        CpuCores.Times times = CpuCores.parseTimes(
                List.of("cpu  9 9 9 9 9 9 9 9 9 9", "cpu1 1 2 4 8 16 32 64 128 256 512", "cpu10 9 9 9 9 9 9 9 9 9 9"),
                List.of(1));

        assertThat(times.totalTicks()).isEqualTo(255);
        assertThat(times.busyTicks()).isEqualTo(255 - 8 - 16);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "alone, 1, 900, 900, 1",
        "one neighbour, 1, 900, 400, 0.5",
        "many neighbours, 1, 1000, 50, 0.3",
        "neighbours and an idle core, 4, 3000, 100, 1",
        "no times, 0, 0, 100, 1"
    })
    void sumsOwnAndIdleTime(String name, int coreCount, long busyMillis, long ownMillis, double expectedShare) {
        CoreAvailability availability = measureCores(coreCount, 3 * busyMillis, 3 * ownMillis);

        assertThat(availability.getShare()).isCloseTo(expectedShare, within(1e-9));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "compiling beside steal time, 1, 3000, 1800, true",
        "some idle time, 1, 2400, 1800, false",
        "busy neighbours, 8, 24000, 1800, false"
    })
    void isSaturatedOnlyByItsOwnWork(String name, int coreCount, long busyMillis, long ownMillis, boolean isSaturated) {
        assertThat(measureCores(coreCount, busyMillis, ownMillis).isSaturated()).isEqualTo(isSaturated);
    }

    /** The times are totals of 3 s. */
    private static CoreAvailability measureCores(int coreCount, long busyMillis, long ownMillis) {
        List<Integer> coreIds = IntStream.range(0, coreCount).boxed().toList();
        CoreAvailability availability = new CoreAvailability();
        availability.recordSample(new CpuCores.Times(coreIds, 0, 0), 0, 0);
        availability.recordSample(
                new CpuCores.Times(coreIds, busyMillis, 3000L * coreCount),
                MILLISECONDS.toNanos(ownMillis),
                MILLISECONDS.toNanos(3000));
        return availability;
    }

    @Test
    void averagesABurstOfStealTimeOverThreeSeconds() {
        CoreAvailability availability = new CoreAvailability();
        double minShare = 1;

        for (long millis = 0; millis <= 10_000; millis += 500) {
            long stolenMillis = Math.max(0, Math.min(1000, millis - 5000));
            availability.recordSample(
                    new CpuCores.Times(List.of(0), stolenMillis, millis), 0, MILLISECONDS.toNanos(millis));
            minShare = Math.min(minShare, availability.getShare());
        }

        assertThat(minShare).isCloseTo(2.0 / 3, within(1e-9));
        assertThat(availability.getShare()).isEqualTo(1);
    }
}
