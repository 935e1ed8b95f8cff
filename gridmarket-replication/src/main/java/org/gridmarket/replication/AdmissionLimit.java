package org.gridmarket.replication;

import java.util.concurrent.TimeUnit;

/**
 * Limits a leader's work to what its most advanced follower also executes. All amounts are totals of the leader's own CPU time in
 * the state machine, so the rule depends neither on what an entry holds nor on what it costs.
 *
 * <p>The leader may be {@link Backlog#LIMIT_NANOS} ahead. If it is further ahead, as after a restart, it does not stop: it may use
 * a part of what the follower executes, so that the backlog shrinks. One thread updates the limit, and any may read it.
 */
public final class AdmissionLimit {
    private static final double CATCH_UP_SHARE = 0.75;

    /** The share of a core that the leader always has. A follower that executes less is faulty, and must not stop the group. */
    private static final double MIN_CORE_SHARE = 0.3;

    /** Bounds what a leader that is too far ahead can save up while it is idle. */
    private static final long MAX_CREDIT_NANOS = Backlog.LIMIT_NANOS / 4;

    /** At {@link #MIN_CORE_SHARE} it is repaid in 500 ms, so that quotes stay valid after an entry of any cost. */
    private static final long MAX_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** The end of the allowance, which only entries with a tick may use. It exceeds the commands in flight, and is below the credit. */
    private static final long TICK_RESERVE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    // The leader's totals that its follower's progress allows, and that its minimum share allows.
    private long pacedNanos;
    private long guaranteedNanos;

    private volatile long maxLeaderNanos = Backlog.LIMIT_NANOS;
    private long previousFollowerNanos;
    private long previousUpdateNanos;

    /**
     * Recomputes the limit, several times a second.
     *
     * @param leaderNanos the cost of the entries that the leader has applied
     * @param followerNanos the cost of those that the follower has applied too
     */
    public void update(long leaderNanos, long followerNanos, long nowNanos) {
        long maxNanos = leaderNanos + MAX_CREDIT_NANOS;
        pacedNanos += (long) (CATCH_UP_SHARE * Math.max(0, followerNanos - previousFollowerNanos));
        pacedNanos = Math.max(followerNanos + Backlog.LIMIT_NANOS, Math.min(pacedNanos, maxNanos));
        guaranteedNanos += (long) (MIN_CORE_SHARE * (nowNanos - previousUpdateNanos));
        // Only work beyond the backlog limit is a debt. Otherwise a tick would wait for it whenever the follower
        // stalls.
        long debtNanos = Math.max(0, Math.min(leaderNanos - followerNanos - Backlog.LIMIT_NANOS, MAX_DEBT_NANOS));
        guaranteedNanos = Math.max(leaderNanos - debtNanos, Math.min(guaranteedNanos, maxNanos));
        maxLeaderNanos = Math.max(pacedNanos, guaranteedNanos);
        previousFollowerNanos = followerNanos;
        previousUpdateNanos = nowNanos;
    }

    public boolean isReached(long leaderNanos) {
        return leaderNanos >= maxLeaderNanos;
    }

    /** Returns whether at most {@link #TICK_RESERVE_NANOS} of the allowance remain. */
    public boolean isNear(long leaderNanos) {
        return isReached(leaderNanos + TICK_RESERVE_NANOS);
    }
}
