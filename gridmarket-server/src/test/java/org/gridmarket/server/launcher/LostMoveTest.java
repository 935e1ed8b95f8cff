package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.gridmarket.client.ChargeStream;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.DeviceSearch;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.shard.audit.Audit;
import org.gridmarket.shard.audit.Replay;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first cell, which has the control shard and shards 1, 3 and 5, is recovered from a node that missed a move. */
@Timeout(180)
class LostMoveTest {
    private static final String FEEDER_ID = "north-1";

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private GridClient client;

    @BeforeEach
    void startCluster() throws Exception {
        startCluster(TestClusters.CLOCK);
    }

    private void startCluster(ClockDefinition clock) throws Exception {
        cluster = InProcessCluster.start(directory, 6, TestClusters.SCENARIO, clock);
        client = GridClient.create(cluster.getClusterFile());
    }

    @AfterEach
    void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void moveWithinAnotherCellIsRepaired() throws Exception {
        loseMove(List.of(FEEDER_ID), 4, 6);

        awaitCondition().until(() -> readShardId() == 6);
        TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", FEEDER_ID, "after"));
        cluster.awaitHealthy();
    }

    @ParameterizedTest
    @CsvSource({"north-1, 4, 1", "north-1, 1, 4", "north-1 north, 4, 1", "north, 1, 4"})
    void marketOfAMoveBetweenTheCellsTradesOnInTheIntactCell(
            String marketIds, int sourceShardId, int destinationShardId) throws Exception {
        // The markets that stay are local peers of one copy.
        moveMarkets(List.of("north", FEEDER_ID), sourceShardId);
        placeOrder("before");
        loseMove(List.of(marketIds.split(" ")), sourceShardId, destinationShardId);

        awaitRepair();
        placeOrder("after");
        cluster.awaitHealthy();
        assertThat(client.getQueries().getShard(4).join().marketIds()).contains(marketIds.split(" "));
        assertThat(client.getQueries().getShard(1).join().marketIds()).doesNotContain(marketIds.split(" "));
        assertThat(listOrderIds()).containsExactlyInAnyOrder("before", "after");

        Set<String> streamedOrderIds = ConcurrentHashMap.newKeySet();
        client.subscribeEvents(EventSelection.FROM_START, (shardId, event) -> streamedOrderIds.add(event.getOrderId()));
        awaitCondition().until(() -> streamedOrderIds.containsAll(List.of("before", "after")));

        moveMarkets(List.of(FEEDER_ID), 3);
        cluster.close();
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void tradeOfAMarketWhoseCreationWasLostIsReportedAndReplayed() throws Exception {
        String feederId = loseCreationTradeAndDeparture();

        cluster.awaitHealthy();
        assertThatThrownBy(() -> client.subscribeEvents(EventSelection.FROM_START, (shardId, event) -> {})
                        .getCompletion()
                        .get())
                .hasMessageContaining("a forced recovery lost events of markets [" + feederId + "]");
        cluster.close();
        assertThat(Audit.checkCluster(directory).violations().listExamples())
                .anyMatch(example -> example.contains("a forced recovery lost"));
        Replay.Summary replay = Replay.writeResults(directory, directory.resolve("replayed"));
        assertThat(replay.incompleteMarketIds()).containsExactly(feederId);
        assertThat(Files.readAllLines(directory.resolve("replayed/fills.csv")))
                .filteredOn(line -> line.contains(",missed,"))
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    /** The first shard has the market when the survivor stops. It trades on each shard. */
    @ParameterizedTest
    @CsvSource({"1, 4, 5000", "1, 4 2, 0", "1, 3 4, 0", "6, 1 4, 0", "1, 4 1 2, 0"})
    void tradeThatWasLostWithADepartureIsStreamedAndAudited(int firstShardId, String laterShardIds, int amendmentCount)
            throws Exception {
        moveMarkets(List.of(FEEDER_ID), firstShardId);
        placeOrder("before");
        stopSurvivor();
        placeOrder("missed");
        amendOrder("missed", amendmentCount);
        for (String shardId : Splitter.on(' ').split(laterShardIds)) {
            moveMarkets(List.of(FEEDER_ID), Integer.parseInt(shardId));
            placeOrder("on-" + shardId);
        }
        recoverCell();
        awaitRepair();
        placeOrder("after");

        List<Long> sequences =
                streamUntilOrder("after").stream().map(DeviceEvent::getSequence).toList();

        assertThat(sequences)
                .hasSizeGreaterThanOrEqualTo(3)
                .isEqualTo(LongStream.rangeClosed(1, sequences.size()).boxed().toList());
        cluster.awaitHealthy();
        cluster.close();
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    @ExpectedFailure("The stream of all events lacks the trades of a market whose creation and departure were lost")
    void tradeOfAMarketWhoseCreationWasLostIsStreamed() throws Exception {
        loseCreationTradeAndDeparture();

        assertThat(streamUntilOrder("missed")).isNotEmpty();
    }

    /** Returns the id of the feeder. */
    private String loseCreationTradeAndDeparture() throws Exception {
        moveMarkets(List.of("north"), 1);
        stopSurvivor();
        AddFeederRequest.Builder feeder =
                AddFeederRequest.newBuilder().setParentId("north").setImportLimitWatts(40_000);
        for (int period = 0; period < 48; period++) {
            feeder.putBaseLoadWatts(TestClusters.CLOCK.startMillis() + period * BaseLoad.PERIOD_MILLIS, 0);
        }
        int index = 0;
        do {
            client.callAnyNode(
                            ControlGrpc.getAddFeederMethod(),
                            feeder.setId("added-" + index++).build())
                    .join();
        } while (client.getQueries().getRoutingTable().join().getShardId(feeder.getId()) % 2 == 0);
        client.getOperations()
                .enrolDevices(List.of(new Device("new-ev", "new-home", feeder.getId(), DeviceKind.EV, 7000, 0)), false)
                .join();
        TestClusters.assertDecided(TestClusters.placeOrder(client, "new-ev", feeder.getId(), "missed"));
        awaitCondition()
                .until(() -> client.getQueries()
                                .getDevice("new-ev")
                                .join()
                                .orders()
                                .get(0)
                                .filledWh()
                        > 0);
        moveMarkets(List.of(feeder.getId()), 4);
        recoverCell();
        awaitRepair();
        return feeder.getId();
    }

    private void amendOrder(String orderId, int count) {
        DeviceDetail device = client.getQueries().getDevice("ev-1").join();
        OrderTerms terms = device.orders().get(0).terms();
        LongStream.range(0, count)
                .mapToObj(index -> client.submit(new Command(
                        "ev-1", device.nextSequence() + index, Action.AMEND, orderId, terms, Command.NO_QUOTE)))
                .toList()
                .forEach(result -> TestClusters.assertDecided(result.join()));
    }

    /** Returns the stream of all events up to the first one of {@code orderId}, or up to its failure. */
    private List<DeviceEvent> streamUntilOrder(String orderId) {
        List<DeviceEvent> events = Collections.synchronizedList(new ArrayList<>());
        try (var subscription =
                client.subscribeEvents(EventSelection.FROM_START, (shardId, event) -> events.add(event))) {
            awaitCondition()
                    .until(() -> subscription.getCompletion().isDone()
                            || List.copyOf(events).stream()
                                    .anyMatch(event -> event.getOrderId().equals(orderId)));
        }
        return events;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 6})
    void tradeThatWasLostWithADepartureIsSettled(int firstShardId) throws Exception {
        List<SettlementRow> expectedRows = loseTradeAndDeparture(firstShardId);

        assertThat(listSettlement()).isNotEmpty().isEqualTo(expectedRows);
        int changeCount = client.getQueries().listDeviceEvents("ev-1", 0, 1000).join().events().stream()
                .mapToInt(DeviceEvent::getChangeCount)
                .sum();
        assertThat(changeCount).isPositive();
        cluster.close();
        Replay.Summary replay = Replay.writeResults(directory, directory.resolve("replayed"));
        assertThat(replay.incompleteMarketIds()).isEmpty();
        assertThat(Files.readAllLines(directory.resolve("replayed/fills.csv")))
                .filteredOn(line -> line.contains(",missed,"))
                .doesNotHaveDuplicates()
                .hasSize(changeCount);
        assertThat(replay.settlementGaps()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"4", "4 2", "3 4"})
    void tradeThatWasLostWithAnArrivalAndADepartureIsSettled(String laterShardIds) throws Exception {
        moveMarkets(List.of(FEEDER_ID), 6);
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 1);
        placeOrder("missed");
        for (String shardId : Splitter.on(' ').split(laterShardIds)) {
            moveMarkets(List.of(FEEDER_ID), Integer.parseInt(shardId));
        }
        List<SettlementRow> expectedRows = listSettlement();

        recoverCell();

        awaitRepair();
        assertThat(listSettlement()).isNotEmpty().isEqualTo(expectedRows);
        cluster.awaitHealthy();
        cluster.close();
        assertThat(Replay.writeResults(directory, directory.resolve("replayed")).settlementGaps())
                .isEmpty();
    }

    @Test
    void settlementOfAStayBeyondTheRetentionIsRefused() throws Exception {
        stopCluster();
        directory = directory.resolve("fast");
        long startMillis = TestClusters.CLOCK.startMillis();
        startCluster(new ClockDefinition(true, startMillis, 20_000));
        client.callAnyNode(
                        ControlGrpc.getSetParametersMethod(),
                        Parameters.newBuilder()
                                .putValues(Parameter.SETTLEMENT_RETENTION_DAYS.getKey(), 1)
                                .build())
                .join();
        moveMarkets(List.of(FEEDER_ID), 1);
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 4);
        long expiryMillis = readClockMillis() + Duration.ofDays(2).toMillis();
        awaitCondition()
                .until(() ->
                        readClockMillis() > expiryMillis + Duration.ofHours(3).toMillis());

        recoverCell();

        awaitCondition()
                .ignoreExceptions()
                .until(() -> client.getQueries().getShard(1).join().marketIds(), ids -> !ids.contains(FEEDER_ID));
        assertThatThrownBy(
                        () -> client.getQueries().getSettlement(0, expiryMillis).join())
                .hasMessageContaining("is incomplete");
        assertThatThrownBy(() ->
                        client.getQueries().checkSettlement(0, Long.MAX_VALUE).join())
                .hasMessageContaining("is incomplete");
        long slotEndMillis =
                expiryMillis - expiryMillis % Duration.ofMinutes(30).toMillis();
        assertThatThrownBy(
                        () -> ChargeStream.open(client, 0, slotEndMillis, false).join())
                .hasMessageContaining("is incomplete");
        client.getQueries().checkSettlement(0, startMillis).join();
        client.getQueries().checkSettlement(expiryMillis, Long.MAX_VALUE).join();
        cluster.awaitHealthy();
        cluster.close();
        assertThat(Replay.writeResults(directory, directory.resolve("replayed")).settlementGaps())
                .isNotEmpty();
    }

    @Test
    void marketThatPassedThroughTheCellWithoutAnEventLosesNothing() throws Exception {
        moveMarkets(List.of(FEEDER_ID), 6);
        placeOrder("before");
        List<SettlementRow> expectedRows = listSettlement();
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 1);
        moveMarkets(List.of(FEEDER_ID), 4);

        recoverCell();

        awaitRepair();
        assertThat(listSettlement()).isNotEmpty().isEqualTo(expectedRows);
        TestClusters.confirmRecovery(cluster);
        awaitCondition()
                .until(() -> ClusterMonitor.listProblems(new ClusterMaintenance(client).readStatus())
                        .isEmpty());
        placeOrder("after");
        Set<String> streamedOrderIds = ConcurrentHashMap.newKeySet();
        client.subscribeEvents(EventSelection.FROM_START, (shardId, event) -> streamedOrderIds.add(event.getOrderId()));
        awaitCondition().until(() -> streamedOrderIds.containsAll(List.of("before", "after")));
        cluster.awaitHealthy();
        cluster.close();
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void sourceReportsNoUnknownDeviceWhileNoReplicaOfTheDestinationHasTheMarket() throws Exception {
        moveMarkets(List.of(FEEDER_ID), 4);
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 1);
        assertThat(hasMovingMarkets()).isFalse();

        cluster.stopNode("node-2");
        cluster.stopNode("node-3");

        awaitCondition().until(this::hasMovingMarkets);
    }

    @Test
    void recoveredShardAnswersNoQueryFromAnOutdatedCopy() throws Exception {
        moveMarkets(List.of(FEEDER_ID), 1);
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 4);
        placeOrder("after");
        for (String nodeId : List.of("node-4", "node-5", "node-6")) {
            cluster.stopNode(nodeId);
        }

        recoverCell();

        awaitCondition()
                .ignoreExceptions()
                .until(() -> ClusterMonitor.listProblems(new ClusterMaintenance(client).readStatus()).stream()
                        .anyMatch(problem -> problem.startsWith("shard 1: it decides nothing")));
        assertDeviceIsUnavailable();
    }

    private long readClockMillis() {
        return client.getQueries().getClock().join().readingMillis();
    }

    private boolean hasMovingMarkets() {
        return callFourthLeader(NodeRequest.newBuilder()
                        .setFindDevices(DeviceSearch.newBuilder().setShardId(4).addDeviceIds("ev-1")))
                .getUnsettled();
    }

    /** Tries the replicas of shard 4 in turn, since only its leader answers. */
    private NodeResponse callFourthLeader(NodeRequest.Builder request) {
        Iterator<String> nodeIds = Iterators.cycle("node-4", "node-5", "node-6");
        return awaitCondition()
                .ignoreExceptions()
                .until(
                        () -> new ClusterMaintenance(client)
                                .callNode(nodeIds.next(), request)
                                .join(),
                        response -> true);
    }

    private List<SettlementRow> listSettlement() {
        return client
                .getQueries()
                .getSettlement(TestClusters.CLOCK.startMillis(), TestClusters.SCENARIO.getEndMillis())
                .join()
                .rows()
                .stream()
                .filter(row -> !row.money().equals(Money.ZERO))
                .toList();
    }

    /** Returns the settlement from before the loss. */
    private List<SettlementRow> loseTradeAndDeparture(int firstShardId) throws Exception {
        moveMarkets(List.of(FEEDER_ID), firstShardId);
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 1);
        placeOrder("missed");
        moveMarkets(List.of(FEEDER_ID), 4);
        List<SettlementRow> rows = listSettlement();
        recoverCell();

        awaitRepair();
        return rows;
    }

    @Test
    void marketThatLeftAndReturnedKeepsTheOrdersOfTheIntactCell() throws Exception {
        moveMarkets(List.of(FEEDER_ID), 1);
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 4);
        placeOrder("between");
        moveMarkets(List.of(FEEDER_ID), 1);
        recoverCell();

        awaitRepair();
        placeOrder("after");
        assertThat(listOrderIds()).containsExactlyInAnyOrder("between", "after");
        cluster.awaitHealthy();
    }

    @Test
    void sourceDiscardsThePackageOnceEveryReplicaOfTheDestinationHasTheMarket() throws Exception {
        moveMarkets(List.of(FEEDER_ID), 4);
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 1);
        awaitCondition().until(this::hasRetainedCopy);

        cluster.startNode("node-1");

        awaitCondition().until(() -> !hasRetainedCopy());
    }

    @Test
    void deviceIsUnavailableAndNotUnknownUntilItsMarketIsReinstated() throws Exception {
        moveMarkets(List.of(FEEDER_ID), 4);
        stopSurvivor();
        moveMarkets(List.of(FEEDER_ID), 1);
        ClusterMaintenance maintenance = new ClusterMaintenance(client);
        for (String nodeId : List.of("node-4", "node-5", "node-6")) {
            maintenance
                    .callNode(nodeId, NodeRequest.newBuilder().setSetPaused(true))
                    .join();
        }
        recoverCell();
        awaitCondition()
                .until(() -> ClusterMonitor.listProblems(maintenance.readStatus()).stream()
                        .anyMatch(problem -> problem.startsWith("shard 4: market 'north-1' is missing")));
        assertDeviceIsUnavailable();
    }

    private void assertDeviceIsUnavailable() {

        try (GridClient reader =
                GridClient.create(ClientOptions.of(cluster.getClusterFile()).withTimeout(Duration.ofSeconds(5)))) {
            assertThatThrownBy(() -> Futures.await(reader.getQueries().getDevice("ev-1")))
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            failure -> assertThat(failure.getKind()).isEqualTo(ClientException.Kind.UNAVAILABLE));
        }
    }

    /** Waits until each market is on the shard that the client's routing table names. */
    private void awaitRepair() {
        awaitCondition().until(() -> {
            RoutingTable table = client.getQueries().getRoutingTable().join();
            return table.version() >> Integer.SIZE > 0
                    && table.markets().keySet().stream()
                            .allMatch(id -> client.getQueries()
                                    .getShard(table.getShardId(id))
                                    .join()
                                    .marketIds()
                                    .contains(id));
        });
    }

    private boolean hasRetainedCopy() {
        return new ClusterMaintenance(client)
                        .callNode("node-4", NodeRequest.newBuilder().setListCopiesShardId(4))
                        .join()
                        .getMarketCopiesList()
                        .stream()
                        .anyMatch(MarketCopy::getRetained);
    }

    private void loseMove(List<String> marketIds, int sourceShardId, int destinationShardId) throws Exception {
        moveMarkets(marketIds, sourceShardId);
        stopSurvivor();
        moveMarkets(marketIds, destinationShardId);
        recoverCell();
    }

    private void stopSurvivor() throws Exception {
        TestClusters.stopCurrentSurvivor(cluster);
    }

    private void recoverCell() throws Exception {
        TestClusters.recoverFirstCell(cluster, directory);
    }

    private void moveMarkets(List<String> marketIds, int shardId) throws InterruptedException {
        TestClusters.moveMarkets(client, marketIds, shardId);
    }

    /** Also waits for the fill, which shows that the market sells. */
    private void placeOrder(String orderId) throws InterruptedException {
        TestClusters.confirmRecovery(cluster);
        TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", FEEDER_ID, orderId));
        awaitCondition()
                .until(() -> client.getQueries().getDevice("ev-1").join().orders().stream()
                        .noneMatch(order -> order.schedule().isEmpty()));
    }

    private List<String> listOrderIds() {
        return client.getQueries().getDevice("ev-1").join().orders().stream()
                .map(order -> order.orderId())
                .toList();
    }

    private int readShardId() {
        ControlView view = new ControlView(new ClusterMaintenance(client).readState());
        return view.findMarket(FEEDER_ID).getShardId();
    }
}
