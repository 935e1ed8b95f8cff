package org.gridmarket.server.grpc;

import com.google.protobuf.CodedOutputStream;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.ShardQueries;
import org.gridmarket.core.settlement.SettlementCopy;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.QueuedPower;
import org.gridmarket.protocol.DeviceViewCodec;
import org.gridmarket.protocol.MarketViewCodec;
import org.gridmarket.protocol.NetworkCodec;
import org.gridmarket.protocol.access.DeviceScope;
import org.gridmarket.protocol.access.Permission;
import org.gridmarket.protocol.v1.CountDevicesResponse;
import org.gridmarket.protocol.v1.DeviceStatement;
import org.gridmarket.protocol.v1.ExplainOrderRequest;
import org.gridmarket.protocol.v1.GetDeviceRequest;
import org.gridmarket.protocol.v1.GetDeviceStatementRequest;
import org.gridmarket.protocol.v1.GetShardResponse;
import org.gridmarket.protocol.v1.ListDevicesRequest;
import org.gridmarket.protocol.v1.ListDevicesResponse;
import org.gridmarket.protocol.v1.ListHomeDevicesRequest;
import org.gridmarket.protocol.v1.ListHomeDevicesResponse;
import org.gridmarket.protocol.v1.ListMarketsResponse;
import org.gridmarket.protocol.v1.ListSettlementRequest;
import org.gridmarket.protocol.v1.ListSettlementResponse;
import org.gridmarket.protocol.v1.MarketRequest;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.protocol.v1.QueryServiceGrpc;
import org.gridmarket.protocol.v1.ShardRequest;
import org.gridmarket.protocol.v1.SumQueuedPowerResponse;
import org.gridmarket.protocol.v1.ViewProto;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.ShardView;
import org.gridmarket.shard.rpc.Statuses;

/** Reads a shard's markets and devices. Every call is linearizable, except that a quote states its age instead. */
final class QueryService extends QueryServiceGrpc.QueryServiceImplBase {
    private static final int MAX_SETTLEMENT_ROWS = 500_000;
    private static final int DEFAULT_MAX_RESPONSE_BYTES = 4 << 20;

    /** A gRPC client accepts 4 MiB by default. */
    private static final int MAX_DEVICE_PAGE_BYTES = 3 << 20;

    private final QueryRunner runner;

    QueryService(QueryRunner runner) {
        this.runner = runner;
    }

    @Override
    public void getShard(ShardRequest request, StreamObserver<GetShardResponse> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            caller.requireAllDevices();
            return leader.getState().query(QueryService::describeShard);
        });
    }

    @Override
    public void getSlotParameters(ShardRequest request, StreamObserver<OperationProto.MarketParameters> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            OperationProto.MarketParameters.Builder response = OperationProto.MarketParameters.newBuilder();
            for (Parameter parameter : List.of(Parameter.SLOT_MINUTES, Parameter.HORIZON_HOURS)) {
                response.putValues(
                        parameter.getKey(), leader.getState().getParameters().get(parameter));
            }
            return response.build();
        });
    }

    @Override
    public void listMarkets(ShardRequest request, StreamObserver<ListMarketsResponse> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            caller.requireAllDevices();
            ListMarketsResponse.Builder response = ListMarketsResponse.newBuilder();
            MovingMarkets.queryEachMarket(leader.getState(), ShardQueries::getOverview)
                    .forEach(market -> response.addMarkets(MarketViewCodec.encode(market)));
            return response.build();
        });
    }

    @Override
    public void getQuote(MarketRequest request, StreamObserver<ViewProto.Quote> observer) {
        runner.runAfter(ShardLeader::awaitFirstTick, request.getShardId(), observer, (caller, leader) -> {
            var quote = leader.getState().query(view -> leader.findQuote(view, request.getMarketId()));
            return MarketViewCodec.encode(Statuses.requireFound(quote, describeMarket(request)));
        });
    }

    @Override
    public void getMarket(MarketRequest request, StreamObserver<ViewProto.MarketDetail> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            caller.requireAllDevices();
            var market = query(leader, queries -> queries.findMarket(request.getMarketId()));
            return MarketViewCodec.encode(Statuses.requireFound(market, describeMarket(request)));
        });
    }

    @Override
    public void sumQueuedPower(MarketRequest request, StreamObserver<SumQueuedPowerResponse> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            caller.requireAllDevices();
            QueuedPower power = QueuedPower.sum(MovingMarkets.queryEachMarket(
                    leader.getState(),
                    (queries, marketId) -> queries.computeQueuedPower(marketId, request.getMarketId())));
            return SumQueuedPowerResponse.newBuilder()
                    .putAllImportWatts(power.importWatts())
                    .putAllExportWatts(power.exportWatts())
                    .build();
        });
    }

    @Override
    public void listDevices(ListDevicesRequest request, StreamObserver<ListDevicesResponse> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            var devices = query(leader, queries -> {
                Statuses.requireFound(
                        queries.findQuote(request.getMarketId()), "market '" + request.getMarketId() + "'");
                return queries.listDevices(request.getMarketId());
            });
            InputBounds.checkRange("offset", Integer.toUnsignedLong(request.getOffset()), 0, Integer.MAX_VALUE);
            var readable = devices.stream().filter(caller::canReadDevice).toList();
            ListDevicesResponse.Builder response = ListDevicesResponse.newBuilder();
            int index = request.getOffset();
            for (long byteCount = 0; index < readable.size() && byteCount < MAX_DEVICE_PAGE_BYTES; index++) {
                OperationProto.Device device = NetworkCodec.encode(readable.get(index));
                response.addDevices(device);
                byteCount += CodedOutputStream.computeMessageSize(ListDevicesResponse.DEVICES_FIELD_NUMBER, device);
            }
            return response.setNextOffset(index < readable.size() ? index : 0).build();
        });
    }

    @Override
    public void countDevices(ShardRequest request, StreamObserver<CountDevicesResponse> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            DeviceScope scope = caller.getScope();
            CountDevicesResponse.Builder response = CountDevicesResponse.newBuilder();
            MovingMarkets.queryEachMarket(
                            leader.getState(),
                            (queries, marketId) -> Map.entry(marketId, countDevicesInScope(queries, marketId, scope)))
                    .stream()
                    .filter(count -> count.getValue() > 0)
                    .forEach(count -> response.putDeviceCountsByFeederId(count.getKey(), count.getValue()));
            return response.build();
        });
    }

    @Override
    public void getDevice(GetDeviceRequest request, StreamObserver<ViewProto.DeviceDetail> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            var device = query(leader, queries -> {
                var detail = DeviceAccess.requireReadable(
                        caller, request.getDeviceId(), queries.findDevice(request.getDeviceId()));
                DeviceAccess.requireReservedFills(queries, request.getDeviceId());
                return detail;
            });
            return DeviceAccess.encodeDetail(caller, device);
        });
    }

    @Override
    public void getDeviceStatement(GetDeviceStatementRequest request, StreamObserver<DeviceStatement> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            if (caller.canReadAllDevices()) {
                caller.require(Permission.BILLING);
            }
            var found = query(leader, queries -> queries.findDevice(request.getDeviceId()));
            var device = found != null && DeviceAccess.hasOwned(caller, found)
                    ? found
                    : DeviceAccess.requireReadable(caller, request.getDeviceId(), found);
            return leader.getState()
                    .readStatement(device, request.getFromMillis(), request.getToMillis(), caller.getScope());
        });
    }

    @Override
    public void explainOrder(ExplainOrderRequest request, StreamObserver<ViewProto.Explanation> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            var explanation = query(leader, queries -> {
                DeviceAccess.checkReadable(
                        caller, request.getDeviceId(), queries.findDeviceWithoutOrders(request.getDeviceId()));
                DeviceAccess.requireReservedFills(queries, request.getDeviceId());
                return queries.findExplanation(request.getDeviceId(), request.getOrderId());
            });
            String description = "live order '" + request.getOrderId() + "' of device '" + request.getDeviceId() + "'";
            return DeviceViewCodec.encode(Statuses.requireFound(explanation, description));
        });
    }

    @Override
    public void listHomeDevices(ListHomeDevicesRequest request, StreamObserver<ListHomeDevicesResponse> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            ListHomeDevicesResponse.Builder response = ListHomeDevicesResponse.newBuilder();
            MovingMarkets.queryEachMarket(leader.getState(), (queries, marketId) -> {
                        var details = queries.listHomeDevices(marketId, request.getHomeId());
                        details.stream()
                                .filter(detail -> caller.canReadDevice(detail.device()))
                                .forEach(detail -> DeviceAccess.requireReservedFills(
                                        queries, detail.device().id()));
                        return details;
                    })
                    .stream()
                    .flatMap(List::stream)
                    .forEach(detail -> {
                        if (caller.canReadDevice(detail.device())) {
                            response.addDevices(DeviceAccess.encodeDetail(caller, detail));
                        } else if (DeviceAccess.hasOwned(caller, detail)) {
                            response.putFormerFeederIdsByDeviceId(
                                    detail.device().id(), detail.device().feederId());
                        }
                    });
            return response.build();
        });
    }

    @Override
    public void listSettlement(ListSettlementRequest request, StreamObserver<ListSettlementResponse> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            caller.requireAllDevices();
            caller.require(Permission.BILLING);
            long periodToMillis = Math.max(request.getToMillis(), request.getPeriodToMillis());
            Optional<String> gap = leader.getState()
                    .query(view ->
                            view.handoff().getSettlementGaps().describeGap(request.getFromMillis(), periodToMillis));
            if (gap.isPresent()) {
                throw Status.OUT_OF_RANGE.withDescription(gap.get()).asRuntimeException();
            }
            ListSettlementResponse response = readSettlement(leader, request.getFromMillis(), request.getToMillis());
            long maxBytes = request.getMaxResponseBytes() == 0
                    ? DEFAULT_MAX_RESPONSE_BYTES
                    : Integer.toUnsignedLong(request.getMaxResponseBytes());
            if (response.getSerializedSize() > maxBytes) {
                // The caller's library would report RESOURCE_EXHAUSTED, which clients retry.
                throw new InvalidInputException("the settlement of the period has " + response.getSerializedSize()
                        + " bytes, more than " + maxBytes + "; request a shorter period, or raise max_response_bytes");
            }
            return response;
        });
    }

    private static ListSettlementResponse readSettlement(ShardLeader leader, long fromMillis, long toMillis)
            throws IOException {
        record Capture(ShardView view, SettlementCopy ledgers, List<SettlementRow> adjustments) {}
        Capture capture = leader.getState()
                .query(current -> new Capture(
                        current,
                        current.copyOpenSettlement(fromMillis, toMillis, MAX_SETTLEMENT_ROWS),
                        current.handoff().listAdjustments(fromMillis, toMillis)));
        ShardView view = capture.view();
        int minOpenRowCount =
                capture.ledgers().getSlotCount() + capture.adjustments().size();
        List<SettlementRow> closedRows = leader.getSettlementIndex()
                .listRows(
                        leader.getState().getHistory(),
                        view.lastSettlementPosition(),
                        fromMillis,
                        toMillis,
                        MAX_SETTLEMENT_ROWS - minOpenRowCount);
        checkSettlementRowCount(closedRows.size() + minOpenRowCount);
        ListSettlementResponse.Builder response = ListSettlementResponse.newBuilder();
        Consumer<SettlementRow> addRow = row -> {
            checkSettlementRowCount(response.getRowsCount() + 1);
            response.addRows(MarketViewCodec.encode(row));
        };
        closedRows.forEach(addRow);
        capture.ledgers().drainRows(addRow);
        capture.adjustments().forEach(addRow);
        return response.setHistoryPosition(view.epochs().toPosition(view.historyPosition()))
                .setNextFromMillis(response.getRowsCount() == 0 ? skipEmptySlots(leader, toMillis) : toMillis)
                .build();
    }

    private static void checkSettlementRowCount(int rowCount) {
        if (rowCount > MAX_SETTLEMENT_ROWS) {
            throw new InvalidInputException("the period has more than " + MAX_SETTLEMENT_ROWS
                    + " settlement rows on one shard; request a shorter one");
        }
    }

    /** Returns the first time from {@code fromMillis} on at which a slot starts that has rows, or can still get them. */
    private static long skipEmptySlots(ShardLeader leader, long fromMillis) throws IOException {
        record Start(long openMillis, long lastSettlementPosition) {}
        Start start = leader.getState()
                .query(view -> new Start(view.findFirstOpenSlot(fromMillis), view.lastSettlementPosition()));
        long settledMillis = leader.getSettlementIndex()
                .findFirstSlot(leader.getState().getHistory(), start.lastSettlementPosition(), fromMillis);
        return Math.min(settledMillis, start.openMillis());
    }

    private static int countDevicesInScope(ShardQueries queries, String marketId, DeviceScope scope) {
        return (int) queries.listDevices(marketId).stream()
                .filter(device -> scope.contains(device.id(), device.aggregatorId()))
                .count();
    }

    private static GetShardResponse describeShard(ShardView view) {
        return GetShardResponse.newBuilder()
                .setMarketMillis(view.queries().getMarketMillis())
                .setParameters(NetworkCodec.encode(view.queries().getParameters()))
                .addAllMarketIds(view.queries().listMarketIds())
                .setHistoryPosition(view.epochs().toPosition(view.historyPosition()))
                .build();
    }

    private static <T> T query(ShardLeader leader, Function<ShardQueries, T> query) {
        return leader.getState().query(view -> query.apply(view.queries()));
    }

    private static String describeMarket(MarketRequest request) {
        return "market '" + request.getMarketId() + "'";
    }
}
