package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.replication.ReplicationOptions;
import org.gridmarket.shard.ShardCluster;
import org.gridmarket.shard.ShardObserver;
import org.gridmarket.shard.TestClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ThreadPriorityTest {
    @Test
    void everyRoleAppliesEntriesOnItsApplyThread(@TempDir Path directory) throws IOException {
        Map<String, Set<String>> threadNamesByNodeId = new ConcurrentHashMap<>();
        try (ShardCluster cluster =
                new ShardCluster(directory, ReplicationOptions.DEFAULTS, nodeId -> new ShardObserver() {
                    @Override
                    public void onOperation(Operation operation) {
                        threadNamesByNodeId
                                .computeIfAbsent(nodeId, id -> ConcurrentHashMap.newKeySet())
                                .add(Thread.currentThread().getName());
                    }
                })) {
            TestClient.loadGrid(cluster);
            awaitCondition().until(() -> threadNamesByNodeId.size() == ShardCluster.NODE_IDS.size());
        }
        assertThat(threadNamesByNodeId.values())
                .allSatisfy(names -> assertThat(names).allMatch(name -> name.startsWith("apply-")));
    }

    @Test
    void requestsRunAtThePriorityOfTheApplyThreads(@TempDir Path directory) throws Exception {
        Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
        try (LocalCluster cluster = InProcessCluster.start(
                        directory.resolve("cluster"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            client.getQueries().listMarkets().join();
            new ClusterBackup(directory.resolve("backup")).writeBackup(new ClusterMaintenance(client));

            List<Thread> threads = Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> !earlierThreads.contains(thread))
                    .toList();
            for (String pattern : List.of("apply-.*", "shard-query-.*", "node-request-.*", "http-\\d+")) {
                assertThat(threads)
                        .as(pattern)
                        .filteredOn(thread -> thread.getName().matches(pattern))
                        .extracting(Thread::getPriority)
                        .containsOnly(Thread.NORM_PRIORITY - 1);
            }
            assertThat(threads)
                    .filteredOn(thread -> thread.getPriority() < Thread.NORM_PRIORITY - 1)
                    .extracting(Thread::getName)
                    .allMatch(name -> name.matches("(history-compression|snapshot)-.*"));
        }
    }
}
