package org.gridmarket.gateway.api;

import com.google.common.collect.Lists;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InputBounds;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.protocol.change.ChangeRecords;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ListChangesRequest;

/** Explains an order from its events and the record of changes, and a live one also from its feeder's state. */
final class ExplanationRoutes {
    private static final int DEFAULT_ORDER_COUNT = 5;
    private static final int MAX_ORDER_COUNT = 100;

    private ExplanationRoutes() {}

    static void addTo(Gateway gateway) {
        gateway.add(
                HttpMethod.GET,
                "/v1/devices/{deviceId}/orders/{orderId}/explanation{?at}",
                ExplanationRoutes::explainOrder);
        gateway.add(HttpMethod.GET, "/v1/devices/{deviceId}/ended-orders{?limit}", ExplanationRoutes::listEndedOrders);
    }

    /** An order that ends between the two reads of an attempt is not found, and the second attempt explains it as ended. */
    private static CompletableFuture<Response> explainOrder(Request request, GridClient client) {
        return readExplanation(request, client)
                .exceptionallyCompose(failure -> Gateway.hasKind(failure, ClientException.Kind.NOT_FOUND)
                        ? readExplanation(request, client)
                        : CompletableFuture.failedFuture(failure));
    }

    private static CompletableFuture<Response> readExplanation(Request request, GridClient client) {
        String deviceId = request.getPathId("deviceId");
        String orderId = request.getPathId("orderId");
        long atMillis = request.getQueryParameter("at").asTimeMillisOrElse(InputBounds.MAX_TIME_MILLIS);
        return client.getQueries().getDevice(deviceId).thenCompose(device -> {
            boolean isLive = atMillis == InputBounds.MAX_TIME_MILLIS
                    && device.orders().stream()
                            .anyMatch(order -> order.orderId().equals(orderId));
            OrderHistory history = new OrderHistory(
                    event -> event.getOrderId().equals(orderId) && event.getTimeMillis() <= atMillis, 1);
            return history.readEndedOrders(client.getQueries(), device).thenCompose(orders -> {
                if (!isLive && history.isEmpty()) {
                    throw HttpException.notFound("device '" + deviceId + "' has no live order '" + orderId
                            + "', and no retained event of one"
                            + (atMillis == InputBounds.MAX_TIME_MILLIS
                                    ? ""
                                    : " that was placed by " + Instant.ofEpochMilli(atMillis)));
                }
                return isLive || orders.isEmpty()
                        ? explainLiveOrder(request, client, history)
                        : describeOrders(request, client, orders).thenApply(ended -> Response.json(ended.get(0)));
            });
        });
    }

    private static CompletableFuture<Response> explainLiveOrder(
            Request request, GridClient client, OrderHistory history) {
        String orderId = request.getPathId("orderId");
        return client.getQueries()
                .explainOrder(request.getPathId("deviceId"), orderId)
                .thenCombine(
                        describeOrders(
                                request,
                                client,
                                history.findLatestOrder(orderId).stream().toList()),
                        (explanation, described) -> Response.json(
                                ExplanationJson.of(explanation, described.isEmpty() ? null : described.get(0))));
    }

    private static CompletableFuture<Response> listEndedOrders(Request request, GridClient client) {
        String deviceId = request.getPathId("deviceId");
        int limit = (int) request.getQueryParameter("limit").asLongOrElse(1, MAX_ORDER_COUNT, DEFAULT_ORDER_COUNT);
        return client.getQueries()
                .getDevice(deviceId)
                .thenCompose(device -> new OrderHistory(
                                event -> true, limit + device.orders().size())
                        .readEndedOrders(client.getQueries(), device))
                .thenCompose(orders -> describeOrders(
                        request,
                        client,
                        Lists.reverse(orders).stream().limit(limit).toList()))
                .thenApply(orders -> Response.json(Map.of("orders", orders)));
    }

    /** A token that cannot read the record of changes gets the causes without them. */
    private static CompletableFuture<List<EndedOrderJson>> describeOrders(
            Request request, GridClient client, List<OrderHistory.Order> orders) {
        Set<String> marketIds = orders.stream()
                .filter(order -> request.requireCaller().canReadAllDevices())
                .flatMap(order -> order.shortfalls.stream())
                .flatMap(event -> Stream.ofNullable(event.getCause()))
                .flatMap(cause -> Stream.ofNullable(cause.bindingMarketId()))
                .collect(Collectors.toSet());
        List<ChangeRecord> changes = new ArrayList<>();
        CompletableFuture<?> added = CompletableFuture.allOf();
        for (String marketId : marketIds) {
            added = added.thenCompose(previous -> listChanges(client, marketId)).thenAccept(changes::addAll);
        }
        return added.thenApply(last -> orders.stream()
                .map(order -> EndedOrderJson.of(order, new CausingChanges(changes)))
                .toList());
    }

    /** A retired market has no record. */
    private static CompletableFuture<List<ChangeRecord>> listChanges(GridClient client, String marketId) {
        return client.getChangeQueries()
                .listChanges(ListChangesRequest.newBuilder()
                        .setMarketId(marketId)
                        .setMaxCount(ChangeRecords.MAX_LISTED_COUNT)
                        .build())
                .exceptionallyCompose(failure -> Gateway.hasKind(failure, ClientException.Kind.NOT_FOUND)
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure));
    }
}
