package org.gridmarket.server.maintenance;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.SwitchPlacement;
import org.gridmarket.protocol.control.LostStay;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.control.MarketDefinition;
import org.gridmarket.protocol.control.MarketIds;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.v1.log.RecoveryPlan;
import org.gridmarket.shard.handoff.MarketHistories;

/** The markets of all shards, as their leaders listed them while the placement was that of {@code view}. */
final class MarketInventory {
    private static final Comparator<ShardCopy> OLDEST_FIRST = Comparator.<ShardCopy>comparingLong(
                    entry -> entry.copy().getMoveId())
            .thenComparing(entry -> !entry.copy().getRetained());

    private final ControlView view;
    private final Map<Integer, NodeResponse> responsesByShardId;
    private final ListMultimap<String, ShardCopy> copiesByMarketId = ArrayListMultimap.create();

    private record ShardCopy(int shardId, MarketCopy copy) {}

    MarketInventory(ControlView view, Map<Integer, NodeResponse> responsesByShardId) {
        this.view = view;
        this.responsesByShardId = responsesByShardId;
        responsesByShardId.forEach((shardId, response) -> response.getMarketCopiesList()
                .forEach(copy -> copiesByMarketId.put(copy.getMarketId(), new ShardCopy(shardId, copy))));
    }

    ControlView getView() {
        return view;
    }

    /** Returns the open markets, and the moving ones, which may be on neither of their shards. */
    List<MarketAssignment> listMarkets() {
        return Stream.concat(
                        responsesByShardId.values().stream().flatMap(response -> response.getMarketsList().stream()),
                        view.getState().getMarketsList().stream()
                                .filter(market -> market.getMove().getRunning()))
                .toList();
    }

    /** Returns whether some shard may still hold an outdated copy. */
    boolean hasPendingRecovery() {
        return responsesByShardId.values().stream().anyMatch(NodeResponse::getRecoveryPending);
    }

    /** Returns whether a market that is not moving exists only as a retained package. */
    boolean hasLostMarket() {
        return copiesByMarketId.keySet().stream().anyMatch(this::isLost);
    }

    /** Returns the markets that a surviving market names as its ancestors, and of which no shard has a copy. */
    List<MarketDefinition> listLostParents() {
        Set<MarketDefinition> lostParents = new LinkedHashSet<>();
        for (List<String> path : listAncestorPaths()) {
            for (int depth = 0; depth < path.size(); depth++) {
                if (!copiesByMarketId.containsKey(path.get(depth))) {
                    lostParents.add(MarketDefinition.newBuilder()
                            .setId(path.get(depth))
                            .setParentId(depth == 0 ? "" : path.get(depth - 1))
                            .setKind(depth == 0 ? MarketDefinition.Kind.GSP : MarketDefinition.Kind.SUBSTATION)
                            .build());
                }
            }
        }
        return List.copyOf(lostParents);
    }

    /** Returns the ancestors of surviving markets that are lost, or whose opening is. */
    Set<String> listAbsentParentIds() {
        Set<String> absentIds = new TreeSet<>();
        listAncestorPaths().forEach(absentIds::addAll);
        listMarkets().forEach(market -> absentIds.remove(market.getMarket().getId()));
        return absentIds;
    }

    /** Returns the markets to which no summary can report the flow of a surviving descendant. */
    Set<String> listAncestorsOfLostParents() {
        Set<String> absentIds = listAbsentParentIds();
        Set<String> ancestorIds = new HashSet<>();
        for (List<String> path : listAncestorPaths()) {
            for (int depth = 0; depth < path.size(); depth++) {
                if (absentIds.contains(path.get(depth))) {
                    ancestorIds.addAll(path.subList(0, depth));
                }
            }
        }
        return ancestorIds;
    }

    private List<List<String>> listAncestorPaths() {
        return responsesByShardId.values().stream()
                .flatMap(response -> response.getAncestorPathsList().stream())
                .<List<String>>map(MarketIds::getIdsList)
                .toList();
    }

    /** The feeder's own record of its switch decides. A moving feeder's is unknown. */
    boolean isUnneeded(Operation.EndReservation reservation) {
        MarketAssignment feeder = view.findMarket(reservation.feederId());
        return (feeder == null || !feeder.getMove().getRunning())
                && !listOpenSwitches()
                        .getOrDefault(reservation.feederId(), List.of())
                        .contains(reservation.marketId());
    }

    /** Returns a move that brings the markets of the feeder's open switch together, if they all exist and no market is moving. */
    Optional<SwitchPlacement.Move> planSwitchMove(String feederId) {
        Map<String, List<String>> switches = listOpenSwitches();
        List<String> involvedIds = switches.get(feederId);
        if (involvedIds == null || hasRunningMove() || !involvedIds.stream().allMatch(copiesByMarketId::containsKey)) {
            return Optional.empty();
        }
        return new SwitchPlacement(
                        switches,
                        id -> copiesByMarketId.containsKey(id) ? findNewest(id).shardId() : -1)
                .planNextMove(feederId, involvedIds);
    }

    private Map<String, List<String>> listOpenSwitches() {
        Map<String, List<String>> involvedIdsByFeederId = new TreeMap<>();
        responsesByShardId
                .values()
                .forEach(response -> response.getOpenSwitchesMap()
                        .forEach((feederId, ancestors) -> involvedIdsByFeederId.put(feederId, ancestors.getIdsList())));
        return involvedIdsByFeederId;
    }

    boolean hasRunningMove() {
        return view.getState().getMarketsList().stream()
                .anyMatch(market -> market.getMove().getRunning());
    }

    int getLatestEpoch() {
        return responsesByShardId.values().stream()
                .mapToInt(NodeResponse::getEpoch)
                .max()
                .orElse(0);
    }

    boolean needsReinstatement(MarketCopy retained) {
        return isLost(retained.getMarketId())
                && findNewest(retained.getMarketId()).copy().equals(retained);
    }

    RecoveryPlan planRecovery(int shardId) {
        RecoveryPlan.Builder plan = RecoveryPlan.newBuilder().addAllLostStays(listLostStays());
        Set<String> departedIds =
                plan.getLostStaysList().stream().map(LostStay::getMarketId).collect(Collectors.toSet());
        copiesByMarketId.asMap().forEach((marketId, copies) -> {
            ShardCopy newest = findNewest(marketId);
            long moveId = newest.copy().getMoveId();
            plan.setMaxLostMoveId(Math.max(plan.getMaxLostMoveId(), moveId));
            boolean isOutdated = copies.stream()
                    .anyMatch(entry -> entry.shardId() == shardId
                            && !entry.copy().getRetained()
                            && entry.copy().getMoveId() < moveId);
            boolean hasLeft = newest.shardId() != shardId
                    && !newest.copy().getRetained()
                    && newest.copy().getSourceShardId() == shardId;
            if (isOutdated || hasLeft || departedIds.contains(marketId)) {
                plan.addLostDeparturesBuilder()
                        .setId(moveId)
                        .addMarketIds(marketId)
                        .setSourceShardId(shardId)
                        .setDestinationShardId(newest.shardId());
            }
        });

        view.getState().getMarketsList().stream()
                .map(MarketAssignment::getMove)
                .filter(move -> move.getRunning() && move.getSourceShardId() == shardId)
                .findAny()
                .ifPresent(move -> plan.setAbortedMoveId(move.getId()));
        return plan.build();
    }

    /** Only a market's newest copy has its whole history. */
    List<LostStay> listLostStays() {
        return MarketHistories.limitSize(
                responsesByShardId.entrySet().stream()
                        .flatMap(entry -> entry.getValue().getLostStaysList().stream()
                                .filter(stay -> findNewest(stay.getMarketId()).shardId() == entry.getKey()))
                        .toList(),
                MarketHistories.MAX_ROW_BYTES);
    }

    private boolean isLost(String marketId) {
        MarketAssignment market = view.findMarket(marketId);
        return (market == null || !market.getMove().getRunning())
                && copiesByMarketId.get(marketId).stream()
                        .allMatch(entry -> entry.copy().getRetained());
    }

    int getNewestShardId(String marketId) {
        return findNewest(marketId).shardId();
    }

    private ShardCopy findNewest(String marketId) {
        return Collections.max(copiesByMarketId.get(marketId), OLDEST_FIRST);
    }
}
