package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Stopwatch;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.ChangeOrigin;
import org.gridmarket.client.ChangeQueries;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.network.LimitSource;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.protocol.change.ChangeRecords;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ListChangesRequest;

/** Lists the recorded operator changes, and the limits of the whole network. */
final class ChangeRoutes {
    private static final int DEFAULT_CHANGE_COUNT = 100;
    private static final long MAX_AGE_MILLIS = TimeUnit.DAYS.toMillis(1);

    private ChangeRoutes() {}

    private record MarketLimitJson(
            String marketId, @JsonUnwrapped LimitsJson.Limit limit) {}

    private record VersionJson(long version, long handlingMillis) {}

    static void addTo(Gateway gateway) {
        gateway.addClusterWideQuery("/v1/changes{?marketId,action,before,limit}", ChangeRoutes::listChanges);
        gateway.addClusterWideQuery("/v1/limits{?source}", ChangeRoutes::listLimits);
        gateway.add(HttpMethod.GET, "/v1/changes/version{?marketId,ageMillis}", ChangeRoutes::getVersion);
    }

    private static CompletableFuture<Response> getVersion(Request request, GridClient client) {
        Stopwatch handling = Stopwatch.createStarted();
        ChangeOrigin origin =
                ChangeOrigin.ofAge(request.getQueryParameter("ageMillis").asLongOrElse(0, MAX_AGE_MILLIS, 0));
        Field marketId = request.getQueryParameter("marketId");
        ChangeQueries queries = client.getChangeQueries();
        return (marketId.isPresent()
                        ? queries.readMarketVersion(marketId.asId(), origin)
                        : queries.readControlVersion(origin))
                .thenApply(version -> Response.json(
                        new VersionJson(version, handling.elapsed().toMillis())));
    }

    private static CompletableFuture<Response> listChanges(Request request, GridClient client) {
        ListChangesRequest.Builder selection = ListChangesRequest.newBuilder()
                .setMaxCount((int) request.getQueryParameter("limit")
                        .asLongOrElse(1, ChangeRecords.MAX_LISTED_COUNT, DEFAULT_CHANGE_COUNT));
        request.getQueryParameter("marketId").asOptional().map(Field::asId).ifPresent(selection::setMarketId);
        request.getQueryParameter("before")
                .asOptional()
                .map(Field::asTimeMillis)
                .ifPresent(selection::setBeforeMillis);
        request.getQueryParameter("action")
                .asOptional()
                .map(ChangeRoutes::readAction)
                .ifPresent(selection::setAction);
        return client.getChangeQueries()
                .listChanges(selection.build())
                .thenApply(changes -> Response.deferredJson(() ->
                        Map.of("changes", changes.stream().map(ChangeJson::of).toList())));
    }

    private static ChangeRecord.Action readAction(Field field) {
        Set<ChangeRecord.Action> actions = EnumSet.complementOf(
                EnumSet.of(ChangeRecord.Action.ACTION_UNSPECIFIED, ChangeRecord.Action.UNRECOGNIZED));
        return actions.stream()
                .filter(action -> field.hasText(action.name()))
                .findAny()
                .orElseThrow(() ->
                        field.reject("expected one of " + actions.toString().toLowerCase(Locale.ROOT)));
    }

    private static CompletableFuture<Response> listLimits(Request request, GridClient client) {
        Optional<LimitSource> source =
                request.getQueryParameter("source").asOptional().map(field -> field.asEnum(LimitSource.class));
        return client.getChangeQueries()
                .listLimits(source.map(LimitSource::getIdPrefix).orElse(""))
                .thenApply(limitsByMarketId -> Response.deferredJson(() -> Map.of(
                        "limits",
                        limitsByMarketId.entrySet().stream()
                                .flatMap(market -> market.getValue().stream()
                                        .filter(limit -> source.isEmpty() || limit.getSource() == source.get())
                                        .map(limit -> new MarketLimitJson(market.getKey(), LimitsJson.Limit.of(limit))))
                                .toList())));
    }
}
