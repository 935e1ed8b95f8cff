package org.gridmarket.gateway.api;

import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.gateway.export.ExportQuota;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.gateway.http.Router;

/** The routes under {@code /v1}, the monitoring routes, and their OpenAPI description. */
public final class HttpApi {
    private HttpApi() {}

    /** Adds the routes of a node. */
    public static void addRoutes(Router router, Gateway gateway, NodeMonitor monitor) {
        addGatewayRoutes(gateway);
        MonitoringRoutes.addTo(router, gateway, monitor);
        Response description = Response.resource("application/yaml", HttpApi.class, "openapi.yaml");
        router.add(HttpMethod.GET, "/openapi.yaml", request -> CompletableFuture.completedFuture(description));
    }

    /** Adds only the routes under {@code /v1}, which need no local shard. */
    public static void addGatewayRoutes(Gateway gateway) {
        CommandRoutes.addTo(gateway);
        DeviceRoutes.addTo(gateway);
        ExplanationRoutes.addTo(gateway);
        FleetEventRoutes.addTo(gateway);
        ExportQuota exportQuota = new ExportQuota();
        OrderRoutes.addTo(gateway, exportQuota);
        InvoiceRoutes.addTo(gateway, exportQuota);
        MarketRoutes.addTo(gateway);
        SettlementRoutes.addTo(gateway);
        OperatorRoutes.addTo(gateway);
        MeasurementRoutes.addTo(gateway);
        NetworkRoutes.addTo(gateway);
        ChangeRoutes.addTo(gateway);
        ClusterRoutes.addTo(gateway);
    }
}
