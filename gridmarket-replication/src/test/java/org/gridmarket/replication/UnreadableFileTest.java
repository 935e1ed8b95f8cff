package org.gridmarket.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory in place of a file opens, and then fails each read, as a bad sector does. */
class UnreadableFileTest extends ClusterFixture {
    @ParameterizedTest
    @ValueSource(strings = {"vote", "manifest"})
    void replicaWithAnUnreadableFileRecoversFromItsPeers(String fileSuffix) throws IOException {
        cluster.options = FREQUENT_SNAPSHOTS;
        startMembers();
        commitUntilCompacted("a", "b", "c");
        cluster.stopNodes("b");
        for (Path file : TestFiles.findFiles(cluster.getDirectory("b"), fileSuffix)) {
            Files.delete(file);
            Files.createDirectory(file);
        }

        cluster.startNodes("b");

        cluster.waitFor(() -> Files.exists(cluster.getDirectory("b").resolve("quarantine")));
        cluster.assertNoValueLost("b");
    }

    @Test
    void groupResumesAfterATransientReadFailureOfAllReplicas() throws IOException {
        startMembers();
        cluster.stopNodes("a", "b", "c");
        Map<Path, byte[]> contentsByFile = new HashMap<>();
        for (String nodeId : TestCluster.MEMBERS) {
            Path file = cluster.getDirectory(nodeId).resolve("current/vote");
            contentsByFile.put(file, Files.readAllBytes(file));
            Files.delete(file);
            // Unlike a directory, a link to one can be replaced atomically.
            Files.createSymbolicLink(file, file.getParent());
        }
        cluster.startNodes("a", "b", "c");
        for (String nodeId : TestCluster.MEMBERS) {
            cluster.waitFor(() -> cluster.getStatus(nodeId).waitingFor().contains("is unreadable"));
        }

        for (Map.Entry<Path, byte[]> file : contentsByFile.entrySet()) {
            Path copy = Files.write(file.getKey().resolveSibling("copy"), file.getValue());
            Files.move(copy, file.getKey(), StandardCopyOption.ATOMIC_MOVE);
        }

        cluster.commitValues(1);
        cluster.assertNoValueLost("a", "b", "c");
    }
}
