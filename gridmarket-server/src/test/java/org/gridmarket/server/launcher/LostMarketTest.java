package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.core.ConditionFactory;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.MarketDefinition;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The first cell, which has the control shard and shards 1, 3 and 5, is recovered from a node that missed a change of the tree. */
@Timeout(180)
class LostMarketTest {
    private static final List<String> SWITCH_IDS = List.of("gsp", "north", "south", "north-1");

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private GridClient client;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = InProcessCluster.start(directory, 6, TestClusters.SCENARIO, TestClusters.CLOCK);
        client = GridClient.create(cluster.getClusterFile());
    }

    @AfterEach
    void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void recoveredRootWaitsUntilALostSubstationIsAddedAgain() throws Exception {
        moveMarkets(List.of("gsp"), 1);
        moveMarkets(List.of("north", "north-1", "south", "south-1"), 2);
        stopSurvivor();
        addMarket("east", "gsp", MarketDefinition.Kind.SUBSTATION);
        addMarket("east-1", "east", MarketDefinition.Kind.FEEDER);
        assertThat(List.of(readShardId("east") % 2, readShardId("east-1") % 2)).containsExactly(1, 0);

        recoverCell();

        ClusterMaintenance maintenance = new ClusterMaintenance(client);
        assertThat(maintenance.readRecovery(Duration.ofSeconds(60)).getLostParentIdsList())
                .containsExactly("east");
        awaitCondition()
                .until(() -> ClusterMonitor.listProblems(maintenance.readStatus()).stream()
                        .anyMatch(problem -> problem.contains("market 'east' is missing")));
        assertThatThrownBy(() -> addMarket("east", "north", MarketDefinition.Kind.SUBSTATION))
                .hasMessageContaining("already in the network");
        addMarket("north-2", "north", MarketDefinition.Kind.FEEDER);
        awaitCondition()
                .during(Duration.ofSeconds(5))
                .until(() -> ClusterMonitor.listProblems(maintenance.readStatus())
                        .contains("shard 1: 1 markets are reconciling their allowances"));

        addMarket("east", "gsp", MarketDefinition.Kind.SUBSTATION);

        cluster.awaitHealthy();
        assertThat(readMarket("east").unconfirmedEpoch()).isPositive();
        assertThat(readMarket("gsp").childIds()).contains("east");
        assertThat(readMarket("east").childIds()).containsExactly("east-1");
        cluster.close();
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void reservationEndsIfItsFeederHasLeftWithoutTheSwitch() throws Exception {
        loseEndOfSwitchBeforeAMove("north-1");

        // A market that takes part in a switch gets another error.
        awaitCondition()
                .untilAsserted(
                        () -> assertThatThrownBy(() -> applyOperation(new Operation.RetireMarket("south", false)))
                                .hasMessageContaining("has the child"));
        cluster.awaitHealthy();
        cluster.close();
        assertThat(Audit.checkCluster(directory).violations().listExamples(Check.TREE))
                .isEmpty();
    }

    @Test
    void marketsOfARevivedSwitchReturnToOneShard() throws Exception {
        loseEndOfSwitchBeforeAMove("north");

        awaitCondition()
                .ignoreExceptions()
                .until(() -> client.getQueries().getShard(4).join().marketIds().contains("north"), isAway -> !isAway);
        cluster.awaitHealthy();
        assertThat(client.getQueries().getShard(1).join().marketIds()).containsAll(SWITCH_IDS);
        applyOperation(new Operation.AbandonSwitch("north-1"));
        awaitCondition().until(() -> readMarket("north-1").overview().openSwitch() == null);
        assertThat(readMarket("north").childIds()).contains("north-1");
    }

    private void loseEndOfSwitchBeforeAMove(String movedId) throws Exception {
        moveMarkets(SWITCH_IDS, 1);
        applyOperation(new Operation.BeginSwitch("north-1", List.of("gsp", "south")));
        awaitCondition()
                .until(() -> readMarket("north-1").overview().openSwitch().phase() == FeederSwitch.Phase.TRANSFERRED);
        stopSurvivor();
        applyOperation(new Operation.AbandonSwitch("north-1"));
        awaitCondition().until(() -> readMarket("north-1").overview().openSwitch() == null);
        moveMarkets(List.of(movedId), 4);
        recoverCell();
    }

    private void applyOperation(Operation operation) {
        Futures.await(client.getOperations().apply(operation));
    }

    private void addMarket(String marketId, String parentId, MarketDefinition.Kind kind) {
        Futures.await(client.callAnyNode(
                ControlGrpc.getAddFeederMethod(),
                AddFeederRequest.newBuilder()
                        .setId(marketId)
                        .setParentId(parentId)
                        .setKind(kind)
                        .setImportLimitWatts(40_000)
                        .setExportLimitWatts(40_000)
                        .build()));
    }

    private MarketDetail readMarket(String marketId) {
        return client.getQueries().getMarket(marketId).join();
    }

    private int readShardId(String marketId) {
        return client.getQueries().getRoutingTable().join().getShardId(marketId);
    }

    private void moveMarkets(List<String> marketIds, int shardId) throws InterruptedException {
        TestClusters.moveMarkets(client, marketIds, shardId);
    }

    private void stopSurvivor() throws Exception {
        TestClusters.stopCurrentSurvivor(cluster);
    }

    private void recoverCell() throws Exception {
        TestClusters.recoverFirstCell(cluster, directory);
    }

    private static ConditionFactory awaitCondition() {
        return await().atMost(Duration.ofSeconds(60));
    }
}
