package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.server.launcher.TestClusters.SCENARIO;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import java.nio.file.Path;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.ControlStateFile;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.shard.audit.Audit;
import org.gridmarket.shard.audit.Replay;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restarts a node on data that the earlier release or a forced recovery has changed. */
@Timeout(180)
class NodeReturnTest {
    @TempDir
    Path directory;

    @Test
    void nodeThatAppliedTheCompletionWithTheEarlierReleaseCompletesItsUpgrade() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            cluster.stopNode("node-3");
            // The earlier release raises the state's version, but ignores the change's rules_version.
            Path stateFile = directory.resolve("nodes/node-3/data/control/state.bin");
            ControlState state = ControlStateFile.readState(stateFile);
            ControlStateFile.writeState(
                    stateFile,
                    state.toBuilder().clearRulesVersion().setFormatVersion(1).build());

            cluster.startNode("node-3");

            awaitCondition()
                    .untilAsserted(() -> assertThat(
                                    ControlStateFile.readState(stateFile).getRulesVersion())
                            .isEqualTo(MarketShard.RULES_VERSION));
            cluster.awaitHealthy();
            assertOrderDecided(client, "upgraded");
        }
    }

    @Test
    void survivorOfAForcedRecoveryTradesWithoutAnyPeer() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            assertOrderDecided(client, "replicated");
            cluster.stopNode("node-3");
            cluster.stopNode("node-2");
            cluster.stopNode("node-1");
            TestClusters.forceRecovery(directory);

            cluster.startNode("node-1");

            TestClusters.confirmRecovery(cluster);
            assertOrderDecided(client, "alone");
        }
    }

    @Test
    void replayAndAuditIgnoreTheHistoriesOfASurvivorsFormerPeers(@TempDir Path outputDirectory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            cluster.stopNode("node-1");
            for (int index = 0; index < 10; index++) {
                assertOrderDecided(client, "lost-" + index);
            }
            cluster.stopNode("node-3");
            cluster.stopNode("node-2");
            TestClusters.forceRecovery(directory);
            cluster.startNode("node-1");
            TestClusters.confirmRecovery(cluster);
            try (GridClient newClient = GridClient.create(cluster.getClusterFile())) {
                assertOrderDecided(newClient, "alone");
            }
        }

        assertThat(Replay.writeResults(directory, outputDirectory).commandCount())
                .isPositive();
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    private static void assertOrderDecided(GridClient client, String orderId) {
        TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", "north-1", orderId));
    }
}
