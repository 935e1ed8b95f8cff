package org.gridmarket.shard;

import java.util.concurrent.TimeUnit;
import org.gridmarket.core.Limits;
import org.gridmarket.replication.SystemProperties;

/** Decides when one follower stores its leader's results instead of executing. It is used on the apply thread. */
final class ResultsPolicy {
    private static final String PROPERTY = "gridmarket.results.minCpuPercent";
    private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Executing again needs a decoded state, which takes 0.2 s and fills the old generation. */
    private static final long STOP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** At 0 a follower always stores results, and at 100 never; journal/stored-results.md compares them. */
    private final long minCpuPercent = Limits.checkRange(PROPERTY, SystemProperties.readLong(PROPERTY, 90), 0, 100);

    private long retryNanos = System.nanoTime();
    private long stopNanos;
    private long resultsNanos;
    private double leaderUtilization;

    /** @param isLagging whether the follower would now compete with the node's leader for CPU */
    boolean shouldStart(double utilization, boolean isLagging, long nowNanos) {
        if (nowNanos - retryNanos < 0 || (minCpuPercent > 0 && !(isLagging && isBusy(utilization)))) {
            return false;
        }
        retryNanos = nowNanos + RETRY_DELAY_NANOS;
        stopNanos = nowNanos + STOP_DELAY_NANOS;
        resultsNanos = nowNanos;
        return true;
    }

    void recordResults(long leaderCpuNanos, int coreCount, long nowNanos) {
        leaderUtilization = (double) leaderCpuNanos / Math.max(1, nowNanos - resultsNanos) / coreCount;
        resultsNanos = nowNanos;
    }

    boolean shouldContinue(double utilization, long nowNanos) {
        if (minCpuPercent == 0 || isBusy(utilization + leaderUtilization)) {
            stopNanos = nowNanos + STOP_DELAY_NANOS;
        }
        return nowNanos - stopNanos < 0;
    }

    private boolean isBusy(double utilization) {
        return Math.min(1, utilization) * 100 > minCpuPercent;
    }
}
