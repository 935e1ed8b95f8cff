package org.gridmarket.control;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.MarketAssignment;
import org.gridmarket.protocol.control.Member;
import org.gridmarket.protocol.control.ShardAssignment;
import org.gridmarket.protocol.v1.GetCallerRequest;
import org.gridmarket.protocol.v1.GetCallerResponse;
import org.gridmarket.protocol.v1.GetClockRequest;
import org.gridmarket.protocol.v1.GetClockResponse;
import org.gridmarket.protocol.v1.GetRoutingTableRequest;
import org.gridmarket.protocol.v1.GetRoutingTableResponse;
import org.gridmarket.protocol.v1.OperationProto.NodeKind;
import org.gridmarket.protocol.v1.RoutingServiceGrpc;
import org.gridmarket.replication.ReplicatedLog;
import org.gridmarket.shard.rpc.Statuses;

/** Serves the routing table and the clock to any authenticated caller, from the node's own state. */
public final class RoutingService extends RoutingServiceGrpc.RoutingServiceImplBase {
    private final ControlPlane control;
    private final Supplier<OptionalLong> marketMillis;
    private final boolean tls;
    private final SharedRead latestRead;

    public RoutingService(ControlPlane control, Supplier<OptionalLong> marketMillis, boolean tls) {
        this.control = control;
        this.marketMillis = marketMillis;
        this.tls = tls;
        latestRead = new SharedRead(control.createProposer()::readLatestView);
    }

    @Override
    public void getRoutingTable(GetRoutingTableRequest request, StreamObserver<GetRoutingTableResponse> observer) {
        Statuses.respond(
                observer,
                () -> (request.getLatest()
                                ? latestRead.requestLatestView()
                                : CompletableFuture.completedFuture(control.getView()))
                        .thenApply(view -> createTable(view.getState(), request)));
    }

    private GetRoutingTableResponse createTable(ControlState state, GetRoutingTableRequest request) {
        GetRoutingTableResponse.Builder table =
                GetRoutingTableResponse.newBuilder().setVersion(state.getVersion());
        if (request.getKnownVersion() != state.getVersion()) {
            addNodes(table, state);
            addShards(table, state);
            addMarkets(table, state);
        }
        return table.build();
    }

    @Override
    public void getClock(GetClockRequest request, StreamObserver<GetClockResponse> observer) {
        OptionalLong millis = marketMillis.get();
        if (millis.isEmpty()) {
            observer.onError(Status.UNAVAILABLE
                    .withDescription("the node has not yet agreed market time with a peer")
                    .asRuntimeException());
            return;
        }
        var clock = control.getView().getClock();
        observer.onNext(GetClockResponse.newBuilder()
                .setMarketMillis(millis.getAsLong())
                .setSpeed(clock.speed())
                .setPausedMillis(
                        clock.simulated() ? (long) ((double) control.getPause().getPausedMillis() * clock.speed()) : 0)
                .build());
        observer.onCompleted();
    }

    @Override
    public void getCaller(GetCallerRequest request, StreamObserver<GetCallerResponse> observer) {
        Caller caller = Caller.getCurrent();
        observer.onNext(GetCallerResponse.newBuilder()
                .setName(caller.name())
                .setRole(caller.role().name())
                .addAllDeviceIdPrefixes(caller.token().getDeviceIdPrefixesList())
                .setTokenScope(caller.token().toByteString())
                .build());
        observer.onCompleted();
    }

    private void addNodes(GetRoutingTableResponse.Builder table, ControlState state) {
        for (Member member : state.getMembersList()) {
            table.addNodesBuilder()
                    .setNodeId(member.getId())
                    .setGrpcAddress(MemberAddresses.formatGrpcAddress(member))
                    .setHttpUrl(MemberAddresses.formatHttpUrl(member, tls));
        }
    }

    private void addShards(GetRoutingTableResponse.Builder table, ControlState state) {
        Map<Integer, ReplicatedLog<?>> localLogs = control.getLocalLogs();
        for (ShardAssignment shard : state.getShardsList()) {
            if (shard.getId() != CellLayout.CONTROL_SHARD_ID && !shard.getForming()) {
                ReplicatedLog<?> log = localLogs.get(shard.getId());
                String leaderId = log == null ? null : log.getLeaderHint();
                table.addShardsBuilder()
                        .setShardId(shard.getId())
                        .addAllReplicaNodeIds(shard.getReplicaNodeIdsList())
                        .setLeaderNodeId(leaderId == null ? shard.getReplicaNodeIds(0) : leaderId);
            }
        }
    }

    private static void addMarkets(GetRoutingTableResponse.Builder table, ControlState state) {
        for (MarketAssignment assignment : state.getMarketsList()) {
            table.addMarketsBuilder()
                    .setMarketId(assignment.getMarket().getId())
                    .setParentId(assignment.getMarket().getParentId())
                    .setKind(NodeKind.valueOf(
                            "NODE_KIND_" + assignment.getMarket().getKind()))
                    .setShardId(assignment.getShardId())
                    .setInitialShardId(assignment.getInitialShardId());
        }
    }
}
