package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.gridmarket.core.time.TickPace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The evening peak amends 1% of the orders in a second, and a herd 10%. journal/mixed-simulation.md has the measured shares. */
class SustainedLoadTest {
    private static final double MIN_SHARE_IN_A_HERD = 0.92;

    @ParameterizedTest
    @CsvSource({"1, 1, 0.98", "3, 1, 0.98", "1, 10, " + MIN_SHARE_IN_A_HERD, "3, 10, " + MIN_SHARE_IN_A_HERD})
    void bookedEnergyStaysNearTheMaximumFlow(int shardCount, int amendedPercent, double minShare) {
        double share = new SustainedLoad(shardCount, amendedPercent, TickPace.Level.QUIET).measureBookedShare();

        System.out.printf("%d shards, %d%% amended per second: %.3f booked%n", shardCount, amendedPercent, share);
        assertThat(share).isBetween(minShare, 1.0);
    }

    @ParameterizedTest
    @CsvSource({
        "1, BUSY, 1, 0.975",
        "3, BUSY, 1, 0.975",
        "1, SATURATED, 10, " + MIN_SHARE_IN_A_HERD,
        "3, SATURATED, 10, " + MIN_SHARE_IN_A_HERD
    })
    void deferredWorkKeepsBookedEnergyNearTheMaximumFlow(
            int shardCount, TickPace.Level level, int amendedPercent, double minShare) {
        double share = new SustainedLoad(shardCount, amendedPercent, level).measureBookedShare();

        System.out.printf(
                "%d %s shards, %d%% amended per second: %.3f booked%n", shardCount, level, amendedPercent, share);
        assertThat(share).isBetween(minShare, 1.0);
    }

    @Test
    void catchesScansThatWaitForAPauseInTheCommands(@TempDir Path outputDirectory) throws Exception {
        assertThat(PlantedFault.REQUEST_POSTPONES_SCAN.callWithFault(MeasureHerd.class, outputDirectory))
                .isLessThan(MIN_SHARE_IN_A_HERD);
    }

    public static final class MeasureHerd implements Callable<Double> {
        @Override
        public Double call() {
            return new SustainedLoad(1, 10, TickPace.Level.QUIET).measureBookedShare();
        }
    }
}
