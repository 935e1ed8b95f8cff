package org.gridmarket.core.market;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.allowance.Link;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.clearing.Clearing;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.SwitchPlacement;
import org.gridmarket.core.supply.FeederSupply;
import org.gridmarket.core.supply.SupplyBalancer;
import org.gridmarket.core.supply.SupplyPosition;
import org.jspecify.annotations.Nullable;

/** The markets of a shard and their devices. It connects a parent and a child in memory while both are here. */
final class MarketRegistry {
    private final NavigableMap<String, Market> marketsById = new TreeMap<>();
    private final DeviceIndex deviceIndex = new DeviceIndex();
    private final HomeIndex homeIndex = new HomeIndex();
    private final Map<String, SupplyPosition> positionsByRootId = new HashMap<>();
    private Market @Nullable [] marketsByDepth;
    private @Nullable List<String> sortedIds;
    private int parentCount;

    DeviceIndex getDeviceIndex() {
        return deviceIndex;
    }

    HomeIndex getHomeIndex() {
        return homeIndex;
    }

    @Nullable
    Market find(String marketId) {
        return marketsById.get(marketId);
    }

    Market get(String marketId) {
        Market market = find(marketId);
        if (market == null) {
            throw new InvalidInputException("market '" + marketId + "' is not on this shard");
        }
        return market;
    }

    /** Returns the parents and then the feeders, each by depth and id: an order that does not depend on when they were added. */
    Market[] listParentsFirst() {
        if (marketsByDepth == null) {
            marketsByDepth = marketsById.values().stream()
                    .sorted(Comparator.comparing(Market::isFeeder)
                            .thenComparingInt(
                                    market -> market.getAllowanceState().getDepth()))
                    .toArray(Market[]::new);
        }
        return marketsByDepth;
    }

    List<String> listSortedIds() {
        sortedIds = sortedIds == null ? List.copyOf(marketsById.keySet()) : sortedIds;
        return sortedIds;
    }

    int getParentCount() {
        return parentCount;
    }

    void add(Market market) {
        InputBounds.checkRange(
                "market count of a shard", marketsById.size() + 1L, 1, InputBounds.MAX_MARKETS_PER_SHARD);
        if (marketsById.putIfAbsent(market.getNode().id(), market) != null) {
            throw new InvalidInputException("market '" + market.getNode().id() + "' already exists");
        }
        marketsByDepth = null;
        sortedIds = null;
        if (market.getAllocator() instanceof Feeder feeder) {
            deviceIndex.addFeeder(market, feeder);
            homeIndex.addHomes(market, feeder.getDevices().streamHomes());
            int slotCount = market.getAllowanceState().getHorizon().getSlotCount();
            if (!market.isDetached()) {
                feeder.getSupply()
                        .join(positionsByRootId.computeIfAbsent(
                                market.getRootId(), id -> new SupplyPosition(slotCount)));
            }
        } else {
            parentCount++;
            ((Clearing) market.getAllocator()).getBalancer().setTreeBalancers(() -> listBalancers(market.getRootId()));
        }
        updateLinks(market);
    }

    private List<SupplyBalancer> listBalancers(String rootId) {
        return Arrays.stream(listParentsFirst(), 0, marketsById.containsKey(rootId) ? parentCount : 0)
                .filter(parent -> parent.getRootId().equals(rootId))
                .map(parent -> ((Clearing) parent.getAllocator()).getBalancer())
                .toList();
    }

    void remove(Market market) {
        marketsById.remove(market.getNode().id());
        marketsByDepth = null;
        sortedIds = null;
        if (market.getAllocator() instanceof Feeder feeder) {
            deviceIndex.removeFeeder(market, feeder);
            homeIndex.removeHomes(market);
            if (!market.isDetached()) {
                feeder.getSupply().leave();
            }
            positionsByRootId.values().removeIf(SupplyPosition::isEmpty);
        } else {
            parentCount--;
        }
        updateLinks(market);
    }

    Map<String, List<String>> listOpenSwitches() {
        Map<String, List<String>> involvedIdsByFeederId = new TreeMap<>();
        marketsById.forEach((marketId, market) -> {
            FeederSwitch open = market.getSwitches().getOwnSwitch();
            if (open != null) {
                involvedIdsByFeederId.put(marketId, open.listInvolvedIds());
            }
        });
        return involvedIdsByFeederId;
    }

    /** Returns a placement in which all other shards count as one. */
    SwitchPlacement getSwitchPlacement() {
        return new SwitchPlacement(listOpenSwitches(), marketId -> marketsById.containsKey(marketId) ? 1 : 0);
    }

    /** Throws if the departure of {@code marketIds} would separate the markets of an open switch. */
    void checkDeparture(List<String> marketIds) {
        SwitchPlacement placement = getSwitchPlacement();
        for (String marketId : marketIds) {
            List<String> groupIds = placement.listGroupIds(marketId);
            if (!marketIds.containsAll(groupIds)) {
                throw new InvalidInputException("market '" + marketId + "' takes part in an open switch, so " + groupIds
                        + " move only together until that is confirmed or abandoned");
            }
        }
    }

    /** See {@link FeederSupply#equalizeLoads}. */
    void prepareDeparture(List<String> marketIds) {
        Map<String, List<FeederSupply>> feedersByRootId = new HashMap<>();
        marketIds.stream()
                .map(this::get)
                .filter(market -> market.isFeeder() && !market.isDetached())
                .forEach(market -> feedersByRootId.put(market.getRootId(), new ArrayList<>()));
        for (Market market : listParentsFirst()) {
            if (market.getAllocator() instanceof Feeder feeder
                    && !market.isDetached()
                    && feedersByRootId.containsKey(market.getRootId())) {
                feedersByRootId.get(market.getRootId()).add(feeder.getSupply());
            }
        }
        feedersByRootId.values().forEach(FeederSupply::equalizeLoads);
    }

    /** Connects {@code market} to its parent and children on this shard, or disconnects it if it has left. */
    void updateLinks(Market market) {
        String marketId = market.getNode().id();
        List<String> peerIds = new ArrayList<>(market.listChildIds());
        Optional.ofNullable(market.getNode().parentId()).ifPresent(peerIds::add);
        boolean present = marketsById.containsKey(marketId);
        for (String peerId : peerIds) {
            Market peer = find(peerId);
            Link link = market.findLink(peerId);
            Link peerLink = peer == null ? null : peer.findLink(marketId);
            if (peer != null && link != null && peerLink != null && !market.isDetached() && !peer.isDetached()) {
                market.setLocalPeer(link, present ? peer : null, peerLink);
                peer.setLocalPeer(peerLink, present ? market : null, link);
            }
        }
    }
}
