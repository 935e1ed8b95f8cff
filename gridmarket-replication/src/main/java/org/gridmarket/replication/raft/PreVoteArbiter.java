package org.gridmarket.replication.raft;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Prevents split votes. Both followers of a dead leader time out together, and the library lets each grant the other's
 * pre-vote, so that both vote for themselves. Here a replica that grants a pre-vote withdraws its own pending requests. Two
 * replicas then cannot elect themselves on each other's grants, whatever the delays: each would have granted before it asked,
 * and after the other asked. Withholding or ignoring a pre-vote never affects safety. Thread-safe.
 */
final class PreVoteArbiter {
    private static final int STANDBY_WAITS_PER_ELECTION_TIMEOUT = 2;

    /** @param term the term that the sender would start */
    record Request(long id, String peerId, long term) {}

    private final String nodeId;
    private final long electionTimeoutNanos;
    private final Set<Request> pendingRequests = new HashSet<>();

    /** The term of the last request to each peer, if it failed. */
    private final Map<String, Long> failedTermsByPeerId = new HashMap<>();

    private long requestCount;
    private long standbyAttemptNanos;
    private long standbyStartNanos;

    PreVoteArbiter(String nodeId, Duration electionTimeout, long nowNanos) {
        this.nodeId = nodeId;
        this.electionTimeoutNanos = electionTimeout.toNanos();
        this.standbyAttemptNanos = nowNanos - electionTimeoutNanos;
    }

    /** Returns whether a standby with deferred entries has waited long enough for the other follower to campaign first. */
    synchronized boolean hasStandbyWaited(long nowNanos) {
        if (nowNanos - standbyAttemptNanos >= electionTimeoutNanos) {
            standbyStartNanos = nowNanos + electionTimeoutNanos / STANDBY_WAITS_PER_ELECTION_TIMEOUT;
        }
        standbyAttemptNanos = nowNanos;
        return nowNanos - standbyStartNanos >= 0;
    }

    /** Ends a standby's wait, because the other follower's log is too short to win. */
    synchronized void recordRivalBehind(long nowNanos) {
        standbyAttemptNanos = nowNanos;
        standbyStartNanos = nowNanos;
    }

    synchronized Request startRequest(String peerId, long term) {
        Request request = new Request(requestCount++, peerId, term);
        pendingRequests.add(request);
        return request;
    }

    /** Returns whether a grant of {@code request} counts, which it does not if the request was withdrawn. */
    synchronized boolean completeRequest(Request request, boolean hasFailed) {
        if (hasFailed) {
            failedTermsByPeerId.put(request.peerId(), request.term());
        } else {
            failedTermsByPeerId.remove(request.peerId());
        }
        return pendingRequests.remove(request);
    }

    /**
     * Returns whether to refuse a rival with an equal log. If two requests cross, both would be withdrawn, so the lower id
     * keeps its own, unless its requests to that rival fail.
     */
    synchronized boolean hasPrecedenceOver(String rivalId) {
        long failedTerm = failedTermsByPeerId.getOrDefault(rivalId, 0L);
        return nodeId.compareTo(rivalId) < 0
                && pendingRequests.stream()
                        .anyMatch(request -> request.peerId().equals(rivalId) && request.term() > failedTerm);
    }

    /** Withdraws the pending requests. It must precede the response that grants the pre-vote. */
    synchronized void recordGrant() {
        pendingRequests.clear();
    }
}
