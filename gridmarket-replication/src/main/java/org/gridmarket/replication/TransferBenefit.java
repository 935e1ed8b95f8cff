package org.gridmarket.replication;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.gridmarket.replication.SlowLeaderDetector.Rule;

/**
 * Decides whether a follower's node has more CPU time for a slow leader's work than that work gets now. Every node of a cell
 * already leads a shard, so a transfer from one saturated node to another slows two shards and relieves none. It is not
 * thread-safe.
 */
final class TransferBenefit {
    /** A leader that runs less than this is blocked or starved, and even a saturated node gives a second leader more. */
    private static final double MIN_RUNNING_SHARE = 0.125;

    /** The successor shares its core with its other leader. */
    private static final double LEADERS_PER_SUCCESSOR = 2;

    private final long maxLagNanos;
    private final NavigableMap<Long, Long> workNanosBySampleNanos = new TreeMap<>();

    TransferBenefit(Duration maxLag) {
        this.maxLagNanos = maxLag.toNanos();
    }

    /** @param workNanos the total CPU time of the leader's apply thread, plus its process's garbage collections */
    void recordLeader(long workNanos, long nowNanos) {
        workNanosBySampleNanos.put(nowNanos, workNanos);
        workNanosBySampleNanos
                .headMap(nowNanos - getWindowNanos(Rule.SLOW_MACHINE))
                .clear();
    }

    /** Returns the share of the window of {@code rule} in which the leader was running. It needs one sample. */
    double computeRunningShare(Rule rule) {
        Map.Entry<Long, Long> end = workNanosBySampleNanos.lastEntry();
        Map.Entry<Long, Long> start = Objects.requireNonNullElse(
                workNanosBySampleNanos.floorEntry(end.getKey() - getWindowNanos(rule)),
                workNanosBySampleNanos.firstEntry());
        return (double) (end.getValue() - start.getValue()) / Math.max(1, end.getKey() - start.getKey());
    }

    private long getWindowNanos(Rule rule) {
        return (long) (rule.window * maxLagNanos);
    }

    boolean isTransferUseful(Rule rule, CoreAvailability.Sample leader, CoreAvailability.Sample follower) {
        double runningShare = computeRunningShare(rule);
        return runningShare < MIN_RUNNING_SHARE
                || follower.idleShare() * rule.speedup > runningShare
                || follower.share() / LEADERS_PER_SUCCESSOR > leader.share();
    }
}
