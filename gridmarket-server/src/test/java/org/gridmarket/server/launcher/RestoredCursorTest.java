package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.EventPage;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.Queries;
import org.gridmarket.control.rebalancing.MarketMover;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A client resumes a device's events from one that a restore has lost. */
@Timeout(180)
class RestoredCursorTest {
    /** Its only event precedes the backup. */
    private static final String IDLE_DEVICE_ID = "ev-2";

    private final HttpClient http = HttpClient.newHttpClient();

    @Test
    void noCursorFromBeforeTheRestoreSkipsAReissuedEvent(@TempDir Path directory) throws Exception {
        ClusterBackup backup = new ClusterBackup(directory.resolve("backup"));
        String lostCursor;
        try (LocalCluster cluster =
                        InProcessCluster.start(directory.resolve("old"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            TestClusters.assertDecided(client.submitNext(CommandRequest.cancel(IDLE_DEVICE_ID, "absent"))
                    .join());
            backup.writeBackup(new ClusterMaintenance(client));
            placeFirstOrder(cluster.getClusterFile(), "lost");
            lostCursor = readCursor(cluster.getClusterFile());
        }
        String firstCursor = restoreAndAssertRefusal(backup, directory.resolve("first"), List.of("1", lostCursor));
        restoreAndAssertRefusal(backup, directory.resolve("second"), List.of(firstCursor));
    }

    @Test
    void plainCursorOfAnEarlierRestoreIsRefusedAfterTheRestoreOfANewerBackup(@TempDir Path directory) throws Exception {
        ClusterBackup olderBackup = new ClusterBackup(directory.resolve("older"));
        ClusterBackup newerBackup = new ClusterBackup(directory.resolve("newer"));
        try (LocalCluster cluster =
                        InProcessCluster.start(directory.resolve("old"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            olderBackup.writeBackup(new ClusterMaintenance(client));
            client.submitNext(CommandRequest.cancel(IDLE_DEVICE_ID, "missed")).join();
            client.submitNext(CommandRequest.cancel(IDLE_DEVICE_ID, "next")).join();
            newerBackup.writeBackup(new ClusterMaintenance(client));
        }
        long lostSequence;
        try (LocalCluster cluster = restoreCluster(olderBackup, directory.resolve("first"));
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            client.submitNext(CommandRequest.cancel(IDLE_DEVICE_ID, "lost")).join();
            lostSequence = client.getQueries()
                    .listDeviceEvents(IDLE_DEVICE_ID, 0, 10)
                    .join()
                    .lastSequence();
        }
        try (LocalCluster cluster = restoreCluster(newerBackup, directory.resolve("second"));
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            assertIsRefused(client.getQueries().listDeviceEvents(IDLE_DEVICE_ID, lostSequence, 10));
        }
    }

    private static LocalCluster restoreCluster(ClusterBackup backup, Path restored) throws Exception {
        ClusterSpecification specification = new ClusterSpecification(
                Collections.nCopies(3, LoopbackPorts.HOST),
                LoopbackPorts.findFreeRange(9),
                0,
                TestClusters.CLOCK,
                false);
        new ClusterDirectory(restored).createCluster(specification, backup);
        return LocalCluster.start(TestClusters.createOptions(restored), null);
    }

    /** Returns a cursor of the restored cluster. */
    private String restoreAndAssertRefusal(ClusterBackup backup, Path restored, List<String> oldCursors)
            throws Exception {
        try (LocalCluster cluster = restoreCluster(backup, restored)) {
            placeFirstOrder(cluster.getClusterFile(), "reissued");

            ClusterFile file = cluster.getClusterFile();
            for (String cursor : oldCursors) {
                assertThat(fetchEvents(file, cursor).statusCode()).as(cursor).isEqualTo(410);
                assertThat(fetchEvents(file, "0", "Accept", "text/event-stream", "Last-Event-ID", cursor)
                                .statusCode())
                        .as(cursor)
                        .isEqualTo(410);
            }
            String newCursor = readCursor(file);
            assertThat(fetchEvents(file, newCursor).statusCode()).isEqualTo(200);
            try (GridClient client = GridClient.create(file)) {
                MarketMover mover = new MarketMover(client);
                int shardId = client.getQueries().getRoutingTable().join().getShardId("north-1") % 3 + 1;
                assertThat(mover.runMoves(mover.planMoves(List.of("north-1"), false, shardId), result -> {}))
                        .isTrue();
            }
            assertThat(fetchEvents(file, newCursor).statusCode())
                    .as("after a move")
                    .isEqualTo(200);
            assertThat(fetchEvents(file, "1").statusCode()).as("after a move").isEqualTo(410);
            assertPlainCursorOfAnIdleDeviceIsRefused(file);
            return newCursor;
        }
    }

    private static void assertPlainCursorOfAnIdleDeviceIsRefused(ClusterFile cluster) {
        try (GridClient client = GridClient.create(cluster)) {
            Queries queries = client.getQueries();
            assertThat(queries.listDeviceEvents(IDLE_DEVICE_ID, 0, 10).join().lastSequence())
                    .isEqualTo(1);
            assertIsRefused(queries.listDeviceEvents(IDLE_DEVICE_ID, 1, 10));
            assertIsRefused(queries.listDeviceEvents(IDLE_DEVICE_ID, 1, 0, 10));
            assertIsRefused(queries.listDeviceEvents(IDLE_DEVICE_ID, 2, 10));

            client.submitNext(CommandRequest.cancel(IDLE_DEVICE_ID, "absent")).join();

            assertIsRefused(queries.listDeviceEvents(IDLE_DEVICE_ID, 1, 10));
            assertIsRefused(queries.listDeviceEvents(IDLE_DEVICE_ID, 2, 10));
        }
    }

    private static void assertIsRefused(CompletableFuture<EventPage> page) {
        assertThatThrownBy(page::join).hasMessageContaining("may have issued event");
    }

    private String readCursor(ClusterFile cluster) throws Exception {
        return new ObjectMapper()
                .readTree(fetchEvents(cluster, "0").body())
                .get("cursor")
                .asText();
    }

    /** Returns once the order's acceptance, which is the device's first event, has been read. */
    private void placeFirstOrder(ClusterFile cluster, String orderId) {
        try (GridClient client = GridClient.create(cluster)) {
            TestClusters.placeOrder(client, "ev-1", "north-1", orderId);
        }
        awaitCondition().until(() -> hasAcceptance(fetchEvents(cluster, "0")));
    }

    private static boolean hasAcceptance(HttpResponse<String> response) {
        return response.body().contains("\"type\":\"accepted\"");
    }

    private HttpResponse<String> fetchEvents(ClusterFile cluster, String after, String... headers) throws Exception {
        URI uri = URI.create(cluster.nodes().get(0).httpUrl() + "/v1/devices/ev-1/events?after=" + after);
        HttpRequest.Builder request =
                HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + cluster.operatorToken());
        return http.send(
                (headers.length == 0 ? request : request.headers(headers)).build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
