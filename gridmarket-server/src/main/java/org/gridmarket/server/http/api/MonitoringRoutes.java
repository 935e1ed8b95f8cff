package org.gridmarket.server.http.api;

import io.netty.handler.codec.http.HttpMethod;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.replication.ReplicaStatus;
import org.gridmarket.server.http.Gateway;
import org.gridmarket.server.http.HttpException;
import org.gridmarket.server.http.Response;
import org.gridmarket.server.http.Router;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardReplica;

/** The node's own liveness, readiness and metrics. */
final class MonitoringRoutes {
    private MonitoringRoutes() {}

    static void addTo(Router router, Gateway gateway, ShardHost host) {
        router.add(HttpMethod.GET, "/healthz", request -> CompletableFuture.completedFuture(Response.EMPTY_OBJECT));
        router.add(HttpMethod.GET, "/readyz", request -> CompletableFuture.completedFuture(checkReadiness(host)));
        NodeMetrics metrics = new NodeMetrics(host);
        gateway.addClusterWideQuery(
                "/metrics",
                (request, client) -> CompletableFuture.completedFuture(
                        Response.deferred(NodeMetrics.CONTENT_TYPE, metrics::scrape)));
    }

    private static Response checkReadiness(ShardHost host) {
        for (ShardReplica replica : host.listReplicas()) {
            ReplicaStatus status = replica.getLog().getStatus();
            if (!NodeMetrics.isReady(status)) {
                throw HttpException.unavailable("the replica of shard " + replica.getShardId() + " is not ready");
            }
        }
        return Response.EMPTY_OBJECT;
    }
}
