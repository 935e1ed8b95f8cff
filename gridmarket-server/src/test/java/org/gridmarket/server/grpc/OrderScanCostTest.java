package org.gridmarket.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.protocol.OperationCodec;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Role;
import org.gridmarket.protocol.v1.ScanOrdersRequest;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.OperationBatch;
import org.gridmarket.shard.ShardObserver;
import org.gridmarket.shard.UnreplicatedShard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One thread serves all scans in turn, so concurrent exports time out if each costs as much as the shard has devices. */
class OrderScanCostTest {
    private static final Duration SLOW_ENTRY_DURATION = Duration.ofMillis(1200);
    private static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(10);

    @Test
    void scanOfATokenWithOneDeviceTakesOneSlice(@TempDir Path directory) throws IOException {
        try (UnreplicatedShard shard = new UnreplicatedShard(directory, ShardObserver.NONE)) {
            addFeederWithOtherDevices(shard);
            applyOperation(shard, new Operation.EnrolDevices("f", List.of(createDevice("own"))));

            assertThat(countSlices(shard, new Caller("owner", Role.AGGREGATOR, List.of("own")), 1))
                    .as("slices")
                    .isEqualTo(1);
        }
    }

    @Test
    void responseEndsSoonerWhileManyScansWait(@TempDir Path directory) throws IOException {
        try (UnreplicatedShard shard = new UnreplicatedShard(directory, ShardObserver.NONE)) {
            addFeederWithOtherDevices(shard);
            Caller operator = new Caller("operator", Role.OPERATOR, List.of());

            assertThat(countSlices(shard, operator, 1)).isEqualTo(4);
            assertThat(countSlices(shard, operator, 100)).isEqualTo(1);
        }
    }

    @Test
    void fewScansBetweenSlowEntriesRespondBeforeTheTimeout(@TempDir Path directory) throws IOException {
        assertThat(computeQueueDuration(directory, 4)).isLessThan(GATEWAY_TIMEOUT);
    }

    @Test
    @ExpectedFailure("each scan waits for an entry of its own")
    void manyScansBetweenSlowEntriesRespondBeforeTheTimeout(@TempDir Path directory) throws IOException {
        assertThat(computeQueueDuration(directory, 16)).isLessThan(GATEWAY_TIMEOUT);
    }

    /** Returns the time for one response to each of {@code scanCount} scans, if each slice follows a slow entry. */
    private static Duration computeQueueDuration(Path directory, int scanCount) throws IOException {
        try (UnreplicatedShard shard = new UnreplicatedShard(directory, ShardObserver.NONE)) {
            addFeederWithOtherDevices(shard);
            Caller operator = new Caller("operator", Role.OPERATOR, List.of());
            return SLOW_ENTRY_DURATION.multipliedBy(
                    (long) scanCount * countSlices(shard, operator, scanCount, SLOW_ENTRY_DURATION));
        }
    }

    private static void addFeederWithOtherDevices(UnreplicatedShard shard) {
        applyOperation(
                shard,
                new Operation.AddMarket(
                        new NetworkNode("f", "g", NodeKind.FEEDER, 100_000, 0), List.of("g"), List.of()));
        applyOperation(
                shard,
                new Operation.EnrolDevices(
                        "f",
                        IntStream.range(0, 10_000)
                                .mapToObj(index -> createDevice("other-" + index))
                                .toList()));
    }

    private static int countSlices(UnreplicatedShard shard, Caller caller, int scanCount) {
        return countSlices(shard, caller, scanCount, Duration.ZERO);
    }

    private static int countSlices(UnreplicatedShard shard, Caller caller, int scanCount, Duration entryDuration) {
        AtomicLong nowNanos = new AtomicLong();
        OrderScan scan = new OrderScan(caller, ScanOrdersRequest.getDefaultInstance(), scanCount, nowNanos::get);
        int sliceCount = 0;
        do {
            nowNanos.addAndGet(entryDuration.toNanos());
            sliceCount++;
        } while (!shard.getState().query(scan::readSlice));
        return sliceCount;
    }

    private static Device createDevice(String deviceId) {
        return new Device(deviceId, deviceId, "f", DeviceKind.EV, 7000, 0);
    }

    private static void applyOperation(UnreplicatedShard shard, Operation operation) {
        shard.applyEntry(LogEntry.newBuilder()
                .setMarketMillis(1_800_000)
                .addOperationBatches(OperationBatch.newBuilder()
                        .addOperations(OperationCodec.encode(operation).toByteString())));
    }
}
