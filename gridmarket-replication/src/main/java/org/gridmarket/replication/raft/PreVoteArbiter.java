package org.gridmarket.replication.raft;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Prevents split votes. Both followers of a dead leader time out together, and the library lets each grant the other's
 * pre-vote, so that both vote for themselves. Withholding a pre-vote never affects safety. Thread-safe.
 *
 * <p>Each rule applies once for each rival and term, because a rival that can send but not receive never stops asking.
 */
final class PreVoteArbiter {
    private static final int WINDOWS_PER_ELECTION_TIMEOUT = 4;
    private static final int STANDBY_WAIT_WINDOWS = 2;

    private final String nodeId;
    private final long windowNanos;
    private final Map<String, Long> arbitratedTermsByRivalId = new HashMap<>();
    private long campaignEndNanos;
    private long deferralEndNanos;
    private long standbyAttemptNanos;
    private long standbyStartNanos;

    PreVoteArbiter(String nodeId, Duration electionTimeout, long nowNanos) {
        this.nodeId = nodeId;
        this.windowNanos = electionTimeout.toNanos() / WINDOWS_PER_ELECTION_TIMEOUT;
        this.campaignEndNanos = nowNanos;
        this.deferralEndNanos = nowNanos;
        this.standbyAttemptNanos = nowNanos - electionTimeout.toNanos();
    }

    /** Returns whether a standby with deferred entries has waited long enough for the other follower to campaign first. */
    synchronized boolean hasStandbyWaited(long nowNanos) {
        if (nowNanos - standbyAttemptNanos >= WINDOWS_PER_ELECTION_TIMEOUT * windowNanos) {
            standbyStartNanos = nowNanos + STANDBY_WAIT_WINDOWS * windowNanos;
        }
        standbyAttemptNanos = nowNanos;
        return nowNanos - standbyStartNanos >= 0;
    }

    /** Ends a standby's wait, because the other follower's log is too short to win. */
    synchronized void recordRivalBehind(long nowNanos) {
        standbyAttemptNanos = nowNanos;
        standbyStartNanos = nowNanos;
    }

    /** Returns whether this replica may request a pre-vote, which it may not just after it has given way to a rival. */
    synchronized boolean tryCampaign(long nowNanos) {
        if (nowNanos - deferralEndNanos < 0) {
            return false;
        }
        campaignEndNanos = nowNanos + windowNanos;
        return true;
    }

    /**
     * Returns whether a rival that could win may have this replica's pre-vote. Of two that campaign, the one with the more
     * complete log proceeds, and with equal logs the lower id.
     */
    synchronized boolean tryDefer(String rivalId, long term, boolean isRivalAhead, long nowNanos) {
        Long previousTerm = arbitratedTermsByRivalId.put(rivalId, term);
        if (previousTerm != null && previousTerm == term) {
            return true;
        }
        if (!isRivalAhead && nowNanos - campaignEndNanos < 0 && nodeId.compareTo(rivalId) < 0) {
            return false;
        }
        deferralEndNanos = nowNanos + windowNanos;
        return true;
    }
}
