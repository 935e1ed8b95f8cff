package org.gridmarket.gateway.api;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.EventPage;
import org.gridmarket.client.Futures;
import org.gridmarket.client.Queries;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Json;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;

/**
 * A device's events as Server-Sent Events. Each chunk is one page of the stored history, so the stream buffers nothing,
 * survives a change of leader, and ends at the first read after its token is revoked.
 */
final class EventStream implements Response.StreamedBody {
    private static final int PAGE_SIZE = 64;
    private static final long MIN_POLL_INTERVAL_MILLIS = 100;
    private static final long MAX_POLL_INTERVAL_MILLIS = 800;
    private static final long HEARTBEAT_INTERVAL_MILLIS = 15_000;
    private static final String HEARTBEAT = ":\n\n";

    private final Queries queries;
    private final String deviceId;
    private final boolean hasCursorIds;
    private EventCursor cursor;

    private EventStream(Queries queries, String deviceId, Field after) {
        this.queries = queries;
        this.deviceId = deviceId;
        this.hasCursorIds = EventCursor.hasEpochId(after);
        this.cursor = EventCursor.read(after);
    }

    /** A reconnecting browser repeats the URL, so the header takes precedence. */
    static Field readCursorField(Request request) {
        return request.getHeader("Last-Event-ID").asOptional().orElse(request.getQueryParameter("after"));
    }

    /** Reads once before responding, so that a bad token, device or cursor gets its status code. */
    static CompletableFuture<Response> open(Queries queries, String deviceId, Field after) {
        EventStream stream = new EventStream(queries, deviceId, after);
        return stream.cursor.readPage(queries, deviceId, 1).thenApply(page -> Response.eventStream(stream));
    }

    @Override
    public CompletableFuture<Optional<String>> readChunk(Executor worker) {
        return retryOverload(pollEvents(worker, 0)).thenApply(Optional::of);
    }

    /** The polls of all streams reach a new leader together. A refused one yields a delayed heartbeat, so the stream polls again. */
    static CompletableFuture<String> retryOverload(CompletableFuture<String> chunk) {
        return chunk.exceptionallyCompose(failure -> Futures.unwrap(failure) instanceof ClientException exception
                        && exception.getKind() == ClientException.Kind.OVERLOADED
                ? new CompletableFuture<String>()
                        .completeOnTimeout(
                                HEARTBEAT,
                                ThreadLocalRandom.current()
                                        .nextLong(MIN_POLL_INTERVAL_MILLIS, MAX_POLL_INTERVAL_MILLIS),
                                TimeUnit.MILLISECONDS)
                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<String> pollEvents(Executor worker, long idleMillis) {
        return cursor.readPage(queries, deviceId, PAGE_SIZE)
                .thenComposeAsync(
                        page -> {
                            if (!page.events().isEmpty()) {
                                return CompletableFuture.completedFuture(consumePage(page));
                            }
                            return idleMillis < HEARTBEAT_INTERVAL_MILLIS
                                    ? schedulePoll(worker, idleMillis)
                                    : CompletableFuture.completedFuture(HEARTBEAT);
                        },
                        worker);
    }

    private CompletableFuture<String> schedulePoll(Executor worker, long idleMillis) {
        long delayMillis = Math.min(Math.max(idleMillis, MIN_POLL_INTERVAL_MILLIS), MAX_POLL_INTERVAL_MILLIS);
        return new CompletableFuture<Long>()
                .completeOnTimeout(idleMillis + delayMillis, delayMillis, TimeUnit.MILLISECONDS)
                .thenComposeAsync(newIdleMillis -> pollEvents(worker, newIdleMillis), worker);
    }

    private String consumePage(EventPage page) {
        StringBuilder text = new StringBuilder();
        for (DeviceEvent event : page.events()) {
            cursor = new EventCursor(event.getSequence(), page.epochId());
            String id = hasCursorIds || page.epochId() != 0 ? cursor.toString() : Long.toString(cursor.sequence());
            text.append("id: " + id + "\ndata: " + Json.encode(EventJson.of(event)) + "\n\n");
        }
        return text.toString();
    }
}
