package org.gridmarket.gateway.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.GridClient;
import org.gridmarket.gateway.http.Json;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.gateway.stream.EventFeed;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.WireLimits;
import org.jspecify.annotations.Nullable;

/** All of a token's events as Server-Sent Events. A message holds a list of events, and its id is the cursor after them. */
final class FleetEventStream implements Response.StreamedBody {
    /** In events. A batch counts as one more, so that idle shards cannot grow the queue either. */
    private static final int MAX_QUEUE_SIZE = 2048;

    /** A disconnection is noticed at the next chunk, so this bounds how long a dead stream holds its subscription. */
    private static final long IDLE_CHUNK_MILLIS = 1000;

    private static final int IDLE_CHUNKS_PER_MESSAGE = 15;

    private final Deque<Batch> batches = new ArrayDeque<>();
    private final Map<Integer, Long> sentPositions;
    private final Runnable onClose;
    private final EventFeed feed;
    private CompletableFuture<Void> readable = CompletableFuture.allOf();
    private @Nullable Throwable failure;
    private int queuedEventCount;
    private int idleChunkCount;

    private record Batch(int shardId, List<DecodedEvent> events, long watermark) {}

    private record Message(List<DecodedEvent> events, String cursor) {}

    FleetEventStream(GridClient client, EventSelection selection, Runnable onClose) {
        this.onClose = onClose;
        sentPositions = new TreeMap<>(selection.positionsByShardId());
        synchronized (this) {
            feed = new EventFeed(client, selection, this, this::addBatch, this::watchSubscription);
        }
    }

    @Override
    public synchronized CompletableFuture<Optional<String>> readChunk(Executor worker) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        if (batches.isEmpty()) {
            feed.resume();
        }
        return readable.completeOnTimeout(null, IDLE_CHUNK_MILLIS, TimeUnit.MILLISECONDS)
                .thenApplyAsync(ready -> Optional.of(formatMessage(takeMessage())), worker);
    }

    @Override
    public synchronized void close() {
        feed.pause();
        onClose.run();
    }

    private synchronized void addBatch(int shardId, List<DecodedEvent> events, long watermark) {
        batches.add(new Batch(shardId, events, watermark));
        queuedEventCount += events.size();
        if (queuedEventCount + batches.size() > MAX_QUEUE_SIZE) {
            feed.pause();
        }
        if (!events.isEmpty()) {
            readable.complete(null);
        }
    }

    private synchronized Message takeMessage() {
        List<DecodedEvent> events = new ArrayList<>();
        ChangeBudget budget = new ChangeBudget();
        while (!batches.isEmpty() && !budget.isExhausted() && events.size() < WireLimits.MAX_PAGE_EVENTS) {
            Batch batch = batches.remove();
            int maxCount = Math.min(batch.events().size(), WireLimits.MAX_PAGE_EVENTS - events.size());
            int count = budget.takeEvents(batch.events().subList(0, maxCount), DecodedEvent::getChangeCount)
                    .size();
            events.addAll(batch.events().subList(0, count));
            List<DecodedEvent> remainder =
                    batch.events().subList(count, batch.events().size());
            if (remainder.isEmpty()) {
                sentPositions.merge(batch.shardId(), batch.watermark(), Math::max);
            } else {
                sentPositions.put(batch.shardId(), remainder.get(0).getPosition());
                batches.addFirst(new Batch(batch.shardId(), remainder, batch.watermark()));
            }
        }
        queuedEventCount -= events.size();
        if (batches.isEmpty()) {
            readable = new CompletableFuture<>();
        }
        return new Message(events, Objects.requireNonNull(feed.formatCursor(sentPositions)));
    }

    /** A message without events keeps the connection open, and the client's cursor within the retention. */
    private String formatMessage(Message message) {
        if (message.events().isEmpty() && idleChunkCount++ % IDLE_CHUNKS_PER_MESSAGE != 0) {
            return "";
        }
        List<EventJson> events = message.events().stream().map(EventJson::of).toList();
        return "id: " + message.cursor() + "\ndata: " + Json.encode(Map.of("events", events)) + "\n\n";
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback only records the failure.
    private void watchSubscription(EventSubscription subscription) {
        // Asynchronous, because the client may hold its own locks.
        subscription.getCompletion().exceptionallyAsync(this::recordFailure);
    }

    private synchronized @Nullable Void recordFailure(Throwable cause) {
        failure = cause;
        readable.complete(null);
        return null;
    }
}
