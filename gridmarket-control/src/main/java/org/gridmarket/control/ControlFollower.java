package org.gridmarket.control;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.control.ControlUpdate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the cache current by long polls. An idle node sends one request per {@link #POLL_WAIT}, and a change reaches it
 * after one message. It asks the control shard's nodes, and its own cell's nodes when those fail.
 */
final class ControlFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControlFollower.class);
    private static final Duration POLL_WAIT = Duration.ofSeconds(5);
    private static final long STARTUP_TIMEOUT_MILLIS = 1000;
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
            List<CompletableFuture<ControlUpdate>> responses = cache.getView().listPeerIds(nodeId).stream()
                    .map(source -> peers.requestUpdate(source, Duration.ZERO)
                            .orTimeout(STARTUP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                    .toList();
            for (CompletableFuture<ControlUpdate> response : responses) {
                applyResponse(response);
            }
        }
        while (!cache.isPopulated()) {
            pollSources(Duration.ZERO);
        }
    }

    /** Runs one long poll. */
    void followChanges() throws InterruptedException {
        pollSources(POLL_WAIT);
    }

    /** Asks any one member, because all the peers that the cache names may have been replaced or be as outdated. */
    void pollRandomMember() throws InterruptedException {
        List<String> nodeIds = cache.getView().getNodeIds();
        applyResponse(
                peers.requestUpdate(nodeIds.get(ThreadLocalRandom.current().nextInt(nodeIds.size())), Duration.ZERO));
    }

    private void pollSources(Duration wait) throws InterruptedException {
        for (String source : cache.getView().listPeerIds(nodeId)) {
            // A paused or partitioned source looks like one without changes until the poll times out.
            CompletableFuture<ControlUpdate> missedUpdate =
                    peers.awaitMissedVersion().thenCompose(peerId -> peers.requestUpdate(peerId, Duration.ZERO));
            if (applyResponse(peers.requestUpdate(source, wait).applyToEither(missedUpdate, update -> update))) {
                return;
            }
        }
        if (++failedPollCount % FAILED_POLLS_PER_RANDOM_POLL == 0) {
            pollRandomMember();
        }
        Thread.sleep(RETRY_DELAY_MILLIS);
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
