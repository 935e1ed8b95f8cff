package org.gridmarket.gateway.api;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.EventPage;
import org.gridmarket.client.GridClient;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;

/** Reads devices, their orders and events, and homes. */
final class DeviceRoutes {
    private static final int MAX_PAGE_SIZE = 1000;

    private DeviceRoutes() {}

    private record EventPageJson(List<EventJson> events, long lastSequence, long epochId, String cursor) {
        static EventPageJson of(EventPage page, EventCursor cursor) {
            return new EventPageJson(
                    page.events().stream().map(EventJson::of).toList(),
                    page.lastSequence(),
                    page.epochId(),
                    cursor.toString());
        }
    }

    static void addTo(Gateway gateway) {
        gateway.add(HttpMethod.GET, "/v1/devices/{deviceId}", DeviceRoutes::getDevice);
        gateway.add(HttpMethod.GET, "/v1/devices/{deviceId}/events{?after,limit}", DeviceRoutes::listEvents);
        gateway.add(HttpMethod.GET, "/v1/homes/{homeId}/devices", DeviceRoutes::listHomeDevices);
        gateway.add(HttpMethod.GET, "/v1/homes/{homeId}/statement{?from,to}", DeviceRoutes::getStatement);
    }

    private static CompletableFuture<Response> getDevice(Request request, GridClient client) {
        return client.getQueries()
                .getDevice(request.getPathId("deviceId"))
                .thenApply(device -> Response.json(DeviceJson.Detail.of(device)));
    }

    private static CompletableFuture<Response> listEvents(Request request, GridClient client) {
        String deviceId = request.getPathId("deviceId");
        EventCursor cursor = EventCursor.read(request.getQueryParameter("after"));
        if (request.accepts(Response.EVENT_STREAM_TYPE)) {
            return EventStream.open(client.getQueries(), deviceId, EventStream.readCursorField(request));
        }
        int limit = (int) request.getQueryParameter("limit").asLongOrElse(1, MAX_PAGE_SIZE, MAX_PAGE_SIZE);
        return cursor.readPage(client.getQueries(), deviceId, limit)
                .thenApply(page -> Response.deferredJson(() -> EventPageJson.of(page, cursor.advancePast(page))));
    }

    private static CompletableFuture<Response> listHomeDevices(Request request, GridClient client) {
        String homeId = request.getPathId("homeId");
        return client.getQueries()
                .listHomeDevices(homeId)
                .thenApply(devices -> requireHome(homeId, devices))
                .thenApply(devices -> Response.json(Map.of(
                        "devices", devices.stream().map(DeviceJson.Detail::of).toList())));
    }

    private static CompletableFuture<Response> getStatement(Request request, GridClient client) {
        String homeId = request.getPathId("homeId");
        Period period = Period.read(request);
        return client.getQueries()
                .getHomeStatements(homeId, period.fromMillis(), period.toMillis())
                .thenApply(statements -> {
                    requireHome(homeId, statements.keySet());
                    return new Statement(homeId, period, statements);
                })
                .thenApply(statement -> Csv.isRequested(request)
                        ? Response.bytes(Csv.CONTENT_TYPE, statement.formatCsv().getBytes(StandardCharsets.UTF_8))
                        : Response.json(statement.summarize()));
    }

    private static <T extends Collection<?>> T requireHome(String homeId, T devices) {
        if (devices.isEmpty()) {
            throw HttpException.notFound("home '" + homeId + "' is unknown");
        }
        return devices;
    }
}
