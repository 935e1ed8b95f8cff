package org.gridmarket.server.http.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.Queries;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.server.http.Field;
import org.gridmarket.server.http.Request;
import org.gridmarket.server.http.Response;
import org.jspecify.annotations.Nullable;

/** Filters, sorts and pages the markets of all shards. It names the shards that do not answer instead of failing. */
final class MarketSearch {
    private static final int DEFAULT_PAGE_SIZE = 100;
    private static final int MAX_PAGE_SIZE = 10_000;
    private static final long SHARD_TIMEOUT_SECONDS = 3;

    private enum SortKey {
        ID,
        LOADING,
        QUEUE,
        PRICE
    }

    private enum State {
        PENDING,
        CUT_OFF
    }

    private record Page(int matchCount, List<Integer> unavailableShardIds, List<MarketJson> markets) {}

    private final Predicate<MarketOverview> filter;
    private final Comparator<MarketOverview> order;
    private final long offset;
    private final long limit;
    private final List<MarketOverview> matches = new ArrayList<>();
    private final Set<Integer> unansweredShardIds = new TreeSet<>();

    private MarketSearch(Request request) {
        filter = readFilter(request);
        order = readOrder(request.getQueryParameter("sort"));
        offset = request.getQueryParameter("offset").asLongOrElse(0, Integer.MAX_VALUE, 0);
        limit = request.getQueryParameter("limit").asLongOrElse(1, MAX_PAGE_SIZE, DEFAULT_PAGE_SIZE);
    }

    static CompletableFuture<Response> searchMarkets(Request request, GridClient client) {
        MarketSearch search = new MarketSearch(request);
        Queries queries = client.getQueries();
        return queries.getRoutingTable()
                .thenCompose(table -> CompletableFuture.allOf(table.shards().keySet().stream()
                        .map(shardId -> search.searchShard(queries, shardId))
                        .toArray(CompletableFuture[]::new)))
                .thenApply(searched -> Response.json(search.createPage()));
    }

    private CompletableFuture<Void> searchShard(Queries queries, int shardId) {
        return queries.listMarkets(shardId)
                .orTimeout(SHARD_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .thenAccept(this::addMarkets)
                .exceptionallyCompose(failure -> recordFailure(shardId, failure));
    }

    private synchronized void addMarkets(List<MarketOverview> markets) {
        markets.stream().filter(filter).forEach(matches::add);
    }

    private synchronized CompletableFuture<Void> recordFailure(int shardId, Throwable failure) {
        if (Futures.unwrap(failure) instanceof TimeoutException
                || Gateway.hasKind(failure, ClientException.Kind.UNAVAILABLE)) {
            unansweredShardIds.add(shardId);
            return CompletableFuture.allOf();
        }
        return CompletableFuture.failedFuture(failure);
    }

    private synchronized Page createPage() {
        List<MarketJson> markets = matches.stream()
                .sorted(order)
                .skip(offset)
                .limit(limit)
                .map(MarketJson::of)
                .toList();
        return new Page(matches.size(), List.copyOf(unansweredShardIds), markets);
    }

    private static Predicate<MarketOverview> readFilter(Request request) {
        String text = request.getQueryParameter("search")
                .asOptional()
                .map(Field::asText)
                .orElse("")
                .toLowerCase(Locale.ROOT);
        String parentId = request.getQueryParameter("parentId")
                .asOptional()
                .map(Field::asId)
                .orElse(null);
        NodeKind kind = readEnum(request.getQueryParameter("kind"), NodeKind.class);
        State state = readEnum(request.getQueryParameter("state"), State.class);
        return market -> market.node().id().toLowerCase(Locale.ROOT).contains(text)
                && (parentId == null || parentId.equals(market.node().parentId()))
                && (kind == null || kind == market.node().kind())
                && (state != State.PENDING || market.changeStatus().isPending())
                && (state != State.CUT_OFF || market.cutOff());
    }

    private static Comparator<MarketOverview> readOrder(Field sort) {
        ToLongFunction<MarketOverview> figure =
                switch (Objects.requireNonNullElse(readEnum(sort, SortKey.class), SortKey.ID)) {
                    case ID -> market -> 0;
                    case LOADING -> MarketOverview::peakLoadingPermille;
                    case QUEUE -> MarketOverview::queuedOrderCount;
                    case PRICE -> MarketOverview::price;
                };
        return Comparator.comparingLong(figure)
                .reversed()
                .thenComparing(market -> market.node().id());
    }

    private static <E extends Enum<E>> @Nullable E readEnum(Field field, Class<E> type) {
        return field.isPresent() ? field.asEnum(type) : null;
    }
}
