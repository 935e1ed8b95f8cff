package org.gridmarket.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.ShardCluster.awaitCondition;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.gridmarket.core.market.MemoryModel;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Role;
import org.gridmarket.protocol.control.DiskState;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.protocol.v1.OpenStream;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullDiskTest {
    private static final String DEVICE_ID = "far-0";
    private static final OrderTerms TERMS =
            TestGrid.createCommands(DEVICE_ID, 1, 1).get(0).terms();

    @Test
    void fullMajorityRefusesNewOrdersButTakesCancels(@TempDir Path directory) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            cluster.setFreeDiskPercent("a", 1);
            TestClient client = TestClient.loadGrid(cluster);
            client.submit(createPlace(1, "first"));
            client.submit(createPlace(2, "second"));

            setFreeDisk(cluster, 15, DiskState.DISK_LOW);
            client.submit(createPlace(3, "refused"));
            client.submit(createCancel(4, "first"));

            setFreeDisk(cluster, 5, DiskState.DISK_CRITICAL);
            try (TestStream stream = new TestStream(
                    cluster.connect(cluster.awaitLeaderId(FAR_SHARD), TestClient.OPERATOR),
                    OpenStream.newBuilder().setShardId(FAR_SHARD))) {
                stream.send(createPlace(5, "unlogged"));
                assertThat(stream.readItem().hasOverloaded()).isTrue();
            }
            client.submit(createCancel(5, "second"));

            setFreeDisk(cluster, 50, DiskState.DISK_OK);
            client.submit(createPlace(6, "third"));

            List<DecodedEvent> decisions = client.listEvents(DEVICE_ID, 0, 100).stream()
                    .filter(event -> event.getCommand() != null)
                    .toList();
            assertThat(decisions)
                    .map(DecodedEvent::getType)
                    .containsExactly(
                            EventType.ACCEPTED,
                            EventType.ACCEPTED,
                            EventType.REFUSED,
                            EventType.CANCELLED,
                            EventType.CANCELLED,
                            EventType.ACCEPTED);
            assertThat(decisions.get(2).getRefusalReason()).isEqualTo(RefusalReason.DISK_FULL);
        }
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void scarceMemoryRefusesEnrolmentAndLargeBooksBeforeAllOrders(@TempDir Path directory) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            for (int sequence = 1; sequence <= 3; sequence++) {
                client.submit(createPlace(sequence, "order-" + sequence));
            }
            awaitCondition().until(() -> cluster.getHost("b").getMarketMemory().usedBytes() > 0);
            List<Operation> enrolment = List.of(new Operation.EnrolDevices(
                    "far", List.of(new Device("new", "new", "far", DeviceKind.EV, 7000, 0))));

            setMemoryUse(cluster, 90, MemoryState.MEMORY_LOW);
            assertThat(client.applyOperations(FAR_SHARD, enrolment).getError()).contains("no memory for more devices");
            client.submit(createPlace(4, "fourth"));
            client.submit(createPlace(5, "fifth"));
            setMemoryUse(cluster, 110, MemoryState.MEMORY_CRITICAL);
            client.submit(createCancel(6, "fourth"));
            client.submit(createPlace(7, "replacement"));
            setMemoryUse(cluster, 10, MemoryState.MEMORY_OK);
            client.submit(createPlace(8, "last"));

            assertThat(client.applyOperations(FAR_SHARD, enrolment).getError()).isEmpty();
            assertThat(client.listEvents(DEVICE_ID, 0, 100))
                    .filteredOn(event -> event.getType() == EventType.REFUSED)
                    .allMatch(event -> event.getRefusalReason() == RefusalReason.MEMORY_FULL)
                    .map(DecodedEvent::getOrderId)
                    .containsExactly("fifth", "replacement");
        }
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void ownerThatHoldsTheMemoryIsRefusedBeforeTheOthers(@TempDir Path directory) throws IOException {
        assertLargeFleetIsRefusedFirst(directory, "large");
    }

    @Test
    void prefixThatHoldsTheMemoryIsRefusedBeforeTheOthers(@TempDir Path directory) throws IOException {
        assertLargeFleetIsRefusedFirst(directory, Device.NO_AGGREGATOR);
    }

    private static void assertLargeFleetIsRefusedFirst(Path directory, String aggregatorId) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            List<Device> devices = IntStream.rangeClosed(0, 1000)
                    .mapToObj(index -> new Device("far-large-" + index, "large-" + index, "far", DeviceKind.EV, 7000, 0)
                            .withAggregatorId(aggregatorId))
                    .toList();
            assertThat(client.applyOperations(FAR_SHARD, List.of(new Operation.EnrolDevices("far", devices)))
                            .getError())
                    .isEmpty();
            client.submit(devices.stream()
                    .skip(1)
                    .map(device -> new Command(device.id(), 1, Action.PLACE, "order", TERMS, Command.NO_QUOTE))
                    .toList());
            Caller largeCaller = aggregatorId.isEmpty()
                    ? new Caller("large", Role.AGGREGATOR, List.of("far-large"))
                    : TestClient.OPERATOR;
            for (String nodeId : ShardCluster.NODE_IDS) {
                ShardHost host = cluster.getHost(nodeId);
                awaitCondition().during(Duration.ofMillis(1200)).until(() -> {
                    // A repeat takes no memory, and shows the token's prefixes to the shard.
                    client.submit(
                            largeCaller,
                            List.of(new Command("far-large-1", 1, Action.PLACE, "order", TERMS, Command.NO_QUOTE)));
                    host.setMemoryLimitBytes(host.getMarketMemory().usedBytes() * 100 / 95);
                    return host.getMarketMemory().getState() == MemoryState.MEMORY_LOW;
                });
            }

            client.submit(
                    largeCaller,
                    List.of(new Command("far-large-0", 1, Action.PLACE, "order", TERMS, Command.NO_QUOTE)));
            client.submit(createPlace(1, "order"));

            assertThat(client.listEvents("far-large-0", 0, 1).get(0).getRefusalReason())
                    .isEqualTo(RefusalReason.MEMORY_FULL);
            assertThat(client.listEvents(DEVICE_ID, 0, 1).get(0).getType()).isEqualTo(EventType.ACCEPTED);
        }
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void fullMemoryRefusesOnlyTheOperationsThatNeedMore(@TempDir Path directory) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            List<Operation> setup = List.of(
                    createAddition("added"),
                    new Operation.EnrolDevices(
                            "far", List.of(new Device("new", "new", "far", DeviceKind.EV, 7000, 0))));
            assertThat(client.applyOperations(FAR_SHARD, setup).getError()).isEmpty();
            awaitCondition().until(() -> cluster.getHost("b").getMarketMemory().usedBytes() > 0);

            setMemoryUse(cluster, 110, MemoryState.MEMORY_CRITICAL);

            assertThat(client.applyOperations(FAR_SHARD, setup).getError()).isEmpty();
            assertThat(client.applyOperations(FAR_SHARD, createForecast(Duration.ofDays(3)))
                            .getError())
                    .isEmpty();
            assertThat(client.applyOperations(FAR_SHARD, createForecast(Duration.ofDays(700)))
                            .getError())
                    .contains("no memory for more base load");
            assertThat(client.applyOperations(FAR_SHARD, List.of(createAddition("refused")))
                            .getError())
                    .contains("no memory for more markets");
        }
    }

    @Test
    void limitsAndSupplyStopAtTheirMemoryLimitsWhileDeratingsContinue(@TempDir Path directory) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            awaitCondition().until(() -> cluster.getHost("b").getMarketMemory().usedBytes() > 0);
            assertThat(client.applyOperations(FAR_SHARD, createLimits(Duration.ofDays(30), 100))
                            .getError())
                    .isEmpty();

            setMemoryUse(cluster, 101, MemoryState.MEMORY_CRITICAL);
            assertThat(client.applyOperations(FAR_SHARD, createLimits(Duration.ofDays(60), 1))
                            .getError())
                    .contains("no memory for more scheduled limits beyond the next week");
            assertThat(client.applyOperations(FAR_SHARD, createLimits(Duration.ofDays(1), 2))
                            .getError())
                    .isEmpty();
            assertThat(client.applyOperations(TestGrid.ROOT_SHARD, createSupply(2))
                            .getError())
                    .isEmpty();

            setMemoryUse(cluster, 120, MemoryState.MEMORY_EXHAUSTED);
            assertThat(client.applyOperations(FAR_SHARD, createLimits(Duration.ofDays(2), 1))
                            .getError())
                    .contains("no memory for more scheduled limits;");
            assertThat(client.applyOperations(TestGrid.ROOT_SHARD, createSupply(3))
                            .getError())
                    .contains("no memory for more supply;");
            assertThat(client.applyOperations(TestGrid.ROOT_SHARD, createSupply(2))
                            .getError())
                    .isEmpty();
            assertThat(client.applyOperations(FAR_SHARD, createLimits(Duration.ofDays(30), 100))
                            .getError())
                    .isEmpty();
            assertThat(client.applyOperations(FAR_SHARD, createLimits(Duration.ZERO, 1))
                            .getError())
                    .isEmpty();
        }
    }

    @Test
    void oneRequestCannotExceedTheMemoryLimit(@TempDir Path directory) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            long limitBytes = 400_000;
            awaitCondition()
                    .until(() -> ShardCluster.NODE_IDS.stream()
                            .allMatch(nodeId ->
                                    cluster.getHost(nodeId).getMarketMemory().usedBytes() > limitBytes / 2));
            ShardCluster.NODE_IDS.forEach(nodeId -> cluster.getHost(nodeId).setMemoryLimitBytes(limitBytes));

            assertThat(client.applyOperations(TestGrid.ROOT_SHARD, createSupply(256))
                            .getError())
                    .contains("no memory for more than 85 tranches in a slot");
            assertThat(client.applyOperations(TestGrid.ROOT_SHARD, createSupply(85))
                            .getError())
                    .isEmpty();
            var response = client.applyOperations(FAR_SHARD, createLimits(Duration.ofDays(30), 2000));
            assertThat(response.getError()).contains("no memory for more scheduled limits");
            assertThat((long) response.getAppliedCount())
                    .isBetween(100L, limitBytes / MemoryModel.SCHEDULED_LIMIT_BYTES);
        }
    }

    @Test
    void concurrentEnrolmentsShareTheMemoryOfANodeThatIsDown(@TempDir Path directory) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            String leaderId = cluster.awaitLeaderId(FAR_SHARD);
            String followerId = leaderId.equals("a") ? "b" : "a";
            long limitBytes = 1_000_000;
            cluster.getHost(followerId).setMemoryLimitBytes(limitBytes);
            awaitCondition()
                    .until(() -> ShardCluster.NODE_IDS.stream()
                            .allMatch(nodeId ->
                                    cluster.getHost(nodeId).getCellMemory().limitBytes() == limitBytes));
            cluster.stopNode(followerId);

            List<CompletableFuture<String>> errors = IntStream.range(0, 8)
                    .mapToObj(request -> new Operation.EnrolDevices(
                            "far",
                            IntStream.range(0, 1000)
                                    .mapToObj(index -> request + "-" + index)
                                    .map(id -> new Device(id, id, "far", DeviceKind.EV, 7000, 0))
                                    .toList()))
                    .map(enrolment -> CompletableFuture.supplyAsync(
                            () -> client.applyOperations(FAR_SHARD, List.of(enrolment))
                                    .getError(),
                            task -> new Thread(task).start()))
                    .toList();

            assertThat(errors)
                    .map(CompletableFuture::join)
                    .filteredOn(String::isEmpty)
                    .hasSizeBetween(1, 2);
            assertThat(cluster.getHost(leaderId).reserveMemory(0)).isZero();
        }
    }

    @Test
    void smallestHeapBoundsTheTranches(@TempDir Path directory) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            String leaderId = cluster.awaitLeaderId(TestGrid.ROOT_SHARD);
            String followerId = leaderId.equals("a") ? "b" : "a";

            cluster.getHost(followerId).setMemoryLimitBytes(400_000);
            awaitCondition()
                    .until(() -> ShardCluster.NODE_IDS.stream()
                            .allMatch(nodeId -> cluster.getHost(nodeId).computeCurveBytesPerMarket() == 100_000));

            assertThat(client.applyOperations(TestGrid.ROOT_SHARD, createSupply(256))
                            .getError())
                    .contains("no memory for more than 85 tranches in a slot");
        }
    }

    @Test
    void expensiveRequestIsTruncatedSoonerOnALongerSchedule(@TempDir Path directory) throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            List<Operation> limits = createLimits(Duration.ofDays(1), 3000);

            var first = client.applyOperations(FAR_SHARD, limits);
            var second = client.applyOperations(FAR_SHARD, limits.subList(first.getAppliedCount(), limits.size()));

            assertThat(first.getTruncated()).isTrue();
            assertThat(first.getMarketMoved()).isFalse();
            assertThat(first.getError()).contains("from index " + first.getAppliedCount());
            assertThat(second.getAppliedCount()).isStrictlyBetween(0, first.getAppliedCount());
        }
    }

    private static List<Operation> createLimits(Duration leadTime, int count) {
        return IntStream.range(0, count)
                .mapToLong(slot -> TestGrid.START_MILLIS + leadTime.toMillis() + slot * TestGrid.SLOT_MILLIS)
                .<Operation>mapToObj(startMillis -> new Operation.AddLimit(
                        "far",
                        "at-" + startMillis,
                        startMillis,
                        startMillis + TestGrid.SLOT_MILLIS,
                        1000,
                        ScheduledLimit.UNCHANGED))
                .toList();
    }

    private static List<Operation> createSupply(int trancheCount) {
        List<Tranche> tranches = IntStream.range(0, trancheCount)
                .mapToObj(index -> new Tranche(5000 + index, 1_000_000))
                .toList();
        return List.of(new Operation.PublishSupply(
                "root", List.of(new SlotSupply(TestGrid.START_MILLIS + TestGrid.SLOT_MILLIS, tranches))));
    }

    private static Operation createAddition(String marketId) {
        return new Operation.AddMarket(new NetworkNode(marketId, null, NodeKind.GSP, 1000, 1000), List.of(), List.of());
    }

    private static List<Operation> createForecast(Duration leadTime) {
        return List.of(new Operation.SetBaseLoad(
                "far", List.of(new BaseLoad(TestGrid.START_MILLIS + leadTime.toMillis(), 1))));
    }

    private static void setMemoryUse(ShardCluster cluster, int percent, MemoryState expectedState) {
        ShardHost host = cluster.getHost("b");
        awaitCondition().during(Duration.ofMillis(1200)).until(() -> {
            host.setMemoryLimitBytes(host.getMarketMemory().usedBytes() * 100 / percent);
            return ShardCluster.NODE_IDS.stream()
                    .allMatch(nodeId -> cluster.getHost(nodeId)
                                    .requireReplica(FAR_SHARD)
                                    .getResources()
                                    .getMemoryState()
                            == expectedState);
        });
    }

    private static void setFreeDisk(ShardCluster cluster, int percent, DiskState expectedState) {
        cluster.setFreeDiskPercent("b", percent);
        awaitCondition()
                .until(() -> ShardCluster.NODE_IDS.stream()
                        .allMatch(nodeId -> cluster.getHost(nodeId)
                                        .requireReplica(FAR_SHARD)
                                        .getResources()
                                        .getDiskState()
                                == expectedState));
    }

    private static List<Command> createPlace(long sequence, String orderId) {
        return List.of(new Command(DEVICE_ID, sequence, Action.PLACE, orderId, TERMS, Command.NO_QUOTE));
    }

    private static List<Command> createCancel(long sequence, String orderId) {
        return List.of(new Command(DEVICE_ID, sequence, Action.CANCEL, orderId, null, Command.NO_QUOTE));
    }
}
