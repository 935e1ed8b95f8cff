package org.gridmarket.gateway.api;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.view.QueuedPower;
import org.gridmarket.gateway.http.ChangeConditions;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;

/** Reads markets, their quotes and the market clock. */
final class MarketRoutes {
    private static final long SUBTREE_TIMEOUT_MILLIS = 1000;

    private MarketRoutes() {}

    private record ClockJson(Instant time, double speed) {}

    private record DevicePageJson(int matchCount, List<DeviceJson> devices) {}

    static void addTo(Gateway gateway) {
        gateway.add(HttpMethod.GET, "/v1/clock", MarketRoutes::getClock);
        MarketCache cache = new MarketCache();
        gateway.addClusterWideQuery(
                "/v1/markets{?search,parentId,pathTo,kind,state,sort,offset,limit}",
                (request, client) -> searchMarkets(request, client, cache));
        gateway.add(HttpMethod.GET, "/v1/markets/{marketId}", MarketRoutes::getMarket);
        gateway.add(HttpMethod.GET, "/v1/markets/{marketId}/quote", MarketRoutes::getQuote);
        gateway.add(HttpMethod.GET, "/v1/markets/{marketId}/devices{?homeId,offset,limit}", MarketRoutes::listDevices);
    }

    private static CompletableFuture<Response> getClock(Request request, GridClient client) {
        return client.getQueries()
                .getClock()
                .thenApply(clock ->
                        Response.json(new ClockJson(Instant.ofEpochMilli(clock.readingMillis()), clock.speed())));
    }

    private static CompletableFuture<Response> getMarket(Request request, GridClient client) {
        String marketId = request.getPathId("marketId");
        // A shard of the subtree may be down. The market's own figure is then a lower bound.
        CompletableFuture<Optional<QueuedPower>> queued = client.getQueries()
                .sumQueuedPower(marketId)
                .orTimeout(SUBTREE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .handle((power, failure) -> Optional.ofNullable(power));
        return client.getQueries()
                .getMarket(marketId)
                .thenCombine(
                        queued,
                        (market, power) -> ChangeConditions.addVersion(
                                Response.json(MarketDetailJson.of(market, power)),
                                market.overview().changeStatus().requestedVersion()));
    }

    private static CompletableFuture<Response> getQuote(Request request, GridClient client) {
        return client.getQueries()
                .getQuote(request.getPathId("marketId"))
                .thenApply(quote -> Response.json(QuoteJson.of(quote)));
    }

    private static CompletableFuture<Response> searchMarkets(Request request, GridClient client, MarketCache cache) {
        MarketSearch search = new MarketSearch(request);
        return cache.getListing(client.getQueries())
                .thenApply(listing -> Response.deferredJson(() -> search.createPage(listing)));
    }

    private static CompletableFuture<Response> listDevices(Request request, GridClient client) {
        Optional<String> homeId =
                request.getQueryParameter("homeId").asOptional().map(Field::asId);
        long offset = request.getQueryParameter("offset").asLongOrElse(0, Integer.MAX_VALUE, 0);
        long limit = request.getQueryParameter("limit")
                .asLongOrElse(1, InputBounds.MAX_DEVICES_PER_FEEDER, InputBounds.MAX_DEVICES_PER_FEEDER);
        return client.getQueries().listDevices(request.getPathId("marketId")).thenApply(devices -> {
            List<Device> matches = devices.stream()
                    .filter(device -> homeId.map(device.homeId()::equals).orElse(true))
                    .toList();
            List<DeviceJson> page = matches.stream()
                    .skip(offset)
                    .limit(limit)
                    .map(DeviceJson::of)
                    .toList();
            return Response.json(new DevicePageJson(matches.size(), page));
        });
    }
}
