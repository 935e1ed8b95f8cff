package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.rebalancing.MarketMover;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.RecoveryReport;
import org.gridmarket.protocol.control.ReplicaReport;
import org.gridmarket.protocol.control.RevokeTokenRequest;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.shard.TestScenario;
import org.gridmarket.shard.clock.ClockDefinition;

/** The scenario and the calls that the cluster tests share. */
public final class TestClusters {
    public static final Scenario SCENARIO = TestScenario.SCENARIO;
    public static final ClockDefinition CLOCK = TestScenario.CLOCK;

    private TestClusters() {}

    static LocalClusterOptions createOptions(Path directory) {
        return LocalClusterOptions.create(directory).withClock(CLOCK).withMode(LocalClusterOptions.Mode.IN_PROCESS);
    }

    public static CommandResult placeOrder(GridClient client, String deviceId, String feederId, String orderId) {
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                1000,
                CLOCK.startMillis(),
                SCENARIO.getEndMillis(),
                2000,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE);
        return client.submitNext(CommandRequest.place(deviceId, orderId, terms), feederId)
                .join();
    }

    public static void assertDecided(CommandResult result) {
        assertThat(result).isInstanceOf(CommandResult.Decided.class);
    }

    static GridClient createToken(GridClient operator, TokenScope.Builder scope) {
        return operator.withToken(Futures.await(operator.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope.build()))
                .getSecret());
    }

    static void revokeToken(GridClient operator, String name) {
        Futures.await(operator.callAnyNode(
                ControlGrpc.getRevokeTokenMethod(),
                RevokeTokenRequest.newBuilder().setName(name).build()));
    }

    /** Forces a recovery from the stopped node-1 of the cluster in {@code directory}. */
    static void forceRecovery(Path directory) throws IOException, InterruptedException {
        ClusterDirectory files = new ClusterDirectory(directory);
        files.forceRecovery(files.readBundles().get(0));
    }

    /** Stops node-1 once it has every entry so far. */
    static void stopCurrentSurvivor(LocalCluster cluster) throws Exception {
        Map<Integer, Long> lastIndexesByShardId = cluster.awaitHealthy().getNodesList().stream()
                .flatMap(node -> node.getReplicasList().stream())
                .collect(Collectors.toMap(ReplicaReport::getShardId, ReplicaReport::getLastLogIndex, Math::max));
        await().atMost(Duration.ofSeconds(60))
                .until(() -> cluster.awaitHealthy().getNodes(0).getReplicasList().stream()
                        .allMatch(replica ->
                                replica.getLastLogIndex() >= lastIndexesByShardId.get(replica.getShardId())));
        cluster.stopNode("node-1");
    }

    /** Recovers the first cell from the stopped node-1, and confirms the tokens. */
    static void recoverFirstCell(LocalCluster cluster, Path directory) throws Exception {
        cluster.stopNode("node-2");
        cluster.stopNode("node-3");
        forceRecovery(directory);
        for (String nodeId : List.of("node-1", "node-2", "node-3")) {
            cluster.startNode(nodeId);
        }
        confirmTokens(cluster);
    }

    static void moveMarkets(GridClient client, List<String> marketIds, int shardId) throws InterruptedException {
        MarketMover mover = new MarketMover(client);
        assertThat(mover.runMoves(mover.planMoves(marketIds, false, shardId), result -> {}))
                .isTrue();
    }

    /** Confirms every market and token, with the token that is now in cluster.json. */
    static void confirmRecovery(LocalCluster cluster) throws InterruptedException {
        try (GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            RecoveryReport report = maintenance.readRecovery(Duration.ofSeconds(60));
            assertThat(report.getProblemsList()).isEmpty();
            maintenance.confirmRecovery(report);
        }
    }

    /** Confirms only the tokens, which needs no market shard. */
    static void confirmTokens(LocalCluster cluster) throws InterruptedException {
        try (GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            RecoveryReport.Builder report = maintenance.readRecovery(Duration.ZERO).toBuilder();
            report.getItemsBuilder().clearEpochsByMarketId();
            maintenance.confirmRecovery(report.build());
        }
    }
}
