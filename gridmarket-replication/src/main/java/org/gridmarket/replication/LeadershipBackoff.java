package org.gridmarket.replication;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The period for which a node that was a slow leader declines leadership transfers, in all its groups. It restarts whenever
 * the node is slow to store any group's entries, or to apply those of a group that it gave up. Its other followers run on spare CPU,
 * and lag on any busy node. It doubles if the node is soon a slow leader again. It is thread-safe.
 */
final class LeadershipBackoff {
    private static final long MIN_DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_DURATION_NANOS = 32 * MIN_DURATION_NANOS;

    /** Longer than a healthy follower defers and batches its entries. */
    private static final long MAX_FOLLOWER_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Deadline(long index, long nanos) {}

    private final Map<String, Deadline> deadlinesByGroupId = new HashMap<>();
    private final Set<String> transferredGroupIds = new HashSet<>();
    private long durationNanos;
    private long startNanos;

    synchronized void startAfterTransfer(String groupId, long nowNanos) {
        start(nowNanos);
        transferredGroupIds.add(groupId);
    }

    synchronized void start(long nowNanos) {
        if (!isActive(nowNanos)) {
            transferredGroupIds.clear();
            boolean isRepeat = durationNanos > 0 && nowNanos - startNanos < durationNanos + MAX_DURATION_NANOS;
            durationNanos = isRepeat ? Math.min(2 * durationNanos, MAX_DURATION_NANOS) : MIN_DURATION_NANOS;
        }
        startNanos = nowNanos;
        deadlinesByGroupId.clear();
    }

    synchronized void recordFollowerProgress(
            String groupId, long storedIndex, long completedIndex, long commitIndex, long nowNanos) {
        Deadline deadline = deadlinesByGroupId.getOrDefault(groupId, new Deadline(0, nowNanos));
        if (isActive(nowNanos) && nowNanos - deadline.nanos() >= 0) {
            if ((transferredGroupIds.contains(groupId) ? completedIndex : storedIndex) < deadline.index()) {
                startNanos = nowNanos;
            }
            deadlinesByGroupId.put(groupId, new Deadline(commitIndex, nowNanos + MAX_FOLLOWER_LAG_NANOS));
        }
    }

    synchronized boolean isActive(long nowNanos) {
        return durationNanos > 0 && nowNanos - startNanos < durationNanos;
    }
}
