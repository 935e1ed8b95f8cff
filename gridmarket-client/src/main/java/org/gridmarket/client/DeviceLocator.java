package org.gridmarket.client;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.WireLimits;
import org.gridmarket.protocol.v1.LocateDevicesRequest;
import org.gridmarket.protocol.v1.LocateDevicesResponse;
import org.gridmarket.protocol.v1.LocatedDevice;
import org.gridmarket.protocol.v1.TradingServiceGrpc;
import org.jspecify.annotations.Nullable;

/** Finds devices' feeders and next sequences. It batches concurrent lookups and caches the feeders. */
final class DeviceLocator {
    private static final int MAX_CACHED_DEVICES = 100_000;
    private static final long BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private record Destination(String token, int shardId, boolean allowsStaleRead) {}

    private record Lookup(
            List<String> deviceIds, CompletableFuture<Void> sendSignal, CompletableFuture<Answer> result) {}

    private record Answer(Map<String, LocatedDevice> devicesById, Set<String> forbiddenIds, boolean hasMovingMarkets) {
        static Answer decode(LocateDevicesResponse response) {
            return new Answer(
                    response.getDevicesList().stream()
                            .collect(Collectors.toMap(LocatedDevice::getDeviceId, device -> device)),
                    Set.copyOf(response.getForbiddenDeviceIdsList()),
                    response.getHasMovingMarkets());
        }

        void completeIfListed(String deviceId, CompletableFuture<LocatedDevice> located) {
            if (devicesById.containsKey(deviceId)) {
                located.complete(devicesById.get(deviceId));

            } else if (forbiddenIds.contains(deviceId)) {
                located.completeExceptionally(new ClientException(
                        ClientException.Kind.PERMISSION_DENIED, "the token does not cover device '" + deviceId + "'"));
            } else if (hasMovingMarkets) {
                throw new MarketMovedException("device '" + deviceId + "' may be on a feeder that is moving");
            }
        }
    }

    private final Routing routing;
    private final Map<Destination, Lookup> openLookups = new HashMap<>();
    private final Multiset<Destination> unansweredLookups = ConcurrentHashMultiset.create();

    /** In access order, so that the first entry is the least recently used. */
    private final Map<String, String> feederIdsByDeviceId = new LinkedHashMap<>(16, 0.75f, true);

    DeviceLocator(Routing routing) {
        this.routing = routing;
    }

    /** A device's feeder never changes, so only its absence needs a linearizable read, which takes three times the messages. */
    CompletableFuture<String> findFeederId(String token, String deviceId) {
        String feederId = findCachedFeederId(deviceId);
        if (feederId != null) {
            return CompletableFuture.completedFuture(feederId);
        }
        return routing.resolve(token, List.of())
                .thenCompose(table -> askShards(token, deviceId, table.shards().keySet(), /* allowsStaleRead= */ true))
                .thenApply(this::cacheFeederId)
                .exceptionallyCompose(failure -> isInconclusive(Futures.unwrap(failure))
                        ? locate(token, deviceId, null)
                        : CompletableFuture.failedFuture(failure))
                .thenApply(LocatedDevice::getFeederId);
    }

    /** As {@link #findFeederId}, without the cache. A recovery can lose an enrolment, which may then be repeated on another feeder. */
    CompletableFuture<String> refreshFeederId(String token, String deviceId) {
        evictFeederId(deviceId);
        return findFeederId(token, deviceId);
    }

    /** Runs {@code call} with the device's feeder, and again if it is refused as unknown or invalid and the cached feeder is outdated. */
    <T> CompletableFuture<T> callWithFeederId(
            String token, String deviceId, Function<String, CompletableFuture<T>> call) {
        return findFeederId(token, deviceId)
                .thenCompose(feederId -> call.apply(feederId).exceptionallyCompose(failure -> {
                    CompletableFuture<T> failed = CompletableFuture.failedFuture(failure);
                    Throwable cause = Futures.unwrap(failure);
                    return isNotFound(cause) || cause instanceof InvalidInputException
                            ? refreshFeederId(token, deviceId)
                                    .thenCompose(latestId -> latestId.equals(feederId) ? failed : call.apply(latestId))
                            : failed;
                }));
    }

    private static boolean isInconclusive(Throwable failure) {
        return failure instanceof MarketMovedException || isNotFound(failure);
    }

    private static boolean isNotFound(Throwable failure) {
        return failure instanceof ClientException exception && exception.getKind() == ClientException.Kind.NOT_FOUND;
    }

    /** Asks the shard of {@code feederId}, or every shard if the feeder is not known. Fails with {@code NOT_FOUND}. */
    CompletableFuture<LocatedDevice> locate(String token, String deviceId, @Nullable String feederId) {
        if (feederId == null && findCachedFeederId(deviceId) != null) {
            return callWithFeederId(token, deviceId, cachedId -> locate(token, deviceId, cachedId));
        }
        if (feederId != null) {
            return routing.callMarketShard(
                    token,
                    feederId,
                    shardId -> askShards(token, deviceId, Set.of(shardId), /* allowsStaleRead= */ false));
        }
        return routing.callWithTable(
                        token,
                        table -> askShards(token, deviceId, table.shards().keySet(), /* allowsStaleRead= */ false))
                .thenApply(this::cacheFeederId);
    }

    /** Completes as soon as one shard has the device, so that a shard without a leader delays only its own devices. */
    @SuppressWarnings("FutureReturnValueIgnored") // The returned future receives the failure.
    private CompletableFuture<LocatedDevice> askShards(
            String token, String deviceId, Set<Integer> shardIds, boolean allowsStaleRead) {
        CompletableFuture<LocatedDevice> located = new CompletableFuture<>();
        Futures.gather(
                        shardIds,
                        shardId -> addToLookup(new Destination(token, shardId, allowsStaleRead), deviceId)
                                .thenAccept(answer -> answer.completeIfListed(deviceId, located)))
                .whenComplete((answers, failure) -> {
                    if (!located.isDone()) {
                        located.completeExceptionally(
                                failure != null
                                        ? failure
                                        : new ClientException(
                                                ClientException.Kind.NOT_FOUND,
                                                "device '" + deviceId + "' is unknown"));
                    }
                });
        return located;
    }

    private synchronized CompletableFuture<Answer> addToLookup(Destination destination, String deviceId) {
        Lookup lookup = openLookups.computeIfAbsent(destination, this::openLookup);
        lookup.deviceIds().add(deviceId);
        if (lookup.deviceIds().size() == WireLimits.MAX_LOCATED_DEVICES) {
            openLookups.remove(destination);
        }
        return lookup.result();
    }

    /** The delay grows with a slow shard's backlog. No caller waits for most of that, so nothing else would bound it. */
    private Lookup openLookup(Destination destination) {
        List<String> deviceIds = new ArrayList<>();
        CompletableFuture<Void> sendSignal = new CompletableFuture<>();
        Lookup lookup =
                new Lookup(deviceIds, sendSignal, sendSignal.thenCompose(ready -> sendLookup(destination, deviceIds)));
        long delayNanos = BATCH_DELAY_NANOS * Math.max(1, unansweredLookups.count(destination));
        routing.getConnections().schedule(() -> closeLookup(destination, lookup), delayNanos);
        return lookup;
    }

    private synchronized void closeLookup(Destination destination, Lookup lookup) {
        openLookups.remove(destination, lookup);
        routing.getConnections().runCallback(() -> lookup.sendSignal().complete(null));
    }

    private CompletableFuture<Answer> sendLookup(Destination destination, List<String> deviceIds) {
        LocateDevicesRequest request = LocateDevicesRequest.newBuilder()
                .setShardId(destination.shardId())
                .setAllowsStaleRead(destination.allowsStaleRead())
                .addAllDeviceIds(new LinkedHashSet<>(deviceIds))
                .build();
        unansweredLookups.add(destination);
        return routing.callLeader(
                        destination.shardId(),
                        new UnaryRequest<>(destination.token(), TradingServiceGrpc.getLocateDevicesMethod(), request))
                .whenComplete((response, failure) -> unansweredLookups.remove(destination))
                .thenApply(Answer::decode);
    }

    private synchronized @Nullable String findCachedFeederId(String deviceId) {
        return feederIdsByDeviceId.get(deviceId);
    }

    private synchronized void evictFeederId(String deviceId) {
        feederIdsByDeviceId.remove(deviceId);
    }

    private synchronized LocatedDevice cacheFeederId(LocatedDevice device) {
        feederIdsByDeviceId.put(device.getDeviceId(), device.getFeederId());
        if (feederIdsByDeviceId.size() > MAX_CACHED_DEVICES) {
            feederIdsByDeviceId.remove(feederIdsByDeviceId.keySet().iterator().next());
        }
        return device;
    }
}
