package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.Limits;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.TestClusters;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class DeadlockMoverTest {
    private static final int SLOT = 1;
    private static final int POWER_WATTS = 5000;

    @TempDir
    Path directory;

    @Test
    void cancelledFillsThatOffsetEachOtherOnTwoShardsAreReleased() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            MarketMover mover = new MarketMover(client);
            assertThat(mover.runMoves(
                            mover.planMoves(List.of("gsp", "north", "south", "north-1"), false, 1), result -> {}))
                    .isTrue();
            assertThat(mover.runMoves(mover.planMoves(List.of("south-1"), false, 2), result -> {}))
                    .isTrue();
            placeFixedOrder(client, "battery-1", Side.SELL);
            placeFixedOrder(client, "ev-2", Side.BUY);
            waitUntil(() -> listImportWatts(client).equals(List.of((long) -POWER_WATTS, (long) POWER_WATTS)));
            client.getOperations()
                    .apply(new Operation.SetLimit("gsp", 0, Limits.MAX_TIME_MILLIS, 2000, 0))
                    .join();
            waitUntil(() -> !client.getQueries()
                    .getMarket("gsp")
                    .join()
                    .overview()
                    .changeStatus()
                    .isPending());

            for (String deviceId : List.of("battery-1", "ev-2")) {
                TestClusters.assertDecided(client.submitNext(CommandRequest.cancel(deviceId, "order"))
                        .join());
            }

            waitUntil(() -> listImportWatts(client).equals(List.of(0L, 0L)));
            assertThat(client.getQueries().getShard(1).join().marketIds()).contains("south-1");
        }
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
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
