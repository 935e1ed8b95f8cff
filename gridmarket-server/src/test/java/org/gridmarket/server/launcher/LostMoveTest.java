package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import com.google.common.collect.Iterators;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.ControlView;
import org.gridmarket.protocol.control.DeviceSearch;
import org.gridmarket.protocol.control.MarketCopy;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeResponse;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks which shard has a market after the loss of its move. */
class LostMoveTest extends LostMoveFixture {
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
