package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gridmarket.control.ControlStateFile;
import org.gridmarket.control.ControlView;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.ControlState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredClusterTest {
    @ParameterizedTest
    @ValueSource(strings = {"control/state.bin", "control-state.bin"})
    void namesAShardThatHasNoDirectory(String statePath, @TempDir Path directory) throws IOException {
        ControlState.Builder state = ControlState.newBuilder().setFormatVersion(ControlView.FORMAT_VERSION);
        state.addShardsBuilder().setId(1).addReplicaNodeIds("a");
        state.addShardsBuilder().setId(2).addReplicaNodeIds("b");
        Files.createDirectories(directory.resolve("a/shards/1"));
        Files.createDirectories(directory.resolve("a/control"));
        StoredCluster cluster = new StoredCluster(directory);
        assertThatThrownBy(cluster::requireAllShards)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(statePath);

        ControlStateFile.writeState(directory.resolve("a").resolve(statePath), state.build());
        assertThatThrownBy(cluster::requireAllShards)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageEndingWith("lacks shard 2 of nodes [b]");

        Files.createDirectories(directory.resolve("b/shards/2"));
        cluster.requireAllShards();
    }

    @Test
    void refusesToReadOnlyTheBackupBesideACluster(@TempDir Path directory) throws IOException {
        ControlState.Builder state = ControlState.newBuilder().setFormatVersion(ControlView.FORMAT_VERSION);
        state.addShardsBuilder().setId(1);
        Files.createDirectories(directory.resolve("clusters/a/nodes/node-1/data/shards/1"));
        Files.createDirectories(directory.resolve("backup/shards/1"));
        ControlStateFile.writeState(directory.resolve("backup/control-state.bin"), state.build());

        new StoredCluster(directory.resolve("backup")).requireAllShards();
        assertThatThrownBy(new StoredCluster(directory)::requireAllShards)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("only the backups [" + directory.resolve("backup") + "]");
    }

    @Test
    void refusesNodesOfTwoClusters(@TempDir Path directory) throws IOException {
        for (String clusterId : List.of("original", "restored")) {
            ControlState.Builder state = ControlState.newBuilder()
                    .setFormatVersion(ControlView.FORMAT_VERSION)
                    .setClusterId(clusterId);
            state.addShardsBuilder().setId(1);
            Files.createDirectories(directory.resolve(clusterId + "/shards/1"));
            Path controlDirectory = Files.createDirectories(directory.resolve(clusterId + "/control"));
            ControlStateFile.writeState(controlDirectory.resolve("state.bin"), state.build());
        }

        assertThatThrownBy(new StoredCluster(directory)::requireAllShards)
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("several clusters: [original, restored]");
    }
}
