package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.protocol.CommandBatchWriter;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OwnerMemoryTest {
    private static final int FEEDER_COUNT = 30;
    private static final int DEVICES_PER_FEEDER = 1000;
    private static final int DEVICE_COUNT = FEEDER_COUNT * DEVICES_PER_FEEDER;
    private static final MarketMemory NEARLY_FULL_NODE = new MarketMemory(999, 1000);

    private final OwnerMemory memory = new OwnerMemory();
    private final LogEntry scarceEntry = LogEntry.newBuilder()
            .setMemoryState(MemoryState.MEMORY_LOW)
            .addCommandBatches(ScopedCommandBatch.newBuilder().addDeviceIdPrefixes("f0"))
            .addCommandBatches(ScopedCommandBatch.newBuilder().addDeviceIdPrefixes("f9"))
            .addCommandBatches(ScopedCommandBatch.newBuilder().addDeviceIdPrefixes("f10"))
            .build();
    private EntryApplier applier;
    private long nowNanos = System.nanoTime();

    /** Only the first and the last feeder of a pass have an order. */
    @BeforeEach
    void loadShard() throws IOException {
        OperationBatch.Builder operations = OperationBatch.newBuilder();
        for (int feeder = 0; feeder < FEEDER_COUNT; feeder++) {
            String id = "f" + feeder;
            Network network = new Network(List.of(
                    new NetworkNode("root", null, NodeKind.GSP, 300_000, 300_000),
                    new NetworkNode(id, "root", NodeKind.FEEDER, 200_000, 200_000)));
            List<Device> devices = IntStream.range(0, DEVICES_PER_FEEDER)
                    .mapToObj(index -> new Device(id + "-" + index, id + "-home-" + index, id, DeviceKind.EV, 7000, 0))
                    .toList();
            for (Operation operation : List.of(
                    Operation.AddMarket.of(network, id),
                    new Operation.EnrolDevices(id, devices),
                    new Operation.OpenMarket(id))) {
                operations.addOperations(OperationCodec.encode(operation).toByteString());
            }
        }
        applier = EntryApplier.load(null, new SkippedInputs(), new ShardObserver() {});
        applier.apply(
                1,
                1,
                LogEntry.newBuilder()
                        .setMarketMillis(TestGrid.START_MILLIS)
                        .addOperationBatches(operations)
                        .addCommandBatches(ScopedCommandBatch.newBuilder()
                                .addDeviceIdPrefixes("")
                                .setCommands(CommandBatchWriter.encode(List.of(
                                        TestGrid.createCommand("f0-1", 1, 5000),
                                        TestGrid.createCommand("f9-1", 1, 5000)))))
                        .build());
    }

    @Test
    void slowEntriesEachReadABoundedPartOfTheDevices() {
        List<Integer> deviceCounts = IntStream.range(0, 5)
                .mapToObj(index -> recordEntry(TimeUnit.SECONDS.toNanos(2), 0))
                .toList();

        assertThat(deviceCounts).allMatch(count -> count <= DEVICE_COUNT / 4);
        assertThat(deviceCounts.stream().mapToInt(count -> count).sum()).isEqualTo(DEVICE_COUNT);
        assertThat(memory.listFullOwners(NEARLY_FULL_NODE)).containsExactlyInAnyOrder("\nf0", "\nf9");
    }

    @Test
    void lastResultAppliesDuringTheNextPass() {
        assertThat(recordEntry(0, DEVICE_COUNT)).isEqualTo(DEVICE_COUNT);

        assertThat(recordEntry(TimeUnit.SECONDS.toNanos(2), 0)).isBetween(1, DEVICE_COUNT / 4);

        assertThat(memory.listFullOwners(NEARLY_FULL_NODE)).containsExactlyInAnyOrder("\nf0", "\nf9");
    }

    private int recordEntry(long elapsedNanos, int commandCount) {
        nowNanos += elapsedNanos;
        return memory.recordEntry(
                scarceEntry, commandCount, nowNanos, applier.getView().queries());
    }
}
