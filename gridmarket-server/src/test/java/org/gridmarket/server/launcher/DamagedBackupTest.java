package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.gridmarket.client.GridClient;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class DamagedBackupTest {
    @Test
    void auditFindsADamagedHistoryFile(@TempDir Path directory) throws Exception {
        Path backup = directory.resolve("backup");
        try (LocalCluster cluster = InProcessCluster.start(
                        directory.resolve("cluster"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            new ClusterBackup(backup).writeBackup(new ClusterMaintenance(client));
        }
        assertThat(Audit.checkCluster(backup).violations().listExamples()).isEmpty();
        Path file;
        try (Stream<Path> paths = Files.walk(backup)) {
            file = paths.filter(path -> path.toString().endsWith(".history"))
                    .findFirst()
                    .orElseThrow();
        }
        byte[] content = Files.readAllBytes(file);
        content[content.length / 2] ^= 1;
        Files.write(file, content);

        assertThat(Audit.checkCluster(backup).violations().listExamples())
                .anyMatch(example -> example.contains(file.getFileName().toString()));
    }
}
