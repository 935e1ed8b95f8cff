package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.server.launcher.TestClusters.SCENARIO;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.gridmarket.client.GridClient;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class SiteLossTest {
    @TempDir
    Path directory;

    @Test
    void spareReplacesALostSiteAndTheCellSpreadsAgainWhenItReturns() throws Exception {
        new ClusterDirectory(directory)
                .createCluster(new ClusterSpecification(
                        Collections.nCopies(5, LoopbackPorts.HOST),
                        List.of("X", "x", "y", "y", "z"),
                        LoopbackPorts.findFreeRange(5 * ClusterSpecification.PORTS_PER_NODE),
                        0,
                        TestClusters.CLOCK,
                        false));
        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(directory), SCENARIO);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            awaitCell(maintenance, "node-1", "node-3", "node-5");
            maintenance.setReplacementDelay(1);

            cluster.stopNode("node-2");
            cluster.stopNode("node-1");
            TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", "north-1", "first"));
            awaitCell(maintenance, "node-3", "node-4", "node-5");
            assertThat(ClusterMonitor.listProblems(maintenance.readStatus()))
                    .anyMatch(problem -> problem.startsWith("shard 0: it has a majority in site 'y'"));

            cluster.startNode("node-1");
            cluster.startNode("node-2");
            awaitCell(maintenance, "node-1", "node-3", "node-5");
            assertThat(ClusterMonitor.listProblems(cluster.awaitHealthy())).isEmpty();
            assertThat(client.getQueries().getDevice("ev-1").join().orders()).hasSize(1);
        }
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void existingClusterIsSpreadOverTheSitesThatItIsGiven() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 4, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            maintenance.setReplacementDelay(1);

            maintenance.setSites(Map.of("node-1", "x", "node-2", "X ", "node-3", "y", "node-4", "z"));

            awaitCell(maintenance, "node-1", "node-3", "node-4");
        }
    }

    private static void awaitCell(ClusterMaintenance maintenance, String... nodeIds) {
        awaitCondition()
                .untilAsserted(() -> assertThat(maintenance.readState().getShardsList())
                        .allSatisfy(shard ->
                                assertThat(shard.getReplicaNodeIdsList()).containsExactlyInAnyOrder(nodeIds)));
    }
}
