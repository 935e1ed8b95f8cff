package org.gridmarket.gateway.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.Limits;
import org.gridmarket.core.market.Operation;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;

/** Changes a market's limits, margin, base load, supply and devices. */
final class OperatorRoutes {
    private OperatorRoutes() {}

    static void addTo(Gateway gateway) {
        gateway.add(HttpMethod.POST, "/v1/markets/{marketId}/limits", OperatorRoutes::setLimits);
        gateway.add(HttpMethod.GET, "/v1/markets/{marketId}/limits", OperatorRoutes::listLimits);
        gateway.add(HttpMethod.POST, "/v1/markets/{marketId}/margin", createChangeHandler(RequestBodies::readMargin));
        gateway.add(
                HttpMethod.POST, "/v1/markets/{marketId}/base-load", createChangeHandler(RequestBodies::readBaseLoad));
        gateway.add(HttpMethod.GET, "/v1/markets/{marketId}/change", OperatorRoutes::getChangeStatus);
        gateway.add(HttpMethod.POST, "/v1/markets/{marketId}/supply", OperatorRoutes::publishSupply);
        gateway.add(HttpMethod.POST, "/v1/markets/{marketId}/devices", OperatorRoutes::enrolDevices);
        gateway.add(HttpMethod.DELETE, "/v1/devices/{deviceId}", OperatorRoutes::removeDevice);
    }

    private static Gateway.Handler createChangeHandler(BiFunction<String, Field, Operation> bodyReader) {
        return (request, client) -> client.getOperations()
                .apply(bodyReader.apply(request.getPathId("marketId"), request.parseJsonBody()))
                .thenCompose(applied -> getChangeStatus(request, client));
    }

    private static CompletableFuture<Response> setLimits(Request request, GridClient client) {
        Operation.SetLimit limit = RequestBodies.readLimit(request.getPathId("marketId"), request.parseJsonBody());
        // The market itself ignores a replacement that has ended, because a scenario may send one late.
        CompletableFuture<Void> validated = limit.replace() && limit.endMillis() < Limits.MAX_TIME_MILLIS
                ? client.getQueries().getClock().thenAccept(clock -> limit.checkNotEnded(clock.readingMillis()))
                : CompletableFuture.allOf();
        return validated
                .thenCompose(valid -> client.getOperations().apply(limit))
                .thenCompose(applied -> listLimits(request, client));
    }

    private static CompletableFuture<Response> listLimits(Request request, GridClient client) {
        return client.getQueries()
                .getMarket(request.getPathId("marketId"))
                .thenApply(market -> Response.json(LimitsJson.of(market)));
    }

    private static CompletableFuture<Response> getChangeStatus(Request request, GridClient client) {
        return client.getQueries()
                .getMarket(request.getPathId("marketId"))
                .thenApply(market ->
                        Response.json(ChangeStatusJson.of(market.overview().changeStatus())));
    }

    private static CompletableFuture<Response> publishSupply(Request request, GridClient client) {
        return applyOperation(client, RequestBodies.readSupply(request.getPathId("marketId"), request.parseJsonBody()));
    }

    private static CompletableFuture<Response> enrolDevices(Request request, GridClient client) {
        return applyOperation(
                client, RequestBodies.readEnrolment(request.getPathId("marketId"), request.parseJsonBody()));
    }

    private static CompletableFuture<Response> removeDevice(Request request, GridClient client) {
        String deviceId = request.getPathId("deviceId");
        return client.getQueries()
                .getFeederId(deviceId)
                .thenCompose(
                        feederId -> applyOperation(client, new Operation.RemoveDevices(feederId, List.of(deviceId))));
    }

    private static CompletableFuture<Response> applyOperation(GridClient client, Operation operation) {
        return client.getOperations().apply(operation).thenApply(applied -> Response.EMPTY_OBJECT);
    }
}
