package org.gridmarket.replication;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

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

    private final long windowNanos;
    private final NavigableMap<Long, Long> workNanosBySampleNanos = new TreeMap<>();
    private double runningShare;

    TransferBenefit(Duration window) {
        this.windowNanos = window.toNanos();
    }

    /** @param workNanos the total CPU time of the leader's apply thread, plus its process's garbage collections */
    void recordLeader(long workNanos, long nowNanos) {
        workNanosBySampleNanos.put(nowNanos, workNanos);
        Map.Entry<Long, Long> start = workNanosBySampleNanos.floorEntry(nowNanos - windowNanos);
        if (start != null) {
            workNanosBySampleNanos.headMap(start.getKey()).clear();
            runningShare = (double) (workNanos - start.getValue()) / (nowNanos - start.getKey());
        }
    }

    /** Returns the share of the last window in which the leader was running. */
    double getRunningShare() {
        return runningShare;
    }

    /** @param speedup how many times faster the follower is known to execute the same entries */
    boolean isTransferUseful(CoreAvailability.Sample leader, CoreAvailability.Sample follower, double speedup) {
        return runningShare < MIN_RUNNING_SHARE
                || follower.idleShare() * speedup > runningShare
                || follower.share() / LEADERS_PER_SUCCESSOR > leader.share();
    }
}
