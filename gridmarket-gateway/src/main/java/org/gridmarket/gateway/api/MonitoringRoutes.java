package org.gridmarket.gateway.api;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.gateway.http.Router;

/** The node's own liveness, readiness and metrics. */
final class MonitoringRoutes {
    private static final String METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private MonitoringRoutes() {}

    static void addTo(Router router, Gateway gateway, NodeMonitor monitor) {
        router.addHealthCheck("/healthz", () -> Response.EMPTY_OBJECT);
        router.addHealthCheck("/readyz", () -> checkReadiness(monitor));
        Response metrics = Response.deferred(
                METRICS_CONTENT_TYPE, () -> monitor.scrapeMetrics().getBytes(StandardCharsets.UTF_8));
        gateway.addClusterWideQuery("/metrics", (request, client) -> CompletableFuture.completedFuture(metrics));
    }

    private static Response checkReadiness(NodeMonitor monitor) {
        List<String> problems = monitor.listReadinessProblems();
        if (!problems.isEmpty()) {
            throw HttpException.unavailable(String.join("; ", problems));
        }
        return Response.EMPTY_OBJECT;
    }
}
