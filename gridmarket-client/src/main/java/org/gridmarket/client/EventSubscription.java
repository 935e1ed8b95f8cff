package org.gridmarket.client;

import com.google.common.base.Preconditions;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.HistoryEpochs;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.EventBatch;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.SubscribeEvents;
import org.jspecify.annotations.Nullable;

/**
 * Delivers each selected event exactly once, decisions included, in the order of its shard's history. When a feeder
 * has moved, its events from the old shard come before those from the new one.
 */
public final class EventSubscription extends Subscription {
    private static final String CLOSED_MESSAGE = "the subscription is closed";

    private record Waiter(Map<Integer, Long> positionsByShardId, CompletableFuture<Void> future) {}

    private final boolean fromStart;
    private final IntPredicate wholeShards;
    private final @Nullable EventListener listener;
    private final EventBatchListener batchListener;
    private final @Nullable DeviceScope scope;
    private final Supplier<CompletableFuture<EventSelection>> presentPositionsFinder;
    private final Map<Integer, Long> positionsByShardId;
    private final Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    private final Set<Integer> knownShardIds = ConcurrentHashMap.newKeySet();

    /** The shards that have, or once had, a selected feeder. */
    private final Set<Integer> selectedShardIds = ConcurrentHashMap.newKeySet();

    /** The last move that each shard has reached as a destination. The shard pauses until the source has caught up. */
    private final Map<Integer, MarketMove> arrivalsByShardId = new ConcurrentHashMap<>();

    /** For each arrival whose source position lies in an abandoned epoch, by move id, a later end of the source's history. */
    private final Map<Long, Long> sourceEndsByMoveId = new ConcurrentHashMap<>();

    /** The offset at which the subscription began on each shard. */
    private final Map<Integer, Long> startOffsetsByShardId = new ConcurrentHashMap<>();

    /** The source positions of the moves that had arrived before their destination began. */
    private final Map<Integer, Long> minStartOffsetsByShardId = new ConcurrentHashMap<>();

    /** The shards that existed when a subscription from the present began. Any other is read from its start. */
    private final CompletableFuture<Set<Integer>> initialShardIds = new CompletableFuture<>();

    @SuppressWarnings("FutureReturnValueIgnored") // The waiters receive the failure.
    EventSubscription(
            EventSelection selection,
            @Nullable EventListener listener,
            EventBatchListener batchListener,
            @Nullable DeviceScope scope,
            Supplier<CompletableFuture<EventSelection>> presentPositionsFinder) {
        super(selection.feederIds());
        this.fromStart = selection.fromStart();
        this.wholeShards = selection.wholeShards();
        this.listener = listener;
        this.scope = scope;
        this.presentPositionsFinder = presentPositionsFinder;
        this.batchListener = batchListener;
        this.positionsByShardId = new ConcurrentHashMap<>(selection.positionsByShardId());
        if (fromStart) {
            initialShardIds.complete(Set.of());
        }
        positionsByShardId.forEach(
                (shardId, position) -> startOffsetsByShardId.put(shardId, HistoryEpochs.toOffset(position)));
        getCompletion().whenComplete((done, failure) -> releaseWaiters());
    }

    /** Returns, by shard, the position before which the listener has received every selected event. */
    public Map<Integer, Long> getPositions() {
        return Map.copyOf(positionsByShardId);
    }

    /**
     * Returns {@link #getPositions} as text, for {@link EventSelection#fromCursor}, the gateway stream or HTTP. Those refuse
     * a result from before {@link #awaitStart} as {@code EXPIRED}.
     */
    public String getCursor() {
        return Objects.requireNonNullElse(formatCursor(getPositions()), EventSelection.INCOMPLETE_CURSOR);
    }

    /** Returns the cursor of positions that this subscription has started from or delivered, or null if they lack a shard. */
    public @Nullable String formatCursor(Map<Integer, Long> positions) {
        return hasInitialShards(positions) ? EventSelection.formatCursor(positions, true) : null;
    }

    private boolean hasInitialShards(Map<Integer, Long> positions) {
        return initialShardIds.isDone() && positions.keySet().containsAll(initialShardIds.join());
    }

    /** Completes once every shard has a position, so that no later event is skipped. Fails if the subscription ends first. */
    public CompletableFuture<Void> awaitStart() {
        return CompletableFuture.anyOf(initialShardIds, getCompletion()).thenCompose(first -> {
            Preconditions.checkState(initialShardIds.isDone(), CLOSED_MESSAGE);
            return awaitPositions(Maps.toMap(initialShardIds.join(), shardId -> 0L));
        });
    }

    boolean needsInitialShards() {
        return !initialShardIds.isDone();
    }

    /** @param table a table that was refreshed after the subscription began */
    synchronized void setInitialShards(RoutingTable table) {
        initialShardIds.complete(
                Sets.union(table.shards().keySet(), knownShardIds).immutableCopy());
    }

    /** Completes once {@link #getPositions} has reached all of {@code positions}. Fails if the subscription ends first. */
    public CompletableFuture<Void> awaitPositions(Map<Integer, Long> positions) {
        Waiter waiter = new Waiter(Map.copyOf(positions), new CompletableFuture<>());
        waiters.add(waiter);
        releaseWaiters();
        return waiter.future();
    }

    @Override
    synchronized Set<Integer> assignShards(RoutingTable table) {
        Set<Integer> newShardIds = new HashSet<>(table.shards().keySet());
        newShardIds.removeAll(knownShardIds);
        if (!fromStart && initialShardIds.isDone()) {
            // A shard that is newer than the subscription has no earlier events.
            Sets.difference(newShardIds, initialShardIds.join())
                    .forEach(shardId -> positionsByShardId.putIfAbsent(shardId, 0L));
        }
        knownShardIds.addAll(newShardIds);
        newShardIds.stream().filter(wholeShards::test).forEach(selectedShardIds::add);
        getMarketIds().forEach(feederId -> selectedShardIds.add(table.getShardId(feederId)));
        return newShardIds;
    }

    /** A subscription from the present also reads each other shard's position once, in case a feeder moves there. */
    @Override
    boolean coversShard(int shardId) {
        boolean needsPosition = !fromStart && !positionsByShardId.containsKey(shardId);
        return !getCompletion().isDone()
                && knownShardIds.contains(shardId)
                && (needsPosition || selectedShardIds.contains(shardId))
                && !isPaused(shardId);
    }

    private boolean isPaused(int shardId) {
        MarketMove arrival = arrivalsByShardId.get(shardId);
        if (arrival == null) {
            return false;
        }
        long position = getSourcePosition(arrival);
        Long endPosition = sourceEndsByMoveId.get(arrival.getId());
        boolean precedesDeparture = endPosition == null
                ? HistoryEpochs.toOffset(position) < arrival.getSourcePosition()
                : position < endPosition;
        // A recovered source may itself pause before that position, at a later move. It has then passed the departure.
        return precedesDeparture
                && arrivalsByShardId
                                .getOrDefault(arrival.getSourceShardId(), arrival)
                                .getId()
                        <= arrival.getId();
    }

    private long getSourcePosition(MarketMove arrival) {
        return positionsByShardId.getOrDefault(arrival.getSourceShardId(), 0L);
    }

    /** A source position in another epoch is never reached if a second forced recovery has abandoned that epoch. */
    @SuppressWarnings("FutureReturnValueIgnored") // The search fails only for a cause that also ends the subscription.
    private void checkSourceEpoch(MarketMove arrival) {
        long offset = arrival.getSourcePosition();
        if (HistoryEpochs.precedesInEpoch(getSourcePosition(arrival), offset)) {
            return;
        }
        CompletableFuture<EventSelection> search = presentPositionsFinder.get();
        getCompletion().whenComplete((done, failure) -> search.cancel(false));
        search.thenAccept(present -> {
            Long endPosition = present.positionsByShardId().get(arrival.getSourceShardId());
            if (endPosition != null
                    && HistoryEpochs.toOffset(endPosition) < offset
                    && !HistoryEpochs.precedesInEpoch(endPosition, offset)) {
                sourceEndsByMoveId.putIfAbsent(arrival.getId(), endPosition);
            }
        });
    }

    @Override
    void addRequest(OpenStream.Builder open) {
        SubscribeEvents.Builder request = open.getEventsBuilder();
        if (!wholeShards.test(open.getShardId())) {
            request.addAllFeederIds(getMarketIds());
        }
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

    /** Returns the devices of a gateway's client, or null if the token alone selects the devices. */
    @Nullable
    DeviceScope getScope() {
        return scope;
    }

    /** Delivers {@code batch}, and returns false if the shard must pause at the move with which the batch ends. */
    boolean deliverBatch(int shardId, EventBatch batch) {
        batch.getArrivalSourcePositionsMap().forEach((sourceId, offset) -> {
            minStartOffsetsByShardId.merge(sourceId, offset, Math::max);
            failIfArrivalWasSkipped(sourceId);
        });
        MarketMove move = batch.getMove();
        boolean isSelectedMove = batch.hasMove()
                && ((wholeShards.test(move.getSourceShardId()) && wholeShards.test(move.getDestinationShardId()))
                        || !Collections.disjoint(getMarketIds(), move.getMarketIdsList()));
        deliver(
                shardId,
                DecodedEvent.decodeBatch(batch),
                isSelectedMove ? batch.getMovePosition() : batch.getWatermark());
        if (isSelectedMove && lacksStartPosition(move.getDestinationShardId())) {
            // A gateway that continues from a later position could not detect the skipped arrival.
            failForSkippedArrival(move.getSourceShardId());
        } else if (isSelectedMove) {
            selectedShardIds.add(move.getSourceShardId());
            selectedShardIds.add(move.getDestinationShardId());
            if (shardId == move.getDestinationShardId()) {
                arrivalsByShardId.put(shardId, move);
            }
            if (isPaused(shardId)) {
                checkSourceEpoch(move);
                return false;
            }
            deliver(shardId, List.of(), batch.getWatermark());
        }
        return true;
    }

    private boolean lacksStartPosition(int shardId) {
        boolean isReadFromStart =
                initialShardIds.isDone() && !initialShardIds.join().contains(shardId);
        return !isReadFromStart && !positionsByShardId.containsKey(shardId);
    }

    /** A subscription that began before a departure and after its arrival would omit the events in between. */
    private void failIfArrivalWasSkipped(int sourceShardId) {
        Long startOffset = startOffsetsByShardId.get(sourceShardId);
        if (startOffset != null
                && HistoryEpochs.precedesInEpoch(
                        startOffset, minStartOffsetsByShardId.getOrDefault(sourceShardId, 0L))) {
            failForSkippedArrival(sourceShardId);
        }
    }

    private void failForSkippedArrival(int sourceShardId) {
        fail(new ClientException(
                ClientException.Kind.EXPIRED,
                "markets left shard " + sourceShardId
                        + " before their destination had a position;"
                        + " read the devices' schedules again, and subscribe from the present"));
    }

    void deliver(int shardId, List<DecodedEvent> events, long watermark) {
        if (!startOffsetsByShardId.containsKey(shardId)) {
            long startPosition = events.isEmpty() ? watermark : events.get(0).getPosition();
            startOffsetsByShardId.put(shardId, HistoryEpochs.toOffset(startPosition));
            failIfArrivalWasSkipped(shardId);
        }
        if (getCompletion().isDone()) {
            return;
        }
        List<DecodedEvent> selected = wholeShards.test(shardId)
                ? events
                : events.stream()
                        .filter(event -> getMarketIds().contains(event.getFeederId()))
                        .toList();
        if (listener == null || deliverEach(listener, shardId, selected)) {
            batchListener.onEvents(shardId, selected, watermark);
            positionsByShardId.merge(shardId, watermark, Math::max);
            releaseWaiters();
        }
    }

    /** Keeps the position at the first event that the listener has not finished. Returns false if the subscription ends on the way. */
    private boolean deliverEach(EventListener receiver, int shardId, List<DecodedEvent> events) {
        for (DecodedEvent event : events) {
            positionsByShardId.put(shardId, event.getPosition());
            if (getCompletion().isDone()) {
                return false;
            }
            try {
                receiver.onEvent(shardId, event);
            } catch (RuntimeException | Error exception) {
                fail(exception);
                return false;
            }
        }
        return true;
    }

    private void releaseWaiters() {
        waiters.removeIf(waiter -> {
            if (hasReached(waiter.positionsByShardId())) {
                waiter.future().complete(null);
            } else if (getCompletion().isDone()) {
                waiter.future()
                        .completeExceptionally(getCompletion()
                                .handle((done, failure) ->
                                        failure != null ? failure : new IllegalStateException(CLOSED_MESSAGE))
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
