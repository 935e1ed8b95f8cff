package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StandbyPolicyTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    private final StandbyPolicy policy = new StandbyPolicy(60, 1, 0);
    private long nowNanos;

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
    void resumesAtOnceFromTheLogButLaterFromASnapshot() {
        runLoad(3, 0.8, 0.5, 0);
        runLoad(9, 0.3, 0.2, 0);
        assertThat(policy.shouldDefer(false)).isFalse();
        assertThat(policy.shouldDefer(true)).isTrue();

        runLoad(1, 0.3, 0.2, 0);
        assertThat(policy.shouldDefer(true)).isFalse();
    }

    private void runLoad(int seconds, double processShare, double otherApplyShare, double standbyShare) {
        for (int second = 0; second < seconds; second++) {
            nowNanos += SECOND_NANOS;
            policy.recordApply(false, (long) (otherApplyShare * SECOND_NANOS));
            policy.recordApply(true, (long) (standbyShare * SECOND_NANOS));
            policy.takeSample(processShare, nowNanos);
        }
    }
}
