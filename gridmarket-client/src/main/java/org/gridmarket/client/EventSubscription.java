package org.gridmarket.client;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.SubscribeEvents;

/** Delivers each selected event exactly once, decisions included, in the order of its shard's history. */
public final class EventSubscription extends Subscription {
    private record Waiter(Map<Integer, Long> positionsByShardId, CompletableFuture<Void> future) {}

    private final boolean fromStart;
    private final EventListener listener;
    private final Map<Integer, Long> positionsByShardId;
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();

    @SuppressWarnings("FutureReturnValueIgnored") // The waiters receive the failure.
    EventSubscription(EventSelection selection, EventListener listener) {
        super(selection.feederIds());
        this.fromStart = selection.fromStart();
        this.listener = listener;
        this.positionsByShardId = new ConcurrentHashMap<>(selection.positionsByShardId());
        getCompletion().whenComplete((done, failure) -> releaseWaiters());
    }

    /** Returns, by shard, the position before which the listener has received every selected event. */
    public Map<Integer, Long> getPositions() {
        return Map.copyOf(positionsByShardId);
    }

    /** Completes once {@link #getPositions} has reached all of {@code positions}. Fails if the subscription ends first. */
    public CompletableFuture<Void> awaitPositions(Map<Integer, Long> positions) {
        Waiter waiter = new Waiter(Map.copyOf(positions), new CompletableFuture<>());
        waiters.add(waiter);
        releaseWaiters();
        return waiter.future();
    }

    @Override
    void addRequest(OpenStream.Builder open) {
        SubscribeEvents.Builder request = open.getEventsBuilder().addAllFeederIds(listMarketIds(open.getShardId()));
        if (fromStart || positionsByShardId.containsKey(open.getShardId())) {
            request.setFromPosition(positionsByShardId.getOrDefault(open.getShardId(), 0L));
        }
    }

    /**
     * Returns whether to use the streams of the token's commands, on which a decision is sent only once. Joining and
     * leaving reopens them, which a subscription to a single feeder does not justify.
     */
    boolean sharesCommandStreams() {
        return getMarketIds().size() != 1;
    }

    void deliver(int shardId, List<DecodedEvent> events, long watermark) {
        if (getCompletion().isDone()) {
            return;
        }
        for (DecodedEvent event : events) {
            if (getCompletion().isDone()) {
                positionsByShardId.put(shardId, event.getPosition());
                return;
            }
            try {
                if (getMarketIds().isEmpty() || getMarketIds().contains(event.getFeederId())) {
                    listener.onEvent(shardId, event);
                }
            } catch (RuntimeException exception) {
                positionsByShardId.put(shardId, event.getPosition());
                fail(exception);
                return;
            }
        }
        positionsByShardId.merge(shardId, watermark, Math::max);
        releaseWaiters();
    }

    private void releaseWaiters() {
        waiters.removeIf(waiter -> {
            if (hasReached(waiter.positionsByShardId())) {
                waiter.future().complete(null);
            } else if (getCompletion().isDone()) {
                waiter.future()
                        .completeExceptionally(getCompletion()
                                .handle((done, failure) -> failure != null
                                        ? failure
                                        : new IllegalStateException("the subscription is closed"))
                                .join());
            }
            return waiter.future().isDone();
        });
    }

    private boolean hasReached(Map<Integer, Long> positions) {
        return positions.entrySet().stream()
                .allMatch(entry -> positionsByShardId.getOrDefault(entry.getKey(), -1L) >= entry.getValue());
    }
}
