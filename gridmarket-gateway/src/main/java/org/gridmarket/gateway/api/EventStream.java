package org.gridmarket.gateway.api;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.EventPage;
import org.gridmarket.client.Queries;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.gateway.http.Json;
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
    private long afterSequence;

    private EventStream(Queries queries, String deviceId, long afterSequence) {
        this.queries = queries;
        this.deviceId = deviceId;
        this.afterSequence = afterSequence;
    }

    /** Reads once before responding, so that a bad token or an unknown device gets its status code. */
    static CompletableFuture<Response> open(Queries queries, String deviceId, long afterSequence) {
        return queries.listDeviceEvents(deviceId, afterSequence, 1)
                .thenApply(page -> Response.eventStream(new EventStream(queries, deviceId, afterSequence)));
    }

    @Override
    public CompletableFuture<Optional<String>> readChunk(Executor worker) {
        return pollEvents(worker, 0).thenApply(Optional::of);
    }

    private CompletableFuture<String> pollEvents(Executor worker, long idleMillis) {
        return queries.listDeviceEvents(deviceId, afterSequence, PAGE_SIZE)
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
            afterSequence = event.getSequence();
            text.append("id: " + afterSequence + "\ndata: " + Json.encode(EventJson.of(event)) + "\n\n");
        }
        return text.toString();
    }
}
