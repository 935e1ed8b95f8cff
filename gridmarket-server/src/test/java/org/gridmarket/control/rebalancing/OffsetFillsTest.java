package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.server.launcher.ClusterBackup;
import org.gridmarket.server.launcher.ClusterMaintenance;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.TestClusters;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A buy and a sell on feeders of two shards, of which one relies on the other. No market moves to unwind them. */
@Timeout(180)
class OffsetFillsTest {
    private static final int SLOT = 1;
    private static final int POWER_WATTS = 5000;

    @TempDir
    Path directory;

    @Test
    void cancelledFillsThatOffsetEachOtherOnTwoShardsAreReleased() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            tradeOnTwoShards(client);
            derateMarket(client, "gsp", 0, POWER_WATTS);

            for (String deviceId : List.of("battery-1", "ev-2")) {
                TestClusters.assertDecided(client.submitNext(CommandRequest.cancel(deviceId, "order"))
                        .join());
            }

            waitUntil(() -> listImportWatts(client).equals(List.of(0L, 0L)));
            assertThat(client.getQueries().getShard(2).join().marketIds()).contains("south-1");
        }
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    /** The supply point has no headroom but that which the sell needs alone. */
    @ParameterizedTest
    @ValueSource(strings = {"north-1", "south-1", "south", "gsp"})
    void deratingOfAFillThatIsOffsetOnAnotherShardTakesEffect(String marketId) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            tradeOnTwoShards(client);
            derateMarket(client, "gsp", 0, POWER_WATTS);

            derateMarket(client, marketId, 0, 0);

            assertThat(listImportWatts(client))
                    .containsExactly(marketId.startsWith("south") ? (long) -POWER_WATTS : 0L, 0L);
            assertThat(client.getQueries().getShard(2).join().marketIds()).contains("south-1");
        }
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void backupWaitsForARunningMove() throws Exception {
        Path backupDirectory = directory.resolve("backup");
        try (LocalCluster cluster = InProcessCluster.start(
                        directory.resolve("cluster"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            int shardId = client.getQueries().getRoutingTable().join().getShardId("south-1");
            StartMoveRequest request = StartMoveRequest.newBuilder()
                    .addMarketIds("south-1")
                    .setDestinationShardId(shardId % 3 + 1)
                    .build();
            client.callAnyNode(RebalancingGrpc.getStartMoveMethod(), request).join();

            assertThat(new ClusterBackup(backupDirectory).writeBackup(new ClusterMaintenance(client)))
                    .isEqualTo(3);
        }
        assertThat(Audit.checkCluster(backupDirectory).violations().listExamples())
                .isEmpty();
    }

    private static void tradeOnTwoShards(GridClient client) throws InterruptedException {
        MarketMover mover = new MarketMover(client);
        assertThat(mover.runMoves(mover.planMoves(List.of("gsp", "north", "south", "north-1"), false, 1), result -> {}))
                .isTrue();
        assertThat(mover.runMoves(mover.planMoves(List.of("south-1"), false, 2), result -> {}))
                .isTrue();
        placeFixedOrder(client, "battery-1", Side.SELL);
        placeFixedOrder(client, "ev-2", Side.BUY);
        waitUntil(() -> listImportWatts(client).equals(List.of((long) -POWER_WATTS, (long) POWER_WATTS)));
    }

    /** Returns once the limits are in effect. */
    private static void derateMarket(GridClient client, String marketId, long importWatts, long exportWatts) {
        client.getOperations()
                .apply(new Operation.AddLimit(
                        marketId,
                        UUID.randomUUID().toString(),
                        0,
                        InputBounds.MAX_TIME_MILLIS,
                        importWatts,
                        exportWatts))
                .join();
        waitUntil(() -> !client.getQueries()
                .getMarket(marketId)
                .join()
                .overview()
                .changeStatus()
                .isPending());
    }

    private static void placeFixedOrder(GridClient client, String deviceId, Side side) {
        long startMillis = TestClusters.CLOCK.startMillis() + SLOT * BaseLoad.PERIOD_MILLIS;
        OrderTerms terms = new OrderTerms(
                side,
                POWER_WATTS / 2,
                startMillis,
                startMillis + BaseLoad.PERIOD_MILLIS,
                POWER_WATTS,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE,
                POWER_WATTS);
        TestClusters.assertDecided(client.submitNext(CommandRequest.place(deviceId, "order", terms))
                .join());
    }

    private static List<Long> listImportWatts(GridClient client) {
        return List.of(getImportWatts(client, "north-1"), getImportWatts(client, "south-1"));
    }

    private static long getImportWatts(GridClient client, String feederId) {
        return client.getQueries()
                .getMarket(feederId)
                .join()
                .slots()
                .get(SLOT)
                .importFlow()
                .positionWatts();
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(Duration.ofSeconds(60)).until(condition);
    }
}
