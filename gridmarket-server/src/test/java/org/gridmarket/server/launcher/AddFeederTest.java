package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Adding a feeder commits in several steps. */
@Timeout(60)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AddFeederTest {
    @TempDir
    private static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static GridClient operator;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
        operator = GridClient.create(cluster.getClusterFile());
    }

    @Test
    void invalidBaseLoadChangesNothing() {
        ClusterMaintenance maintenance = new ClusterMaintenance(operator);
        int marketCount = maintenance.readState().getMarketsCount();
        AddFeederRequest request = AddFeederRequest.newBuilder()
                .setId("refused")
                .setParentId("north")
                .putBaseLoadWatts(
                        TestClusters.CLOCK.startMillis() + Duration.ofDays(3650).toMillis(), 10_000)
                .build();

        assertThatThrownBy(() -> Futures.await(operator.callAnyNode(ControlGrpc.getAddFeederMethod(), request)))
                .hasMessageContaining("days after the market time");

        assertThat(maintenance.readState().getMarketsCount()).isEqualTo(marketCount);
    }

    @Test
    void retrySucceedsAndKeepsALaterForecast() {
        long startMillis = TestClusters.CLOCK.startMillis();
        AddFeederRequest request = AddFeederRequest.newBuilder()
                .setId("retried")
                .setParentId("north")
                .setImportLimitWatts(50_000)
                .putBaseLoadWatts(startMillis, 1000)
                .build();
        GridClient withKey = operator.withChangeOptions(ChangeOptions.DEFAULTS.withIdempotencyKey("add-retried"));
        withKey.callAnyNode(ControlGrpc.getAddFeederMethod(), request).join();
        operator.getOperations()
                .apply(new Operation.SetBaseLoad("retried", List.of(new BaseLoad(startMillis, 2000))))
                .join();

        withKey.callAnyNode(ControlGrpc.getAddFeederMethod(), request).join();
        // Without the key, a repeat cannot be told from another addition.
        assertThatThrownBy(() -> Futures.await(operator.callAnyNode(ControlGrpc.getAddFeederMethod(), request)))
                .hasMessageContaining("already exists with another base load");

        MarketDetail feeder = await().atMost(Duration.ofSeconds(30))
                .until(
                        () -> operator.getQueries().getMarket("retried").join(),
                        market -> !market.overview().changeStatus().isPending());
        assertThat(feeder.slots().get(0).baseLoadWatts()).isEqualTo(2000);
    }

    @Test
    void existingIdWithAnotherForecastIsInvalid() {
        long startMillis = TestClusters.CLOCK.startMillis();
        AddFeederRequest.Builder request = AddFeederRequest.newBuilder()
                .setId("forecast")
                .setParentId("north")
                .setImportLimitWatts(50_000)
                .putBaseLoadWatts(startMillis, 7000);
        for (int count = 0; count < 2; count++) {
            operator.callAnyNode(ControlGrpc.getAddFeederMethod(), request.build())
                    .join();
        }

        assertThatThrownBy(() -> Futures.await(operator.callAnyNode(
                        ControlGrpc.getAddFeederMethod(),
                        request.putBaseLoadWatts(startMillis, 1000).build())))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("already exists with another base load");

        MarketDetail feeder = await().atMost(Duration.ofSeconds(30))
                .until(
                        () -> operator.getQueries().getMarket("forecast").join(),
                        market -> !market.overview().changeStatus().isPending());
        assertThat(feeder.slots().get(0).baseLoadWatts()).isEqualTo(7000);
    }

    @Test
    @Order(Integer.MAX_VALUE) // It leaves an unattached market on the shards that were not selected.
    void forecastThatOvertakesTheAdditionKeepsItsOtherPeriods() {
        long startMillis = TestClusters.CLOCK.startMillis();
        // The state after an addition's first step on the shard, and another operator's forecast.
        List<Operation> operations = List.of(
                new Operation.AddMarket(
                        new NetworkNode("overtaken", "north", NodeKind.FEEDER, 50_000, 0),
                        List.of("gsp", "north"),
                        List.of()),
                new Operation.SetBaseLoad("overtaken", List.of(new BaseLoad(startMillis, 2000))));
        for (int shardId :
                operator.getQueries().getRoutingTable().join().shards().keySet()) {
            operator.getOperations().applyOnShard(shardId, operations).join();
        }
        AddFeederRequest request = AddFeederRequest.newBuilder()
                .setId("overtaken")
                .setParentId("north")
                .setImportLimitWatts(50_000)
                .putBaseLoadWatts(startMillis, 1000)
                .putBaseLoadWatts(startMillis + Duration.ofMinutes(30).toMillis(), 9000)
                .build();
        GridClient withKey = operator.withChangeOptions(ChangeOptions.DEFAULTS.withIdempotencyKey("add-overtaken"));

        assertThatThrownBy(() -> Futures.await(withKey.callAnyNode(ControlGrpc.getAddFeederMethod(), request)))
                .hasMessageContaining("already exists with another base load");
        withKey.callAnyNode(ControlGrpc.getAddFeederMethod(), request).join();

        MarketDetail feeder = await().atMost(Duration.ofSeconds(30))
                .until(
                        () -> operator.getQueries().getMarket("overtaken").join(),
                        market -> !market.overview().changeStatus().isPending());
        assertThat(feeder.slots())
                .extracting(slot -> slot.baseLoadWatts())
                .startsWith(2000L)
                .contains(9000L);
    }

    @Test
    void existingIdWithAnotherRatingIsInvalid() {
        AddFeederRequest.Builder request =
                AddFeederRequest.newBuilder().setId("rated").setParentId("north");
        operator.callAnyNode(
                        ControlGrpc.getAddFeederMethod(),
                        request.setImportLimitWatts(1000).build())
                .join();

        assertThatThrownBy(() -> operator.callAnyNode(
                                ControlGrpc.getAddFeederMethod(),
                                request.setImportLimitWatts(2000).build())
                        .join())
                .hasCauseInstanceOf(InvalidInputException.class)
                .hasMessageContaining("market 'rated' already exists");
    }

    @Test
    void repeatWithTheKeySucceedsAfterAReratingAndARetirement() {
        GridClient withKey = operator.withChangeOptions(ChangeOptions.DEFAULTS.withIdempotencyKey("add-keyed"));
        AddFeederRequest request = AddFeederRequest.newBuilder()
                .setId("keyed")
                .setParentId("north")
                .setImportLimitWatts(50_000)
                .build();
        withKey.callAnyNode(ControlGrpc.getAddFeederMethod(), request).join();

        for (Operation change :
                List.of(new Operation.SetRating("keyed", 10_000, 0), new Operation.RetireMarket("keyed", false))) {
            operator.getOperations().apply(change).join();
            NetworkNode changed =
                    operator.getQueries().getMarket("keyed").join().overview().node();

            withKey.callAnyNode(ControlGrpc.getAddFeederMethod(), request).join();

            assertThat(operator.getQueries()
                            .getMarket("keyed")
                            .join()
                            .overview()
                            .node())
                    .isEqualTo(changed);
            assertThatThrownBy(() -> Futures.await(operator.callAnyNode(ControlGrpc.getAddFeederMethod(), request)))
                    .hasMessageContaining("market 'keyed' already exists");
        }
    }

    @Test
    @Order(1) // Other tests give the tree a forecast.
    void feederWaitsForAForecastOnlyIfASiblingHasOne() {
        long startMillis = TestClusters.CLOCK.startMillis();
        addFeederWithOrder("first");
        await().atMost(Duration.ofSeconds(30)).until(() -> getFilledWh("first") == 7000);
        operator.getOperations()
                .apply(new Operation.SetBaseLoad("south-1", List.of(new BaseLoad(startMillis, 1000))))
                .join();
        await().atMost(Duration.ofSeconds(30))
                .until(() -> operator.getQueries().getMarket("south").join().hasForecastBelow());

        addFeederWithOrder("second");

        MarketDetail waiting = operator.getQueries().getMarket("second").join();
        assertThat(waiting.slots())
                .allMatch(slot -> slot.importFlow().capacityWatts() == 0
                        && slot.exportFlow().capacityWatts() == 0);
        assertThat(waiting.overview().assumedSlotCount()).isPositive();
        assertThat(getFilledWh("second")).isZero();

        operator.getOperations()
                .apply(new Operation.SetBaseLoad("second", List.of(new BaseLoad(startMillis, 0))))
                .join();
        await().atMost(Duration.ofSeconds(30)).until(() -> getFilledWh("second") == 7000);
    }

    @Test
    void listsMoreDevicesThanFitADefaultGrpcResponse() {
        String feederId = "north-1";
        List<Device> devices = IntStream.range(0, 18_000)
                .mapToObj(index -> "d".repeat(120) + index)
                .map(id -> new Device(id, id, feederId, DeviceKind.EV, 7000, 0))
                .toList();
        Lists.partition(devices, 3000)
                .forEach(part -> operator.getOperations()
                        .apply(new Operation.EnrolDevices(feederId, part))
                        .join());
        ClientOptions defaultLimit = ClientOptions.of(cluster.getClusterFile())
                .withChannelCustomizer(channel -> channel.maxInboundMessageSize(4 << 20));

        try (GridClient client = GridClient.create(defaultLimit)) {
            List<Device> listed = client.getQueries().listDevices(feederId).join();
            assertThat(listed.subList(2, listed.size())).isEqualTo(devices);
        }
    }

    /** Adds a feeder without a forecast, and orders 7 kWh for a device with the same id. */
    private static void addFeederWithOrder(String id) {
        AddFeederRequest request = AddFeederRequest.newBuilder()
                .setId(id)
                .setParentId("south")
                .setImportLimitWatts(50_000)
                .setExportLimitWatts(50_000)
                .build();
        operator.callAnyNode(ControlGrpc.getAddFeederMethod(), request).join();
        operator.getOperations()
                .apply(new Operation.EnrolDevices(id, List.of(new Device(id, id, id, DeviceKind.EV, 7000, 0))))
                .join();
        await().atMost(Duration.ofSeconds(30))
                .until(() ->
                        operator.getQueries().getMarket(id).join().overview().quoting());
        long startMillis =
                TestClusters.CLOCK.startMillis() + Duration.ofHours(1).toMillis();
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                7000,
                startMillis,
                startMillis + Duration.ofHours(2).toMillis(),
                7000,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE);
        operator.submitNext(CommandRequest.place(id, "order", terms)).join();
    }

    private static long getFilledWh(String deviceId) {
        return operator.getQueries().getDevice(deviceId).join().orders().get(0).filledWh();
    }

    @Test
    void startDoesNotWaitForAFeederThatIsNotAttached() throws InterruptedException {
        NetworkNode feeder = new NetworkNode("unattached", "north", NodeKind.FEEDER, 50_000, 50_000);
        operator.getOperations()
                .applyOnShard(1, List.of(new Operation.AddMarket(feeder, List.of("gsp", "north"), List.of())))
                .join();

        assertThat(new ClusterMonitor(operator, () -> {}).awaitQuotes(Set.of()))
                .filteredOn(market -> !market.quoting())
                .extracting(market -> market.node().id())
                .containsExactly("unattached");
    }
}
