package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.control.NodeStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class FailedPauseTest {
    @Test
    void pauseFailsAndTradingResumesIfANodeStops(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            // The check first runs when every node has confirmed the pause.
            ClusterMaintenance maintenance = new ClusterMaintenance(client, () -> stopNode(cluster, "node-3"));

            assertThatThrownBy(maintenance::pauseCluster).hasMessageContaining("[node-3] failed or restarted");

            assertThat(maintenance.readStatus().getNodesList()).noneMatch(NodeStatus::getPaused);
            TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", "north-1", "after"));
        }
    }

    private static void stopNode(LocalCluster cluster, String nodeId) {
        try {
            if (cluster.isRunning(nodeId)) {
                cluster.stopNode(nodeId);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
