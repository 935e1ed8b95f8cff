package org.gridmarket.server.launcher;

import static org.gridmarket.shard.ShardCluster.awaitCondition;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The first cell, which has the control shard and shards 1, 3 and 5, is recovered from a node that missed a move. */
@Timeout(180)
abstract class LostMoveFixture {
    static final String FEEDER_ID = "north-1";

    @TempDir
    Path directory;

    LocalCluster cluster;
    GridClient client;

    @BeforeEach
    void startCluster() throws Exception {
        startCluster(TestClusters.CLOCK);
    }

    void startCluster(ClockDefinition clock) throws Exception {
        cluster = InProcessCluster.start(directory, 6, TestClusters.SCENARIO, clock);
        client = GridClient.create(cluster.getClusterFile());
    }

    @AfterEach
    void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    /** Waits until each market is on the shard that the client's routing table names. */
    void awaitRepair() {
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

    void stopSurvivor() throws Exception {
        TestClusters.stopCurrentSurvivor(cluster);
    }

    void recoverCell() throws Exception {
        TestClusters.recoverFirstCell(cluster, directory);
    }

    void moveMarkets(List<String> marketIds, int shardId) throws InterruptedException {
        TestClusters.moveMarkets(client, marketIds, shardId);
    }

    /** Also waits for the fill, which shows that the market sells. */
    void placeOrder(String orderId) throws InterruptedException {
        TestClusters.confirmRecovery(cluster);
        TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", FEEDER_ID, orderId));
        awaitCondition()
                .until(() -> client.getQueries().getDevice("ev-1").join().orders().stream()
                        .noneMatch(order -> order.schedule().isEmpty()));
    }
}
