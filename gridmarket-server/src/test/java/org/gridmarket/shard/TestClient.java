package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.MarketViewCodec;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Role;
import org.gridmarket.protocol.v1.ApplyOperationsRequest;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.BatchResult;
import org.gridmarket.protocol.v1.ListDeviceEventsRequest;
import org.gridmarket.protocol.v1.ListSettlementRequest;
import org.gridmarket.protocol.v1.MarketRequest;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.protocol.v1.OperationServiceGrpc;
import org.gridmarket.protocol.v1.QueryServiceGrpc;
import org.gridmarket.protocol.v1.TradingServiceGrpc;

/** An operator's calls to the leaders of a {@link ShardCluster}. They are retried across changes of leader. */
public record TestClient(ShardCluster cluster) {
    public static final Caller OPERATOR = new Caller("operator", Role.OPERATOR, List.of());

    /** Loads the {@link TestGrid}, and waits until both feeders hold an allowance. */
    public static TestClient loadGrid(ShardCluster cluster) {
        TestClient client = new TestClient(cluster);
        for (int shardId : TestGrid.SHARD_IDS) {
            assertThat(client.applyOperations(shardId, TestGrid.listSetupOperations(shardId))
                            .getError())
                    .isEmpty();
        }
        for (String feederId : List.of("near", "far")) {
            awaitCondition()
                    .until(() -> client.getMarket(feederId)
                                    .slots()
                                    .get(1)
                                    .importFlow()
                                    .allowanceWatts()
                            > 0);
            awaitCondition().until(() -> client.getMarket(feederId).overview().quoting());
        }
        return client;
    }

    public <T> T call(int shardId, Function<ManagedChannel, T> call) {
        return call(OPERATOR, shardId, call);
    }

    private <T> T call(Caller caller, int shardId, Function<ManagedChannel, T> call) {
        return awaitCondition()
                .ignoreException(StatusRuntimeException.class)
                .until(() -> call.apply(cluster.connect(cluster.awaitLeaderId(shardId), caller)), Objects::nonNull);
    }

    public ApplyOperationsResponse applyOperations(int shardId, List<? extends Operation> operations) {
        ApplyOperationsRequest.Builder request =
                ApplyOperationsRequest.newBuilder().setShardId(shardId);
        operations.forEach(operation -> request.addOperations(OperationCodec.encode(operation)));
        return call(
                shardId,
                channel -> OperationServiceGrpc.newBlockingStub(channel).applyOperations(request.build()));
    }

    /** Sends one batch to the shard of its first device. */
    public BatchResult submit(List<Command> commands) {
        return submit(OPERATOR, commands);
    }

    public BatchResult submit(Caller caller, List<Command> commands) {
        int shardId = TestGrid.getShardId(commands.get(0).deviceId());
        return call(caller, shardId, channel -> {
            try (TestStream stream =
                    new TestStream(channel, OpenStream.newBuilder().setShardId(shardId))) {
                return stream.submit(commands);
            }
        });
    }

    public MarketDetail getMarket(String marketId) {
        MarketRequest request = createMarketRequest(marketId);
        var market = call(
                request.getShardId(),
                channel -> QueryServiceGrpc.newBlockingStub(channel).getMarket(request));
        return MarketViewCodec.decode(market);
    }

    public long getQuoteVersion(String marketId) {
        MarketRequest request = createMarketRequest(marketId);
        return call(
                        request.getShardId(),
                        channel -> QueryServiceGrpc.newBlockingStub(channel).getQuote(request))
                .getVersion();
    }

    public List<DecodedEvent> listEvents(String deviceId, long afterSequence, int limit) {
        ListDeviceEventsRequest request = ListDeviceEventsRequest.newBuilder()
                .setShardId(TestGrid.getShardId(deviceId))
                .setDeviceId(deviceId)
                .setAfterSequence(afterSequence)
                .setLimit(limit)
                .build();
        return DecodedEvent.decodeBatch(call(
                        request.getShardId(),
                        channel -> TradingServiceGrpc.newBlockingStub(channel).listDeviceEvents(request))
                .getEvents());
    }

    public List<SettlementRow> listSettlement(int shardId) {
        ListSettlementRequest request = ListSettlementRequest.newBuilder()
                .setShardId(shardId)
                .setToMillis(Long.MAX_VALUE)
                .build();
        return call(
                        shardId,
                        channel -> QueryServiceGrpc.newBlockingStub(channel).listSettlement(request))
                .getRowsList()
                .stream()
                .map(MarketViewCodec::decode)
                .toList();
    }

    /** Moves market time forward, and waits until both shards are in the new slot. */
    public void advanceToSlot(int slot) {
        long slotStartMillis = TestGrid.START_MILLIS + slot * TestGrid.SLOT_MILLIS;
        cluster.advanceClock(slotStartMillis);
        for (String feederId : List.of("near", "far")) {
            awaitCondition().until(() -> getMarket(feederId).slots().get(0).startMillis() == slotStartMillis);
        }
    }

    public static MarketRequest createMarketRequest(String marketId) {
        return MarketRequest.newBuilder()
                .setShardId(TestGrid.getShardId(marketId))
                .setMarketId(marketId)
                .build();
    }
}
