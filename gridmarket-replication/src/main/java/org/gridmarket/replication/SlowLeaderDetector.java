package org.gridmarket.replication;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Decides whether a follower would serve clients much better than its leader. Both rules compare the two replicas, so an
 * overload or an expensive entry that delays all of them moves nothing. It is not thread-safe.
 *
 * <ul>
 *   <li>Lag: the leader has not completed an entry that the follower had completed {@code maxLag} ago.
 *   <li>Saturation: the leader's apply thread is busy, and the follower keeps up in a fraction of that time. Such a leader
 *       need not lag, because it proposes only what it can apply, and its clients queue instead.
 * </ul>
 */
final class SlowLeaderDetector {
    private static final double SATURATED_UTILIZATION = 0.6;
    private static final int MIN_APPLY_TIME_RATIO = 4;

    /** In units of {@code maxLag}. It exceeds the delay with which a healthy follower starts an expensive entry. */
    private static final int SATURATION_WINDOW = 3;

    /** Multiplies both windows for a follower that was recently a slow leader itself. */
    private static final int BACKOFF_WINDOW_FACTOR = 5;

    private final long maxLagNanos;
    private final Map<String, NavigableMap<Long, Comparison>> comparisonsByFollowerId = new HashMap<>();
    private Progress previous = new Progress(0, 0);
    private long previousLastIndex;
    private long previousNanos;

    /**
     * A replica's counters at one instant.
     *
     * @param completedIndex the last entry that is both durable and applied
     * @param applyNanos the total elapsed time inside the state machine, including the present entry
     */
    record Progress(long completedIndex, long applyNanos) {}

    private record Comparison(Progress leader, Progress follower) {}

    SlowLeaderDetector(Duration maxLag) {
        this.maxLagNanos = maxLag.toNanos();
    }

    /** Records a periodic sample of the leader, and returns whether it is slow enough to ask the followers for theirs. */
    boolean recordLeader(Progress leader, long lastIndex, long nowNanos) {
        boolean isSuspect =
                leader.completedIndex() < previousLastIndex || isSaturated(previous, leader, nowNanos - previousNanos);
        previous = leader;
        previousLastIndex = lastIndex;
        previousNanos = nowNanos;
        return isSuspect;
    }

    /**
     * Records a follower's report, and returns whether that follower should lead.
     *
     * @param leader read after the report arrived, so that a pause of the leader's process is not taken for lag
     */
    boolean recordFollower(String followerId, Progress follower, boolean isInBackoff, Progress leader, long nowNanos) {
        NavigableMap<Long, Comparison> comparisons =
                comparisonsByFollowerId.computeIfAbsent(followerId, id -> new TreeMap<>());
        comparisons
                .headMap(nowNanos - (SATURATION_WINDOW + 1) * BACKOFF_WINDOW_FACTOR * maxLagNanos)
                .clear();
        Comparison latest = new Comparison(leader, follower);
        comparisons.put(nowNanos, latest);

        long windowNanos = isInBackoff ? BACKOFF_WINDOW_FACTOR * maxLagNanos : maxLagNanos;
        Map.Entry<Long, Comparison> lagStart = comparisons.floorEntry(nowNanos - windowNanos);
        if (lagStart != null && lagStart.getValue().follower().completedIndex() > leader.completedIndex()) {
            return true;
        }
        Map.Entry<Long, Comparison> start = comparisons.floorEntry(nowNanos - SATURATION_WINDOW * windowNanos);
        return start != null
                && isSaturated(start.getValue().leader(), leader, nowNanos - start.getKey())
                && isFollowerMuchFaster(start.getValue(), latest);
    }

    private static boolean isSaturated(Progress start, Progress end, long elapsedNanos) {
        return end.applyNanos() - start.applyNanos() >= SATURATED_UTILIZATION * elapsedNanos;
    }

    private static boolean isFollowerMuchFaster(Comparison start, Comparison end) {
        long leaderNanos = end.leader().applyNanos() - start.leader().applyNanos();
        // Negative if the follower has restarted.
        long followerNanos = end.follower().applyNanos() - start.follower().applyNanos();
        return end.follower().completedIndex() > start.leader().completedIndex()
                && followerNanos >= 0
                && followerNanos * MIN_APPLY_TIME_RATIO < leaderNanos;
    }
}
