package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class NodeAdditionTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"node_1.example", "node_1", "b\u00fccher.example"})
    void hostThatNoUrlCanHoldIsRefused(String host) {
        assertThatThrownBy(() -> createSpecification(host))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("host '" + host + "'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"node-1.example", "Node1", "a.example.", "192.0.2.1", "2001:db8::1"})
    void hostNameOrAddressIsAccepted(String host) {
        assertThat(createSpecification(host).listMembers()).hasSize(1);
    }

    @Test
    void localhostSharesItsPortsWithTheLoopbackAddresses() {
        ClusterSpecification specification = new ClusterSpecification(
                List.of("127.0.0.1", "localhost", "::1", "127.0.0.2"), 7400, 0, TestClusters.CLOCK, false);
        ControlState state = ControlState.newBuilder()
                .addAllMembers(specification.listMembers())
                .build();

        assertThat(state.getMembersList()).extracting(Member::getHttpPort).containsExactly(7400, 7403, 7406, 7400);
        assertThat(specification.listNewMembers(state))
                .extracting(Member::getHttpPort)
                .containsExactly(7409, 7412, 7415, 7403);
    }

    @Test
    void membershipStaysWhileAnotherCommandChangesIt() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            ClusterDirectory files = new ClusterDirectory(directory);
            List<String> hosts = List.of(LoopbackPorts.HOST);
            try (FileChannel channel = FileChannel.open(
                            directory.resolve("membership.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                    FileLock lock = channel.lock()) {
                assertThatThrownBy(() -> maintenance.addNodes(files, hosts, List.of(), 0, false))
                        .hasMessageContaining("another command");
                assertThatThrownBy(() -> maintenance.removeNode(files, "node-3"))
                        .hasMessageContaining("another command");
            }
            assertThat(files.getBundleDirectory("node-4")).doesNotExist();

            maintenance.addNodes(files, hosts, List.of(), 0, false);

            assertThat(files.readBundles()).hasSize(4);
        }
    }

    /** The two new cells have alternate shard ids, so the removal leaves gaps. */
    @Test
    void cellThatHasNeverRunBlocksNoMaintenanceAndCanBeRemoved(@TempDir Path outputDirectory) throws Exception {
        LocalClusterOptions options =
                TestClusters.createOptions(directory).withBasePort(LoopbackPorts.findFreeRange(36));
        ClusterBackup backup = new ClusterBackup(outputDirectory.resolve("backup"));
        try (LocalCluster cluster = LocalCluster.start(options, TestClusters.SCENARIO);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            ClusterDirectory files = new ClusterDirectory(directory);
            maintenance.addNodes(files, Collections.nCopies(6, LoopbackPorts.HOST), List.of(), 0, true);

            maintenance.pauseBetweenMoves();
            maintenance.resumeCluster();
            assertThat(new ClusterBackup(outputDirectory.resolve("first")).writeBackup(maintenance))
                    .isEqualTo(3);
            assertThat(maintenance.removeNode(files, "node-5")).containsExactly("node-4", "node-5", "node-6");
            assertThat(files.countCells()).isEqualTo(2);

            try (LocalCluster newCell = new LocalCluster(options)) {
                for (String nodeId : List.of("node-7", "node-8", "node-9")) {
                    newCell.startNode(nodeId);
                }
                newCell.awaitHealthy();
                TestClusters.moveMarkets(client, List.of("north-1"), 9);
                assertThatThrownBy(() -> maintenance.removeNode(files, "node-7"))
                        .hasMessageContaining("drain it first");
                maintenance.addNodes(files, Collections.nCopies(3, LoopbackPorts.HOST), List.of(), 0, true);
                assertThat(backup.writeBackup(maintenance)).isEqualTo(6);
            }
        }

        ClusterDirectory restored = new ClusterDirectory(outputDirectory.resolve("restored"));
        restored.createCluster(
                new ClusterSpecification(
                        Collections.nCopies(6, LoopbackPorts.HOST),
                        LoopbackPorts.findFreeRange(18),
                        0,
                        TestClusters.CLOCK,
                        false),
                backup);
        try (LocalCluster cluster =
                        LocalCluster.start(TestClusters.createOptions(restored.path()), TestClusters.SCENARIO);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            TestClusters.confirmRecovery(cluster);
            assertThat(client.getQueries().getShard(9).join().marketIds()).contains("north-1");
            TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", "north-1", "after"));
        }
    }

    private static ClusterSpecification createSpecification(String host) {
        return new ClusterSpecification(
                List.of(host), ClusterSpecification.DEFAULT_BASE_PORT, 0, TestClusters.CLOCK, false);
    }
}
