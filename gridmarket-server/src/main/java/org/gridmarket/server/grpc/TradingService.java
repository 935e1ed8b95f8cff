package org.gridmarket.server.grpc;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.EventPage;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.network.Ownership;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.WireLimits;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.v1.GetLeaderRequest;
import org.gridmarket.protocol.v1.GetLeaderResponse;
import org.gridmarket.protocol.v1.ListDeviceEventsRequest;
import org.gridmarket.protocol.v1.ListDeviceEventsResponse;
import org.gridmarket.protocol.v1.LocateDevicesRequest;
import org.gridmarket.protocol.v1.LocateDevicesResponse;
import org.gridmarket.protocol.v1.TradeRequest;
import org.gridmarket.protocol.v1.TradeResponse;
import org.gridmarket.protocol.v1.TradingServiceGrpc;
import org.gridmarket.shard.ShardHost;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardReplica;
import org.gridmarket.shard.ShardState;
import org.gridmarket.shard.ShardView;
import org.gridmarket.shard.history.DeviceHistory;
import org.gridmarket.shard.rpc.Statuses;

/** The calls of the order path. */
final class TradingService extends TradingServiceGrpc.TradingServiceImplBase {
    private final ShardHost host;
    private final QueryRunner runner;
    private final TradeStreams streams;

    TradingService(ShardHost host, QueryRunner runner, TradeStreams streams) {
        this.host = host;
        this.runner = runner;
        this.streams = streams;
    }

    /** As {@link #bindService}, with a {@code Trade} whose responses are already encoded. */
    ServerServiceDefinition bindServiceWithStreams() {
        MethodDescriptor<TradeRequest, TradeResponse> trade = TradingServiceGrpc.getTradeMethod();
        ServerServiceDefinition.Builder service = ServerServiceDefinition.builder(TradingServiceGrpc.SERVICE_NAME);
        bindService().getMethods().stream()
                .filter(method -> !method.getMethodDescriptor().equals(trade))
                .forEach(service::addMethod);
        return service.addMethod(
                        trade.toBuilder(trade.getRequestMarshaller(), new BytesMarshaller())
                                .build(),
                        ServerCalls.asyncBidiStreamingCall(observer -> streams.openGrpcStream(
                                Caller.getCurrent(), (ServerCallStreamObserver<ByteString>) observer)))
                .build();
    }

    @Override
    public void getLeader(GetLeaderRequest request, StreamObserver<GetLeaderResponse> observer) {
        Statuses.respond(observer, () -> {
            ShardReplica replica = host.requireReplica(request.getShardId());
            ShardLeader leader = replica.findLeader();
            GetLeaderResponse.Builder response = GetLeaderResponse.newBuilder()
                    .setLeaderNodeId(Objects.toString(replica.getLog().getLeaderHint(), ""))
                    .setTerm(leader == null ? 0 : leader.getTerm());
            replica.findHistoryPosition().ifPresent(response::setHistoryPosition);
            response.putAllArrivalSourcePositions(replica.getArrivalSourcePositions());
            return CompletableFuture.completedFuture(response.build());
        });
    }

    @Override
    public void locateDevices(LocateDevicesRequest request, StreamObserver<LocateDevicesResponse> observer) {
        QueryRunner.Query<LocateDevicesResponse> query = (caller, leader) -> {
            InputBounds.checkRange("device count", request.getDeviceIdsCount(), 0, WireLimits.MAX_LOCATED_DEVICES);
            return leader.getState().query(view -> findDevices(request, caller, view));
        };
        if (request.getAllowsStaleRead()) {
            runner.runAfter(leader -> CompletableFuture.allOf(), request.getShardId(), observer, query);
        } else {
            runner.runLinearizable(request.getShardId(), observer, query);
        }
    }

    @Override
    public void listDeviceEvents(ListDeviceEventsRequest request, StreamObserver<ListDeviceEventsResponse> observer) {
        runner.runLinearizable(
                request.getShardId(), observer, (caller, leader) -> readEventPage(request, caller, leader.getState()));
    }

    private static ListDeviceEventsResponse readEventPage(
            ListDeviceEventsRequest request, Caller caller, ShardState state) throws IOException {
        String deviceId = request.getDeviceId();
        long afterSequence = InputBounds.checkRange(
                "after sequence", request.getAfterSequence(), EventPage.OLDEST_RETAINED, Long.MAX_VALUE);
        long limit = InputBounds.checkRange("limit", request.getLimit(), 0, Integer.MAX_VALUE);
        ListDeviceEventsResponse.Builder response = ListDeviceEventsResponse.newBuilder();
        DeviceDetail device = state.query(view -> {
            DeviceDetail found = DeviceAccess.requireReadable(
                    caller, deviceId, view.queries().findDeviceWithoutOrders(deviceId));
            response.setEpochId(view.handoff()
                    .getHistories()
                    .getHistory(found.device().feederId())
                    .getEpochId());
            return found;
        });
        response.setLastSequence(device.lastEventSequence());
        checkCursor(request, response);
        DeviceHistory history = state.getDeviceHistory();
        if (afterSequence == EventPage.OLDEST_RETAINED) {
            long expiredBeforeMillis = state.readExpiredBeforeMillis();
            afterSequence = expiredBeforeMillis == 0
                    ? 0
                    : history.findFirstSequence(device.lastPosition(), device.lastEventSequence()) - 1;
            // Read again, because more events may have expired during the walk.
            response.setExpiredBeforeMillis(afterSequence == 0 ? 0 : state.readExpiredBeforeMillis());
        }
        long pageSize = limit == 0 ? WireLimits.MAX_PAGE_EVENTS : Math.min(limit, WireLimits.MAX_PAGE_EVENTS);
        for (Ownership.Period period : DeviceAccess.listReadablePeriods(caller, device)) {
            long skippedSequence = Math.max(afterSequence, period.afterSequence());
            long eventCount = Math.min(pageSize, period.lastSequence() - skippedSequence);
            if (eventCount > 0) {
                response.setEvents(history.listEvents(
                        deviceId, device.lastPosition(), skippedSequence + 1, skippedSequence + eventCount));
                break;
            }
        }
        return response.build();
    }

    private static void checkCursor(ListDeviceEventsRequest request, ListDeviceEventsResponse.Builder page) {
        long sequence = request.getAfterSequence();
        String problem = null;
        if (sequence > 0 && page.getEpochId() != 0 && page.getEpochId() != request.getEpochId()) {
            problem = "a restore or a forced recovery may have issued event " + sequence + " of device '"
                    + request.getDeviceId()
                    + "' again; read its events from the start, and continue from each page's cursor, which has epoch id "
                    + page.getEpochId();
        } else if (sequence > page.getLastSequence() && request.getEpochId() != page.getEpochId()) {
            problem = "device '" + request.getDeviceId() + "' does not have event " + sequence + " of the cursor";
        }
        if (problem != null) {
            throw Status.OUT_OF_RANGE.withDescription(problem).asRuntimeException();
        }
    }

    private static LocateDevicesResponse findDevices(LocateDevicesRequest request, Caller caller, ShardView view) {
        ShardQueries queries = view.queries();
        LocateDevicesResponse.Builder response = LocateDevicesResponse.newBuilder()
                .setHasMovingMarkets(view.handoff().hasMovingMarkets());
        DeviceScope scope = caller.getScope();
        for (String deviceId : request.getDeviceIdsList()) {
            DeviceDetail detail = scope.mayContain(deviceId) ? queries.findDeviceWithoutOrders(deviceId) : null;
            if (detail != null && scope.contains(deviceId, detail.device().aggregatorId())) {
                response.addDevicesBuilder()
                        .setDeviceId(deviceId)
                        .setFeederId(detail.device().feederId())
                        .setNextSequence(detail.nextSequence());
            } else if (detail != null || !scope.mayContain(deviceId)) {
                response.addForbiddenDeviceIds(deviceId);
            }
        }
        return response.build();
    }
}
