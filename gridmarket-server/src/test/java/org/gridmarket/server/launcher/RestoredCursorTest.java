package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Collections;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client resumes a device's events from one that a restore has lost. */
@Timeout(180)
class RestoredCursorTest {
    private final HttpClient http = HttpClient.newHttpClient();

    @Test
    @ExpectedFailure("a sequence without a time does not distinguish a lost event from the reissued one")
    void plainSequenceDoesNotSkipAReissuedEvent(@TempDir Path directory) throws Exception {
        ClusterBackup backup = new ClusterBackup(directory.resolve("backup"));
        try (LocalCluster cluster =
                        InProcessCluster.start(directory.resolve("old"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            backup.writeBackup(new ClusterMaintenance(client));
            placeFirstOrder(cluster.getClusterFile(), "lost");
        }
        Path restored = directory.resolve("restored");
        ClusterSpecification specification = new ClusterSpecification(
                Collections.nCopies(3, LoopbackPorts.HOST),
                LoopbackPorts.findFreeRange(9),
                0,
                TestClusters.CLOCK,
                false);
        new ClusterDirectory(restored).createCluster(specification, backup);

        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(restored), null)) {
            placeFirstOrder(cluster.getClusterFile(), "reissued");

            HttpResponse<String> response = fetchEvents(cluster.getClusterFile(), 1);

            assertThat(response.statusCode() == 410 || hasAcceptance(response))
                    .as(
                            "after=1 is refused or returns the new acceptance: %d %s",
                            response.statusCode(), response.body())
                    .isTrue();
        }
    }

    /** Returns once the order's acceptance, which is the device's first event, has been read. */
    private void placeFirstOrder(ClusterFile cluster, String orderId) {
        try (GridClient client = GridClient.create(cluster)) {
            TestClusters.placeOrder(client, "ev-1", "north-1", orderId);
        }
        awaitCondition().until(() -> hasAcceptance(fetchEvents(cluster, 0)));
    }

    private static boolean hasAcceptance(HttpResponse<String> response) {
        return response.body().contains("\"type\":\"accepted\"");
    }

    private HttpResponse<String> fetchEvents(ClusterFile cluster, long afterSequence) throws Exception {
        URI uri = URI.create(cluster.nodes().get(0).httpUrl() + "/v1/devices/ev-1/events?after=" + afterSequence);
        return http.send(
                HttpRequest.newBuilder(uri)
                        .header("Authorization", "Bearer " + cluster.operatorToken())
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
