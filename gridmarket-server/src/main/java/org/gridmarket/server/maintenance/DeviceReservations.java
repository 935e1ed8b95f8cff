package org.gridmarket.server.maintenance;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.grpc.Status;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.gridmarket.control.ControlView;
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

    private record Reservation(int shardId, boolean isHome, String id) {}

    DeviceReservations(Supplier<ControlView> views, LeaderSender sender, Executor executor) {
        this.views = views;
        this.sender = sender;
        this.executor = executor;
    }

    @Override
    public CompletableFuture<ApplyOperationsResponse> runExclusively(
            int shardId,
            List<String> deviceIds,
            List<String> homeIds,
            Function<Locations, CompletableFuture<ApplyOperationsResponse>> enrolment) {
        ControlView view = views.get();
        // A load has checked its whole device list, and would cost a lookup for each device on each shard.
        if (deviceIds.isEmpty() || view.getState().getLoad().getPhase() != Load.Phase.LOADED) {
            return enrolment.apply(Locations.NONE);
        }
        List<Reservation> reserved = listReservations(shardId, deviceIds, homeIds);
        reservations.addAll(reserved);
        List<CompletableFuture<NodeResponse>> responses = view.getMarketShardIds().stream()
                .filter(otherId -> otherId != shardId)
                .map(otherId -> sender.askLeader(
                        view.getReplicaNodeIds(otherId),
                        NodeRequest.newBuilder()
                                .setFindDevices(DeviceSearch.newBuilder()
                                        .setShardId(otherId)
                                        .addAllDeviceIds(deviceIds)
                                        .addAllHomeIds(homeIds))
                                .build()))
                .toList();
        return CompletableFuture.allOf(responses.toArray(CompletableFuture[]::new))
                .thenCompose(answered -> enrolment.apply(mergeResponses(view, responses)))
                .whenComplete((response, failure) -> reserved.forEach(reservations::remove));
    }

    private static List<Reservation> listReservations(int shardId, List<String> deviceIds, List<String> homeIds) {
        return Stream.concat(
                        deviceIds.stream().map(id -> new Reservation(shardId, /* isHome= */ false, id)),
                        homeIds.stream().map(id -> new Reservation(shardId, /* isHome= */ true, id)))
                .toList();
    }

    /** Reads the reservations before the state, because an id leaves the first only after it has entered the second. */
    CompletableFuture<NodeResponse> findDevices(ShardLeader leader, DeviceSearch search) {
        int shardId = leader.getReplica().getShardId();
        boolean reserved = listReservations(shardId, search.getDeviceIdsList(), search.getHomeIdsList()).stream()
                .anyMatch(reservations::contains);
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
        for (String deviceId : search.getDeviceIdsList()) {
            DeviceDetail detail = view.queries().findDeviceWithoutOrders(deviceId);
            if (detail != null) {
                response.putFeederIdsByDeviceId(deviceId, detail.device().feederId());
            }
        }
        view.queries()
                .findHomeFeederIds(search.getHomeIdsList())
                .forEach((homeId, feederIds) -> response.putFeederIdsByHomeId(homeId, feederIds.first()));
        return response.build();
    }

    private Locations mergeResponses(ControlView view, List<CompletableFuture<NodeResponse>> responses) {
        Locations locations = new Locations(new HashMap<>(), new HashMap<>());
        for (CompletableFuture<NodeResponse> response : responses) {
            if (response.join().getUnsettled() || views.get().getVersion() != view.getVersion()) {
                throw Status.UNAVAILABLE
                        .withDescription(
                                "another shard is enrolling one of the devices or homes, or markets are moving")
                        .asRuntimeException();
            }
            locations.feederIdsByDeviceId().putAll(response.join().getFeederIdsByDeviceIdMap());
            locations.feederIdsByHomeId().putAll(response.join().getFeederIdsByHomeIdMap());
        }
        return locations;
    }
}
