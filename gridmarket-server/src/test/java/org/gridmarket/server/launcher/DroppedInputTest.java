package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.v1.log.SkippedInputList;
import org.gridmarket.shard.ShardDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DroppedInputTest {
    private static final int SHARD_ID = 1;

    /** The replicas' files list a coming entry, as they do after it has made the engine throw. */
    @Test
    void showsInStatusAndMetricsWhileTradingContinues(@TempDir Path directory) throws Exception {
        ClusterFile file;
        long lastIndex;
        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(directory), TestClusters.SCENARIO)) {
            file = cluster.getClusterFile();
            assertThat(readFromAllNodes(file, "/metrics"))
                    .containsPattern("gridmarket_shard_dropped_inputs\\{shard=\"1\"} 0");
            lastIndex = cluster.awaitHealthy().getNodesList().stream()
                    .flatMap(node -> node.getReplicasList().stream())
                    .filter(replica -> replica.getShardId() == SHARD_ID)
                    .mapToLong(replica -> replica.getLastLogIndex())
                    .max()
                    .orElseThrow();
        }
        SkippedInputList.Builder list = SkippedInputList.newBuilder().setFormatVersion(1);
        // Either index may be that of an election's entry, which the engine does not see.
        list.addInputsBuilder().setIndex(lastIndex + 40);
        list.addInputsBuilder().setIndex(lastIndex + 42);
        for (ClusterFile.Node node : file.nodes()) {
            Path replica = Path.of(node.dataDirectory(), ShardDirectory.PARENT_NAME, String.valueOf(SHARD_ID));
            Files.write(
                    new ShardDirectory(replica).getSkippedInputsFile(),
                    list.build().toByteArray());
        }

        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(directory), null);
                GridClient client = GridClient.create(file)) {
            await().atMost(Duration.ofSeconds(60)).untilAsserted(() -> {
                assertThat(readFromAllNodes(file, "/v1/cluster"))
                        .contains("inputs caused an internal error", "\"healthy\":false");
                assertThat(readFromAllNodes(file, "/metrics"))
                        .containsPattern("gridmarket_shard_dropped_inputs\\{shard=\"1\"} [12]");
            });
            cluster.awaitHealthy();
            TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-1", "north-1", "after"));
        }
    }

    private static String readFromAllNodes(ClusterFile file, String path) throws IOException, InterruptedException {
        StringBuilder bodies = new StringBuilder();
        for (ClusterFile.Node node : file.nodes()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(node.httpUrl() + path))
                    .header("Authorization", "Bearer " + file.operatorToken())
                    .build();
            bodies.append(HttpClient.newHttpClient()
                    .send(request, HttpResponse.BodyHandlers.ofString())
                    .body());
        }
        return bodies.toString();
    }
}
