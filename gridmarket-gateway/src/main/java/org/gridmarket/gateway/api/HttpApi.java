package org.gridmarket.gateway.api;

import java.nio.file.Path;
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
    public static void addRoutes(Router router, Gateway gateway, NodeMonitor monitor, Path spillDirectory) {
        addGatewayRoutes(gateway, spillDirectory);
        MonitoringRoutes.addTo(router, gateway, monitor);
        Response description = Response.resource("application/yaml", HttpApi.class, "openapi.yaml");
        router.add(HttpMethod.GET, "/openapi.yaml", request -> CompletableFuture.completedFuture(description));
    }

    /** Adds only the routes under {@code /v1}, which need no local shard. Large exports use {@code spillDirectory}. */
    public static void addGatewayRoutes(Gateway gateway, Path spillDirectory) {
        CommandRoutes.addTo(gateway);
        DeviceRoutes.addTo(gateway);
        ExplanationRoutes.addTo(gateway);
        FleetEventRoutes.addTo(gateway);
        ExportQuota exportQuota = new ExportQuota(spillDirectory);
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
