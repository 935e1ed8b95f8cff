package org.gridmarket.server.maintenance;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.control.DeviceSearch;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.server.grpc.EnrolmentGuard;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardView;

/**
 * Makes enrolment atomic across shards, without a global index. A leader reserves the ids in memory, asks every other
 * shard's leader for them, and keeps the reservation until its entry is applied. Of two concurrent enrolments at least
 * one therefore sees the other. A reservation need not survive its leader: the next leader answers only after it has
 * applied every earlier entry that can still commit.
 */
final class DeviceReservations implements EnrolmentGuard {
    private final Supplier<ControlView> views;
    private final LeaderSender sender;
    private final Executor executor;
    private final Multiset<Reservation> reservations = ConcurrentHashMultiset.create();

    private enum Kind {
        DEVICE,
        HOME,
        AGGREGATOR
    }

    private record Reservation(int shardId, Kind kind, String id) {}

    DeviceReservations(Supplier<ControlView> views, LeaderSender sender, Executor executor) {
        this.views = views;
        this.sender = sender;
        this.executor = executor;
    }

    @Override
    public CompletableFuture<ApplyOperationsResponse> runExclusively(
            DeviceSearch search,
            boolean isLoad,
            Function<Locations, CompletableFuture<ApplyOperationsResponse>> enrolment) {
        ControlView view = views.get();
        if (search.getDeviceIdsCount() == 0) {
            return enrolment.apply(Locations.NONE);
        }
        if (view.getState().getLoad().getPhase() != Load.Phase.LOADED) {
            if (!isLoad || !search.getAggregatorId().isEmpty()) {
                throw new InvalidInputException(
                        "no device can be enrolled before the cluster's load has finished; repeat 'cluster load'");
            }
            // A load has checked its whole device list, and would cost a lookup for each device on each shard.
            return enrolment.apply(Locations.NONE);
        }
        List<Reservation> reserved = listReservations(search);
        reservations.addAll(reserved);
        if (reservations.count(new Reservation(search.getShardId(), Kind.AGGREGATOR, search.getAggregatorId())) > 1) {
            reserved.forEach(reservations::remove);
            throw createConflict();
        }
        List<CompletableFuture<NodeResponse>> responses = view.getMarketShardIds().stream()
                .filter(otherId -> otherId != search.getShardId())
                .map(otherId -> sender.askLeader(
                        view.getReplicaNodeIds(otherId),
                        NodeRequest.newBuilder()
                                .setFindDevices(search.toBuilder().setShardId(otherId))
                                .build()))
                .toList();
        return CompletableFuture.allOf(responses.toArray(CompletableFuture[]::new))
                .thenCompose(answered -> enrolment.apply(mergeResponses(view, responses)))
                .whenComplete((response, failure) -> reserved.forEach(reservations::remove));
    }

    private static List<Reservation> listReservations(DeviceSearch search) {
        List<Reservation> listed = new ArrayList<>();
        search.getDeviceIdsList().forEach(id -> listed.add(new Reservation(search.getShardId(), Kind.DEVICE, id)));
        search.getHomeIdsList().forEach(id -> listed.add(new Reservation(search.getShardId(), Kind.HOME, id)));
        if (!search.getAggregatorId().isEmpty()) {
            listed.add(new Reservation(search.getShardId(), Kind.AGGREGATOR, search.getAggregatorId()));
        }
        return listed;
    }

    /** Reads the reservations before the state, because an id leaves the first only after it has entered the second. */
    CompletableFuture<NodeResponse> findDevices(ShardLeader leader, DeviceSearch search) {
        boolean reserved = listReservations(search).stream().anyMatch(reservations::contains);
        return leader.getReplica()
                .getLog()
                .requestReadBarrier()
                .thenApplyAsync(
                        index -> {
                            // A follower passes a read barrier too, but does not know the new leader's reservations.
                            boolean unsettled = reserved
                                    || !leader.equals(leader.getReplica().findLeader());
                            return leader.getState().query(view -> describeDevices(view, search, unsettled));
                        },
                        executor);
    }

    private static NodeResponse describeDevices(ShardView view, DeviceSearch search, boolean unsettled) {
        NodeResponse.Builder response = NodeResponse.newBuilder()
                .setUnsettled(unsettled || view.handoff().hasMovingMarkets());
        if (!search.getAggregatorId().isEmpty()) {
            response.setOwnedDeviceCount(view.queries().countEnrolledDevices(search.getAggregatorId()))
                    .addAllForeignHomeIds(view.queries()
                            .findForeignHomeFeederIds(search.getHomeIdsList(), search.getAggregatorId())
                            .keySet());
        }
        for (String deviceId : search.getDeviceIdsList()) {
            DeviceDetail detail = view.queries().findDeviceWithoutOrders(deviceId);
            if (detail != null) {
                response.putFeederIdsByDeviceId(deviceId, detail.device().feederId());
                if (!search.getAggregatorId().isEmpty()
                        && !search.getAggregatorId().equals(detail.device().aggregatorId())) {
                    response.addForeignDeviceIds(deviceId);
                }
            }
        }
        view.queries()
                .findHomeFeederIds(search.getHomeIdsList())
                .forEach((homeId, feederIds) -> response.putFeederIdsByHomeId(homeId, feederIds.first()));
        return response.build();
    }

    private static StatusRuntimeException createConflict() {
        return Status.UNAVAILABLE
                .withDescription(
                        "another call is enrolling one of the devices or homes, or for the same aggregator, or markets are moving")
                .asRuntimeException();
    }

    private Locations mergeResponses(ControlView view, List<CompletableFuture<NodeResponse>> responses) {
        Locations locations = new Locations(
                new HashMap<>(),
                new HashMap<>(),
                new HashSet<>(),
                new HashSet<>(),
                responses.stream()
                        .mapToLong(response -> response.join().getOwnedDeviceCount())
                        .sum());
        for (CompletableFuture<NodeResponse> response : responses) {
            if (response.join().getUnsettled() || views.get().getVersion() != view.getVersion()) {
                throw createConflict();
            }
            locations.feederIdsByDeviceId().putAll(response.join().getFeederIdsByDeviceIdMap());
            locations.feederIdsByHomeId().putAll(response.join().getFeederIdsByHomeIdMap());
            locations.foreignDeviceIds().addAll(response.join().getForeignDeviceIdsList());
            locations.foreignHomeIds().addAll(response.join().getForeignHomeIdsList());
        }
        return locations;
    }
}
