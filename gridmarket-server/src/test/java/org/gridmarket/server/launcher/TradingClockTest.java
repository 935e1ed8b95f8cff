package org.gridmarket.server.launcher;

import static org.gridmarket.shard.ShardCluster.awaitCondition;

import java.nio.file.Path;
import java.util.List;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.control.NodeRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class TradingClockTest {
    @Test
    void advancesWhileOnlyASpareIsPaused(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 4, TestClusters.SCENARIO, TestClusters.CLOCK)) {
            ClusterFile.Node spare = cluster.getClusterFile().nodes().get(3);
            try (GridClient client = GridClient.create(ClientOptions.of(
                    List.of(spare.grpcAddress()), cluster.getClusterFile().operatorToken()))) {
                new ClusterMaintenance(client)
                        .callNode(spare.id(), NodeRequest.newBuilder().setSetPaused(true))
                        .join();
                long pausedMillis = client.getQueries().getClock().join().readingMillis();

                awaitCondition()
                        .until(() ->
                                client.getQueries().getTradingClock().join().readingMillis() > pausedMillis + 1000);
            }
        }
    }
}
