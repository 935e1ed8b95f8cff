package org.gridmarket.gateway.api;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.ChangeStatus;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.Request;
import org.jspecify.annotations.Nullable;

/**
 * Filters, sorts and pages the markets of all shards. The markets that no shard has listed follow the others,
 * with only what the routing table knows of them.
 */
final class MarketSearch {
    private static final int DEFAULT_PAGE_SIZE = 100;
    private static final int MAX_PAGE_SIZE = 10_000;

    private enum SortKey {
        ID,
        LOADING,
        OVERLOAD,
        QUEUE,
        PRICE
    }

    private enum State {
        PENDING,
        CUT_OFF,
        OVERLOADED,
        MISSING_FORECAST,
        STALE_MEASUREMENT,
        MEASURED_OVERLOAD,
        SWITCHING,
        RETIRED,
        ROOT
    }

    record UnavailableMarket(String marketId, @Nullable String parentId, NodeKind kind) {}

    record Page(
            int matchCount,
            List<MarketJson> markets,
            List<Integer> unavailableShardIds,
            int unavailableMatchCount,
            List<UnavailableMarket> unavailableMarkets) {}

    private final String lowerCaseText;
    private final @Nullable String parentId;
    private final @Nullable String pathEndId;
    private final @Nullable NodeKind kind;
    private final @Nullable State state;
    private final SortKey sortKey;
    private final long offset;
    private final long limit;

    MarketSearch(Request request) {
        lowerCaseText = request.getQueryParameter("search")
                .asOptional()
                .map(Field::asText)
                .orElse("")
                .toLowerCase(Locale.ROOT);
        parentId = readId(request.getQueryParameter("parentId"));
        pathEndId = readId(request.getQueryParameter("pathTo"));
        kind = readEnum(request.getQueryParameter("kind"), NodeKind.class);
        state = readEnum(request.getQueryParameter("state"), State.class);
        sortKey = Objects.requireNonNullElse(readEnum(request.getQueryParameter("sort"), SortKey.class), SortKey.ID);
        offset = request.getQueryParameter("offset").asLongOrElse(0, Integer.MAX_VALUE, 0);
        limit = request.getQueryParameter("limit").asLongOrElse(1, MAX_PAGE_SIZE, DEFAULT_PAGE_SIZE);
    }

    Page createPage(MarketCache.Listing listing) {
        Set<String> pathIds = pathEndId == null ? Set.of() : collectPathIds(listing, pathEndId);
        // A market that has just moved may be in the cached lists of two shards.
        Set<String> matchedIds = new HashSet<>();
        List<MarketOverview> matches = listing.marketsByShardId().values().stream()
                .flatMap(List::stream)
                .filter(market -> matchesState(market)
                        && matchesNode(
                                market.node().id(),
                                market.node().parentId(),
                                market.node().kind(),
                                pathIds))
                .filter(market -> matchedIds.add(market.node().id()))
                .sorted(createOrder(listing))
                .toList();
        List<UnavailableMarket> unavailableMatches = listing.listUnavailableMarkets().stream()
                .filter(market -> matchesNode(market.id(), market.parentId(), market.kind(), pathIds))
                .map(market -> new UnavailableMarket(market.id(), market.parentId(), market.kind()))
                .sorted(Comparator.comparing(UnavailableMarket::marketId, IdOrder::compareIds))
                .toList();
        List<MarketJson> markets =
                matches.stream().skip(offset).limit(limit).map(MarketJson::of).toList();
        List<UnavailableMarket> unavailableMarkets = unavailableMatches.stream()
                .skip(Math.max(0, offset - matches.size()))
                .limit(limit - markets.size())
                .toList();
        return new Page(
                matches.size(),
                markets,
                listing.listUnavailableShardIds(),
                unavailableMatches.size(),
                unavailableMarkets);
    }

    /** During a switch, the routing table has the feeder's new parent, and its listing has the confirmed one. */
    private static Set<String> collectPathIds(MarketCache.Listing listing, String marketId) {
        return listing.marketsByShardId().values().stream()
                .flatMap(List::stream)
                .filter(market -> market.node().id().equals(marketId))
                .flatMap(market -> Stream.ofNullable(market.openSwitch()))
                .findFirst()
                .map(open -> Stream.concat(open.oldAncestorIds().stream(), Stream.of(marketId)))
                .orElseGet(() -> listing.table().listPathIds(marketId).stream())
                .collect(Collectors.toSet());
    }

    private static Map<String, Long> sumQueuedWhBySubtree(MarketCache.Listing listing) {
        Map<String, Long> queuedWh = new HashMap<>();
        listing.marketsByShardId().values().stream()
                .flatMap(List::stream)
                .filter(market -> market.ownQueuedWh() > 0)
                .forEach(feeder -> listing.table()
                        .listPathIds(feeder.node().id())
                        .forEach(id -> queuedWh.merge(id, feeder.ownQueuedWh(), Long::sum)));
        return queuedWh;
    }

    private boolean matchesNode(String id, @Nullable String nodeParentId, NodeKind nodeKind, Set<String> pathIds) {
        return (parentId == null || parentId.equals(nodeParentId))
                && (pathEndId == null || pathIds.contains(id))
                && (kind == null || kind == nodeKind)
                && (state != State.ROOT || nodeParentId == null)
                && id.toLowerCase(Locale.ROOT).contains(lowerCaseText);
    }

    private boolean matchesState(MarketOverview market) {
        // A retirement is listed with the active markets until it is effective.
        boolean isListed = !market.retired() || market.changeStatus().isPending() || pathEndId != null;
        return (state == State.RETIRED ? market.retired() : isListed)
                && (state != State.PENDING || market.changeStatus().isPending())
                && (state != State.SWITCHING || market.openSwitch() != null)
                && (state != State.CUT_OFF || market.cutOff())
                && (state != State.STALE_MEASUREMENT || market.hasStaleMeasurement())
                && (state != State.MEASURED_OVERLOAD || market.hasMeasuredOverload())
                && (state != State.MISSING_FORECAST || market.assumedSlotCount() > 0)
                && (state != State.OVERLOADED || market.changeStatus().overload() != null);
    }

    private static @Nullable String readId(Field field) {
        return field.isPresent() ? field.asId() : null;
    }

    private Comparator<MarketOverview> createOrder(MarketCache.Listing listing) {
        Map<String, Long> queuedWh = sortKey == SortKey.LOADING ? sumQueuedWhBySubtree(listing) : Map.of();
        ToLongFunction<MarketOverview> figure = switch (sortKey) {
            case ID -> market -> 0;
            case LOADING -> MarketOverview::peakLoadingPermille;
            case OVERLOAD ->
                market -> {
                    ChangeStatus.Overload overload = market.changeStatus().overload();
                    return overload == null ? Long.MIN_VALUE : -overload.slotStartMillis();
                };
            case QUEUE -> MarketOverview::queuedOrderCount;
            case PRICE -> market -> market.currentSlotOpen() ? market.price() : Long.MIN_VALUE;
        };
        return Comparator.comparingLong(figure)
                .thenComparingLong(market -> sortKey == SortKey.OVERLOAD ? market.peakLoadingPermille() : 0)
                .thenComparingLong(market -> queuedWh.getOrDefault(market.node().id(), 0L))
                .reversed()
                .thenComparing(market -> market.node().id(), IdOrder::compareIds);
    }

    private static <E extends Enum<E>> @Nullable E readEnum(Field field, Class<E> type) {
        return field.isPresent() ? field.asEnum(type) : null;
    }
}
