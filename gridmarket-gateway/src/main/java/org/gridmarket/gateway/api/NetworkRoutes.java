package org.gridmarket.gateway.api;

import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.MarketDefinition;

/** Adds markets, changes their ratings and retires them. */
final class NetworkRoutes {
    private NetworkRoutes() {}

    static void addTo(Gateway gateway) {
        gateway.addChange(HttpMethod.POST, "/v1/markets", NetworkRoutes::addMarket);
        gateway.addChange(HttpMethod.PATCH, "/v1/markets/{marketId}", NetworkRoutes::setRating);
        gateway.addChange(HttpMethod.DELETE, "/v1/markets/{marketId}", NetworkRoutes::retireMarket);
        SwitchRoutes.addTo(gateway);
    }

    private static CompletableFuture<Response> addMarket(Request request, Field body, GridClient client) {
        body.asObject("marketId", "parentId", "kind", "importLimitKw", "exportLimitKw", "baseLoad");
        NodeKind kind = body.get("kind").isPresent() ? body.get("kind").asEnum(NodeKind.class) : NodeKind.FEEDER;
        AddFeederRequest.Builder market = AddFeederRequest.newBuilder()
                .setId(body.get("marketId").asId())
                .setKind(MarketDefinition.Kind.valueOf(kind.name()));
        if (kind != NodeKind.GSP || body.get("parentId").isPresent()) {
            market.setParentId(body.get("parentId").asId());
        }
        market.setImportLimitWatts(RequestBodies.readNodeWatts(body.get("importLimitKw")))
                .setExportLimitWatts(RequestBodies.readNodeWatts(body.get("exportLimitKw")));
        if (body.get("baseLoad").isPresent()) {
            RequestBodies.readLoads(body.get("baseLoad"))
                    .forEach(load -> market.putBaseLoadWatts(load.startMillis(), load.watts()));
        }
        return client.callAnyNode(ControlGrpc.getAddFeederMethod(), market.build())
                .thenApply(change -> Response.EMPTY_OBJECT);
    }

    private static CompletableFuture<Response> setRating(Request request, Field body, GridClient client) {
        body.asObject("importLimitKw", "exportLimitKw", "maxDeviceImportKw", "maxDeviceExportKw");
        long importWatts = readRatingWatts(body.get("importLimitKw"));
        long exportWatts = readRatingWatts(body.get("exportLimitKw"));
        long deviceImportWatts = readRatingWatts(body.get("maxDeviceImportKw"));
        long deviceExportWatts = readRatingWatts(body.get("maxDeviceExportKw"));
        String marketId = request.getPathId("marketId");
        return applyChange(
                request,
                client,
                body.get("importLimitKw")
                        .validate(() -> new Operation.SetRating(
                                marketId, importWatts, exportWatts, deviceImportWatts, deviceExportWatts)));
    }

    private static long readRatingWatts(Field kilowatts) {
        return kilowatts.isPresent() ? RequestBodies.readNodeWatts(kilowatts) : ScheduledLimit.UNCHANGED;
    }

    private static CompletableFuture<Response> retireMarket(Request request, Field body, GridClient client) {
        boolean cancelOrders =
                RequestBodies.readFlag(body.asObject("cancelOrders").get("cancelOrders"));
        return applyChange(request, client, new Operation.RetireMarket(request.getPathId("marketId"), cancelOrders));
    }

    private static CompletableFuture<Response> applyChange(Request request, GridClient client, Operation change) {
        return client.getOperations()
                .apply(change)
                .thenCompose(applied ->
                        OperatorRoutes.describeMarket(request, client, market -> LimitsJson.of(null, market)));
    }
}
