package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.server.launcher.TestClusters.SCENARIO;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.node.Node;
import org.gridmarket.server.node.NodeBundle;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ClusterLifecycleTest {
    @TempDir
    Path directory;

    @Test
    void aCellRestartsAndTradesWithoutTheControlShard() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 6, SCENARIO, TestClusters.CLOCK)) {
            ClusterFile file = cluster.getClusterFile();
            ClusterFile.Node emptiedNode = file.nodes().get(3);
            String secret = replaceOperatorToken(file);
            cluster.close();
            MoreFiles.deleteDirectoryContents(
                    Path.of(emptiedNode.dataDirectory()), RecursiveDeleteOption.ALLOW_INSECURE);
            for (String nodeId : List.of("node-4", "node-5", "node-6")) {
                cluster.startNode(nodeId);
            }

            try (GridClient client = GridClient.create(ClientOptions.of(List.of(emptiedNode.grpcAddress()), secret))) {
                assertThatThrownBy(() -> Futures.await(client.withToken(file.operatorToken())
                                .getQueries()
                                .getRoutingTable()))
                        .hasMessageContaining("revoked");
                Device device =
                        findDeviceOnNode(client.getQueries().getRoutingTable().join(), emptiedNode.id());
                TestClusters.assertDecided(TestClusters.placeOrder(client, device.id(), device.feederId(), "order"));
                ClusterStatus status = ClusterMonitor.requestStatus(client).join();
                assertThat(ClusterMonitor.listProblems(status))
                        .contains("shard 0: node-1 is unreachable", "shard 0: no leader is elected");
            }
        }
    }

    @Test
    void aCellThatWasDownAppliesAParameterChangeByItself() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 6, SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            List<String> stoppedIds = List.of("node-4", "node-5", "node-6");
            for (String nodeId : stoppedIds) {
                cluster.stopNode(nodeId);
            }
            Parameters override = Parameters.newBuilder()
                    .putValues(Parameter.GATE_SECONDS.getKey(), 77)
                    .build();
            client.callAnyNode(ControlGrpc.getSetParametersMethod(), override).join();
            assertThat(readGateSeconds(client, 1)).isEqualTo(77);

            for (String nodeId : stoppedIds) {
                cluster.startNode(nodeId);
            }
            cluster.awaitHealthy();

            assertThat(List.of(4, 5, 6))
                    .map(shardId -> readGateSeconds(client, shardId))
                    .containsOnly(77L);
            assertThatThrownBy(() -> Futures.await(
                            client.getOperations().apply(new Operation.Configure(SCENARIO.getParameters()))))
                    .hasMessageContaining("call SetParameters");
        }
    }

    private static long readGateSeconds(GridClient client, int shardId) {
        return client.getQueries().getShard(shardId).join().parameters().get(Parameter.GATE_SECONDS);
    }

    @Test
    void anInterruptedLoadNeedsItsScenarioAndThenCompletes() throws Exception {
        LocalClusterOptions options = TestClusters.createOptions(directory);
        Scenario failing = Reflection.newProxy(Scenario.class, (proxy, method, arguments) -> {
            if (method.getName().equals("forEachSetupOperation")) {
                throw new IllegalStateException("injected failure");
            }
            return method.invoke(SCENARIO, arguments);
        });
        assertThatThrownBy(() -> LocalCluster.start(options, failing)).hasMessage("injected failure");
        assertThatThrownBy(() -> LocalCluster.start(options, null)).hasMessageContaining("not fully loaded");

        try (LocalCluster cluster = LocalCluster.start(options, SCENARIO);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            // A resumed load repeats the operations that were already applied.
            SCENARIO.forEachSetupOperation(operation -> {
                if (operation instanceof Operation.OnMarket) {
                    client.getOperations().apply(operation).join();
                }
            });
            TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", "north-1", "order"));
            assertThat(client.getQueries().listDevices("north-1").join()).hasSize(2);
        }
    }

    @Test
    void aPortInUseChangesNothing() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getAllByName(LoopbackPorts.HOST)[0])) {
            LocalClusterOptions options = TestClusters.createOptions(directory).withBasePort(socket.getLocalPort());
            assertThatThrownBy(() -> LocalCluster.start(options, SCENARIO))
                    .hasMessageContaining("port " + socket.getLocalPort());
        }
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void namedHostsGetTlsAndANodeRefusesToDropIt() throws IOException {
        ClusterDirectory cluster = createCluster(List.of("a.example", "b.example", "b.example"));
        assertThat(ClusterFile.read(cluster.getClusterFilePath()).nodes())
                .map(ClusterFile.Node::httpUrl)
                .containsExactly("https://a.example:7400", "https://b.example:7400", "https://b.example:7403");
        assertThatThrownBy(() -> createCluster(List.of("c", "d", "e"))).hasMessageContaining("already has");

        assertThatThrownBy(() -> runEditedNode(cluster, "true", "false")).hasMessageContaining("tls must be true");
    }

    @Test
    void aNodeRefusesAnotherNodesData() throws IOException {
        ClusterDirectory cluster = createCluster(Collections.nCopies(3, LoopbackPorts.HOST));
        assertThatThrownBy(() -> runEditedNode(cluster, "\"data\"", "\"../node-2/data\""))
                .hasMessageContaining("belongs to node-2");
    }

    private ClusterDirectory createCluster(List<String> hosts) throws IOException {
        ClusterDirectory cluster = new ClusterDirectory(directory);
        cluster.createCluster(
                new ClusterSpecification(hosts, ClusterSpecification.DEFAULT_BASE_PORT, 0, TestClusters.CLOCK, false));
        return cluster;
    }

    private static void runEditedNode(ClusterDirectory cluster, String oldValue, String newValue) throws IOException {
        Path settingsFile = cluster.getBundleDirectory("node-1").resolve("node.json");
        Files.writeString(settingsFile, Files.readString(settingsFile).replace(oldValue, newValue));
        Node.runUntilInterrupted(NodeBundle.read(settingsFile.getParent()));
    }

    private static String replaceOperatorToken(ClusterFile file) {
        try (GridClient client = GridClient.create(file)) {
            TokenScope scope = TokenScope.newBuilder()
                    .setName("second")
                    .setRole(TokenScope.Role.OPERATOR)
                    .build();
            String secret = client.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope)
                    .join()
                    .getSecret();
            TestClusters.revokeToken(client, "operator");
            return secret;
        }
    }

    private static Device findDeviceOnNode(RoutingTable table, String nodeId) {
        List<Device> devices = new ArrayList<>();
        SCENARIO.forEachDevice(devices::add);
        return devices.stream()
                .filter(device -> table.shards()
                        .get(table.getShardId(device.feederId()))
                        .replicaNodeIds()
                        .contains(nodeId))
                .findFirst()
                .orElseThrow();
    }
}
