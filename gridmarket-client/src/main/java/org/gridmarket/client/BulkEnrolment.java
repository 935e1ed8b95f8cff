package org.gridmarket.client;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.protocol.v1.ApplyOperationsRequest;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.OperationServiceGrpc;

/**
 * Enrols devices on many feeders. Every shard checks its part before any enrols one, so a call fails halfway only if a shard becomes
 * unavailable or another call changes the same devices. Shards take turns, because they share an aggregator's quota.
 */
final class BulkEnrolment {
    /** With ids of the greatest length, a request of this size stays below the limit. */
    private static final int DEVICES_PER_REQUEST = 2048;

    private final Routing routing;
    private final String token;
    private final OperationCall call;
    private final List<Operation.EnrolDevices> enrolments = new ArrayList<>();

    /** One request of a dry run at a time writes these. */
    private long newCount;

    private long executedCount;
    private long remainingQuota;
    private final Map<String, Integer> newCountsByFeederId = new HashMap<>();
    private final Map<Set<String>, Long> newCountsByNodeIds = new HashMap<>();

    private record Batch(int shardId, List<Integer> indexes) {}

    BulkEnrolment(Routing routing, String token, ChangeOptions options, List<Device> devices) {
        this.routing = routing;
        this.token = token;
        Set<String> deviceIds = new HashSet<>();
        Map<String, String> feederIdsByHomeId = new HashMap<>();
        Map<String, List<Device>> devicesByFeederId = new LinkedHashMap<>();
        for (Device device : devices) {
            String feederId = feederIdsByHomeId.computeIfAbsent(device.homeId(), homeId -> device.feederId());
            if (!deviceIds.add(device.id())) {
                throw new InvalidInputException("device '" + device.id() + "' is listed twice");
            } else if (!feederId.equals(device.feederId())) {
                throw new InvalidInputException("home '" + device.homeId() + "' is listed on the feeders '" + feederId
                        + "' and '" + device.feederId() + "'");
            }
            devicesByFeederId.computeIfAbsent(feederId, id -> new ArrayList<>()).add(device);
        }
        devicesByFeederId.forEach(this::addEnrolments);
        call = new OperationCall(routing, token, options, enrolments);
    }

    /** The dry run checks each enrolment alone, so a home must not span two. */
    private void addEnrolments(String feederId, List<Device> devices) {
        List<Device> part = new ArrayList<>();
        for (List<Device> ofHome : devices.stream()
                .collect(Collectors.groupingBy(Device::homeId, LinkedHashMap::new, Collectors.toList()))
                .values()) {
            InputBounds.checkRange(
                    "device count of home '" + ofHome.get(0).homeId() + "'",
                    ofHome.size(),
                    1,
                    InputBounds.MAX_DEVICES_PER_HOME);
            if (part.size() + ofHome.size() > DEVICES_PER_REQUEST) {
                enrolments.add(new Operation.EnrolDevices(feederId, part));
                part = new ArrayList<>();
            }
            part.addAll(ofHome);
        }
        enrolments.add(new Operation.EnrolDevices(feederId, part));
    }

    /** Returns the number of devices whose ids are new. */
    CompletableFuture<Long> enrolDevices(boolean isDryRun) {
        return routing.resolve(token, Lists.transform(enrolments, Operation.EnrolDevices::marketId))
                .thenCompose(resolved -> routing.callWithTable(token, this::checkDevices))
                .thenCompose(batches ->
                        runInTurn(isDryRun ? List.of() : batches, batch -> call.applyByRoutingTable(batch.indexes())))
                .thenApply(done -> executedCount + newCount);
    }

    private CompletableFuture<List<Batch>> checkDevices(RoutingTable table) {
        List<Batch> batches = splitIntoBatches(table);
        newCount = 0;
        executedCount = 0;
        newCountsByFeederId.clear();
        newCountsByNodeIds.clear();
        remainingQuota = Long.MAX_VALUE;
        return runInTurn(batches, batch -> checkBatch(table, batch)).thenApply(done -> {
            if (newCount > remainingQuota) {
                throw new ClientException(
                        ClientException.Kind.PERMISSION_DENIED,
                        "the token " + Operation.EnrolDevices.describeQuotaExcess(newCount, remainingQuota));
            }
            return batches;
        });
    }

    private CompletableFuture<?> checkBatch(RoutingTable table, Batch batch) {
        ApplyOperationsRequest request = ApplyOperationsRequest.newBuilder()
                .setShardId(batch.shardId())
                .setDryRun(true)
                .addAllOperations(Lists.transform(batch.indexes(), call::encodeOperation))
                .build();
        return routing.callLeader(
                        batch.shardId(),
                        new UnaryRequest<>(token, OperationServiceGrpc.getApplyOperationsMethod(), request))
                .thenAccept(response -> {
                    if (response.getMarketMoved()) {
                        throw new MarketMovedException("a feeder is moving from shard " + batch.shardId());
                    }
                    response.getNewDeviceCountsMap()
                            .forEach((feederId, count) -> InputBounds.checkRange(
                                    "count of new devices on feeder '" + feederId + "'",
                                    newCountsByFeederId.merge(feederId, count, Integer::sum),
                                    0,
                                    response.getRemainingDeviceCountsOrThrow(feederId)));
                    checkMemory(Objects.requireNonNull(table.shards().get(batch.shardId())), response);
                    newCount += response.getNewDeviceCount();
                    executedCount += response.getExecutedDeviceCount();
                    remainingQuota =
                            response.hasRemainingDeviceQuota() ? response.getRemainingDeviceQuota() : remainingQuota;
                });
    }

    private void checkMemory(RoutingTable.Shard shard, ApplyOperationsResponse response) {
        long count =
                newCountsByNodeIds.merge(Set.copyOf(shard.replicaNodeIds()), response.getNewDeviceCount(), Long::sum);
        if (response.hasRemainingMemoryDeviceCount() && count > response.getRemainingMemoryDeviceCount()) {
            throw new InvalidInputException("the nodes of shard " + shard.id() + " have no memory for more than "
                    + response.getRemainingMemoryDeviceCount()
                    + " new devices; raise their heap size, or move markets to another cell");
        }
    }

    private List<Batch> splitIntoBatches(RoutingTable table) {
        Map<Integer, List<Integer>> indexesByShardId = IntStream.range(0, enrolments.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> table.getShardId(enrolments.get(index).marketId()),
                        TreeMap::new,
                        Collectors.toList()));
        List<Batch> batches = new ArrayList<>();
        indexesByShardId.forEach((shardId, indexes) -> {
            int deviceCount = DEVICES_PER_REQUEST;
            for (int index : indexes) {
                Operation.EnrolDevices enrolment = enrolments.get(index);
                if (deviceCount + enrolment.devices().size() > DEVICES_PER_REQUEST) {
                    batches.add(new Batch(shardId, new ArrayList<>()));
                    deviceCount = 0;
                }
                batches.get(batches.size() - 1).indexes().add(index);
                deviceCount += enrolment.devices().size();
            }
        });
        return batches;
    }

    private static CompletableFuture<?> runInTurn(List<Batch> batches, Function<Batch, CompletableFuture<?>> step) {
        CompletableFuture<?> previous = CompletableFuture.allOf();
        for (Batch batch : batches) {
            previous = previous.thenCompose(done -> step.apply(batch));
        }
        return previous;
    }
}
