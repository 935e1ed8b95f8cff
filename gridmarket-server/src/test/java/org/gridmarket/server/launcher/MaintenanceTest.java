package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.server.launcher.TestClusters.SCENARIO;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.MethodDescriptor;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.shard.ShardDirectory;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class MaintenanceTest {
    @TempDir
    Path directory;

    @Test
    void spareReplacesARunningNodeWhoseReplicaKeepsFailing() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 4, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            maintenance.setReplacementDelay(0);
            cluster.stopNode("node-1");
            // Each restore fails while a file has the name of the history's directory.
            Path history = ShardDirectory.of(directory.resolve("nodes/node-1/data/shards"), 1)
                    .getHistoryDirectory();
            DurableFiles.deleteRecursively(history);
            Files.createFile(history);
            cluster.startNode("node-1");
            awaitCondition()
                    .until(() -> ClusterMonitor.requestStatus(client).join().getNodesList().stream()
                            .allMatch(NodeStatus::getServing));

            maintenance.setReplacementDelay(1);

            awaitCondition()
                    .until(() -> new ControlView(maintenance.readState())
                            .listShardsOfNode("node-1")
                            .isEmpty());
            placeOrder(client, "first");
        }
    }

    @Test
    void spareReplacesADeadNodeWhichCleansUpAndTakesOverADrainedOne() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 4, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            placeOrder(client, "first");
            maintenance.setReplacementDelay(1);
            cluster.stopNode("node-1");
            awaitCondition()
                    .until(() -> new ControlView(maintenance.readState())
                            .listShardsOfNode("node-1")
                            .isEmpty());
            placeOrder(client, "second");
            assertThatThrownBy(() -> maintenance.drainNode("node-4")).hasMessageContaining("no spare node is up");

            cluster.startNode("node-1");
            Path data = directory.resolve("nodes/node-1/data");
            awaitCondition()
                    .untilAsserted(() -> assertThat(data.resolve("shards")).isEmptyDirectory());
            awaitCondition()
                    .untilAsserted(() -> assertThat(data.resolve("control/log")).doesNotExist());
            cluster.awaitHealthy();

            ClusterDirectory files = new ClusterDirectory(directory);
            assertThatThrownBy(() -> maintenance.removeNode(files, "node-4")).hasMessageContaining("drain it first");
            maintenance.drainNode("node-4");
            HttpRequest readiness = HttpRequest.newBuilder(
                            URI.create(cluster.getClusterFile().nodes().get(3).httpUrl() + "/readyz"))
                    .build();
            maintenance.removeNode(files, "node-4");
            HttpClient http = HttpClient.newHttpClient();
            awaitCondition()
                    .until(() -> http.send(readiness, HttpResponse.BodyHandlers.ofString())
                            .body()
                            .contains("this node was removed"));
            cluster.stopNode("node-4");

            assertThat(cluster.awaitHealthy().getNodesCount()).isEqualTo(3);
            assertThat(listOrderIds(client)).containsExactlyInAnyOrder("first", "second");
        }
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void newCellJoinsWithRenewedCertificatesAndTheCurrentParameters() throws Exception {
        LocalClusterOptions options =
                TestClusters.createOptions(directory).withTls(true).withBasePort(LoopbackPorts.findFreeRange(18));
        try (LocalCluster cluster = LocalCluster.start(options, SCENARIO);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            ClusterDirectory files = new ClusterDirectory(directory);
            client.callAnyNode(
                            ControlGrpc.getSetParametersMethod(),
                            Parameters.newBuilder()
                                    .putValues(Parameter.GATE_SECONDS.getKey(), 77)
                                    .build())
                    .join();
            files.renewCertificates(false);
            assertThatThrownBy(() -> maintenance.addNodes(files, List.of(LoopbackPorts.HOST), List.of(), 0, true))
                    .hasMessageContaining("multiple of 3");
            assertThat(files.getBundleDirectory("node-4")).doesNotExist();

            List<String> hosts = Collections.nCopies(3, LoopbackPorts.HOST);
            var members = maintenance.addNodes(files, hosts, List.of(), 0, true);
            assertThat(maintenance.addNodes(files, hosts, List.of(), 0, true))
                    .as("a repeat")
                    .isEqualTo(members);

            assertThat(client.getQueries().listMarkets().join()).hasSize(5);
            try (LocalCluster newNodes = new LocalCluster(options)) {
                for (String nodeId : List.of("node-4", "node-5", "node-6")) {
                    newNodes.startNode(nodeId);
                }
                assertThat(newNodes.awaitHealthy().getShardsCount()).isEqualTo(7);
                assertThat(client.getQueries().getRoutingTable().join().shards())
                        .hasSize(6);
                assertThat(client.getQueries().getShard(6).join().parameters().get(Parameter.GATE_SECONDS))
                        .isEqualTo(77);
            }
        }
    }

    @Test
    void overrideAndForcedRecoveryResumeAShardWithoutAMajority() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 4, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            maintenance.setReplacementDelay(0);
            placeOrder(client, "first");
            cluster.stopNode("node-3");
            cluster.stopNode("node-2");
            cluster.startNode("node-2");
            awaitCondition()
                    .until(() -> ClusterMonitor.listProblems(maintenance.readStatus()).stream()
                                    .filter(problem -> problem.contains("node-2 waits for rejoin reports"))
                                    .count()
                            == 4);

            assertThat(maintenance.overrideRejoinGate("node-2")).hasSize(4);
            placeOrder(client, "second");

            cluster.stopNode("node-2");
            cluster.stopNode("node-1");
            TestClusters.forceRecovery(directory);
            cluster.startNode("node-1");
            TestClusters.confirmRecovery(cluster);
            maintenance.readState();
            cluster.startNode("node-3");
            awaitCondition().until(() -> maintenance.readStatus().getNodes(2).getServing());
            maintenance.setReplacementDelay(1);
            awaitCondition()
                    .until(() -> ClusterMonitor.listProblems(maintenance.readStatus())
                            .equals(List.of("node-2 is unreachable")));
            placeOrder(client, "third");

            assertThat(listOrderIds(client)).containsExactlyInAnyOrder("first", "second", "third");
            assertThat(maintenance.readState().getVersion()).isGreaterThan(1L << Integer.SIZE);
        }
        DurableFiles.deleteRecursively(directory.resolve("nodes/node-2"));
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void restoredClusterHasTheBackupsOrdersAndNewQuoteVersions() throws Exception {
        ClusterBackup backup = new ClusterBackup(directory.resolve("backup"));
        long lostQuoteVersion;
        Map<Integer, Long> keptPosition;
        Map<Integer, Long> lostPosition;
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("old"), 3, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            placeOrder(client, "kept");
            keptPosition = readHistoryPosition(client);
            backup.writeBackup(new ClusterMaintenance(client));
            placeOrder(client, "lost");
            lostPosition = readHistoryPosition(client);
            lostQuoteVersion = client.getQueries().getQuote("north-1").join().version();
            GridClient reader = TestClusters.createToken(
                    client, TokenScope.newBuilder().setName("reader").setRole(TokenScope.Role.READ_ONLY));
            assertThatThrownBy(() -> new ClusterMaintenance(reader).readState()).isInstanceOf(ClientException.class);
            assertThatThrownBy(() -> new ClusterMaintenance(reader).pauseCluster())
                    .isInstanceOf(ClientException.class);
        }
        Path restored = directory.resolve("restored");
        ClusterSpecification specification = new ClusterSpecification(
                Collections.nCopies(3, LoopbackPorts.HOST),
                LoopbackPorts.findFreeRange(9),
                0,
                TestClusters.CLOCK,
                false);
        assertThatThrownBy(
                        () -> new ClusterDirectory(restored).createCluster(specification, new ClusterBackup(directory)))
                .hasMessageContaining("no complete backup");

        new ClusterDirectory(restored).createCluster(specification, backup);

        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(restored), null);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            TestClusters.confirmRecovery(cluster);
            placeOrder(client, "new");
            assertThat(listOrderIds(client)).containsExactlyInAnyOrder("kept", "new");
            assertThatThrownBy(() -> client.subscribeEvents(
                                    EventSelection.fromPositions(lostPosition), (shardId, event) -> {})
                            .getCompletion()
                            .join())
                    .hasMessageContaining("a restore or a forced recovery lost");
            Set<String> orderIds = ConcurrentHashMap.newKeySet();
            client.subscribeEvents(
                            EventSelection.fromPositions(keptPosition),
                            (shardId, event) -> orderIds.add(event.getOrderId()))
                    .awaitPositions(readHistoryPosition(client))
                    .join();
            assertThat(orderIds).contains("new");
            assertThat(client.getQueries().getQuote("north-1").join().version())
                    .isGreaterThan(lostQuoteVersion + 1_000_000);
            new ClusterMaintenance(client).pauseCluster();
            new ClusterBackup(directory.resolve("paused")).writeBackup(new ClusterMaintenance(client));
        }
        var backupReport = Audit.checkCluster(directory.resolve("paused"));
        assertThat(backupReport.violations().listExamples()).isEmpty();
        assertThat(backupReport.totals().decisionCount()).isEqualTo(2);
        assertThat(Audit.checkCluster(restored).violations().listExamples()).isEmpty();
    }

    @Test
    void pauseFinishesAfterAnElection() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            maintenance.pauseCluster();
            long indexSum = sumSnapshotIndexes(maintenance);
            cluster.stopNode("node-1");

            awaitCondition().until(() -> sumSnapshotIndexes(maintenance) > indexSum);
            cluster.startNode("node-1");
            // A pause is refused until the node has caught up.
            awaitCondition()
                    .ignoreExceptionsMatching(
                            exception -> String.valueOf(exception.getMessage()).contains("cannot pause while"))
                    .untilAsserted(maintenance::pauseCluster);
        }
    }

    private static long sumSnapshotIndexes(ClusterMaintenance maintenance) throws Exception {
        return maintenance.readStatus().getNodes(1).getReplicasList().stream()
                .filter(report -> report.getShardId() != 0)
                .mapToLong(report -> report.getSnapshotIndex())
                .sum();
    }

    @Test
    void failedBackupLeavesNoDirectory() throws Exception {
        Path backup = directory.resolve("backup");
        ClientInterceptor interceptor = createInterceptor(request -> {
            if (request.hasReadExport()) {
                for (File partial : directory.toFile().listFiles((parent, name) -> name.startsWith("backup"))) {
                    new File(partial, "control-state.bin/conflict").mkdirs();
                }
            }
        });
        try (LocalCluster cluster =
                        InProcessCluster.start(directory.resolve("cluster"), 3, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                        .withChannelCustomizer(channel -> channel.intercept(interceptor)))) {
            assertThatThrownBy(() -> new ClusterBackup(backup).writeBackup(new ClusterMaintenance(client)))
                    .isInstanceOf(IOException.class);
        }
        assertThat(directory.toFile().list()).containsExactly("cluster");
    }

    @Test
    void backupStartsAgainWheneverItsSourceLosesTheExport() throws Exception {
        AtomicInteger remainingLossCount = new AtomicInteger(4);
        try (LocalCluster cluster =
                        InProcessCluster.start(directory.resolve("cluster"), 3, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            // A node that has closed an export responds as one that has restarted.
            ClientInterceptor interceptor = createInterceptor(request -> {
                if (request.hasReadExport() && remainingLossCount.getAndDecrement() > 0) {
                    new ClusterMaintenance(client)
                            .callNode(
                                    request.getNodeId(),
                                    NodeRequest.newBuilder()
                                            .setCloseExportId(
                                                    request.getReadExport().getExportId()))
                            .join();
                }
            });
            try (GridClient backupClient = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                    .withChannelCustomizer(channel -> channel.intercept(interceptor)))) {
                assertThat(new ClusterBackup(directory.resolve("backup"))
                                .writeBackup(new ClusterMaintenance(backupClient)))
                        .isEqualTo(3);
            }
        }
        assertThat(remainingLossCount).hasNegativeValue();
        assertThat(directory.resolve("backup/control-state.bin")).exists();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void concurrentEnrolmentsOfOneIdSucceedOnOneShardOnly(boolean sharesHome) throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            RoutingTable table = client.getQueries().getRoutingTable().join();
            assertThat(table.getShardId("north-1")).isNotEqualTo(table.getShardId("south-1"));
            for (int index = 0; index < 10; index++) {
                String sharedId = "new-" + index;
                List<CompletableFuture<String>> results = Stream.of("north-1", "south-1")
                        .map(feederId -> new Operation.EnrolDevices(
                                feederId,
                                List.of(new Device(
                                        sharesHome ? feederId + sharedId : sharedId,
                                        sharesHome ? sharedId : feederId + sharedId,
                                        feederId,
                                        DeviceKind.EV,
                                        7000,
                                        0))))
                        .map(enrolment -> client.getOperations()
                                .apply(enrolment)
                                .handle((applied, failure) -> failure == null ? "enrolled" : failure.getMessage()))
                        .toList();

                assertThat(results)
                        .map(CompletableFuture::join)
                        .containsOnlyOnce("enrolled")
                        .anyMatch(result -> result.contains("is already enrolled on feeder"));
            }
        }
    }

    /** Returns an interceptor that passes each node request to {@code listener} before it is sent. */
    private static ClientInterceptor createInterceptor(Consumer<NodeRequest> listener) {
        return new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, options)) {
                    @Override
                    public void sendMessage(Q message) {
                        if (message instanceof NodeRequest request) {
                            listener.accept(request);
                        }
                        super.sendMessage(message);
                    }
                };
            }
        };
    }

    /** Also waits for the fill, which shows that the market sells. */
    private static void placeOrder(GridClient client, String orderId) {
        TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", "north-1", orderId));
        awaitCondition()
                .until(() -> client.getQueries().getDevice("ev-1").join().orders().stream()
                        .noneMatch(order -> order.schedule().isEmpty()));
    }

    private static Map<Integer, Long> readHistoryPosition(GridClient client) {
        int shardId = client.getQueries().getRoutingTable().join().getShardId("north-1");
        return Map.of(shardId, client.getQueries().getShard(shardId).join().historyPosition());
    }

    private static List<String> listOrderIds(GridClient client) {
        return client.getQueries().getDevice("ev-1").join().orders().stream()
                .map(order -> order.orderId())
                .toList();
    }
}
