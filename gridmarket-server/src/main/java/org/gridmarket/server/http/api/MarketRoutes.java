package org.gridmarket.server.http.api;

import io.netty.handler.codec.http.HttpMethod;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.GridClient;
import org.gridmarket.server.http.Request;
import org.gridmarket.server.http.Response;

/** Reads markets, their quotes and the market clock. */
final class MarketRoutes {
    private MarketRoutes() {}

    private record ClockJson(Instant time, double speed) {}

    static void addTo(Gateway gateway) {
        gateway.add(HttpMethod.GET, "/v1/clock", MarketRoutes::getClock);
        gateway.add(HttpMethod.GET, "/v1/markets", MarketSearch::searchMarkets);
        gateway.add(HttpMethod.GET, "/v1/markets/{marketId}", MarketRoutes::getMarket);
        gateway.add(HttpMethod.GET, "/v1/markets/{marketId}/quote", MarketRoutes::getQuote);
        gateway.add(HttpMethod.GET, "/v1/markets/{marketId}/devices", MarketRoutes::listDevices);
    }

    private static CompletableFuture<Response> getClock(Request request, GridClient client) {
        return client.getQueries()
                .getClock()
                .thenApply(clock ->
                        Response.json(new ClockJson(Instant.ofEpochMilli(clock.readingMillis()), clock.speed())));
    }

    private static CompletableFuture<Response> getMarket(Request request, GridClient client) {
        return client.getQueries()
                .getMarket(request.getPathId("marketId"))
                .thenApply(market -> Response.json(MarketDetailJson.of(market)));
    }

    private static CompletableFuture<Response> getQuote(Request request, GridClient client) {
        return client.getQueries()
                .getQuote(request.getPathId("marketId"))
                .thenApply(quote -> Response.json(QuoteJson.of(quote)));
    }

    private static CompletableFuture<Response> listDevices(Request request, GridClient client) {
        return client.getQueries()
                .listDevices(request.getPathId("marketId"))
                .thenApply(devices -> Response.json(
                        Map.of("devices", devices.stream().map(DeviceJson::of).toList())));
    }
}
