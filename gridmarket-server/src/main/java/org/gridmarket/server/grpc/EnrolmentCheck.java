package org.gridmarket.server.grpc;

import io.grpc.Status;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.gridmarket.protocol.control.DeviceSearch;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.shard.MarketChange;
import org.gridmarket.shard.OwnerRights;
import org.gridmarket.shard.ShardLeader;
import org.jspecify.annotations.Nullable;

/** Checks the enrolments of one request against the other shards and against the caller's quota, before they enter the log. */
record EnrolmentCheck(ShardLeader leader, Caller caller, List<OperationProto.Operation> operations) {
    /** The records of that many removed devices take about the memory of one device's orders. Further ones on a shard count as enrolled. */
    private static final long FREE_REMOVALS_PER_QUOTA = 100;

    DeviceSearch createSearch() {
        return DeviceSearch.newBuilder()
                .setShardId(leader.getReplica().getShardId())
                .addAllDeviceIds(operations.stream()
                        .flatMap(EnrolmentCheck::streamEnrolledIds)
                        .toList())
                .addAllHomeIds(operations.stream()
                        .flatMap(EnrolmentCheck::streamHomeIds)
                        .distinct()
                        .toList())
                .setAggregatorId(getAggregatorId())
                .build();
    }

    private String getAggregatorId() {
        return caller.token().getAggregatorId();
    }

    /** Refuses the whole request if the devices that it adds or restores exceed the quota of an aggregator's token. */
    void checkQuota(EnrolmentGuard.Locations locations) {
        if (!getAggregatorId().isEmpty() && operations.stream().anyMatch(OperationProto.Operation::hasEnrolDevices)) {
            long remainingCount = computeRemainingQuota(locations);
            long newCount = leader.getState()
                    .query(view -> operations.stream()
                            .filter(message -> message.hasEnrolDevices() && !isRepeat(view.queries(), message))
                            .flatMap(EnrolmentCheck::streamEnrolledIds)
                            .filter(id -> !view.queries().isEnrolled(id))
                            .distinct()
                            .count());
            if (newCount > remainingCount) {
                throw caller.createDenial(Operation.EnrolDevices.describeQuotaExcess(newCount, remainingCount));
            }
        }
    }

    private boolean isRepeat(ShardQueries queries, OperationProto.Operation message) {
        return queries.hasMarket(message.getMarketId())
                && findFirstResult(queries, (Operation.EnrolDevices) OperationCodec.decode(message), message) != null;
    }

    private long computeRemainingQuota(EnrolmentGuard.Locations locations) {
        long ownedCount = leader.getState().query(view -> {
            if (view.handoff().hasMovingMarkets()) {
                throw Status.UNAVAILABLE
                        .withDescription("markets are moving from this shard")
                        .asRuntimeException();
            }
            long excessCount = view.queries().countRemovedDevices(getAggregatorId())
                    - FREE_REMOVALS_PER_QUOTA * caller.token().getDeviceQuota();
            return view.queries().countEnrolledDevices(getAggregatorId()) + Math.max(0, excessCount);
        });
        return Math.max(0, caller.token().getDeviceQuota() - ownedCount - locations.ownedDeviceCount());
    }

    ApplyOperationsResponse runDry(EnrolmentGuard.Locations locations, long remainingMemoryDeviceCount) {
        ApplyOperationsResponse.Builder response =
                ApplyOperationsResponse.newBuilder().setRemainingMemoryDeviceCount(remainingMemoryDeviceCount);
        for (OperationProto.Operation message : operations) {
            if (!(OperationCodec.decode(message) instanceof Operation.EnrolDevices enrolment)) {
                throw new InvalidInputException("dry_run takes only enrolments, not " + message.getKindCase());
            }
            if (leader.getState().query(view -> view.handoff().hasDeparted(enrolment.marketId()))) {
                return response.setMarketMoved(true).build();
            }
            List<Long> firstResult =
                    leader.getState().query(view -> findFirstResult(view.queries(), enrolment, message));
            if (firstResult != null) {
                firstResult.forEach(
                        count -> response.setExecutedDeviceCount(response.getExecutedDeviceCount() + count));
                continue;
            }
            findDuplicate(message, locations).ifPresent(error -> {
                throw new InvalidInputException(error);
            });
            int newCount = leader.getState().query(view -> countNewDevices(view.queries(), enrolment));
            String feederId = enrolment.marketId();
            response.setNewDeviceCount(response.getNewDeviceCount() + newCount)
                    .putNewDeviceCounts(feederId, response.getNewDeviceCountsOrDefault(feederId, 0) + newCount)
                    .putRemainingDeviceCounts(
                            feederId,
                            leader.getState()
                                    .query(view ->
                                            view.queries().getSettings(feederId).getRemainingDeviceCount()));
        }
        if (!getAggregatorId().isEmpty()) {
            response.setRemainingDeviceQuota(computeRemainingQuota(locations));
        }
        return response.build();
    }

    private @Nullable List<Long> findFirstResult(
            ShardQueries queries, Operation.EnrolDevices enrolment, OperationProto.Operation message) {
        return Objects.requireNonNull(MarketChange.find(
                        enrolment,
                        message.toBuilder().clearHeader().build().toByteString(),
                        ChangeHeaders.addCaller(message.getHeader(), caller),
                        queries))
                .findFirstResult();
    }

    private int countNewDevices(ShardQueries queries, Operation.EnrolDevices enrolment) {
        if (!getAggregatorId().isEmpty()) {
            OwnerRights.findDenial(queries, enrolment, getAggregatorId()).ifPresent(denial -> {
                throw caller.createDenial(denial);
            });
        }
        int newCount = queries.checkEnrolment(enrolment).size();
        enrolment.devices().forEach(device -> rejectRemovedDevice(queries, device.id()));
        return newCount;
    }

    /** Every bulk enrolment begins with a dry run, so a repeated import cannot undo a removal. */
    private static void rejectRemovedDevice(ShardQueries queries, String deviceId) {
        DeviceDetail enrolled = queries.findDeviceWithoutOrders(deviceId);
        if (enrolled != null && enrolled.removed()) {
            throw new InvalidInputException(
                    "device '" + deviceId + "' has been removed; leave it out, or first restore it"
                            + " with 'device enrol' or POST /v1/markets/{marketId}/devices");
        }
    }

    /** Returns the error for a device or home of {@code operation} that another shard holds. It throws if that is another owner's. */
    Optional<String> findDuplicate(OperationProto.Operation operation, EnrolmentGuard.Locations locations) {
        String feederId = operation.getMarketId();
        // An id on the operation's own feeder is no duplicate: that feeder has moved, which the shard reports.
        for (String deviceId : streamEnrolledIds(operation).toList()) {
            String otherId = locations.feederIdsByDeviceId().getOrDefault(deviceId, feederId);
            if (!otherId.equals(feederId)) {
                if (locations.foreignDeviceIds().contains(deviceId)) {
                    throw caller.createDenial(OwnerRights.describeForeignDevice(deviceId));
                }
                return Optional.of(Operation.EnrolDevices.describeDuplicate("device", deviceId, otherId));
            }
        }
        for (String homeId : streamHomeIds(operation).toList()) {
            String otherId = locations.feederIdsByHomeId().getOrDefault(homeId, feederId);
            if (!otherId.equals(feederId) && !hasHome(feederId, homeId)) {
                if (locations.foreignHomeIds().contains(homeId)) {
                    throw caller.createDenial(OwnerRights.describeForeignHome(homeId));
                }
                return Optional.of(Operation.EnrolDevices.describeDuplicate("home", homeId, otherId));
            }
        }
        return Optional.empty();
    }

    /** Stored data of earlier releases may have a home on this feeder and on another. */
    private boolean hasHome(String feederId, String homeId) {
        return leader.getState()
                .query(view -> view.queries().findHomeFeederIds(List.of(homeId)).values().stream()
                        .anyMatch(feederIds -> feederIds.contains(feederId)));
    }

    private static Stream<String> streamEnrolledIds(OperationProto.Operation operation) {
        return operation.getEnrolDevices().getDevicesList().stream().map(device -> device.getId());
    }

    private static Stream<String> streamHomeIds(OperationProto.Operation operation) {
        return operation.getEnrolDevices().getDevicesList().stream().map(device -> device.getHomeId());
    }
}
