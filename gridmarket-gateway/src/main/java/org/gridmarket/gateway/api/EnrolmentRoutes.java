package org.gridmarket.gateway.api;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.jspecify.annotations.Nullable;

/** Enrols, changes and removes devices. */
final class EnrolmentRoutes {
    private EnrolmentRoutes() {}

    static void addTo(Gateway gateway) {
        gateway.addChange(HttpMethod.POST, "/v1/markets/{marketId}/devices", EnrolmentRoutes::enrolOnFeeder);
        gateway.addChange(HttpMethod.POST, "/v1/devices", EnrolmentRoutes::enrolInBulk);
        gateway.addChange(HttpMethod.PATCH, "/v1/devices/{deviceId}", EnrolmentRoutes::changeDevice);
        gateway.addChange(HttpMethod.DELETE, "/v1/devices/{deviceId}", EnrolmentRoutes::removeDevice);
    }

    private static CompletableFuture<Response> enrolOnFeeder(Request request, Field body, GridClient client) {
        String feederId = request.getPathId("marketId");
        return client.getOperations()
                .apply(new Operation.EnrolDevices(feederId, readDevices(request, feederId, body)))
                .thenApply(applied -> Response.EMPTY_OBJECT);
    }

    private static CompletableFuture<Response> enrolInBulk(Request request, Field body, GridClient client) {
        if (client.getChangeOptions().seenVersion() != null) {
            throw HttpException.invalidInput(
                    "the call spans markets, each with its own version, so it takes no If-Match");
        }
        return client.getOperations()
                .enrolDevices(readDevices(request, null, body), /* isDryRun= */ false)
                .thenApply(newCount -> Response.json(Map.of("newDeviceCount", newCount)));
    }

    private static List<Device> readDevices(Request request, @Nullable String feederId, Field body) {
        return RequestBodies.readEnrolment(
                feederId, request.requireCaller().token().getAggregatorId(), body);
    }

    private static CompletableFuture<Response> changeDevice(Request request, Field body, GridClient client) {
        String deviceId = request.getPathId("deviceId");
        return applyToDevice(client, deviceId, RequestBodies.readDeviceChange(deviceId, body))
                .thenApply(applied -> Response.EMPTY_OBJECT);
    }

    private static CompletableFuture<Response> removeDevice(Request request, Field body, GridClient client) {
        body.asObject();
        String deviceId = request.getPathId("deviceId");
        return applyToDevice(client, deviceId, feederId -> new Operation.RemoveDevices(feederId, List.of(deviceId)))
                .thenApply(applied -> Response.EMPTY_OBJECT);
    }

    private static CompletableFuture<Void> applyToDevice(
            GridClient client, String deviceId, Function<String, Operation> operationOfFeeder) {
        return client.getQueries().callWithFeederId(deviceId, operationOfFeeder.andThen(client.getOperations()::apply));
    }
}
