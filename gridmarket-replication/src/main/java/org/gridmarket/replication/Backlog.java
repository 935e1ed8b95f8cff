package org.gridmarket.replication;

import java.util.concurrent.TimeUnit;

/**
 * The entries that a replica has stored and not applied. If it were elected, its clients would wait for them.
 *
 * @param cpuNanos the estimated CPU time for applying them
 */
public record Backlog(long entryCount, long cpuNanos) {
    public static final Backlog EMPTY = new Backlog(0, 0);

    /** A leader keeps one follower's backlog within this time, which is half of the time that a failover may take. */
    static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Returns whether the replica is well within the limit, and so can wait for spare CPU. */
    boolean isShort() {
        return cpuNanos <= LIMIT_NANOS / 2;
    }

    /** Returns whether a failover to this replica would be slow. */
    public boolean isExcessive() {
        return cpuNanos > LIMIT_NANOS;
    }
}
