package org.gridmarket.replication;

import java.util.HashMap;
import java.util.Map;

/**
 * Lets a node's other replicas wait between two entries while its leaders need every core. Unlike a low thread priority, this
 * never slows an entry that has begun, and it ends with an election. It is thread-safe.
 */
final class LeaderPrecedence {
    /** A waiting replica checks its own role and backlog at this interval. */
    private static final long WAIT_TIMEOUT_MILLIS = 20;

    /** Why a replica needs a core now, in ascending order of precedence. */
    enum Demand {
        /** It follows, or has no entry to apply. */
        NONE,
        /** It leads. */
        COMMANDS,
        /** It is elected, and its shard decides nothing until it has applied its log. */
        TAKEOVER
    }

    private final int coreCount;
    private final Map<String, Demand> demandsByGroupId = new HashMap<>();

    LeaderPrecedence(int coreCount) {
        this.coreCount = coreCount;
    }

    synchronized void setDemand(String groupId, Demand demand) {
        Demand previous = demandsByGroupId.put(groupId, demand);
        if (previous != null && demand.compareTo(previous) < 0) {
            notifyAll();
        }
    }

    /** Returns false at once unless replicas with at least {@code minDemand} need every core. Then it waits briefly. */
    @SuppressWarnings("WaitNotInLoop") // The caller loops.
    synchronized boolean waitIfCoresAreTaken(Demand minDemand) {
        int count = 0;
        for (Demand other : demandsByGroupId.values()) {
            count += other.compareTo(minDemand) >= 0 ? 1 : 0;
        }
        if (count < coreCount) {
            return false;
        }
        try {
            wait(WAIT_TIMEOUT_MILLIS);
        } catch (InterruptedException e) {
            throw new IllegalStateException("the apply thread was interrupted", e);
        }
        return true;
    }
}
