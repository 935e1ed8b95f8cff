package org.gridmarket.control;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.protocol.control.ControlUpdate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the cache current by long polls. An idle node sends one request per {@link #POLL_WAIT}, and a change reaches it
 * after one message for each level of the {@link ControlTree}. It asks its ancestors there, then the control shard's nodes, and then
 * its own cell's nodes, until one responds.
 */
final class ControlFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlFollower.class);
    private static final Duration POLL_WAIT = Duration.ofSeconds(5);
    private static final long CONFIRMATION_TIMEOUT_MILLIS = 1000;
    private static final Duration CONFIRMATION_INTERVAL = POLL_WAIT.multipliedBy(2);
    private static final int FALLBACK_MEMBER_COUNT = 3;
    private static final long RETRY_DELAY_MILLIS = 250;

    /** Each random poll can open a connection, so they are rare. */
    private static final int FAILED_POLLS_PER_RANDOM_POLL = 20;

    private final String nodeId;
    private final ControlCache cache;
    private final ControlPeers peers;
    private int failedPollCount;

    ControlFollower(String nodeId, ControlCache cache, ControlPeers peers) {
        this.nodeId = nodeId;
        this.cache = cache;
        this.peers = peers;
    }

    /**
     * Fetches the changes made while the node was down. With a cached state it takes at most a second. Without one it
     * blocks until a peer supplies one, because the node would otherwise accept revoked tokens and deny known markets.
     */
    void catchUp() throws InterruptedException {
        if (cache.isPopulated()) {
            fetchChanges(cache.getView().listPeerIds(nodeId));
        }
        while (!cache.isPopulated()) {
            pollSources(Duration.ZERO);
        }
    }

    /** Runs one long poll or, if no source has answered for a while, asks all of them at once. */
    void followChanges() throws InterruptedException {
        if (!isConfirmationDue()) {
            pollSources(POLL_WAIT);
        } else if (!fetchChanges(cache.getView().listPeerIds(nodeId))
                && !fetchChanges(listFallbackIds())
                && !fetchFromLocalLeader()) {
            // A whole state can take longer than CONFIRMATION_TIMEOUT_MILLIS.
            pollSources(Duration.ZERO);
        }
    }

    private boolean isConfirmationDue() {
        return cache.isPopulated() && !cache.isConfirmedWithin(CONFIRMATION_INTERVAL);
    }

    /** Returns some other members, and the bundle's peers, since those in the cache may all be down or removed. */
    private List<String> listFallbackIds() {
        List<String> memberIds = new ArrayList<>(cache.getView().getNodeIds());
        Collections.shuffle(memberIds);
        Set<String> excludedIds = new HashSet<>(cache.getView().listPeerIds(nodeId));
        excludedIds.add(nodeId);
        return Stream.concat(
                        memberIds.stream()
                                .filter(id -> !excludedIds.contains(id))
                                .limit(FALLBACK_MEMBER_COUNT),
                        cache.listSeedPeerIds(nodeId).stream().filter(id -> !memberIds.contains(id)))
                .toList();
    }

    /** Asks all {@code sourceIds} at once, and returns whether any responded. */
    private boolean fetchChanges(List<String> sourceIds) throws InterruptedException {
        return confirmView(() -> sourceIds.stream()
                .map(source -> requestUpdate(source, Duration.ZERO, /* isAncestor= */ false))
                .toList());
    }

    /** Succeeds if this node leads the control shard, which after a forced recovery needs no peer. */
    private boolean fetchFromLocalLeader() throws InterruptedException {
        return confirmView(() -> List.of(peers.proposeChange(nodeId, ControlChanges.NONE)));
    }

    private boolean confirmView(Supplier<List<CompletableFuture<ControlUpdate>>> requester)
            throws InterruptedException {
        long requestNanos = System.nanoTime();
        List<CompletableFuture<ControlUpdate>> responses = requester.get().stream()
                .map(response -> response.orTimeout(CONFIRMATION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                .toList();
        boolean hasResponse = false;
        for (CompletableFuture<ControlUpdate> response : responses) {
            hasResponse |= applyResponse(response);
        }
        if (hasResponse) {
            cache.markConfirmed(requestNanos);
        }
        return hasResponse;
    }

    /** Asks any one member, because all the peers that the cache names may have been replaced or be as outdated. */
    void pollRandomMember() throws InterruptedException {
        List<String> nodeIds = cache.getView().getNodeIds();
        applyResponse(
                peers.requestUpdate(nodeIds.get(ThreadLocalRandom.current().nextInt(nodeIds.size())), Duration.ZERO));
    }

    private void pollSources(Duration wait) throws InterruptedException {
        List<String> ancestorIds = ControlTree.listAncestorIds(cache.getView(), nodeId);
        List<String> sourceIds = new ArrayList<>(ancestorIds);
        sourceIds.addAll(cache.getView().listPeerIds(nodeId));
        for (int index = 0; index < sourceIds.size(); index++) {
            // A paused or partitioned source looks like one without changes until the poll times out.
            CompletableFuture<ControlUpdate> missedUpdate =
                    peers.awaitMissedVersion().thenCompose(peerId -> peers.requestUpdate(peerId, Duration.ZERO));
            long requestNanos = System.nanoTime();
            CompletableFuture<ControlUpdate> response =
                    requestUpdate(sourceIds.get(index), wait, index < ancestorIds.size());
            if (applyResponse(response.applyToEither(missedUpdate, update -> update))) {
                cache.markConfirmed(requestNanos);
                return;
            }
            if (isConfirmationDue()) {
                break;
            }
        }
        if (++failedPollCount % FAILED_POLLS_PER_RANDOM_POLL == 0) {
            pollRandomMember();
        }
        Thread.sleep(RETRY_DELAY_MILLIS);
    }

    private CompletableFuture<ControlUpdate> requestUpdate(String sourceId, Duration wait, boolean isAncestor) {
        boolean isUpstream = isAncestor
                || cache.getView()
                        .getReplicaNodeIds(CellLayout.CONTROL_SHARD_ID)
                        .contains(sourceId);
        return (isAncestor ? peers.requestTreeUpdate(sourceId, wait) : peers.requestUpdate(sourceId, wait))
                .thenApply(update -> {
                    if (isUpstream) {
                        cache.markFollowingControlShard();
                    }
                    return update;
                });
    }

    private boolean applyResponse(CompletableFuture<ControlUpdate> response) throws InterruptedException {
        try {
            cache.applyUpdate(response.get());
            return true;
        } catch (ExecutionException exception) {
            LOGGER.debug("A request for control changes failed", exception);
            return false;
        }
    }
}
