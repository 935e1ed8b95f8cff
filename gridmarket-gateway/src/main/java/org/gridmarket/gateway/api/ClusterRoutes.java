package org.gridmarket.gateway.api;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.GridClient;
import org.gridmarket.gateway.http.CachedQuery;
import org.gridmarket.gateway.http.ChangeConditions;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.GetClusterStatusRequest;
import org.gridmarket.protocol.control.GetParametersRequest;
import org.gridmarket.protocol.control.ListTokensRequest;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.protocol.control.RevokeTokenRequest;

/** Calls the control service: cluster status, new feeders, parameters and tokens. */
final class ClusterRoutes {
    private ClusterRoutes() {}

    static void addTo(Gateway gateway) {
        CachedQuery<Response> status = new CachedQuery<>(MarketCache.MAX_AGE);
        gateway.addClusterWideQuery("/v1/cluster", (request, client) -> status.getOrRun(() -> getStatus(client)));
        gateway.add(
                HttpMethod.GET,
                "/v1/caller",
                (request, client) ->
                        CompletableFuture.completedFuture(Response.json(TokenJson.of(request.requireCaller()))));
        gateway.add(HttpMethod.GET, "/v1/parameters", ClusterRoutes::getParameters);
        gateway.addChange(HttpMethod.PATCH, "/v1/parameters", ClusterRoutes::setParameters);
        gateway.add(HttpMethod.GET, "/v1/tokens", ClusterRoutes::listTokens);
        gateway.addChange(HttpMethod.POST, "/v1/tokens", ClusterRoutes::createToken);
        gateway.addChange(HttpMethod.DELETE, "/v1/tokens/{name}", ClusterRoutes::revokeToken);
    }

    private static CompletableFuture<Response> getStatus(GridClient client) {
        return client.callAnyNode(ControlGrpc.getGetClusterStatusMethod(), GetClusterStatusRequest.getDefaultInstance())
                .thenApply(status -> Response.json(ClusterJson.of(status)));
    }

    private static CompletableFuture<Response> getParameters(Request request, GridClient client) {
        return client.callAnyNode(ControlGrpc.getGetParametersMethod(), GetParametersRequest.getDefaultInstance())
                .thenApply(ClusterRoutes::respondWithParameters);
    }

    private static CompletableFuture<Response> setParameters(Request request, Field body, GridClient client) {

        Parameters.Builder overrides = Parameters.newBuilder();
        body.listMemberNames()
                .forEach(key -> overrides.putValues(key, body.get(key).asLong(Integer.MIN_VALUE, Integer.MAX_VALUE)));
        return client.callAnyNode(ControlGrpc.getSetParametersMethod(), overrides.build())
                .thenApply(ClusterRoutes::respondWithParameters);
    }

    private static Response respondWithParameters(Parameters parameters) {
        return ChangeConditions.addVersion(
                Response.json(new TreeMap<>(parameters.getValuesMap())), parameters.getControlVersion());
    }

    private static CompletableFuture<Response> listTokens(Request request, GridClient client) {
        return client.callAnyNode(ControlGrpc.getListTokensMethod(), ListTokensRequest.getDefaultInstance())
                .thenApply(list -> ChangeConditions.addVersion(
                        Response.json(Map.of(
                                "tokens",
                                list.getTokensList().stream()
                                        .map(Caller::new)
                                        .map(TokenJson::of)
                                        .toList())),
                        list.getControlVersion()));
    }

    private static CompletableFuture<Response> createToken(Request request, Field body, GridClient client) {
        return client.callAnyNode(ControlGrpc.getCreateTokenMethod(), TokenJson.readScope(body))
                .thenApply(token -> Response.json(Map.of("token", token.getSecret())));
    }

    private static CompletableFuture<Response> revokeToken(Request request, Field body, GridClient client) {
        body.asObject();
        RevokeTokenRequest revocation = RevokeTokenRequest.newBuilder()
                .setName(request.getPathId("name"))
                .build();
        return client.callAnyNode(ControlGrpc.getRevokeTokenMethod(), revocation)
                .thenApply(change ->
                        Response.json(Map.of("unconfirmedNodeIds", List.copyOf(change.getUnconfirmedNodeIdsList()))));
    }
}
