package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.protocol.control.MaintenanceGrpc;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.PauseReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RecoveryConfirmationTest {
    @TempDir
    Path directory;

    @Test
    void scheduleIsUnavailableUntilTheIntactParentHasReservedIt() throws Exception {
        List<String> parentNodeIds = List.of("node-4", "node-5", "node-6");
        try (LocalCluster cluster = InProcessCluster.start(directory, 6, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            TestClusters.moveMarkets(client, List.of("north"), 2);
            TestClusters.moveMarkets(client, List.of("north-1"), 1);
            TestClusters.placeOrder(client, "ev-1", "north-1", "before");
            await().until(() -> countFills(client) > 0);
            TestClusters.placeOrder(client, "ev-1", "north-1", "cancelled");
            await().until(() -> client.getQueries().getDevice("ev-1").join().orders().stream()
                    .noneMatch(order -> order.schedule().isEmpty()));
            OrderTerms terms =
                    client.getQueries().getDevice("ev-1").join().orders().get(0).terms();

            TestClusters.stopCurrentSurvivor(cluster);
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            parentNodeIds.forEach(nodeId -> maintenance
                    .callNode(nodeId, NodeRequest.newBuilder().setSetPaused(true))
                    .join());

            TestClusters.recoverFirstCell(cluster, directory);

            try (GridClient reader = createShortTimeoutClient(cluster)) {
                await().atMost(Duration.ofSeconds(60))
                        .untilAsserted(() ->
                                assertThatThrownBy(() -> countFills(reader)).hasMessageContaining("are not firm"));
                var amendment = reader.submit(new Command("ev-1", 3, Action.AMEND, "before", terms, Command.NO_QUOTE));
                TestClusters.assertDecided(
                        reader.submit(new Command("ev-1", 4, Action.CANCEL, "cancelled", null, Command.NO_QUOTE))
                                .join());
                assertThat(((CommandResult.Decided) amendment.join()).event().getRefusalReason())
                        .isEqualTo(RefusalReason.FILLS_NOT_FIRM);
            }
            maintenance.resumeCluster();
            assertThat(countFills(client)).isPositive();
            Command amendment = new Command("ev-1", 5, Action.AMEND, "before", terms, Command.NO_QUOTE);
            assertThat(((CommandResult.Decided) client.submit(amendment).join())
                            .event()
                            .getType())
                    .isNotEqualTo(EventType.REFUSED);
        }
    }

    @Test
    void survivorThatIsAloneAcknowledgesNoOrderBeforeTheConfirmation() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK)) {
            TestClusters.stopCurrentSurvivor(cluster);
            cluster.stopNode("node-2");
            cluster.stopNode("node-3");
            TestClusters.forceRecovery(directory);
            cluster.startNode("node-1");
            try (GridClient client = GridClient.create(cluster.getClusterFile());
                    GridClient sender = createShortTimeoutClient(cluster)) {
                new ClusterMaintenance(client).readRecovery(Duration.ofSeconds(60));

                assertThatThrownBy(
                        () -> TestClusters.assertDecided(TestClusters.placeOrder(sender, "ev-1", "north-1", "early")));

                assertThat(client.getQueries().getDevice("ev-1").join().orders())
                        .isEmpty();
                TestClusters.confirmRecovery(cluster);
                TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-2", "south-1", "late"));
            }
        }
    }

    @Test
    void stalledResumeEndsNoLaterPause() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            Instant commandStart = Instant.now().minusSeconds(600);
            PauseReference earlyRead = PauseReference.newBuilder()
                    .setResumeCount(maintenance.readState().getResumeCount())
                    .build();
            maintenance.pauseBetweenMoves();

            assertThatThrownBy(() -> maintenance.resumeCluster(commandStart)).hasMessageContaining("began after");
            Futures.await(client.callAnyNode(MaintenanceGrpc.getResumeMethod(), earlyRead));

            assertThat(maintenance.readStatus().getNodesList()).allMatch(NodeStatus::getPaused);
            maintenance.resumeCluster();
            assertThat(maintenance.readStatus().getNodesList()).noneMatch(NodeStatus::getPaused);
        }
    }

    private static GridClient createShortTimeoutClient(LocalCluster cluster) {
        return GridClient.create(ClientOptions.of(cluster.getClusterFile()).withTimeout(Duration.ofSeconds(3)));
    }

    private static long countFills(GridClient client) {
        return Futures.await(client.getQueries().getDevice("ev-1")).orders().stream()
                .mapToLong(order -> order.schedule().size())
                .sum();
    }
}
