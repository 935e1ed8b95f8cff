package org.gridmarket.server.http.api;

import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.server.http.Gateway;
import org.gridmarket.server.http.Response;
import org.gridmarket.server.http.Router;
import org.gridmarket.shard.ShardHost;

/** The routes under {@code /v1}, the monitoring routes, and their OpenAPI description. */
public final class HttpApi {
    private HttpApi() {}

    /** Adds the routes of a node. */
    public static void addRoutes(Router router, Gateway gateway, ShardHost host) {
        addGatewayRoutes(gateway);
        MonitoringRoutes.addTo(router, gateway, host);
        Response description = Response.resource("application/yaml", HttpApi.class, "openapi.yaml");
        router.add(HttpMethod.GET, "/openapi.yaml", request -> CompletableFuture.completedFuture(description));
    }

    /** Adds only the routes under {@code /v1}, which need no local shard. */
    public static void addGatewayRoutes(Gateway gateway) {
        CommandRoutes.addTo(gateway);
        DeviceRoutes.addTo(gateway);
        MarketRoutes.addTo(gateway);
        SettlementRoutes.addTo(gateway);
        OperatorRoutes.addTo(gateway);
        ClusterRoutes.addTo(gateway);
    }
}
