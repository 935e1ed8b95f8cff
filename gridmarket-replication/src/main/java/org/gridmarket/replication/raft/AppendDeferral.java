package org.gridmarket.replication.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's new entries at once only to the primary follower, which is the first to have acknowledged the latest
 * entry. The others get them with their next heartbeat, which saves them a packet and an fsync for each entry. An entry
 * that does not commit in time is hedged: every deferred request is sent.
 *
 * <p>A standby is never the primary, or its longer log would win the next election.
 *
 * <p>To Raft this is only a network delay, because each peer's requests keep their order. Thread-safe.
 */
final class AppendDeferral<R> {
    /** Below the library's limit on requests in flight, so that a hedge can always send the newest entry. */
    static final int MAX_DEFERRED_REQUESTS = RaftSettings.MAX_APPEND_REQUESTS_IN_FLIGHT - 4;
    /** Bounds what a hedged entry queues behind. */
    static final int MAX_DEFERRED_BYTES = 256 << 10;

    private final Function<Runnable, Future<?>> hedgeScheduler;
    private final LongSupplier durableIndex;
    private final BiConsumer<String, List<R>> transmitter;
    private final Map<String, Backlog<R>> backlogsByPeerId = new HashMap<>();
    private List<String> followerIds = List.of();
    private @Nullable String standbyId;
    private @Nullable String primaryId;
    private @Nullable Future<?> hedgeTimer;
    /** The index whose commit cancels {@link #hedgeTimer}. */
    private long hedgeIndex;

    private long acknowledgedIndex;
    private long deferredIndex;

    private static final class Backlog<R> {
        final List<R> requests = new ArrayList<>();
        long sizeBytes;
    }

    /**
     * @param hedgeScheduler runs a task after the hedge delay
     * @param durableIndex returns the last index on the leader's own disk
     * @param transmitter sends requests to a peer, in order
     */
    AppendDeferral(
            Function<Runnable, Future<?>> hedgeScheduler,
            LongSupplier durableIndex,
            BiConsumer<String, List<R>> transmitter) {
        this.hedgeScheduler = hedgeScheduler;
        this.durableIndex = durableIndex;
        this.transmitter = transmitter;
    }

    /** Sends {@code request} now, after the peer's deferred ones. */
    synchronized void sendNow(String peerId, R request) {
        Backlog<R> backlog = backlogsByPeerId.remove(peerId);
        if (backlog != null) {
            backlog.requests.add(request);
        }
        transmitter.accept(peerId, backlog == null ? List.of(request) : backlog.requests);
    }

    /** Sends {@code request}, which has the entries up to {@code lastIndex}, now or later. */
    synchronized void sendEntries(String peerId, long lastIndex, int sizeBytes, R request) {
        Backlog<R> backlog = backlogsByPeerId.getOrDefault(peerId, new Backlog<>());
        boolean isCatchingUp = lastIndex <= acknowledgedIndex;
        boolean isFull =
                backlog.requests.size() >= MAX_DEFERRED_REQUESTS || backlog.sizeBytes + sizeBytes > MAX_DEFERRED_BYTES;
        boolean isSecondary = primaryId != null && !primaryId.equals(peerId) && followerIds.contains(peerId);
        if (!isSecondary || isCatchingUp || isFull) {
            sendNow(peerId, request);
            return;
        }
        backlogsByPeerId.put(peerId, backlog);
        backlog.requests.add(request);
        backlog.sizeBytes += sizeBytes;
        deferredIndex = lastIndex;
        if (hedgeTimer == null) {
            startHedgeTimer();
        }
    }

    /** Sets the other members. Only in a group of three do the leader and one of them form a majority without another. */
    synchronized void setFollowerIds(List<String> followerIds) {
        this.followerIds = followerIds.size() == 2 ? followerIds : List.of();
    }

    synchronized void setStandbyId(@Nullable String standbyId) {
        this.standbyId = standbyId;
    }

    /** Records that {@code peerId} has stored the entries up to {@code lastIndex}. */
    synchronized void recordAcknowledgment(String peerId, long lastIndex) {
        if (lastIndex > acknowledgedIndex && followerIds.contains(peerId)) {
            acknowledgedIndex = lastIndex;
            primaryId = peerId.equals(standbyId) ? null : peerId;
            advanceHedgeTimer();
        }
    }

    /** Sends every deferred request, and defers no more until the next entry is acknowledged. */
    synchronized void sendDeferred() {
        primaryId = null;
        cancelHedgeTimer();
        backlogsByPeerId.forEach((peerId, backlog) -> transmitter.accept(peerId, backlog.requests));
        backlogsByPeerId.clear();
    }

    private void startHedgeTimer() {
        hedgeIndex = deferredIndex;
        hedgeTimer = hedgeScheduler.apply(this::hedgeIfUncommitted);
    }

    private long getCommitIndex() {
        return Math.min(acknowledgedIndex, durableIndex.getAsLong());
    }

    private void advanceHedgeTimer() {
        long commitIndex = getCommitIndex();
        if (hedgeTimer != null && commitIndex >= hedgeIndex) {
            cancelHedgeTimer();
            if (deferredIndex > commitIndex) {
                startHedgeTimer();
            }
        }
    }

    private void cancelHedgeTimer() {
        if (hedgeTimer != null) {
            hedgeTimer.cancel(false);
            hedgeTimer = null;
        }
    }

    private synchronized void hedgeIfUncommitted() {
        if (getCommitIndex() < hedgeIndex) {
            sendDeferred();
        } else {
            advanceHedgeTimer();
        }
    }
}
