package org.gridmarket.gateway.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.gateway.http.ChangeConditions;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;

/** Changes a market's limits, margin, base load and supply. */
final class OperatorRoutes {
    private static final int LIMIT_ID_LENGTH = 12;

    private OperatorRoutes() {}

    /** @param outdatedStarts the periods that keep the value of a later issue */
    private record PublicationJson(@JsonUnwrapped ChangeStatusJson change, List<Instant> outdatedStarts) {}

    static void addTo(Gateway gateway) {
        EnrolmentRoutes.addTo(gateway);
        gateway.addChange(HttpMethod.POST, "/v1/markets/{marketId}/limits", OperatorRoutes::addLimit);
        gateway.addChange(HttpMethod.DELETE, "/v1/markets/{marketId}/limits/{limitId}", OperatorRoutes::removeLimit);
        gateway.add(
                HttpMethod.GET,
                "/v1/markets/{marketId}/limits",
                (request, client) -> describeMarket(request, client, market -> LimitsJson.of(null, market)));
        gateway.addChange(HttpMethod.DELETE, "/v1/markets/{marketId}/measurement", OperatorRoutes::endMetering);
        gateway.addChange(HttpMethod.POST, "/v1/markets/{marketId}/margin", OperatorRoutes::setMargin);
        gateway.addChange(
                HttpMethod.POST, "/v1/markets/{marketId}/base-load", createPublisher(RequestBodies::readBaseLoad));
        gateway.add(
                HttpMethod.GET,
                "/v1/markets/{marketId}/change",
                (request, client) -> describeMarket(request, client, OperatorRoutes::describeChange));
        gateway.addChange(HttpMethod.POST, "/v1/markets/{marketId}/supply", createPublisher(RequestBodies::readSupply));
    }

    private static CompletableFuture<Response> addLimit(Request request, Field body, GridClient client) {
        // The id follows from the key, so that a repeat has the same request and the same response.
        String call = request.requireCaller().name() + "\n"
                + client.getChangeOptions().idempotencyKey();
        String limitId = Hashing.sha256()
                .hashString(call, StandardCharsets.UTF_8)
                .toString()
                .substring(0, LIMIT_ID_LENGTH);
        return client.getOperations()
                .apply(RequestBodies.readLimit(request.getPathId("marketId"), limitId, body))
                .thenCompose(applied -> describeMarket(request, client, market -> LimitsJson.of(limitId, market)));
    }

    private static CompletableFuture<Response> removeLimit(Request request, Field body, GridClient client) {
        body.asObject();
        return client.getOperations()
                .apply(new Operation.RemoveLimit(request.getPathId("marketId"), request.getPathId("limitId")))
                .thenCompose(applied -> describeMarket(request, client, market -> LimitsJson.of(null, market)));
    }

    private static CompletableFuture<Response> endMetering(Request request, Field body, GridClient client) {
        body.asObject();
        return client.getOperations()
                .apply(new Operation.EndMetering(request.getPathId("marketId")))
                .thenCompose(applied -> describeMarket(request, client, OperatorRoutes::describeChange));
    }

    private static CompletableFuture<Response> setMargin(Request request, Field body, GridClient client) {
        return client.getOperations()
                .apply(RequestBodies.readMargin(request.getPathId("marketId"), body))
                .thenCompose(applied -> describeMarket(request, client, OperatorRoutes::describeChange));
    }

    private static Gateway.ChangeHandler createPublisher(BiFunction<String, Field, Operation.Publication> bodyReader) {
        return (request, body, client) -> {
            Operation.Publication publication = bodyReader.apply(request.getPathId("marketId"), body);
            return checkIssueTime(publication, client)
                    .thenCompose(valid -> client.getOperations().publish(List.of(publication)))
                    .thenApply(outdated -> listOutdatedStarts(publication, outdated))
                    .thenCompose(starts -> describeMarket(
                            request, client, market -> new PublicationJson(describeChange(market), starts)));
        };
    }

    private static CompletableFuture<Void> checkIssueTime(Operation.Publication publication, GridClient client) {
        return publication.issuedMillis() == Operation.Publication.UPLOAD_TIME
                ? CompletableFuture.allOf()
                : client.getQueries()
                        .getClock()
                        .thenAccept(clock -> Operation.Publication.checkNotFuture(
                                "issuedAt", publication.issuedMillis(), clock.readingMillis()));
    }

    /** Throws an exception with status 409 if the whole publication is outdated. */
    private static List<Instant> listOutdatedStarts(
            Operation.Publication publication, List<Operation.Publication> outdated) {
        if (outdated.contains(publication)) {
            throw new HttpException(
                    HttpStatus.CONFLICT_409,
                    "superseded",
                    "the change did not execute, because market '" + publication.marketId()
                            + "' has values with a later issue time for all its periods, is retired or has an open switch");
        }
        return outdated.stream()
                .flatMap(part -> part.listStartsMillis().stream())
                .map(Instant::ofEpochMilli)
                .toList();
    }

    private static ChangeStatusJson describeChange(MarketDetail market) {
        return ChangeStatusJson.of(market.overview().changeStatus());
    }

    static CompletableFuture<Response> describeMarket(
            Request request, GridClient client, Function<MarketDetail, Object> describer) {
        return client.getQueries()
                .getMarket(request.getPathId("marketId"))
                .thenApply(market -> ChangeConditions.addVersion(
                        Response.json(describer.apply(market)),
                        market.overview().changeStatus().requestedVersion()));
    }
}
