package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.stub.MetadataUtils;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.OrderSnapshot;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.GetMoveRequest;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.v1.ListOrdersRequest;
import org.gridmarket.protocol.v1.ListOrdersResponse;
import org.gridmarket.protocol.v1.OrderScanServiceGrpc;
import org.gridmarket.protocol.v1.OrderSnapshotServiceGrpc;
import org.gridmarket.protocol.v1.ScanOrdersRequest;
import org.gridmarket.protocol.v1.ScanOrdersResponse;
import org.gridmarket.protocol.v1.ViewProto;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads a fleet that needs several responses of each shard, while it trades and its feeders move. */
@Timeout(180)
class OrderSnapshotTest {
    private static final List<String> FEEDER_IDS = List.of("north-1", "south-1");
    private static final int DEVICE_COUNT = 12_000;
    private static final int SNAPSHOT_COUNT = 12;
    private static final OrderTerms TERMS = new OrderTerms(
            Side.BUY,
            50,
            TestClusters.CLOCK.startMillis() + TimeUnit.HOURS.toMillis(4),
            TestClusters.CLOCK.startMillis() + TimeUnit.HOURS.toMillis(12),
            100,
            ServiceLevel.GOLD,
            OrderTerms.NO_LIMIT_PRICE);

    private static LocalCluster cluster;
    private static GridClient operator;
    private static GridClient aggregator;
    private static String aggregatorToken;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
        operator = GridClient.create(cluster.getClusterFile());
        for (String feederId : FEEDER_IDS) {
            List<Device> devices = IntStream.range(0, DEVICE_COUNT)
                    .filter(index -> getFeederId(index).equals(feederId))
                    .mapToObj(index -> new Device("a-" + index, "h-" + index, feederId, DeviceKind.BATTERY, 5000, 5000))
                    .toList();
            for (List<Device> batch : Lists.partition(devices, 1000)) {
                Futures.await(operator.getOperations().apply(new Operation.EnrolDevices(feederId, batch)));
            }
        }
        TokenScope scope = TokenScope.newBuilder()
                .setName("a")
                .setRole(TokenScope.Role.AGGREGATOR)
                .addDeviceIdPrefixes("a-")
                .build();
        aggregatorToken = Futures.await(operator.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope))
                .getSecret();
        aggregator = operator.withToken(aggregatorToken);
        TestClusters.assertDecided(TestClusters.placeOrder(operator, "ev-1", "north-1", "foreign"));
    }

    @AfterAll
    static void stopCluster() throws Exception {
        operator.close();
        cluster.close();
    }

    @Test
    void eventsFromTheCursorContinueEachSnapshotExactly() throws Exception {
        AtomicBoolean isRunning = new AtomicBoolean(true);
        AtomicInteger moveCount = new AtomicInteger();
        List<OrderSnapshot> snapshots = new ArrayList<>();
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            Future<?> trading = threads.submit(() -> sendCommands(isRunning));
            Future<?> moving = threads.submit(() -> {
                while (isRunning.get()) {
                    moveFeeder(FEEDER_IDS.get(moveCount.get() % FEEDER_IDS.size()));
                    moveCount.incrementAndGet();
                }
            });
            while (!moving.isDone() && (snapshots.size() < SNAPSHOT_COUNT || moveCount.get() < 4)) {
                snapshots.add(Futures.await(aggregator.getQueries().listOrders()));
            }
            isRunning.set(false);
            trading.get();
            moving.get();
        } finally {
            threads.shutdownNow();
        }

        OrderSnapshot last = Futures.await(aggregator.getQueries().listOrders());
        Fleet expected = new Fleet(last);
        assertThat(expected.powerStepsByDeviceAndTime).isNotEmpty();
        for (OrderSnapshot snapshot : snapshots) {
            Fleet fleet = new Fleet(snapshot);
            try (EventSubscription events =
                    aggregator.subscribeEvents(EventSelection.fromCursor(snapshot.getCursor()), (shardId, event) -> {
                        if (event.getPosition() < last.getPositions().get(shardId)) {
                            fleet.applyEvent(event);
                        }
                    })) {
                events.awaitPositions(last.getPositions()).get();
            }
            assertThat(Maps.difference(fleet.lastSequencesByDeviceId, expected.lastSequencesByDeviceId))
                    .hasToString("equal");
            assertThat(Maps.difference(fleet.powerStepsByDeviceAndTime, expected.powerStepsByDeviceAndTime))
                    .hasToString("equal");
        }
    }

    @Test
    void grpcStreamHasEachOwnDeviceOnceAndEndsWithTheCursor() {
        TestClusters.assertDecided(TestClusters.placeOrder(aggregator, "a-0", getFeederId(0), "streamed"));
        ManagedChannel channel = Grpc.newChannelBuilder(
                        cluster.getClusterFile().nodes().get(1).grpcAddress(), InsecureChannelCredentials.create())
                .build();
        try {
            List<ListOrdersResponse> responses = ImmutableList.copyOf(OrderSnapshotServiceGrpc.newBlockingStub(channel)
                    .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(Tokens.createHeaders(aggregatorToken)))
                    .listOrders(ListOrdersRequest.getDefaultInstance()));

            Map<String, ViewProto.DeviceDetail> devicesById = responses.stream()
                    .flatMap(response -> response.getDevicesList().stream())
                    .collect(Collectors.toMap(detail -> detail.getDevice().getId(), detail -> detail));
            assertThat(devicesById).hasSize(DEVICE_COUNT).doesNotContainKey("ev-1");
            assertThat(devicesById.get("a-0").getOrdersList())
                    .map(ViewProto.Order::getOrderId)
                    .contains("streamed");
            assertThat(EventSelection.fromCursor(Iterables.getLast(responses).getCursor())
                            .positionsByShardId())
                    .hasSize(3);
        } finally {
            channel.shutdownNow();
        }
    }

    @Test
    void scanReadsADeviceAgainThatChangesAfterItsPage() {
        assertThat(scanChanges(
                        operator,
                        () -> TestClusters.assertDecided(TestClusters.placeOrder(operator, "ev-1", "north-1", "late"))))
                .containsKey("ev-1")
                .doesNotContainKey("battery-1");
    }

    @Test
    void scanDropsADeviceThatIsTransferredAfterItsPage() {
        TestClusters.assertDecided(aggregator
                .submitNext(CommandRequest.place("a-2", "transferred", TERMS))
                .join());
        try {
            assertThat(scanChanges(aggregator, () -> transferDevice("a-2", "other")))
                    .containsEntry("a-2", ByteString.EMPTY);
        } finally {
            transferDevice("a-2", Device.NO_AGGREGATOR);
        }
    }

    @Test
    void pageStoreEndsTheCall() {
        assertThatThrownBy(() -> Futures.await(aggregator.getQueries().listOrders(page -> {
                    throw new IllegalStateException("no memory");
                })))
                .hasMessage("no memory");
    }

    /** What a client that has recovered knows. */
    private static final class Fleet {
        final Map<String, Long> lastSequencesByDeviceId = new HashMap<>();
        final Map<String, Integer> powerStepsByDeviceAndTime = new HashMap<>();

        Fleet(OrderSnapshot snapshot) {
            for (DeviceDetail detail : snapshot.getDevices()) {
                assertThat(lastSequencesByDeviceId.put(detail.device().id(), detail.lastEventSequence()))
                        .isNull();
                detail.orders().stream()
                        .flatMap(order -> order.schedule().stream())
                        .forEach(fill -> addPower(
                                detail.device().id(), fill.startMillis(), fill.endMillis(), fill.powerWatts()));
            }
            assertThat(lastSequencesByDeviceId).hasSize(DEVICE_COUNT);
        }

        synchronized void applyEvent(DeviceEvent event) {
            assertThat(lastSequencesByDeviceId.put(event.getDeviceId(), event.getSequence()))
                    .as("%s", event)
                    .isEqualTo(event.getSequence() - 1);
            for (int index = 0; index < event.getChangeCount(); index++) {
                addPower(
                        event.getDeviceId(),
                        event.getChangeStartMillis(index),
                        event.getChangeEndMillis(index),
                        event.getChangePowerWatts(index));
            }
        }

        /** Stores the steps of the power, which do not depend on how a schedule divides into fills. */
        private void addPower(String deviceId, long startMillis, long endMillis, int watts) {
            BinaryOperator<Integer> sum = (left, right) -> left + right == 0 ? null : left + right;
            powerStepsByDeviceAndTime.merge(deviceId + " " + startMillis, watts, sum);
            powerStepsByDeviceAndTime.merge(deviceId + " " + endMillis, -watts, sum);
        }
    }

    /** Runs {@code change} after the first response of a scan of north-1's shard, and returns the devices of the later passes. */
    private static Map<String, ByteString> scanChanges(GridClient client, Runnable change) {
        int shardId = Futures.await(client.getQueries().getRoutingTable()).getShardId("north-1");
        ScanOrdersRequest.Builder request = ScanOrdersRequest.newBuilder().setShardId(shardId);
        Supplier<ScanOrdersResponse> scan = () ->
                Futures.await(client.callLeader(shardId, OrderScanServiceGrpc.getScanOrdersMethod(), request.build()));
        ScanOrdersResponse response = scan.get();
        assertThat(response.hasCompletion()).isFalse();
        change.run();
        Map<String, ByteString> changedDevices = new HashMap<>();
        while (!response.hasCompletion()) {
            request.setState(response.getState());
            response = scan.get();
            changedDevices.putAll(response.getChangedDevicesMap());
        }
        return changedDevices;
    }

    private static void transferDevice(String deviceId, String aggregatorId) {
        Futures.await(operator.getOperations()
                .apply(new Operation.ChangeDevice("north-1", deviceId, null, null, null, aggregatorId)));
        await().until(() ->
                Futures.await(operator.getQueries().getDevice(deviceId)).pendingAggregatorId() == null);
    }

    private static String getFeederId(int deviceIndex) {
        return FEEDER_IDS.get(deviceIndex % FEEDER_IDS.size());
    }

    private static void sendCommands(AtomicBoolean isRunning) {
        Random random = new Random(1);
        while (isRunning.get()) {
            random.ints(20, 1, DEVICE_COUNT)
                    .mapToObj(index -> aggregator.submitNext(
                            random.nextInt(3) == 0
                                    ? CommandRequest.cancel("a-" + index, "o")
                                    : CommandRequest.place("a-" + index, "o", TERMS),
                            getFeederId(index)))
                    .toList()
                    .forEach(result -> TestClusters.assertDecided(result.join()));
        }
    }

    private static void moveFeeder(String feederId) {
        RoutingTable table = Futures.await(operator.getQueries().getRoutingTable());
        List<Integer> shardIds = List.copyOf(table.shards().keySet());
        int destinationId = shardIds.get((shardIds.indexOf(table.getShardId(feederId)) + 1) % shardIds.size());
        long moveId = Futures.await(operator.callAnyNode(
                        RebalancingGrpc.getStartMoveMethod(),
                        StartMoveRequest.newBuilder()
                                .addMarketIds(feederId)
                                .setDestinationShardId(destinationId)
                                .build()))
                .getId();
        GetMoveRequest request =
                GetMoveRequest.newBuilder().setMarketId(feederId).build();
        await().atMost(Duration.ofSeconds(60))
                .until(
                        () -> Futures.await(operator.callAnyNode(RebalancingGrpc.getGetMoveMethod(), request)),
                        move -> move.getId() >= moveId && !move.getRunning());
    }
}
