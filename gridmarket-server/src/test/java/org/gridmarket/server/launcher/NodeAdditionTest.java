package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.fixture.ExpectedFailure;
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

    @Test
    @ExpectedFailure("a pause needs the nodes of a cell that has never run, and a cell cannot be removed")
    void clusterPausesAlthoughANewCellHasNeverRun() throws Exception {
        LocalClusterOptions options =
                TestClusters.createOptions(directory).withBasePort(LoopbackPorts.findFreeRange(18));
        try (LocalCluster cluster = LocalCluster.start(options, TestClusters.SCENARIO);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            maintenance.addNodes(
                    new ClusterDirectory(directory), Collections.nCopies(3, LoopbackPorts.HOST), List.of(), 0, true);

            assertThatCode(maintenance::pauseCluster).doesNotThrowAnyException();
        }
    }

    private static ClusterSpecification createSpecification(String host) {
        return new ClusterSpecification(
                List.of(host), ClusterSpecification.DEFAULT_BASE_PORT, 0, TestClusters.CLOCK, false);
    }
}
