package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.SaturationDetector.HOLD_SAMPLE_COUNT;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SaturationDetectorTest {

    private final SaturationDetector detector = new SaturationDetector();

    @Test
    void countsTheKernelsAndTheHypervisorsShareOfTheCore() {
        assertThat(runSamples(10, 80, 85, 30)).isFalse();
        assertThat(runSamples(10, 80, 93, 30)).isTrue();
    }

    @Test
    void keepsAQuarterOfTheCoreInReserveWherePacketsAreCostly() {
        assertThat(runSamples(10, 74, 80, 5)).isFalse();
        assertThat(runSamples(10, 30, 57, 5)).isFalse();
        assertThat(runSamples(10, 45, 80, 5)).isTrue();
    }

    @Test
    void ignoresBackgroundWorkABusyNeighbourAndOnePause() {
        assertThat(runSamples(10, 100, 100, 5)).isFalse();
        assertThat(runSamples(10, 10, 100, 30)).isFalse();
        assertThat(runSamples(SaturationDetector.REQUIRED_SAMPLE_COUNT - 1, 100, 100, 40))
                .isFalse();
    }

    @Test
    void staysSaturatedOnlyWhileShortRoundsWouldFillTheCore() {
        assertThat(runSamples(10, 100, 100, 30)).isTrue();

        assertThat(runSamples(HOLD_SAMPLE_COUNT, 85, 85, 10)).isTrue();
        assertThat(runSamples(10, 75, 75, 10)).isFalse();
    }

    @Test
    void endsAMinuteAfterAHerdHasBegunWherePacketsAreCostly() {
        assertThat(runSamples(10, 100, 100, 30)).isTrue();

        assertThat(runSamples(HOLD_SAMPLE_COUNT - 10, 30, 45, 5)).isTrue();
        assertThat(runSamples(10, 30, 45, 5)).isFalse();
    }

    @Test
    void endsWithTheWaitsWherePacketsAreCheapWhileFollowersStillFillTheCore() {
        assertThat(runSamples(10, 100, 100, 30)).isTrue();

        assertThat(runSamples(SaturationDetector.REQUIRED_SAMPLE_COUNT, 100, 100, 5))
                .isFalse();
    }

    @Test
    void idleNodeDoesNotWaitForTheMinute() {
        assertThat(runSamples(10, 100, 100, 30)).isTrue();

        assertThat(runSamples(10, 5, 8, 1)).isFalse();
    }

    /** The loads are those of a one-core machine with a tunnel, in rounds of 20 and 40 ms. */
    @Test
    void longRoundsAreNotEndedByTheirOwnEffect() {
        assertThat(runSamples(10, 50, 96, 12)).isTrue();

        assertThat(runSamples(10 * HOLD_SAMPLE_COUNT, 30, 55, 5)).isTrue();
        assertThat(runSamples(10, 22, 40, 5)).isFalse();
    }

    @Test
    void followsASaturatedPeerUntilItsReportsEndWithoutReportingSaturation() {
        detector.recordSaturatedPeer();

        assertThat(runSamples(SaturationDetector.PEER_REPORT_SAMPLE_COUNT, 30, 30, 3))
                .isTrue();
        assertThat(detector.isSaturated()).isFalse();
        assertThat(runSamples(1, 30, 30, 3)).isFalse();
    }

    private boolean runSamples(int sampleCount, int processPercent, int corePercent, int latencyMillis) {
        boolean isSaturated = false;
        for (int index = 0; index < sampleCount; index++) {
            isSaturated = detector.update(
                    processPercent / 100.0, corePercent / 100.0, TimeUnit.MILLISECONDS.toNanos(latencyMillis));
        }
        return isSaturated;
    }
}
