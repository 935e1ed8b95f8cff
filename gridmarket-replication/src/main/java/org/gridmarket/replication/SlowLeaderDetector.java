package org.gridmarket.replication;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a follower would serve clients much better than its leader. All rules compare the two replicas, so an
 * overload or an expensive entry that delays all of them moves nothing. It is not thread-safe.
 *
 * <ul>
 *   <li>Lag: the leader has not completed an entry that the follower had completed {@code maxLag} ago.
 *   <li>Growing lag: the same for half of {@code maxLag}, while the leader keeps completing entries at a lower rate than the follower.
 *   <li>Blocked writes: the leader has neither stored nor applied an entry that the follower had stored {@code maxLag} ago, and
 *       the follower has applied at least as much. This does not wait for the follower's next batch of committed entries.
 *   <li>Slow entries: a saturated leader has not applied an entry that the follower had stored {@code maxLag} ago, and the follower
 *       has passed it in a fraction of the time. Its lag can stay below the first rule's, because few entries are in flight.
 *   <li>Saturation: the leader's apply thread is busy, and the follower keeps up in a fraction of that time. Such a leader
 *       need not lag, because it proposes only what it can apply, and its clients queue instead.
 *   <li>Slow machine: the leader keeps up, but a herd would saturate it, and for a long time the follower has been much faster.
 * </ul>
 */
final class SlowLeaderDetector {
    private static final double SATURATED_UTILIZATION = 0.6;
    private static final int MIN_APPLY_TIME_RATIO = 4;

    /** In units of {@code maxLag}. It exceeds the delay with which a healthy follower starts an expensive entry. */
    private static final int SATURATION_WINDOW = 3;

    /** In units of {@code maxLag}, for slow entries and for a growing lag. */
    private static final double TREND_WINDOW = 1.5;

    /** Below this share of a follower's entries, a lag of half of {@code maxLag} reaches all of it within a second. */
    private static final double MIN_ENTRY_SHARE = 0.8;

    /** A single stalled entry is left to the lag rule. */
    private static final int MIN_SLOW_ENTRY_COUNT = 2;

    /** A tenfold herd saturates such a leader. */
    private static final double MIN_LOAD = 0.1;

    /** Below {@link #MIN_APPLY_TIME_RATIO}, because the window is longer and a transfer costs less before a herd than in it. */
    private static final double SLOW_MACHINE_RATIO = 2.5;

    // Both are in units of maxLag.
    private static final int SLOW_MACHINE_WINDOW = 20;
    private static final int LOADED_REPORT_INTERVAL = 3;

    /** Multiplies the lag and saturation windows for a follower that was recently a slow leader itself. */
    private static final int BACKOFF_WINDOW_FACTOR = 2;

    private final long maxLagNanos;
    private final Map<String, NavigableMap<Long, Comparison>> comparisonsByFollowerId = new HashMap<>();
    private Progress previous = new Progress(0, 0, 0, 0);
    private long previousLastIndex;
    private long previousNanos;
    private Progress intervalStart = previous;
    private long intervalStartNanos;

    /**
     * A replica's counters at one instant.
     *
     * @param storedIndex the last durable entry
     * @param applyNanos the total elapsed time inside the state machine, including the present entry
     * @param costNanos the CPU time of the applied entries, divided by the {@link CoreAvailability}. Unlike {@code applyNanos},
     *     it does not depend on the thread's priority, and it rises before the replica needs its whole share of the core
     */
    record Progress(long storedIndex, long appliedIndex, long applyNanos, long costNanos) {
        /** Returns the last entry that is both durable and applied. */
        long completedIndex() {
            return Math.min(storedIndex, appliedIndex);
        }
    }

    enum Rule {
        LAG(1, 1),
        GROWING_LAG(TREND_WINDOW, 1),
        BLOCKED_WRITES(1, 1),
        SLOW_ENTRIES(TREND_WINDOW, SLOW_MACHINE_RATIO),
        SATURATION(SATURATION_WINDOW, SLOW_MACHINE_RATIO),
        SLOW_MACHINE(SLOW_MACHINE_WINDOW, SLOW_MACHINE_RATIO);

        /** The period in which the leader was slow, in units of {@code maxLag}. */
        final double window;

        /** By this rule's evidence, the follower executes an entry at least this many times faster. A lag may be one stall. */
        final double speedup;

        Rule(double window, double speedup) {
            this.window = window;
            this.speedup = speedup;
        }
    }

    private record Comparison(Progress leader, Progress follower) {}

    SlowLeaderDetector(Duration maxLag) {
        this.maxLagNanos = maxLag.toNanos();
    }

    /** Records a periodic sample of the leader, and returns whether it is slow enough to ask the followers for theirs. */
    boolean recordLeader(Progress leader, long lastIndex, long nowNanos) {
        long elapsedNanos = nowNanos - previousNanos;
        // A late sample means that the whole process is short of CPU.
        boolean isSuspect = leader.completedIndex() < previousLastIndex
                || elapsedNanos > maxLagNanos / 2
                || isSaturated(previous, leader, elapsedNanos);
        if (nowNanos - intervalStartNanos >= LOADED_REPORT_INTERVAL * maxLagNanos) {
            isSuspect |= computeLoad(intervalStart, leader, nowNanos - intervalStartNanos) >= MIN_LOAD;
            intervalStart = leader;
            intervalStartNanos = nowNanos;
        }
        previous = leader;
        previousLastIndex = lastIndex;
        previousNanos = nowNanos;
        return isSuspect;
    }

    /** Records a follower's report, together with the leader's progress at its arrival. */
    void recordFollower(String followerId, Progress follower, Progress leader, long nowNanos) {
        getComparisons(followerId, nowNanos).put(nowNanos, new Comparison(leader, follower));
    }

    /** Returns the rule by which the follower should lead, or null. It needs no new report, which a slow leader takes long to get. */
    @Nullable
    Rule findMatchingRule(String followerId, boolean isInBackoff, Progress leader, long nowNanos) {
        NavigableMap<Long, Comparison> history = getComparisons(followerId, nowNanos);
        // An older comparison would stretch a window over a pause or an earlier term.
        NavigableMap<Long, Comparison> comparisons =
                history.tailMap(nowNanos - (SATURATION_WINDOW + 1) * BACKOFF_WINDOW_FACTOR * maxLagNanos, true);
        if (areEntriesSlow(comparisons, leader, nowNanos)) {
            return Rule.SLOW_ENTRIES;
        }
        long windowNanos = isInBackoff ? BACKOFF_WINDOW_FACTOR * maxLagNanos : maxLagNanos;
        Map.Entry<Long, Comparison> lagStart = comparisons.floorEntry(nowNanos - windowNanos);
        if (lagStart == null) {
            return null;
        }
        Map.Entry<Long, Comparison> end = comparisons.lastEntry();
        Progress follower = lagStart.getValue().follower();
        boolean areWritesBlocked = follower.storedIndex() > Math.max(leader.storedIndex(), leader.appliedIndex())
                && end.getValue().follower().appliedIndex() >= leader.appliedIndex();
        if (areWritesBlocked) {
            return Rule.BLOCKED_WRITES;
        }
        if (follower.completedIndex() > leader.completedIndex()) {
            return Rule.LAG;
        }
        if (!isInBackoff && isLagGrowing(comparisons, leader, nowNanos)) {
            return Rule.GROWING_LAG;
        }
        if (!isInBackoff && isMachineSlow(history)) {
            return Rule.SLOW_MACHINE;
        }
        Map.Entry<Long, Comparison> start = comparisons.floorEntry(end.getKey() - SATURATION_WINDOW * windowNanos);
        boolean isOnlyLeaderSaturated = start != null
                && isSaturated(start.getValue().leader(), end.getValue().leader(), end.getKey() - start.getKey())
                && hasMuchShorterApplyTime(start.getValue(), end.getValue());
        return isOnlyLeaderSaturated ? Rule.SATURATION : null;
    }

    /** A stall affects only one half of the window, or stops the leader for a whole half. It is left to the lag rule. */
    private boolean isLagGrowing(NavigableMap<Long, Comparison> comparisons, Progress leader, long nowNanos) {
        long windowNanos = (long) (TREND_WINDOW * maxLagNanos);
        Map.Entry<Long, Comparison> startEntry = comparisons.floorEntry(comparisons.lastKey() - windowNanos);
        if (startEntry == null) {
            return false;
        }
        Comparison start = startEntry.getValue();
        Comparison middle =
                comparisons.floorEntry(comparisons.lastKey() - windowNanos / 2).getValue();
        Comparison end = comparisons.lastEntry().getValue();
        Progress earlierFollower =
                comparisons.floorEntry(nowNanos - maxLagNanos / 2).getValue().follower();
        return earlierFollower.completedIndex() > leader.completedIndex()
                && isLeaderSlower(start, middle, 1)
                && isLeaderSlower(middle, end, 1)
                && isLeaderSlower(start, end, MIN_ENTRY_SHARE);
    }

    /** Returns whether the leader has completed some entries, but under {@code maxShare} of the number that the follower has stored. */
    private static boolean isLeaderSlower(Comparison start, Comparison end, double maxShare) {
        long entryCount = end.leader().completedIndex() - start.leader().completedIndex();
        return entryCount > 0
                && entryCount
                        < maxShare
                                * (end.follower().storedIndex()
                                        - start.follower().storedIndex());
    }

    /** A backoff does not lengthen this window, because the follower's apply time shows that it is fast again. */
    private boolean areEntriesSlow(NavigableMap<Long, Comparison> comparisons, Progress leader, long nowNanos) {
        if (comparisons.isEmpty()) {
            return false;
        }
        long endNanos = comparisons.lastKey();
        Map.Entry<Long, Comparison> startEntry = comparisons.floorEntry(endNanos - (long) (TREND_WINDOW * maxLagNanos));
        if (startEntry == null) {
            return false;
        }
        Comparison start = startEntry.getValue();
        Comparison end = comparisons.lastEntry().getValue();
        Progress earlierFollower =
                comparisons.floorEntry(nowNanos - maxLagNanos).getValue().follower();
        return Math.min(earlierFollower.storedIndex(), end.follower().appliedIndex()) > leader.appliedIndex()
                && end.leader().appliedIndex() - start.leader().appliedIndex() >= MIN_SLOW_ENTRY_COUNT
                && isSaturated(start.leader(), end.leader(), endNanos - startEntry.getKey())
                && hasMuchShorterApplyTime(start, end);
    }

    private boolean isMachineSlow(NavigableMap<Long, Comparison> comparisons) {
        long endNanos = comparisons.lastKey();
        Map.Entry<Long, Comparison> startEntry = comparisons.floorEntry(endNanos - SLOW_MACHINE_WINDOW * maxLagNanos);
        if (startEntry == null) {
            return false;
        }
        // One pause or expensive entry affects only one half.
        Map.Entry<Long, Comparison> middleEntry =
                comparisons.floorEntry(endNanos - SLOW_MACHINE_WINDOW * maxLagNanos / 2);
        return isMachineSlow(startEntry, middleEntry) && isMachineSlow(middleEntry, comparisons.lastEntry());
    }

    private static boolean isMachineSlow(Map.Entry<Long, Comparison> startEntry, Map.Entry<Long, Comparison> endEntry) {
        Comparison start = startEntry.getValue();
        Comparison end = endEntry.getValue();
        long elapsedNanos = endEntry.getKey() - startEntry.getKey();
        double load = computeLoad(start.leader(), end.leader(), elapsedNanos);
        long entryCount = end.leader().completedIndex() - start.leader().completedIndex();
        long followerEntryCount =
                end.follower().completedIndex() - start.follower().completedIndex();
        double followerLoad = computeLoad(start.follower(), end.follower(), elapsedNanos);
        // A follower that loaded a snapshot has skipped entries, and one that restarted has a negative load.
        return Math.abs(followerEntryCount - entryCount) < entryCount / 4
                && followerLoad > 0
                && load >= Math.max(MIN_LOAD, SLOW_MACHINE_RATIO * followerLoad)
                && !isSaturated(start.leader(), end.leader(), elapsedNanos);
    }

    /** Drops the comparisons that are older than every window. */
    private NavigableMap<Long, Comparison> getComparisons(String followerId, long nowNanos) {
        NavigableMap<Long, Comparison> comparisons =
                comparisonsByFollowerId.computeIfAbsent(followerId, id -> new TreeMap<>());
        comparisons
                .headMap(nowNanos - (SLOW_MACHINE_WINDOW + 2 * LOADED_REPORT_INTERVAL) * maxLagNanos)
                .clear();
        return comparisons;
    }

    private static boolean isSaturated(Progress start, Progress end, long elapsedNanos) {
        return end.applyNanos() - start.applyNanos() >= SATURATED_UTILIZATION * elapsedNanos;
    }

    private static double computeLoad(Progress start, Progress end, long elapsedNanos) {
        return (double) (end.costNanos() - start.costNanos()) / elapsedNanos;
    }

    private static boolean hasMuchShorterApplyTime(Comparison start, Comparison end) {
        long leaderNanos = end.leader().applyNanos() - start.leader().applyNanos();
        // Negative if the follower has restarted.
        long followerNanos = end.follower().applyNanos() - start.follower().applyNanos();
        return end.follower().completedIndex() > start.leader().completedIndex()
                && followerNanos >= 0
                && followerNanos * MIN_APPLY_TIME_RATIO < leaderNanos;
    }
}
