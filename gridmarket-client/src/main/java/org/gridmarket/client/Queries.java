package org.gridmarket.client;

import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Explanation;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.core.view.QueuedPower;
import org.gridmarket.core.view.Quote;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.DeviceViewCodec;
import org.gridmarket.protocol.MarketViewCodec;
import org.gridmarket.protocol.NetworkCodec;
import org.gridmarket.protocol.v1.DeviceStatement;
import org.gridmarket.protocol.v1.ExplainOrderRequest;
import org.gridmarket.protocol.v1.GetClockRequest;
import org.gridmarket.protocol.v1.GetClockResponse;
import org.gridmarket.protocol.v1.GetDeviceRequest;
import org.gridmarket.protocol.v1.GetDeviceStatementRequest;
import org.gridmarket.protocol.v1.ListDeviceEventsRequest;
import org.gridmarket.protocol.v1.ListDevicesRequest;
import org.gridmarket.protocol.v1.ListHomeDevicesRequest;
import org.gridmarket.protocol.v1.ListHomeDevicesResponse;
import org.gridmarket.protocol.v1.ListSettlementRequest;
import org.gridmarket.protocol.v1.MarketRequest;
import org.gridmarket.protocol.v1.QueryServiceGrpc;
import org.gridmarket.protocol.v1.RoutingServiceGrpc;
import org.gridmarket.protocol.v1.ShardRequest;
import org.gridmarket.protocol.v1.TradingServiceGrpc;

/**
 * Reads from the shards' leaders. A future fails with {@link ClientException}, whose kind is {@code NOT_FOUND} for an
 * unknown market, device or order, or with {@link InvalidInputException}.
 */
public final class Queries {
    private final Routing routing;
    private final DeviceLocator locator;
    private final String token;
    private final BooleanSupplier isAbandoned;

    Queries(Routing routing, DeviceLocator locator, String token, BooleanSupplier isAbandoned) {
        this.routing = routing;
        this.locator = locator;
        this.token = token;
        this.isAbandoned = isAbandoned;
    }

    /** Returns the routing table, after asking a node whether the cached one is current. */
    public CompletableFuture<RoutingTable> getRoutingTable() {
        return routing.refresh(token);
    }

    public CompletableFuture<MarketClock> getClock() {
        return readClock(GetClockResponse::getMarketMillis);
    }

    /** As {@link #getClock}, but a paused cluster's simulated clock reads the start of the pause, from which a restart resumes. */
    public CompletableFuture<MarketClock> getTradingClock() {
        return readClock(clock -> {
            if (clock.getPausedMillis() > 0) {
                // The other nodes may trade.
                routing.selectNextNode();
            }
            return clock.getMarketMillis() - clock.getPausedMillis();
        });
    }

    private CompletableFuture<MarketClock> readClock(ToLongFunction<GetClockResponse> toMarketMillis) {
        return routing.readFromAnyNode(new UnaryRequest<>(
                        token, RoutingServiceGrpc.getGetClockMethod(), GetClockRequest.getDefaultInstance()))
                .thenApply(clock ->
                        new MarketClock(toMarketMillis.applyAsLong(clock), clock.getSpeed(), System.nanoTime()));
    }

    public CompletableFuture<ShardState> getShard(int shardId) {
        return callShard(shardId, QueryServiceGrpc.getGetShardMethod(), Queries::createShardRequest)
                .thenApply(shard -> new ShardState(
                        shard.getMarketMillis(),
                        NetworkCodec.decode(shard.getParameters()),
                        List.copyOf(shard.getMarketIdsList()),
                        shard.getHistoryPosition()));
    }

    /** Returns the state of every shard, by shard id. */
    public CompletableFuture<Map<Integer, ShardState>> listShards() {
        return getRoutingTable()
                .thenCompose(table -> Futures.gather(table.shards().keySet(), this::getShard));
    }

    /** Returns the parameters of the first shard. All shards are configured alike. */
    public CompletableFuture<MarketParameters> getParameters() {
        return getRoutingTable()
                .thenCompose(
                        table -> getShard(table.shards().keySet().iterator().next()))
                .thenApply(ShardState::parameters);
    }

    /** Returns the slot length and the horizon, by parameter key. They are the only parameters that an aggregator may read. */
    public CompletableFuture<Map<String, Long>> getSlotParameters(int shardId) {
        return callShard(shardId, QueryServiceGrpc.getGetSlotParametersMethod(), Queries::createShardRequest)
                .thenApply(parameters -> parameters.getValuesMap());
    }

    /** Lists the markets of all shards. It fails if any shard has no leader. */
    public CompletableFuture<List<MarketOverview>> listMarkets() {
        return listFromAllShards(this::listMarkets, market -> market.node().id());
    }

    public CompletableFuture<List<MarketOverview>> listMarkets(int shardId) {
        return callShard(shardId, QueryServiceGrpc.getListMarketsMethod(), Queries::createShardRequest)
                .thenApply(response -> response.getMarketsList().stream()
                        .map(MarketViewCodec::decode)
                        .toList());
    }

    public CompletableFuture<Quote> getQuote(String marketId) {
        return callMarket(marketId, QueryServiceGrpc.getGetQuoteMethod()).thenApply(MarketViewCodec::decode);
    }

    public CompletableFuture<MarketDetail> getMarket(String marketId) {
        return callMarket(marketId, QueryServiceGrpc.getGetMarketMethod()).thenApply(MarketViewCodec::decode);
    }

    /** Returns the demand that waits in the subtree of {@code marketId}. The shards of its feeders scan their orders. */
    public CompletableFuture<QueuedPower> sumQueuedPower(String marketId) {
        MarketRequest request = MarketRequest.newBuilder().setMarketId(marketId).build();
        return getRoutingTable()
                .thenCompose(table -> Futures.gather(
                        listSubtreeShardIds(table, marketId),
                        shardId -> callShard(
                                        shardId,
                                        QueryServiceGrpc.getSumQueuedPowerMethod(),
                                        id -> request.toBuilder().setShardId(id).build())
                                .thenApply(power ->
                                        new QueuedPower(power.getImportWattsMap(), power.getExportWattsMap()))))
                .thenApply(powers -> QueuedPower.sum(powers.values()));
    }

    private static Set<Integer> listSubtreeShardIds(RoutingTable table, String subtreeId) {
        Set<Integer> shardIds = new HashSet<>(Set.of(table.getShardId(subtreeId)));
        for (RoutingTable.Market market : table.markets().values()) {
            if (!shardIds.contains(market.shardId())
                    && table.listPathIds(market.id()).contains(subtreeId)) {
                shardIds.add(market.shardId());
            }
        }
        return shardIds;
    }

    /** Lists a feeder's devices in order of enrolment, removed ones included. */
    public CompletableFuture<List<Device>> listDevices(String feederId) {
        return appendDevices(feederId, 0, new ArrayList<>());
    }

    private CompletableFuture<List<Device>> appendDevices(String feederId, int offset, List<Device> devices) {
        ListDevicesRequest request = ListDevicesRequest.newBuilder()
                .setMarketId(feederId)
                .setOffset(offset)
                .build();
        return callMarketShard(
                        feederId,
                        QueryServiceGrpc.getListDevicesMethod(),
                        shardId -> request.toBuilder().setShardId(shardId).build())
                .thenCompose(page -> {
                    page.getDevicesList().forEach(device -> devices.add(NetworkCodec.decode(device)));
                    return page.getNextOffset() == 0
                            ? CompletableFuture.completedFuture(List.copyOf(devices))
                            : appendDevices(feederId, page.getNextOffset(), devices);
                });
    }

    /** Returns the size of {@link #listDevices} for each feeder where it is not 0. Every shard scans its devices. */
    public CompletableFuture<SortedMap<String, Integer>> countDevices() {
        return listFromAllShards(
                        shardId -> callShard(
                                        shardId, QueryServiceGrpc.getCountDevicesMethod(), Queries::createShardRequest)
                                .thenApply(response -> List.copyOf(
                                        response.getDeviceCountsByFeederIdMap().entrySet())),
                        Map.Entry::getKey)
                .thenApply(entries -> {
                    SortedMap<String, Integer> deviceCounts = new TreeMap<>();
                    entries.forEach(entry -> deviceCounts.put(entry.getKey(), entry.getValue()));
                    return deviceCounts;
                });
    }

    /** Returns a device's feeder. The answer may come from the cache, and so does not prove that the token is valid. */
    public CompletableFuture<String> getFeederId(String deviceId) {
        return callWithFeederId(deviceId, CompletableFuture::completedFuture);
    }

    /** Runs {@code call} with a device's feeder, and again if it is refused as unknown or invalid and a recovery has outdated the cache. */
    public <T> CompletableFuture<T> callWithFeederId(String deviceId, Function<String, CompletableFuture<T>> call) {
        try {
            // Lookups travel in shared batches, which one bad id must not fail.
            InputBounds.checkId("device id", deviceId);
        } catch (InvalidInputException exception) {
            return CompletableFuture.failedFuture(exception);
        }
        return locator.callWithFeederId(token, deviceId, call);
    }

    public CompletableFuture<DeviceDetail> getDevice(String deviceId) {
        GetDeviceRequest.Builder request = GetDeviceRequest.newBuilder().setDeviceId(deviceId);
        return callDevice(
                        deviceId,
                        QueryServiceGrpc.getGetDeviceMethod(),
                        shardId -> request.setShardId(shardId).build())
                .thenApply(DeviceViewCodec::decode);
    }

    /** Returns all of the token's devices with their live orders, and the cursor of the later events. It needs every shard's leader. */
    public CompletableFuture<OrderSnapshot> listOrders() {
        return listOrders(OrderSnapshot.PageStore.IN_MEMORY);
    }

    /** As {@link #listOrders()}, with the devices in {@code store}. */
    public CompletableFuture<OrderSnapshot> listOrders(OrderSnapshot.PageStore store) {
        return new OrderSnapshotReader(this, routing, store).readSnapshot();
    }

    /** Sums, by order, a device's schedule changes that start in {@code [fromMillis, toMillis)}. */
    public CompletableFuture<DeviceStatement> getStatement(String deviceId, long fromMillis, long toMillis) {
        return callWithFeederId(deviceId, feederId -> readStatement(deviceId, feederId, fromMillis, toMillis));
    }

    /** Returns the statements of a home's devices by id, with those that the token owned before a transfer, or none if the home is unknown. */
    public CompletableFuture<Map<String, DeviceStatement>> getHomeStatements(
            String homeId, long fromMillis, long toMillis) {
        return listFromAllShards(
                        shardId -> readHome(shardId, homeId).thenApply(Queries::listFeederIdsByDeviceId),
                        Map.Entry::getKey)
                .thenCompose(devices -> {
                    Map<String, DeviceStatement> statements = new LinkedHashMap<>();
                    CompletableFuture<Void> added = CompletableFuture.allOf();
                    // One at a time, because a depot may have more devices than a token may have queries in progress.
                    for (Map.Entry<String, String> device : devices) {
                        added = added.thenCompose(previous ->
                                        readStatement(device.getKey(), device.getValue(), fromMillis, toMillis))
                                .thenAccept(statement -> statements.put(device.getKey(), statement));
                    }
                    return added.thenApply(last -> statements);
                });
    }

    private static List<Map.Entry<String, String>> listFeederIdsByDeviceId(ListHomeDevicesResponse home) {
        Map<String, String> feederIdsByDeviceId = new LinkedHashMap<>();
        home.getDevicesList()
                .forEach(detail -> feederIdsByDeviceId.put(
                        detail.getDevice().getId(),
                        DeviceViewCodec.decode(detail).device().feederId()));
        feederIdsByDeviceId.putAll(home.getFormerFeederIdsByDeviceIdMap());
        return List.copyOf(feederIdsByDeviceId.entrySet());
    }

    private CompletableFuture<DeviceStatement> readStatement(
            String deviceId, String feederId, long fromMillis, long toMillis) {
        GetDeviceStatementRequest.Builder request = GetDeviceStatementRequest.newBuilder()
                .setDeviceId(deviceId)
                .setFromMillis(fromMillis)
                .setToMillis(toMillis);
        return callMarketShard(
                feederId,
                QueryServiceGrpc.getGetDeviceStatementMethod(),
                shardId -> request.setShardId(shardId).build());
    }

    public CompletableFuture<Explanation> explainOrder(String deviceId, String orderId) {
        ExplainOrderRequest.Builder request =
                ExplainOrderRequest.newBuilder().setDeviceId(deviceId).setOrderId(orderId);
        return callDevice(
                        deviceId,
                        QueryServiceGrpc.getExplainOrderMethod(),
                        shardId -> request.setShardId(shardId).build())
                .thenApply(DeviceViewCodec::decode);
    }

    /**
     * Returns up to {@code limit} (at most 1,000) of a device's events, from sequence {@code afterSequence + 1}. A positive {@code afterSequence}
     * fails as {@code EXPIRED} after a restore or a forced recovery.
     */
    public CompletableFuture<EventPage> listDeviceEvents(String deviceId, long afterSequence, int limit) {
        return listDeviceEvents(deviceId, afterSequence, 0, limit);
    }

    /**
     * Continues from a page with {@code epochId}. Once a restore or a forced recovery has affected the device, a positive {@code afterSequence}
     * without that recovery's id fails as {@code EXPIRED}.
     */
    public CompletableFuture<EventPage> listDeviceEvents(String deviceId, long afterSequence, long epochId, int limit) {
        ListDeviceEventsRequest.Builder request = ListDeviceEventsRequest.newBuilder()
                .setDeviceId(deviceId)
                .setAfterSequence(afterSequence)
                .setEpochId(epochId)
                .setLimit(limit);
        return callDevice(
                        deviceId,
                        TradingServiceGrpc.getListDeviceEventsMethod(),
                        shardId -> request.setShardId(shardId).build())
                .thenApply(page -> new EventPage(
                        DecodedEvent.decodeBatch(page.getEvents()),
                        page.getLastSequence(),
                        page.getExpiredBeforeMillis(),
                        page.getEpochId()));
    }

    /** Lists the devices of a home, or none if the home is unknown. It asks every shard. */
    public CompletableFuture<List<DeviceDetail>> listHomeDevices(String homeId) {
        return listFromAllShards(
                shardId -> readHome(shardId, homeId)
                        .thenApply(response -> response.getDevicesList().stream()
                                .map(DeviceViewCodec::decode)
                                .toList()),
                detail -> detail.device().id());
    }

    private CompletableFuture<ListHomeDevicesResponse> readHome(int shardId, String homeId) {
        return callShard(
                shardId,
                QueryServiceGrpc.getListHomeDevicesMethod(),
                id -> ListHomeDevicesRequest.newBuilder()
                        .setShardId(id)
                        .setHomeId(homeId)
                        .build());
    }

    /** Returns the settlement of the slots, closed or open, that start in {@code [fromMillis, toMillis)}. */
    public CompletableFuture<Settlement> getSettlement(long fromMillis, long toMillis) {
        return getRoutingTable()
                .thenCompose(table -> getSettlement(table.shards().keySet(), fromMillis, toMillis));
    }

    /** As {@link #getSettlement(long, long)}, for the postings made on {@code shardIds} only. */
    public CompletableFuture<Settlement> getSettlement(Set<Integer> shardIds, long fromMillis, long toMillis) {
        return requestSettlement(
                shardIds,
                ListSettlementRequest.newBuilder().setFromMillis(fromMillis).setToMillis(toMillis));
    }

    /** Reads no rows, but fails as {@link #getSettlement(long, long)} does if a shard cannot give the period's settlement. */
    public CompletableFuture<?> checkSettlement(long fromMillis, long toMillis) {
        ListSettlementRequest.Builder request = ListSettlementRequest.newBuilder()
                .setFromMillis(fromMillis)
                .setToMillis(fromMillis)
                .setPeriodToMillis(toMillis);
        return getRoutingTable()
                .thenCompose(table -> requestSettlement(table.shards().keySet(), request));
    }

    private CompletableFuture<Settlement> requestSettlement(
            Set<Integer> shardIds, ListSettlementRequest.Builder request) {
        return Futures.gather(
                        shardIds,
                        shardId -> callShard(
                                shardId,
                                QueryServiceGrpc.getListSettlementMethod(),
                                id -> request.setShardId(id)
                                        .setMaxResponseBytes(Connections.MAX_RESPONSE_BYTES)
                                        .build()))
                .thenApply(Settlement::merge);
    }

    private <R> CompletableFuture<R> callMarket(String marketId, MethodDescriptor<MarketRequest, R> method) {
        return callMarketShard(
                marketId,
                method,
                shardId -> MarketRequest.newBuilder()
                        .setShardId(shardId)
                        .setMarketId(marketId)
                        .build());
    }

    private <Q, R> CompletableFuture<R> callDevice(
            String deviceId, MethodDescriptor<Q, R> method, IntFunction<Q> requestFactory) {
        return callWithFeederId(deviceId, feederId -> callMarketShard(feederId, method, requestFactory));
    }

    <Q, R> CompletableFuture<R> callMarketShard(
            String marketId, MethodDescriptor<Q, R> method, IntFunction<Q> requestFactory) {
        return routing.callMarketShard(token, marketId, shardId -> callShard(shardId, method, requestFactory));
    }

    /** Concatenates the shards' lists. A market that moves meanwhile is neither left out nor listed twice. */
    <T> CompletableFuture<List<T>> listFromAllShards(
            Function<Integer, CompletableFuture<List<T>>> call, Function<T, String> idFunction) {
        Function<RoutingTable, CompletableFuture<List<T>>> attempt =
                table -> Futures.gather(table.shards().keySet(), call).thenApply(lists -> {
                    if (table.version() < routing.getConnections().getMinRoutingVersion()) {
                        throw new MarketMovedException("a market moved during the call");
                    }
                    Set<String> ids = new HashSet<>();
                    return lists.values().stream()
                            .flatMap(List::stream)
                            .filter(element -> ids.add(idFunction.apply(element)))
                            .toList();
                });
        return getRoutingTable().thenCompose(table -> routing.callWithTable(token, attempt));
    }

    <Q, R> CompletableFuture<R> callShard(int shardId, MethodDescriptor<Q, R> method, IntFunction<Q> requestFactory) {
        if (isAbandoned.getAsBoolean()) {
            return CompletableFuture.failedFuture(
                    new ClientException(ClientException.Kind.UNAVAILABLE, "the caller abandoned the query"));
        }
        UnaryRequest<Q, R> request = new UnaryRequest<>(token, method, requestFactory.apply(shardId));
        return routing.resolve(token, List.of()).thenCompose(table -> routing.callLeader(shardId, request));
    }

    private static ShardRequest createShardRequest(int shardId) {
        return ShardRequest.newBuilder().setShardId(shardId).build();
    }
}
