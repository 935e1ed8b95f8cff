package org.gridmarket.gateway.api;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.PositionSearch;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.CallerCounter;

/** Opens fleet-wide event streams. Each subscribes to every shard, so their limits are lower than those of other streams. */
final class FleetEventRoutes {
    private static final int MAX_STREAMS_PER_TOKEN = 16;
    private static final int MAX_STREAMS_PER_ROLE = 256;

    /** After this long a stream from a cursor starts without the shards that have no leader. */
    private static final long OPENING_TIMEOUT_MILLIS = 3000;

    /** After this long a stream from the present is refused, because it has no position for some shard. */
    private static final long POSITION_TIMEOUT_MILLIS = 8000;

    private final CallerCounter streamCounts = new CallerCounter(MAX_STREAMS_PER_TOKEN, MAX_STREAMS_PER_ROLE);

    private FleetEventRoutes() {}

    static void addTo(Gateway gateway) {
        gateway.add(HttpMethod.GET, "/v1/events{?after}", new FleetEventRoutes()::streamEvents);
    }

    private CompletableFuture<Response> streamEvents(Request request, GridClient client) {
        Field cursor = EventStream.readCursorField(request);
        EventSelection selection =
                cursor.validate(() -> EventSelection.fromCursor(cursor.isPresent() ? cursor.asText() : "now"));
        return client.getQueries()
                .getRoutingTable()
                .thenCompose(table -> openStream(
                        request.requireCaller(),
                        client,
                        selection,
                        table.shards().keySet()));
    }

    private CompletableFuture<Response> openStream(
            Caller caller, GridClient client, EventSelection selection, Set<Integer> shardIds) {
        if (!streamCounts.tryAdd(caller, 1)) {
            String message = "token '" + caller.name() + "' or its role has too many fleet streams on this node";
            throw new HttpException(HttpStatus.TOO_MANY_REQUESTS_429, "too_many_streams", message);
        }
        return (selection.fromStart() ? checkSelection(client, selection, shardIds) : resolvePresent(client))
                .thenApply(resolved -> Response.eventStream(
                        new FleetEventStream(client, resolved, () -> streamCounts.add(caller, -1))))
                .whenComplete((response, failure) -> {
                    if (failure != null) {
                        streamCounts.add(caller, -1);
                    }
                });
    }

    private static CompletableFuture<EventSelection> resolvePresent(GridClient client) {
        PositionSearch search = client.findPresentPositions();
        return search.getSelection()
                .orTimeout(POSITION_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionallyComposeAsync(failure -> CompletableFuture.failedFuture(
                        failure instanceof TimeoutException
                                ? HttpException.unavailable(
                                        "a stream from 'now' needs every shard's position, and shards "
                                                + search.listSilentShardIds() + " did not answer")
                                : failure));
    }

    /**
     * Has every shard check its position before the response starts. The stream's own subscription cannot do that, because
     * one shard's backlog may pause it before another shard has answered.
     */
    private static CompletableFuture<EventSelection> checkSelection(
            GridClient client, EventSelection selection, Set<Integer> shardIds) {
        Set<Integer> answeredShardIds = ConcurrentHashMap.newKeySet();
        CompletableFuture<Void> answered = new CompletableFuture<>();
        EventSubscription probe = client.subscribeEventBatches(selection, (shardId, events, watermark) -> {
            answeredShardIds.add(shardId);
            if (answeredShardIds.containsAll(shardIds)) {
                answered.complete(null);
            }
        });
        return CompletableFuture.anyOf(answered, probe.getCompletion())
                .completeOnTimeout(null, OPENING_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .thenApplyAsync(checked -> {
                    probe.close();
                    return selection;
                });
    }
}
