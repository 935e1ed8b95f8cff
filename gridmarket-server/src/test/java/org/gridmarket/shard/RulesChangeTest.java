package org.gridmarket.shard;

import static org.gridmarket.shard.ShardCluster.awaitCondition;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;
import static org.gridmarket.shard.TestGrid.createCommands;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.replication.ReplicatedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RulesChangeTest {
    @TempDir
    Path directory;

    @Test
    void replicaThatMissedTheFinalSnapshotByAFewEntriesCopiesIt() throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            TestClient client = TestClient.loadGrid(cluster);
            cluster.takeSnapshots();
            client.submit(createCommands("far-0", 1, 1));
            cluster.awaitHistory("c", FAR_SHARD);
            for (String nodeId : ShardCluster.NODE_IDS) {
                cluster.getHost(nodeId).listReplicas().forEach(replica -> replica.setPaused(true));
            }
            awaitCondition().ignoreExceptions().until(() -> takeFinalSnapshots(cluster, List.of("a", "b")));
            ShardCluster.NODE_IDS.forEach(cluster::stopNode);

            cluster.setRulesVersion(MarketShard.RULES_VERSION + 1);
            for (String nodeId : ShardCluster.NODE_IDS) {
                cluster.startNode(nodeId);
                // No new entry makes a snapshot the quicker way to catch up.
                cluster.getHost(nodeId).listReplicas().forEach(replica -> replica.setPaused(true));
            }

            cluster.awaitHistory("c", FAR_SHARD);
        }
    }

    /** Returns whether the snapshots cover the whole log of node c. */
    private static boolean takeFinalSnapshots(ShardCluster cluster, List<String> nodeIds) {
        List<ReplicatedLog<Proposal>> logs = nodeIds.stream()
                .map(nodeId -> cluster.getHost(nodeId).requireReplica(FAR_SHARD).getLog())
                .toList();
        logs.stream().map(ReplicatedLog::takeSnapshot).forEach(CompletableFuture::join);
        long lastIndex = cluster.getHost("c")
                .requireReplica(FAR_SHARD)
                .getLog()
                .getStatus()
                .lastLogIndex();
        return logs.stream()
                .map(ReplicatedLog::getStatus)
                .allMatch(status -> status.snapshotIndex() == lastIndex && status.lastLogIndex() == lastIndex);
    }
}
