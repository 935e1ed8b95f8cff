package org.gridmarket.gateway.openadr;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.Futures;
import org.gridmarket.client.Queries;
import org.gridmarket.core.network.Device;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.protocol.access.Caller;

/** Finds one caller's devices. {@code queries} carries the caller's token, so the shards enforce its scope. */
record DeviceFinder(Caller caller, Queries queries, NetworkCache cache) {
    /** Returns, in order, the feeders on which the caller has a device. */
    CompletableFuture<Set<String>> listFeederIds() {
        return cache.countDevices(caller, queries).thenApply(Map::keySet);
    }

    /** Returns a page of all devices, by feeder and then by enrolment. It reads only the feeders of that page. */
    CompletableFuture<List<Device>> listPage(Search search) {
        return cache.countDevices(caller, queries)
                .thenCompose(deviceCounts -> readPage(search, deviceCounts, new HashMap<>()));
    }

    /** A feeder may have more or fewer devices than its cached count, so the page is laid out again after each read. */
    private CompletableFuture<List<Device>> readPage(
            Search search, Map<String, Integer> deviceCounts, Map<String, List<Device>> devicesByFeederId) {
        List<Device> page = new ArrayList<>();
        List<String> unreadFeederIds = new ArrayList<>();
        Search remainder = search;
        for (Map.Entry<String, Integer> feeder : deviceCounts.entrySet()) {
            List<Device> devices = devicesByFeederId.get(feeder.getKey());
            if (devices != null) {
                page.addAll(remainder.selectPage(devices));
            } else if (remainder.limit() > 0 && remainder.skip() <= feeder.getValue()) {
                unreadFeederIds.add(feeder.getKey());
            }
            remainder = remainder.advancePast(devices == null ? feeder.getValue() : devices.size());
        }
        if (unreadFeederIds.isEmpty()) {
            return CompletableFuture.completedFuture(page);
        }
        return Futures.gather(unreadFeederIds, queries::listDevices).thenCompose(lists -> {
            devicesByFeederId.putAll(lists);
            lists.forEach((feederId, devices) -> deviceCounts.put(feederId, devices.size()));
            return readPage(search, deviceCounts, devicesByFeederId);
        });
    }

    /** Returns the devices whose resource id or feeder target is among {@code targets}. */
    CompletableFuture<List<Device>> findByTargets(List<String> targets) {
        return queries.getRoutingTable().thenCompose(table -> {
            List<String> feederIds = targets.stream()
                    .map(target -> cache.findFeederId(table, ObjectIds.extractFeederTarget(target)))
                    .filter(Objects::nonNull)
                    .distinct()
                    .sorted()
                    .toList();
            return concatenateLists(feederIds, feederId -> findOnFeeder(feederId, targets));
        });
    }

    /** Returns the device, or nothing if it is unknown or another caller's. */
    CompletableFuture<List<Device>> findById(String deviceId) {
        if (!caller.getScope().mayContain(deviceId)) {
            return CompletableFuture.completedFuture(List.of());
        }
        return queries.getDevice(deviceId)
                .thenApply(detail -> List.of(detail.device()))
                .exceptionallyCompose(failure -> Gateway.hasKind(failure, ClientException.Kind.NOT_FOUND)
                                || Gateway.hasKind(failure, ClientException.Kind.PERMISSION_DENIED)
                        ? CompletableFuture.completedFuture(List.of())
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<List<Device>> findOnFeeder(String feederId, List<String> targets) {
        boolean wholeFeeder = targets.contains(ObjectIds.formatFeederTarget(feederId));
        return queries.listDevices(feederId)
                .thenApply(devices -> devices.stream()
                        .filter(device -> wholeFeeder || targets.contains(ObjectIds.formatResourceId(device)))
                        .toList());
    }

    private static <K> CompletableFuture<List<Device>> concatenateLists(
            Collection<K> keys, Function<K, CompletableFuture<List<Device>>> query) {
        return Futures.gather(keys, query)
                .thenApply(
                        lists -> lists.values().stream().flatMap(List::stream).toList());
    }
}
