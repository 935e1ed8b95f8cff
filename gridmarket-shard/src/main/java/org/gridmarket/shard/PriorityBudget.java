package org.gridmarket.shard;

import java.util.concurrent.TimeUnit;

/**
 * The CPU time for which a leader keeps its priority although a follower on its node lags. A lower priority would delay a
 * lightly loaded leader's clients, and give the followers no more CPU. It is not thread-safe.
 */
final class PriorityBudget {
    /** A fifth of a core is about each of three replicas' share, after the node's other work. */
    private static final int SHARE_DIVISOR = 5;

    private static final long MAX_BALANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private long balanceNanos = MAX_BALANCE_NANOS;
    private long lastNanos;
    private long lastCpuNanos;

    PriorityBudget(long nowNanos) {
        lastNanos = nowNanos;
    }

    /** Takes the total CPU time of the leader's entries at either priority, and returns whether it is within its share. */
    boolean recordUsage(long totalCpuNanos, long nowNanos) {
        balanceNanos += (nowNanos - lastNanos) / SHARE_DIVISOR - (totalCpuNanos - lastCpuNanos);
        balanceNanos = Math.max(-MAX_BALANCE_NANOS, Math.min(MAX_BALANCE_NANOS, balanceNanos));
        lastNanos = nowNanos;
        lastCpuNanos = totalCpuNanos;
        return balanceNanos > 0;
    }
}
