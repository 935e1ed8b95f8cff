package org.gridmarket.client;

import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.protocol.LimitViewCodec;
import org.gridmarket.protocol.control.ChangeResponse;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.GetVersionRequest;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ChangeServiceGrpc;
import org.gridmarket.protocol.v1.GetVersionsRequest;
import org.gridmarket.protocol.v1.GetVersionsResponse;
import org.gridmarket.protocol.v1.ListChangesRequest;
import org.gridmarket.protocol.v1.ListChangesResponse;
import org.gridmarket.protocol.v1.ListLimitsRequest;
import org.gridmarket.protocol.v1.ListLimitsResponse;
import org.gridmarket.protocol.v1.MarketLimits;

/** Reads the recorded operator changes, and the limits of the whole network. Failures are as for {@link Queries}. */
public final class ChangeQueries {
    private final Queries queries;
    private final Routing routing;
    private final String token;

    ChangeQueries(Queries queries, Routing routing, String token) {
        this.queries = queries;
        this.routing = routing;
        this.token = token;
    }

    /** Returns the changes that {@code request} selects on the shards and in the control state, the oldest first. */
    public CompletableFuture<List<ChangeRecord>> listChanges(ListChangesRequest request) {
        IntFunction<ListChangesRequest> requestFactory =
                shardId -> request.toBuilder().setShardId(shardId).build();
        CompletableFuture<List<ChangeRecord>> marketChanges = request.hasMarketId()
                ? queries.callMarketShard(
                                request.getMarketId(), ChangeServiceGrpc.getListChangesMethod(), requestFactory)
                        .thenApply(ListChangesResponse::getChangesList)
                : queries.listFromAllShards(
                        shardId -> queries.callShard(shardId, ChangeServiceGrpc.getListChangesMethod(), requestFactory)
                                .thenApply(ListChangesResponse::getChangesList),
                        change -> change.getVersion() + " " + change.getMarketId());
        return routing.readFromAnyNode(new UnaryRequest<>(token, ControlGrpc.getListChangesMethod(), request))
                .thenCombine(marketChanges, (control, markets) -> {
                    List<ChangeRecord> changes = Stream.concat(control.getChangesList().stream(), markets.stream())
                            .sorted(Comparator.comparingLong(ChangeRecord::getTimeMillis))
                            .toList();
                    return changes.subList(Math.max(0, changes.size() - request.getMaxCount()), changes.size());
                });
    }

    /** Returns the version that the parameters and the tokens had at the start of {@code origin}. */
    public CompletableFuture<Long> readControlVersion(ChangeOrigin origin) {
        return origin.readVersion(
                        ageMillis -> routing.callAnyNode(new UnaryRequest<>(
                                token,
                                ControlGrpc.getGetVersionMethod(),
                                GetVersionRequest.newBuilder()
                                        .setAgeMillis(ageMillis)
                                        .build())),
                        ChangeResponse::getHandlingMillis)
                .thenApply(ChangeResponse::getControlVersion);
    }

    /** Returns the version that {@code marketId} had at the start of {@code origin}. */
    public CompletableFuture<Long> readMarketVersion(String marketId, ChangeOrigin origin) {
        ChangeOrigin started = origin.startCall();
        GetVersionsRequest request =
                GetVersionsRequest.newBuilder().addMarketIds(marketId).build();
        return routing.callMarketShard(
                token,
                marketId,
                shardId -> started.readVersion(
                                ageMillis -> queries.callShard(
                                        shardId,
                                        ChangeServiceGrpc.getGetVersionsMethod(),
                                        id -> request.toBuilder()
                                                .setShardId(id)
                                                .setAgeMillis(ageMillis)
                                                .build()),
                                GetVersionsResponse::getHandlingMillis)
                        .thenApply(response -> {
                            if (response.getMarketMoved()) {
                                throw new MarketMovedException("market '" + marketId + "' is moving to another shard");
                            }
                            return response.getVersionsByMarketIdOrDefault(marketId, 0);
                        }));
    }

    /** Returns the limits whose id starts with {@code limitIdPrefix}, by market id. */
    public CompletableFuture<SortedMap<String, List<ScheduledLimit>>> listLimits(String limitIdPrefix) {
        ListLimitsRequest request =
                ListLimitsRequest.newBuilder().setLimitIdPrefix(limitIdPrefix).build();
        return queries.listFromAllShards(
                        shardId -> queries.callShard(
                                        shardId,
                                        ChangeServiceGrpc.getListLimitsMethod(),
                                        id -> request.toBuilder().setShardId(id).build())
                                .thenApply(ListLimitsResponse::getMarketsList),
                        MarketLimits::getMarketId)
                .thenApply(markets -> {
                    SortedMap<String, List<ScheduledLimit>> limitsByMarketId = new TreeMap<>();
                    markets.forEach(market -> limitsByMarketId.put(
                            market.getMarketId(),
                            market.getLimitsList().stream()
                                    .map(LimitViewCodec::decode)
                                    .toList()));
                    return limitsByMarketId;
                });
    }
}
