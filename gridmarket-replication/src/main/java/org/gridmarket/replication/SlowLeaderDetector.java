package org.gridmarket.replication;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one follower would serve clients better than its leader. An instance covers one period in which the leader always
 * has an overdue entry. Such a delay alone moves nothing, because overload, expensive entries and short pauses would follow the shard
 * or end by themselves. It is not thread-safe.
 */
final class SlowLeaderDetector {
    /** The successor already leads a shard, and divides its core between the two. */
    private static final double LEADERS_PER_SUCCESSOR = 2;

    /** The successor already executes the shard. Its responses take under half of this, and the rest is a reserve. */
    private static final double MIN_SUCCESSOR_IDLE_CORES = 0.2;

    /**
     * A replica and its node at one instant.
     *
     * @param coreShare see {@link CoreAvailability}
     */
    record Sample(long appliedIndex, boolean hasSlowDisk, double coreShare, double idleCores) {}

    enum Cause {
        SLOW_DISK,
        CPU_SHORTAGE,
        /** The leader has not applied an entry that the follower had applied {@code maxLag} ago, for whatever reason. */
        LAG
    }

    private final long maxLagNanos;
    private @Nullable Cause cause;
    private long causeStartNanos;

    // The follower had applied targetIndex at targetNanos. Both advance when the leader has applied it too.
    private long targetIndex;
    private long targetNanos;

    SlowLeaderDetector(Duration maxLag) {
        this.maxLagNanos = maxLag.toNanos();
    }

    /** Records two simultaneous samples, and returns why {@code follower} should lead, or null. */
    @Nullable
    Cause compareSamples(Sample leader, Sample follower, long nowNanos) {
        Cause latestCause = findLocalCause(leader, follower);
        if (latestCause != cause) {
            cause = latestCause;
            causeStartNanos = nowNanos;
        }
        if (leader.appliedIndex() >= targetIndex) {
            targetIndex = follower.appliedIndex();
            targetNanos = nowNanos;
        }
        if (follower.appliedIndex() < leader.appliedIndex()) {
            return null;
        }
        if (cause != null && nowNanos - causeStartNanos >= maxLagNanos) {
            return cause;
        }
        return nowNanos - targetNanos >= maxLagNanos ? Cause.LAG : null;
    }

    private static @Nullable Cause findLocalCause(Sample leader, Sample follower) {
        if (follower.hasSlowDisk()) {
            return null;
        }
        if (leader.hasSlowDisk()) {
            return Cause.SLOW_DISK;
        }
        boolean isOnlyLeaderSaturated = leader.idleCores() < CoreAvailability.MAX_SATURATED_IDLE_CORES
                && follower.idleCores() > MIN_SUCCESSOR_IDLE_CORES;
        return isOnlyLeaderSaturated || follower.coreShare() > LEADERS_PER_SUCCESSOR * leader.coreShare()
                ? Cause.CPU_SHORTAGE
                : null;
    }
}
