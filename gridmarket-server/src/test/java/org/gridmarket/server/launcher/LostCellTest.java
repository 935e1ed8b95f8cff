package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.ControlView;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.server.node.NodeBundle;
import org.gridmarket.shard.ShardDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class LostCellTest {
    private static final List<String> NEW_NODE_IDS = List.of("node-4", "node-5", "node-6");

    @Test
    void cellOpensOnlyOnceEveryControlReplicaKnowsItAndARecoveryWaitsForIt(@TempDir Path directory) throws Exception {
        LocalClusterOptions options =
                TestClusters.createOptions(directory).withBasePort(LoopbackPorts.findFreeRange(18));
        try (LocalCluster cluster = LocalCluster.start(options, TestClusters.SCENARIO);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            ClusterDirectory files = new ClusterDirectory(directory);
            cluster.stopNode("node-3");
            maintenance.addNodes(files, Collections.nCopies(3, LoopbackPorts.HOST), List.of(), 0, true);

            try (LocalCluster newCell = new LocalCluster(options)) {
                startNodes(newCell, NEW_NODE_IDS);
                // Each attempt to open adds an entry, and the ticks add four a second.
                awaitCondition()
                        .until(() -> maintenance.readStatus().getNodes(3).getReplicasList().stream()
                                        .filter(replica -> replica.getLastLogIndex() > 20)
                                        .count()
                                == 3);
                assertThat(new ControlView(maintenance.readState()).getMarketShardIds())
                        .as("the open shards, while node-3 knows of three")
                        .hasSize(3);

                for (String nodeId : NEW_NODE_IDS) {
                    newCell.stopNode(nodeId);
                }
                cluster.stopNode("node-2");
                cluster.stopNode("node-1");
                TestClusters.forceRecovery(directory);
                startNodes(cluster, List.of("node-1", "node-2", "node-3"));
                TestClusters.confirmTokens(cluster);

                awaitCondition()
                        .during(Duration.ofSeconds(3))
                        .until(() -> ClusterMonitor.listProblems(maintenance.readStatus()).stream()
                                .anyMatch(problem ->
                                        problem.contains("until the other shards have listed their markets")));

                startNodes(newCell, NEW_NODE_IDS);
                newCell.awaitHealthy();
                assertThat(new ControlView(maintenance.readState()).getMarketShardIds())
                        .hasSize(6);
            }
        }
    }

    @Test
    void survivorFromBeforeACellDropsTheMarketsThatMovedThere(@TempDir Path directory) throws Exception {
        LocalClusterOptions options =
                TestClusters.createOptions(directory).withBasePort(LoopbackPorts.findFreeRange(18));
        try (LocalCluster cluster = LocalCluster.start(options, TestClusters.SCENARIO);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            int oldShardId = client.getQueries().getRoutingTable().join().getShardId("north-1");
            Path survivorDisk = directory.resolve("nodes/node-1/data");
            TestClusters.stopCurrentSurvivor(cluster);
            copyDirectory(survivorDisk, directory.resolve("old-disk"));
            cluster.startNode("node-1");
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            maintenance.addNodes(
                    new ClusterDirectory(directory), Collections.nCopies(3, LoopbackPorts.HOST), List.of(), 0, true);
            try (LocalCluster newCell = new LocalCluster(options)) {
                startNodes(newCell, NEW_NODE_IDS);
                newCell.awaitHealthy();
                TestClusters.moveMarkets(client, List.of("north-1"), 4);
                for (String nodeId : NEW_NODE_IDS) {
                    newCell.stopNode(nodeId);
                }
                List<String> lostNodeIds = List.of("node-1", "node-2", "node-3");
                for (String nodeId : lostNodeIds) {
                    cluster.stopNode(nodeId);
                    DurableFiles.deleteRecursively(directory.resolve("nodes/" + nodeId + "/data"));
                }
                Files.move(directory.resolve("old-disk"), survivorDisk);

                TestClusters.forceRecovery(directory);
                startNodes(cluster, lostNodeIds);
                TestClusters.confirmTokens(cluster);
                maintenance.readRecovery(Duration.ofSeconds(10));
                startNodes(newCell, NEW_NODE_IDS);

                awaitCondition().until(() -> maintenance.readState().getShardsCount() == 7);
                assertThat(client.getQueries().getShard(oldShardId).join().marketIds())
                        .doesNotContain("north-1");
            }
        }
    }

    @Test
    void cellThatIsRecoveredInAnotherEpochAlsoWaitsForAForgottenCell(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 6, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterDirectory files = new ClusterDirectory(directory);
            List<String> nodeIds =
                    files.readBundles().stream().map(NodeBundle::getNodeId).toList();
            for (String nodeId : nodeIds) {
                cluster.stopNode(nodeId);
            }
            files.forceRecovery(files.readBundles().get(0), 3);
            files.forceRecovery(files.readBundles().get(3), 3);
            startNodes(cluster, nodeIds);
            TestClusters.confirmTokens(cluster);

            awaitCondition()
                    .during(Duration.ofSeconds(5))
                    .until(() -> ClusterMonitor.listProblems(new ClusterMaintenance(client).readStatus()).stream()
                                    .filter(problem -> problem.contains("start the cells that were added last"))
                                    .count()
                            == 6);
        }
    }

    @Test
    void recoveryThatMissedADrainInAnotherCellKeepsThatDrain(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 7, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            ClusterDirectory files = new ClusterDirectory(directory);
            maintenance.setReplacementDelay(0);
            cluster.stopNode("node-1");
            maintenance.drainNode("node-6");
            cluster.stopNode("node-6");
            maintenance.removeNode(files, "node-6");
            ControlState expected = maintenance.readState();

            cluster.stopNode("node-2");
            cluster.stopNode("node-3");
            TestClusters.forceRecovery(directory);
            startNodes(cluster, List.of("node-1", "node-2", "node-3"));

            cluster.awaitHealthy();
            TestClusters.confirmRecovery(cluster);
            ControlState state = maintenance.readState();
            assertThat(state.getShardsList()).isEqualTo(expected.getShardsList());
            assertThat(state.getMembersList()).isEqualTo(expected.getMembersList());
            assertThat(state.getRemovedMemberIdsList()).containsExactly("node-6");
            TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", "north-1", "after"));
        }
    }

    @Test
    void recoveryThatMissedARemovalInItsOwnCellRepeatsThatRemoval(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 4, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            ClusterDirectory files = new ClusterDirectory(directory);
            maintenance.setReplacementDelay(0);
            // A drain needs every node of its cell, so the survivor misses it by getting an old disk back.
            NodeBundle survivor = files.readBundles().get(0);
            Path oldDisk = directory.resolve("old-disk");
            cluster.stopNode("node-1");
            copyDirectory(survivor.getDataDirectory(), oldDisk);
            cluster.startNode("node-1");
            maintenance.drainNode("node-3");
            cluster.stopNode("node-3");
            maintenance.removeNode(files, "node-3");
            ControlState expected = maintenance.readState();
            cluster.stopNode("node-2");
            cluster.stopNode("node-4");
            cluster.stopNode("node-1");
            DurableFiles.deleteRecursively(survivor.getDataDirectory());
            Files.move(oldDisk, survivor.getDataDirectory());

            TestClusters.forceRecovery(directory);
            startNodes(cluster, List.of("node-1", "node-2", "node-4"));
            TestClusters.confirmRecovery(cluster);

            awaitCondition()
                    .ignoreExceptions()
                    .until(
                            () -> new ControlView(maintenance.readState()),
                            view -> view.hasRecovered() && view.findMember("node-3") == null);
            cluster.awaitHealthy();
            ControlState state = maintenance.readState();
            assertThat(state.getShardsList()).isEqualTo(expected.getShardsList());
            assertThat(state.getMembersList()).isEqualTo(expected.getMembersList());
            assertThat(state.getRemovedMemberIdsList()).containsExactly("node-3");
            TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", "north-1", "after"));
        }
    }

    @Test
    void recoveryThatMissedADrainInItsOwnCellRepeatsThatDrain(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 4, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            maintenance.setReplacementDelay(0);
            Path survivorDisk = directory.resolve("nodes/node-1/data");
            cluster.stopNode("node-1");
            copyDirectory(survivorDisk, directory.resolve("old-disk"));
            cluster.startNode("node-1");
            maintenance.drainNode("node-3");
            ControlState expected = maintenance.readState();
            for (String nodeId : List.of("node-1", "node-2", "node-4")) {
                cluster.stopNode(nodeId);
                DurableFiles.deleteRecursively(directory.resolve("nodes/" + nodeId + "/data"));
            }
            Files.move(directory.resolve("old-disk"), survivorDisk);

            TestClusters.forceRecovery(directory);
            startNodes(cluster, List.of("node-1", "node-2", "node-4"));
            TestClusters.confirmRecovery(cluster);

            awaitCondition()
                    .untilAsserted(() ->
                            assertThat(maintenance.readState().getShardsList()).isEqualTo(expected.getShardsList()));
            cluster.awaitHealthy();
        }
    }

    @Test
    void replacedPeerKeepsTheLogThatARecoveryAbandoned(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 4, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            maintenance.setReplacementDelay(0);
            cluster.stopNode("node-1");
            TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", "north-1", "lost"));
            cluster.stopNode("node-2");
            cluster.stopNode("node-3");
            DurableFiles.deleteRecursively(directory.resolve("nodes/node-2/data"));
            TestClusters.forceRecovery(directory);
            startNodes(cluster, List.of("node-1", "node-2"));
            TestClusters.confirmRecovery(cluster);
            maintenance.drainNode("node-3");

            cluster.startNode("node-3");

            Path disk = directory.resolve("nodes/node-3/data");
            awaitCondition()
                    .until(() ->
                            ShardDirectory.listShardIds(disk.resolve("shards")).isEmpty());
            assertThat(DurableFiles.listDirectory(disk.resolve("quarantine"))).hasSize(4);
        }
    }

    @Test
    void firstMoveOfAMarketIsRetriedUntilItsCellReturns(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 6, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(
                        ClientOptions.of(cluster.getClusterFile()).withTimeout(Duration.ofMinutes(2)))) {
            ControlView view = new ControlView(new ClusterMaintenance(client).readState());
            String marketId = view.getState().getMarketsList().stream()
                    .filter(market ->
                            view.getReplicaNodeIds(market.getShardId()).contains("node-4"))
                    .findFirst()
                    .orElseThrow()
                    .getMarket()
                    .getId();
            for (String nodeId : NEW_NODE_IDS) {
                cluster.stopNode(nodeId);
            }

            var start = client.callAnyNode(
                    RebalancingGrpc.getStartMoveMethod(),
                    StartMoveRequest.newBuilder()
                            .addMarketIds(marketId)
                            .setDestinationShardId(1)
                            .build());
            // A node's own query of a shard times out after 10 s.
            awaitCondition().during(Duration.ofSeconds(12)).until(() -> !start.isCompletedExceptionally());
            startNodes(cluster, NEW_NODE_IDS);

            assertThat(start.get().getDestinationShardId()).isEqualTo(1);
        }
    }

    @Test
    void feederWhoseAdditionWasInterruptedCannotMove(@TempDir Path directory) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 6, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            for (String nodeId : NEW_NODE_IDS) {
                cluster.stopNode(nodeId);
            }
            String feederId = placeFeederInSecondCell(cluster);
            // A restart ends the nodes' own retries of the addition.
            for (String nodeId : List.of("node-1", "node-2", "node-3")) {
                cluster.stopNode(nodeId);
                cluster.startNode(nodeId);
            }
            startNodes(cluster, NEW_NODE_IDS);

            StartMoveRequest move = StartMoveRequest.newBuilder()
                    .addMarketIds(feederId)
                    .setDestinationShardId(1)
                    .build();
            assertThatThrownBy(() -> Futures.await(client.callAnyNode(RebalancingGrpc.getStartMoveMethod(), move)))
                    .hasMessageContaining("is placed but not created");
        }
    }

    /** Adds feeders until one is placed in the stopped second cell, and returns its id. */
    private static String placeFeederInSecondCell(LocalCluster cluster) {
        try (GridClient operator = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(operator);
            for (int index = 0; ; index++) {
                String feederId = "added-" + index;
                var addition = operator.callAnyNode(
                        ControlGrpc.getAddFeederMethod(),
                        AddFeederRequest.newBuilder()
                                .setId(feederId)
                                .setParentId("north")
                                .build());
                ControlView view = awaitCondition()
                        .until(
                                () -> new ControlView(maintenance.readState()),
                                state -> state.findMarket(feederId) != null);
                if (view.getReplicaNodeIds(view.findMarket(feederId).getShardId())
                        .contains("node-4")) {
                    return feederId;
                }
                addition.join();
            }
        }
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    private static void startNodes(LocalCluster cluster, List<String> nodeIds) throws Exception {
        for (String nodeId : nodeIds) {
            cluster.startNode(nodeId);
        }
    }
}
