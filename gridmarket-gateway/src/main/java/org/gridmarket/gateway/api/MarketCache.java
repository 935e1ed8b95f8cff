package org.gridmarket.gateway.api;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.gridmarket.client.Futures;
import org.gridmarket.client.Queries;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.gateway.http.CachedQuery;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The markets of all shards. A listing costs a shard CPU time, so a node requests at most one a second from each shard,
 * however many dashboards it serves.
 */
final class MarketCache {
    static final Duration MAX_AGE = Duration.ofSeconds(1);

    private static final Logger LOGGER = LoggerFactory.getLogger(MarketCache.class);
    private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RETRY_TIMEOUT = Duration.ofMillis(100);

    private final CachedQuery<RoutingTable> routingTable = new CachedQuery<>(MAX_AGE);
    private final Map<Integer, ShardEntry> entriesByShardId = new ConcurrentHashMap<>();

    /** {@code marketsByShardId} omits the shards that did not answer. */
    record Listing(RoutingTable table, Map<Integer, List<MarketOverview>> marketsByShardId) {
        /** Returns the markets that no list has: their shard did not answer, or they moved or were added meanwhile. */
        List<RoutingTable.Market> listUnavailableMarkets() {
            Set<String> listedIds = marketsByShardId.values().stream()
                    .flatMap(List::stream)
                    .map(market -> market.node().id())
                    .collect(Collectors.toSet());
            return table.markets().values().stream()
                    .filter(market -> !listedIds.contains(market.id()))
                    .toList();
        }

        /** Returns the shards whose list is missing or incomplete, in ascending order. */
        List<Integer> listUnavailableShardIds() {
            Set<Integer> shardIds = new TreeSet<>(table.shards().keySet());
            shardIds.removeAll(marketsByShardId.keySet());
            listUnavailableMarkets().forEach(market -> shardIds.add(market.shardId()));
            return List.copyOf(shardIds);
        }
    }

    /** The caller must already be authorized to read all markets. */
    CompletableFuture<Listing> getListing(Queries queries) {
        return routingTable
                .getOrRun(queries::getRoutingTable)
                .thenCompose(table -> Futures.gather(
                                table.shards().keySet(),
                                shardId -> entriesByShardId
                                        .computeIfAbsent(shardId, ShardEntry::new)
                                        .listMarkets(queries))
                        .thenApply(answers -> {
                            Map<Integer, List<MarketOverview>> marketsByShardId = new HashMap<>();
                            answers.forEach((shardId, answer) ->
                                    answer.ifPresent(markets -> marketsByShardId.put(shardId, markets)));
                            return new Listing(table, marketsByShardId);
                        }));
    }

    private static final class ShardEntry {
        private final int shardId;
        private final CachedQuery<Optional<List<MarketOverview>>> markets = new CachedQuery<>(MAX_AGE);
        private volatile boolean unavailable;

        ShardEntry(int shardId) {
            this.shardId = shardId;
        }

        /** After a failure, requests wait only {@code RETRY_TIMEOUT}, and the retry continues in the background. */
        CompletableFuture<Optional<List<MarketOverview>>> listMarkets(Queries queries) {
            CompletableFuture<Optional<List<MarketOverview>>> answer = markets.getOrRun(() -> queryShard(queries));
            return unavailable
                    ? answer.completeOnTimeout(Optional.empty(), RETRY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    : answer;
        }

        private CompletableFuture<Optional<List<MarketOverview>>> queryShard(Queries queries) {
            return queries.listMarkets(shardId)
                    .orTimeout(SHARD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .handle((answer, failure) -> {
                        if (failure != null && !unavailable) {
                            LOGGER.warn(
                                    "Cannot list the markets of shard {}: {}",
                                    shardId,
                                    Futures.unwrap(failure).toString());
                        }
                        unavailable = failure != null;
                        return Optional.ofNullable(answer);
                    });
        }
    }
}
