package org.gridmarket.core.market;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.book.Feeder;
import org.gridmarket.core.order.DeviceTable;

/**
 * Finds the feeders of a home from a 64-bit hash of its id. It is rebuilt from the feeders, so it is not part of the replicated
 * state. A home is <i>active</i> on a feeder while one of its devices there is not removed.
 */
final class HomeIndex {
    /** The lists are immutable, so that all homes that only one feeder has can share its list. */
    private final Long2ObjectOpenHashMap<List<Market>> feedersByHash = new Long2ObjectOpenHashMap<>();

    /** Indexes {@code homes}, which are rows of {@code feeder} and may be indexed already. */
    void addHomes(Market feeder, IntStream homes) {
        DeviceTable devices = getDevices(feeder);
        List<Market> singleFeeder = List.of(feeder);
        homes.forEach(home -> feedersByHash.merge(
                Hashing.hashText(devices.getHomeId(home)),
                singleFeeder,
                (feeders, added) -> feeders.contains(feeder)
                        ? feeders
                        : Stream.concat(feeders.stream(), added.stream()).toList()));
    }

    void removeHome(Market feeder, String homeId) {
        feedersByHash.computeIfPresent(Hashing.hashText(homeId), (hash, feeders) -> {
            List<Market> remaining =
                    feeders.stream().filter(other -> !other.equals(feeder)).toList();
            return remaining.isEmpty() ? null : remaining;
        });
    }

    void removeHomes(Market feeder) {
        DeviceTable devices = getDevices(feeder);
        devices.streamHomes().forEach(home -> removeHome(feeder, devices.getHomeId(home)));
    }

    /** Returns the ids of the feeders on which each of {@code homeIds} is active. It omits a home that has none. */
    SortedMap<String, SortedSet<String>> findActiveFeederIds(Collection<String> homeIds) {
        return findFeederIds(homeIds, feeder -> getDevices(feeder).listActiveHomeIds());
    }

    /** As {@link #findActiveFeederIds}, counting only the devices whose owner is not {@code aggregatorId}. */
    SortedMap<String, SortedSet<String>> findForeignFeederIds(Collection<String> homeIds, String aggregatorId) {
        return findFeederIds(homeIds, feeder -> {
            DeviceTable devices = getDevices(feeder);
            return devices.streamRows()
                    .filter(device -> !devices.isRemoved(device)
                            && !devices.getAggregatorId(device).equals(aggregatorId))
                    .mapToObj(device -> devices.getHomeId(devices.getHome(device)))
                    .collect(Collectors.toSet());
        });
    }

    private SortedMap<String, SortedSet<String>> findFeederIds(
            Collection<String> homeIds, Function<Market, Set<String>> homeIdLister) {
        SortedMap<String, SortedSet<String>> feederIdsByHomeId = new TreeMap<>();
        Map<Market, Set<String>> activeIdsByFeeder = new HashMap<>();
        for (String homeId : homeIds) {
            for (Market feeder : feedersByHash.getOrDefault(Hashing.hashText(homeId), List.of())) {
                if (activeIdsByFeeder.computeIfAbsent(feeder, homeIdLister).contains(homeId)) {
                    feederIdsByHomeId
                            .computeIfAbsent(homeId, unused -> new TreeSet<>())
                            .add(feeder.getNode().id());
                }
            }
        }
        return feederIdsByHomeId;
    }

    private static DeviceTable getDevices(Market feeder) {
        return ((Feeder) feeder.getAllocator()).getDevices();
    }
}
