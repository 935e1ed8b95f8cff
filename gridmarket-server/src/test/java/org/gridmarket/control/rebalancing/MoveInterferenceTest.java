package org.gridmarket.control.rebalancing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.ControlView;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.StartMoveRequest;
import org.gridmarket.protocol.v1.MarketMove;
import org.gridmarket.server.launcher.ClusterBackup;
import org.gridmarket.server.launcher.ClusterMaintenance;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.TestClusters;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A move coincides with a pause, or with the start of a subscription. */
@Timeout(180)
class MoveInterferenceTest {
    @TempDir
    Path directory;

    private LocalCluster cluster;
    private GridClient client;
    private ClusterMaintenance maintenance;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = InProcessCluster.start(directory.resolve("cluster"), 3, TestClusters.SCENARIO, TestClusters.CLOCK);
        client = GridClient.create(cluster.getClusterFile());
        maintenance = new ClusterMaintenance(client);
        moveMarkets(List.of("north-1", "south-1"), 1);
    }

    @AfterEach
    void stopCluster() throws IOException {
        client.close();
        cluster.close();
    }

    @Test
    void pauseLetsARunningMoveEndSoThatABackupSucceeds() throws Exception {
        // A move takes only a few commits, so a pause interrupts it only in some attempts.
        for (int attempt = 0; attempt < 20 && listRunningMoves().isEmpty(); attempt++) {
            maintenance.resumeCluster();
            startMove(client, 2 + attempt % 2);
            maintenance.pauseCluster();
        }

        maintenance.pauseBetweenMoves();

        assertThat(listRunningMoves()).isEmpty();
        Path backupDirectory = directory.resolve("backup");
        assertThat(new ClusterBackup(backupDirectory).writeBackup(maintenance)).isEqualTo(3);
        assertThat(Audit.checkCluster(backupDirectory).violations().listExamples())
                .isEmpty();
    }

    @Test
    void pausedClusterStartsNoRequestedMove() throws Exception {
        maintenance.pauseBetweenMoves();

        try (GridClient mover =
                GridClient.create(ClientOptions.of(cluster.getClusterFile()).withTimeout(Duration.ofSeconds(3)))) {
            assertThatThrownBy(() -> startMove(mover, 2)).hasCauseInstanceOf(ClientException.class);
        }
        assertThat(listRunningMoves()).isEmpty();

        maintenance.resumeCluster();
        moveMarkets(List.of("south-1"), 2);
    }

    @Test
    void openingSubscriptionExpiresOnlyAtAMoveOfItsOwnFeeder() throws Exception {
        moveMarkets(List.of("north-1"), 2);
        long startPosition = client.getQueries().getShard(1).join().historyPosition();
        TestClusters.assertDecided(TestClusters.placeOrder(client, "ev-2", "south-1", "skipped"));
        moveMarkets(List.of("south-1"), 2);

        assertThat(awaitStart("north-1", startPosition)).succeedsWithin(Duration.ofSeconds(60));
        assertThatThrownBy(awaitStart("south-1", startPosition)::join).hasMessageContaining("markets left shard 1");
    }

    /** Opens a subscription from the present that so far has a position only on shard 1. */
    private CompletableFuture<Void> awaitStart(String feederId, long position) {
        return client.subscribeEvents(
                        new EventSelection(Map.of(1, position), false, List.of(feederId)), (shardId, event) -> {})
                .awaitStart();
    }

    private static void startMove(GridClient caller, int shardId) {
        StartMoveRequest request = StartMoveRequest.newBuilder()
                .addMarketIds("south-1")
                .setDestinationShardId(shardId)
                .build();
        caller.callAnyNode(RebalancingGrpc.getStartMoveMethod(), request).join();
    }

    private List<MarketMove> listRunningMoves() {
        return MoveChanges.listRunningMoves(new ControlView(maintenance.readState()));
    }

    private void moveMarkets(List<String> marketIds, int shardId) throws InterruptedException {
        MarketMover mover = new MarketMover(client);
        assertThat(mover.runMoves(mover.planMoves(marketIds, false, shardId), result -> {}))
                .isTrue();
    }
}
