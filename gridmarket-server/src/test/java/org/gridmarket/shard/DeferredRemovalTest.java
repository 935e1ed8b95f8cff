package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.v1.ApplyOperationsResponse;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.gridmarket.server.launcher.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A relief round between two shards locks the order of "buyer" while an operator removes that device. */
class DeferredRemovalTest {
    private static final long SLOT_START_MILLIS = TestClusters.CLOCK.startMillis() + BaseLoad.PERIOD_MILLIS;
    private static final int ROUND_TICK_COUNT = 40;
    private static final Network NETWORK = new Network(List.of(
            new NetworkNode("gsp", null, NodeKind.GSP, 10_000, 10_000),
            new NetworkNode("left", "gsp", NodeKind.FEEDER, 20_000, 20_000),
            new NetworkNode("right", "gsp", NodeKind.FEEDER, 20_000, 20_000)));

    private long marketMillis;

    @Test
    void retryWithTheSameKeyExecutesAfterTheLock(@TempDir Path directory) throws IOException {
        OperationBatch.Builder removal = createBatch(new Operation.RemoveDevices("left", List.of("buyer")))
                .addHeaders(OperationProto.ChangeHeader.newBuilder().setIdempotencyKey("removal"));
        int deferredCount = 0;
        for (int tickCount = 1; tickCount < ROUND_TICK_COUNT; tickCount++) {
            try (UnreplicatedShard parent =
                            new UnreplicatedShard(directory.resolve("parent-" + tickCount), ShardObserver.NONE);
                    UnreplicatedShard feeders =
                            new UnreplicatedShard(directory.resolve("feeders-" + tickCount), ShardObserver.NONE)) {
                offerRelief(parent, feeders);
                runTicks(parent, feeders, tickCount);
                deferredCount += applyBatch(feeders, removal).getMarketMoved() ? 1 : 0;
                runTicks(parent, feeders, ROUND_TICK_COUNT);

                assertThat(applyBatch(feeders, removal).getAppliedCount())
                        .as("tickCount %d", tickCount)
                        .isOne();
                assertThat(feeders.getState()
                                .query(view -> view.queries().findDevice("buyer"))
                                .removed())
                        .isTrue();
            }
        }
        assertThat(deferredCount).isPositive();
    }

    private void offerRelief(UnreplicatedShard parent, UnreplicatedShard feeders) {
        marketMillis = SLOT_START_MILLIS - 100_000;
        for (NetworkNode node : NETWORK.getNodes()) {
            UnreplicatedShard shard = node.kind() == NodeKind.GSP ? parent : feeders;
            applyBatch(shard, createBatch(Operation.AddMarket.of(NETWORK, node.id())));
            applyBatch(shard, createBatch(new Operation.OpenMarket(node.id())));
        }
        SlotSupply supply = new SlotSupply(SLOT_START_MILLIS, List.of(new Tranche(10_000, 1_000_000)));
        applyBatch(parent, createBatch(new Operation.PublishSupply("gsp", List.of(supply))));
        for (String deviceId : List.of("holder", "buyer")) {
            placeOrder(feeders, deviceId, "left", Side.BUY, OrderTerms.NO_LIMIT_PRICE);
            runTicks(parent, feeders, ROUND_TICK_COUNT);
        }
        placeOrder(feeders, "seller", "right", Side.SELL, 40_000);
    }

    private void placeOrder(UnreplicatedShard shard, String deviceId, String feederId, Side side, int limitPrice) {
        Device device = new Device(deviceId, "home-" + deviceId, feederId, DeviceKind.BATTERY, 10_000, 10_000);
        applyBatch(shard, createBatch(new Operation.EnrolDevices(feederId, List.of(device))));
        OrderTerms terms = new OrderTerms(
                side,
                5000,
                SLOT_START_MILLIS,
                SLOT_START_MILLIS + BaseLoad.PERIOD_MILLIS,
                10_000,
                ServiceLevel.GOLD,
                limitPrice);
        CommandBatchWriter writer = new CommandBatchWriter();
        writer.add(new Command(deviceId, 1, Action.PLACE, "order", terms, Command.NO_QUOTE));
        applyEntry(
                shard,
                LogEntry.newBuilder()
                        .addCommandBatches(ScopedCommandBatch.newBuilder()
                                .setCommands(writer.finish())
                                .addDeviceIdPrefixes("")));
    }

    private void runTicks(UnreplicatedShard parent, UnreplicatedShard feeders, int tickCount) {
        for (int tick = 0; tick < tickCount; tick++) {
            marketMillis += MarketShard.TICK_MILLIS;
            applyEntry(parent, LogEntry.newBuilder().setTick(true).addMessageBatches(feeders.takeMessages()));
            applyEntry(feeders, LogEntry.newBuilder().setTick(true).addMessageBatches(parent.takeMessages()));
        }
    }

    private static OperationBatch.Builder createBatch(Operation operation) {
        return OperationBatch.newBuilder()
                .addOperations(OperationCodec.encode(operation).toByteString());
    }

    private ApplyOperationsResponse applyBatch(UnreplicatedShard shard, OperationBatch.Builder batch) {
        return applyEntry(shard, LogEntry.newBuilder().addOperationBatches(batch))
                .operationResults()
                .get(0);
    }

    private EntryOutcome applyEntry(UnreplicatedShard shard, LogEntry.Builder entry) {
        return shard.applyEntry(entry.setMarketMillis(marketMillis).setMonotonicMillis(marketMillis));
    }
}
