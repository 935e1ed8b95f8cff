package org.gridmarket.control;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sends idempotent requests that only one shard's leader answers. It asks the last known leader, and if that fails or is slow,
 * each replica independently. A paused or partitioned replica therefore costs no request timeout. Thread-safe.
 */
public final class LeaderRequester {
    private static final long RETRY_INTERVAL_MILLIS = 50;
    private static final long FAN_OUT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final int shardId;
    private final Supplier<List<String>> replicaNodeIds;
    private volatile String lastLeaderId = "";

    public LeaderRequester(int shardId, Supplier<List<String>> replicaNodeIds) {
        this.shardId = shardId;
        this.replicaNodeIds = replicaNodeIds;
    }

    /** Blocks for the first successful response. {@code sender} sends the request to the node with the given id. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
    public <T> T sendRequest(Function<String, CompletableFuture<T>> sender, Duration timeout)
            throws TimeoutException, InterruptedException {
        BlockingQueue<T> responses = new ArrayBlockingQueue<>(1);
        Set<String> pendingNodeIds = ConcurrentHashMap.newKeySet();
        AtomicReference<Throwable> lastFailure = new AtomicReference<>();
        long startNanos = System.nanoTime();
        for (long elapsedNanos = 0; elapsedNanos < timeout.toNanos(); elapsedNanos = System.nanoTime() - startNanos) {
            for (String nodeId : listRecipients(lastFailure.get() != null || elapsedNanos > FAN_OUT_DELAY_NANOS)) {
                if (pendingNodeIds.add(nodeId)) {
                    sender.apply(nodeId).whenComplete((response, failure) -> {
                        if (failure == null) {
                            lastLeaderId = nodeId;
                            responses.offer(response);
                        } else {
                            lastFailure.set(failure);
                            pendingNodeIds.remove(nodeId);
                        }
                    });
                }
            }
            T response = responses.poll(RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            if (response != null) {
                return response;
            }
        }
        TimeoutException exception =
                new TimeoutException("shard " + shardId + " had no reachable leader for " + timeout.toSeconds() + " s");
        exception.initCause(lastFailure.get());
        throw exception;
    }

    private List<String> listRecipients(boolean includesAllReplicas) {
        List<String> nodeIds = replicaNodeIds.get();
        String leaderId = lastLeaderId;
        return includesAllReplicas || !nodeIds.contains(leaderId) ? nodeIds : List.of(leaderId);
    }
}
