package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.ControlView;
import org.gridmarket.control.rebalancing.MarketMover;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.server.node.DataDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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
        cluster = InProcessCluster.start(directory, 6, TestClusters.SCENARIO, TestClusters.CLOCK);
        client = GridClient.create(cluster.getClusterFile());
    }

    @AfterEach
    void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void moveWithinAnotherCellIsRepaired() throws Exception {
        loseMove(4, 6);

        awaitCondition().until(() -> readShardId() == 6);
        TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", FEEDER_ID, "after"));
        cluster.awaitHealthy();
    }

    @Test
    void marketThatMovedIntoTheRecoveredCellIsReportedAsMissing() throws Exception {
        loseMove(4, 1);

        awaitProblem("shard 4: market 'north-1' is missing");
    }

    @Test
    @ExpectedFailure("the recovered source of a lost move keeps a second copy of the market")
    void marketThatLeftTheRecoveredCellHasOneOwner() throws Exception {
        loseMove(1, 4);
        awaitProblem("shard 4: market 'north-1' is assigned to another shard");

        assertThat(List.of(1, 4))
                .filteredOn(shardId ->
                        client.getQueries().getShard(shardId).join().marketIds().contains(FEEDER_ID))
                .hasSize(1);
    }

    private void loseMove(int sourceShardId, int destinationShardId) throws Exception {
        moveFeeder(sourceShardId);
        cluster.awaitHealthy();
        cluster.stopNode("node-1");
        moveFeeder(destinationShardId);
        cluster.stopNode("node-2");
        cluster.stopNode("node-3");
        new DataDirectory(new ClusterDirectory(directory).readBundles().get(0)).forceRecovery();
        for (String nodeId : List.of("node-1", "node-2", "node-3")) {
            cluster.startNode(nodeId);
        }
    }

    private void moveFeeder(int shardId) throws InterruptedException {
        MarketMover mover = new MarketMover(client);
        assertThat(mover.runMoves(mover.planMoves(List.of(FEEDER_ID), false, shardId), result -> {}))
                .isTrue();
    }

    private int readShardId() {
        ControlView view = new ControlView(new ClusterMaintenance(client).readState());
        return view.findMarket(FEEDER_ID).getShardId();
    }

    private void awaitProblem(String prefix) {
        awaitCondition()
                .until(() -> ClusterMonitor.listProblems(new ClusterMaintenance(client).readStatus()).stream()
                        .anyMatch(problem -> problem.startsWith(prefix)));
    }
}
