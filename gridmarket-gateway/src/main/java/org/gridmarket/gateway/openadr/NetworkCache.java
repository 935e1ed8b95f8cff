package org.gridmarket.gateway.openadr;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.gridmarket.client.Queries;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.gateway.http.CachedQuery;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.DeviceScope;
import org.jspecify.annotations.Nullable;

/** What a node derives from the whole network once, and not for each request. */
final class NetworkCache {
    private static final Duration DEVICE_COUNT_MAX_AGE = Duration.ofSeconds(30);
    private static final int MAX_CACHED_SCOPES = 64;

    private final Map<DeviceScope, CachedQuery<SortedMap<String, Integer>>> deviceCountsByScope =
            CacheBuilder.newBuilder()
                    .maximumSize(MAX_CACHED_SCOPES)
                    .<DeviceScope, CachedQuery<SortedMap<String, Integer>>>build()
                    .asMap();
    private volatile @Nullable MarketParameters slotParameters;
    private long indexedTableVersion = -1;
    private Map<String, String> feederIdsByTarget = Map.of();

    /** Returns how many devices {@code caller} has on each feeder. Shards scan all their devices to count them, so the map is shared,
     * and a caller that has read a feeder corrects its count. */
    CompletableFuture<SortedMap<String, Integer>> countDevices(Caller caller, Queries queries) {
        return deviceCountsByScope
                .computeIfAbsent(caller.getScope(), scope -> new CachedQuery<>(DEVICE_COUNT_MAX_AGE))
                .getOrRun(() -> queries.countDevices().thenApply(ConcurrentSkipListMap::new));
    }

    /** Returns parameters from which to read the slot length and the horizon, which never change. */
    CompletableFuture<MarketParameters> getSlotParameters(Queries queries, String feederId) {
        MarketParameters cached = slotParameters;
        if (cached != null) {
            return CompletableFuture.completedFuture(cached);
        }
        return queries.getRoutingTable()
                .thenCompose(table -> queries.getSlotParameters(table.getShardId(feederId)))
                .thenApply(MarketParameters::fromStoredValues)
                .thenApply(parameters -> {
                    slotParameters = parameters;
                    return parameters;
                });
    }

    synchronized @Nullable String findFeederId(RoutingTable table, String feederTarget) {
        if (table.version() > indexedTableVersion) {
            indexedTableVersion = table.version();
            feederIdsByTarget = table.markets().values().stream()
                    .filter(market -> market.kind() == NodeKind.FEEDER)
                    .map(RoutingTable.Market::id)
                    .collect(Collectors.toMap(ObjectIds::formatFeederTarget, feederId -> feederId));
        }
        return feederIdsByTarget.get(feederTarget);
    }
}
