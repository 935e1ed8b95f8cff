package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbyPolicyTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private int coreCount = 1;
    private StandbyPolicy policy = new StandbyPolicy(60, coreCount, 0);
    private long nowNanos;
    private boolean isSaturated;

    @Test
    void defersWhileTheOtherReplicasFillTheCore() {
        runLoad(3, 0.8, 0.5, 0);
        assertThat(policy.shouldDefer(false)).isTrue();
    }

    @Test
    void doesNotCountItsOwnCatchUp() {
        runLoad(5, 1, 0.2, 0.6);
        assertThat(policy.shouldDefer(false)).isFalse();
    }

    @Test
    void executesIfExecutionIsNotWhatFillsTheCore() {
        runLoad(5, 1, 0.04, 0.02);
        assertThat(policy.shouldDefer(false)).isFalse();
    }

    @Test
    void defersAfterAShortPeakUntilTheLoadIsHalfOfTheLimit() {
        runLoad(3, 0.8, 0.5, 0);
        runLoad(600, 0.45, 0.33, 0.08, 0);
        assertThat(policy.shouldDefer(false)).isTrue();
        assertThat(policy.shouldDefer(true)).isTrue();

        runLoad(8, 0.25, 0.08, 0);
        assertThat(policy.shouldDefer(false)).isTrue();

        runLoad(8, 0.25, 0.08, 0);
        assertThat(policy.shouldDefer(false)).isFalse();
        assertThat(policy.shouldDefer(true)).isFalse();
    }

    @Test
    void resumesAfterAQuarterOfAnHourOfSteadyLoadBelowTheLimit() {
        runLoad(3, 0.8, 0.5, 0);

        runLoad(920, 0.45, 0.33, 0.15, 0);

        assertThat(policy.shouldDefer(false)).isFalse();
        assertThat(policy.shouldDefer(true)).isFalse();
    }

    @Test
    void keepsDeferringWhileTheLoadVariesAroundTheLimit() {
        for (int period = 0; period < 30; period++) {
            runLoad(5, 0.65, 0.3, 0);
            runLoad(5, 0.55, 0.3, 0);
            assertThat(policy.shouldDefer(false)).isTrue();
        }
    }

    @Test
    void idleNodeResumesAtOnceFromTheLogButLaterFromASnapshot() {
        runLoad(3, 0.8, 0.5, 0);
        runLoad(9, 0.1, 0.01, 0);
        assertThat(policy.shouldDefer(false)).isFalse();
        assertThat(policy.shouldDefer(true)).isTrue();

        runLoad(1, 0.1, 0.01, 0);
        assertThat(policy.shouldDefer(true)).isFalse();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "kernel and steal time fill the core, 1, 0.95, 0.5, 0.15, 0.1, true",
        "little load outside the process, 1, 0.6, 0.5, 0.15, 0.1, false",
        "the standby's catch-up fills the core, 1, 1, 0.8, 0.15, 0.5, false",
        "a neighbour fills the core of an idle node, 1, 1, 0.1, 0.02, 0.01, false",
        "neighbours leave two shared cores idle, 8, 0.75, 0.3, 0.15, 0.05, false",
        "neighbours fill all shared cores, 8, 0.98, 0.3, 0.15, 0.05, true",
        "the process alone exceeds the limit on many cores, 8, 0.75, 0.75, 0.3, 0.05, true",
        "a busy container without core times, 1, 0, 0.8, 0.3, 0.1, true",
        "a container with spare CPU and no core times, 1, 0, 0.5, 0.15, 0.1, false"
    })
    void countsTheLoadOutsideTheProcess(
            String name,
            int coreCount,
            double coreShare,
            double processShare,
            double otherApplyShare,
            double standbyShare,
            boolean expectedDeferral) {
        this.coreCount = coreCount;
        policy = new StandbyPolicy(60, coreCount, 0);

        runLoad(10, coreShare, processShare, otherApplyShare, standbyShare);

        assertThat(policy.shouldDefer(false)).isEqualTo(expectedDeferral);
    }

    @Test
    void ignoresOneSampleOfLoadOutsideTheProcess() {
        runLoad(10, 0.35, 0.3, 0.15, 0.1);
        runLoad(1, 0.9, 0.3, 0.15, 0.1);
        assertThat(policy.shouldDefer(false)).isFalse();
    }

    @Test
    void defersWhileOnlyLongRoundsKeepTheLoadBelowTheLimit() {
        isSaturated = true;
        runLoad(20, 0.48, 0.3, 0.15, 0);

        assertThat(policy.shouldDefer(false)).isTrue();
        assertThat(policy.shouldDefer(true)).isTrue();
    }

    private void runLoad(int seconds, double processShare, double otherApplyShare, double standbyShare) {
        runLoad(seconds, processShare, processShare, otherApplyShare, standbyShare);
    }

    private void runLoad(
            int seconds, double coreShare, double processShare, double otherApplyShare, double standbyShare) {
        for (int second = 0; second < seconds; second++) {
            nowNanos += SECOND_NANOS;
            policy.recordApply(false, (long) (otherApplyShare * coreCount * SECOND_NANOS));
            policy.recordApply(true, (long) (standbyShare * coreCount * SECOND_NANOS));
            policy.takeSample(processShare, coreShare, isSaturated, nowNanos);
        }
    }
}
