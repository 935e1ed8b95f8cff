package org.gridmarket.client;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a shard's calls bypass the relay, because it is cut off from a leader that this client reaches. It is not thread-safe.
 *
 * <p>A shard that the relay cannot reach may have no leader. A direct call would then gain nothing, and all clients would open one at once.
 * Nor does it help while a call waits at a leader that is slow to answer, so only the calls that the relay ends count as evidence.
 */
final class RelayFallback {
    /** A relay that reaches a leader opens a call to it within this time. */
    private static final long MIN_CLAIM_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /**
     * Exceeds the election timeout and an election on busy cores. A search costs each replica a TLS handshake for each client, on the
     * event loop that also carries the votes.
     */
    private static final long SEARCH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long MIN_DURATION_NANOS = TimeUnit.SECONDS.toNanos(10);

    private @Nullable Long claimNanos;
    private @Nullable Long attemptNanos;
    private long endNanos = System.nanoTime();
    private long refusalNanos = endNanos;

    boolean isActive(long nowNanos) {
        return nowNanos - endNanos < 0;
    }

    /** Keeps the shard on direct calls while its leader is silent, because the relay may be that leader's node, and cut off. */
    void recordDirectSilence(long nowNanos) {
        if (endNanos - nowNanos < SEARCH_DELAY_NANOS) {
            endNanos = nowNanos + SEARCH_DELAY_NANOS;
        }
    }

    /** Returns whether a call through the relay may start now. Attempts follow the pace of a search for the leader. */
    boolean tryStartAttempt(long silenceNanos, long nowNanos) {
        long outageNanos = claimNanos == null ? silenceNanos : 0;
        boolean isDue = attemptNanos == null
                || nowNanos - attemptNanos >= ShardLeader.computeProbeIntervalNanos(outageNanos, /* isElected= */ true);
        if (isDue) {
            attemptNanos = nowNanos;
        }
        return isDue;
    }

    /** Records that a call through the relay has ended as unavailable, or waits for a relay that has never responded. */
    void recordRefusal(long nowNanos) {
        refusalNanos = nowNanos;
    }

    /** Returns whether the relay still refuses calls long after the shard's last answer, so that the client should seek the leader. */
    boolean isSearchDue(long unansweredSinceNanos) {
        return hasRefusalAfter(unansweredSinceNanos + SEARCH_DELAY_NANOS);
    }

    private boolean hasRefusalAfter(long nanos) {
        return refusalNanos - nanos > 0;
    }

    void recordResponse() {
        claimNanos = null;
    }

    /** Records whether the client has found the leader since the shard fell silent, and returns whether the fallback begins. */
    boolean recordSearch(boolean hasClaim, long nowNanos) {
        if (!hasClaim) {
            claimNanos = null;
        } else if (claimNanos == null) {
            claimNanos = nowNanos;
        } else if (hasRefusalAfter(claimNanos + MIN_CLAIM_AGE_NANOS)) {
            claimNanos = null;
            endNanos = nowNanos + ThreadLocalRandom.current().nextLong(MIN_DURATION_NANOS, 2 * MIN_DURATION_NANOS);
        }
        return isActive(nowNanos);
    }
}
