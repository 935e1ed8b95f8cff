package org.gridmarket.gateway.api;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.gateway.http.ChangeConditions;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.jspecify.annotations.Nullable;

/** Switches a feeder to another parent. Each step first moves the markets that it involves to one shard. */
final class SwitchRoutes {
    private static final String PATH = "/v1/markets/{marketId}/switch";
    private static final Executor POLL_EXECUTOR = CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS);

    /** How often an abandonment reads the feeder before it responds with {@code returning}. */
    private static final int MAX_RETURN_POLL_COUNT = 100;

    private SwitchRoutes() {}

    private enum Status {
        NONE,
        PENDING,
        RESERVED,
        RETURNING
    }

    /**
     * @param parentId the last confirmed parent
     * @param ancestors the markets on one path only, once the feeder is transferred
     */
    private record SwitchJson(
            Status status,
            @Nullable String parentId,
            @Nullable String newParentId,
            List<AncestorJson> ancestors) {}

    private record AncestorJson(String marketId, boolean reserved, ChangeStatusJson change) {}

    static void addTo(Gateway gateway) {
        gateway.add(HttpMethod.GET, PATH, SwitchRoutes::describeSwitch);
        gateway.addChange(HttpMethod.POST, PATH, SwitchRoutes::beginSwitch);
        gateway.addChange(HttpMethod.POST, PATH + "/confirm", SwitchRoutes::confirmSwitch);
        gateway.addChange(HttpMethod.DELETE, PATH, SwitchRoutes::abandonSwitch);
    }

    private static CompletableFuture<Response> beginSwitch(Request request, Field body, GridClient client) {
        String feederId = request.getPathId("marketId");
        String parentId = body.asObject("parentId").get("parentId").asId();
        return readMarket(client, feederId)
                .thenCompose(feeder -> readMarket(client, parentId)
                        .thenCompose(parent -> client.getQueries()
                                .getRoutingTable()
                                .thenCompose(table -> applyBegin(client, feeder, parent, table))))
                .thenCompose(applied -> describeSwitch(request, client));
    }

    /** Refuses bad input before any market moves. For the present parent, the shard decides whether the call is a repeat or an error. */
    private static CompletableFuture<Void> applyBegin(
            GridClient client, MarketOverview feeder, MarketOverview parent, RoutingTable table) {
        String feederId = feeder.node().id();
        if (feeder.node().kind() != NodeKind.FEEDER || feeder.retired()) {
            throw new InvalidInputException("market '" + feederId + "' is retired or is not a feeder");
        }
        if (parent.node().kind() == NodeKind.FEEDER || parent.retired()) {
            throw new InvalidInputException("parentId '" + parent.node().id() + "' is retired or is a feeder");
        }
        String oldParentId = feeder.node().parentId();
        List<String> oldAncestorIds = oldParentId == null ? List.of() : Lists.reverse(table.listPathIds(oldParentId));
        List<String> newAncestorIds =
                Lists.reverse(table.listPathIds(parent.node().id()));
        FeederSwitch plan = newAncestorIds.equals(oldAncestorIds)
                ? null
                : FeederSwitch.create(feederId, oldAncestorIds, newAncestorIds);
        return applyStep(client, plan, new Operation.BeginSwitch(feederId, newAncestorIds));
    }

    private static CompletableFuture<Response> confirmSwitch(Request request, Field body, GridClient client) {
        return endSwitch(applyStartVersion(client, body), new Operation.ConfirmSwitch(request.getPathId("marketId"), 0))
                .thenCompose(applied -> describeSwitch(request, client));
    }

    private static CompletableFuture<Response> abandonSwitch(Request request, Field body, GridClient client) {
        String feederId = request.getPathId("marketId");
        return endSwitch(applyStartVersion(client, body), new Operation.AbandonSwitch(feederId))
                .thenCompose(applied -> awaitReturn(client, feederId, MAX_RETURN_POLL_COUNT))
                .thenCompose(returned -> describeSwitch(request, client));
    }

    /** Like If-Match, which takes precedence, {@code startVersion} protects a later switch. It does not permit ending another token's. */
    private static GridClient applyStartVersion(GridClient client, Field body) {
        long startVersion = body.asObject("startVersion").get("startVersion").asLongOrElse(0, Long.MAX_VALUE, -1);
        ChangeOptions options = client.getChangeOptions();
        return startVersion < 0 || options.seenVersion() != null
                ? client
                : client.withChangeOptions(options.withImplicitVersion(startVersion));
    }

    /** Without an open switch, the shard decides whether the call is a repeat or an error. */
    private static CompletableFuture<Void> endSwitch(GridClient client, Operation.SwitchStep step) {
        return readMarket(client, step.marketId()).thenCompose(feeder -> applyStep(client, feeder.openSwitch(), step));
    }

    private static CompletableFuture<Void> awaitReturn(GridClient client, String feederId, int maxPollCount) {
        return readMarket(client, feederId)
                .thenComposeAsync(
                        feeder -> feeder.openSwitch() == null || maxPollCount == 0
                                ? CompletableFuture.allOf()
                                : awaitReturn(client, feederId, maxPollCount - 1),
                        POLL_EXECUTOR);
    }

    private static CompletableFuture<Void> applyStep(
            GridClient client, @Nullable FeederSwitch open, Operation.SwitchStep step) {
        return open == null
                ? client.getOperations().apply(step)
                : new SwitchMover(client, step, open.listInvolvedIds()).applyStep();
    }

    private static CompletableFuture<Response> describeSwitch(Request request, GridClient client) {
        return readMarket(client, request.getPathId("marketId")).thenCompose(feeder -> {
            FeederSwitch open = feeder.openSwitch();
            Map<String, Long> versionsByMarketId = open == null ? Map.of() : open.versionsByMarketId();
            List<CompletableFuture<AncestorJson>> ancestors = new ArrayList<>();
            versionsByMarketId.forEach((marketId, version) -> ancestors.add(readMarket(client, marketId)
                    .thenApply(MarketOverview::changeStatus)
                    .thenApply(change -> new AncestorJson(
                            marketId, change.effectiveVersion() >= version, ChangeStatusJson.of(change)))));
            return CompletableFuture.allOf(ancestors.toArray(CompletableFuture[]::new))
                    .thenApply(read -> createResponse(
                            feeder,
                            ancestors.stream().map(CompletableFuture::join).toList()));
        });
    }

    private static Response createResponse(MarketOverview feeder, List<AncestorJson> ancestors) {
        FeederSwitch open = feeder.openSwitch();
        Status status = open == null
                ? Status.NONE
                : switch (open.phase()) {
                    case PREPARING -> Status.PENDING;
                    case TRANSFERRED ->
                        ancestors.stream().allMatch(AncestorJson::reserved) ? Status.RESERVED : Status.PENDING;
                    case RETURNING -> Status.RETURNING;
                };
        SwitchJson json = new SwitchJson(
                status, feeder.node().parentId(), open == null ? null : open.getNewParentId(), ancestors);
        return ChangeConditions.addVersion(
                Response.json(json), feeder.changeStatus().requestedVersion());
    }

    private static CompletableFuture<MarketOverview> readMarket(GridClient client, String marketId) {
        return client.getQueries().getMarket(marketId).thenApply(MarketDetail::overview);
    }
}
