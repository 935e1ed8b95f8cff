package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Adding a feeder commits in several steps. */
@Timeout(60)
class AddFeederTest {
    @TempDir
    private static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static GridClient operator;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
        operator = GridClient.create(cluster.getClusterFile());
    }

    @Test
    void invalidBaseLoadChangesNothing() {
        ClusterMaintenance maintenance = new ClusterMaintenance(operator);
        int marketCount = maintenance.readState().getMarketsCount();
        AddFeederRequest request = AddFeederRequest.newBuilder()
                .setId("refused")
                .setParentId("north")
                .putBaseLoadWatts(
                        TestClusters.CLOCK.startMillis() + Duration.ofDays(3650).toMillis(), 10_000)
                .build();

        assertThatThrownBy(() -> Futures.await(operator.callAnyNode(ControlGrpc.getAddFeederMethod(), request)))
                .hasMessageContaining("days after the market time");

        assertThat(maintenance.readState().getMarketsCount()).isEqualTo(marketCount);
    }

    @Test
    void retrySucceedsAndKeepsALaterForecast() {
        long startMillis = TestClusters.CLOCK.startMillis();
        AddFeederRequest request = AddFeederRequest.newBuilder()
                .setId("retried")
                .setParentId("north")
                .setImportLimitWatts(50_000)
                .putBaseLoadWatts(startMillis, 1000)
                .build();
        Metadata headers = Tokens.createHeaders(cluster.getClusterFile().operatorToken());
        ManagedChannel channel = Grpc.newChannelBuilder(
                        cluster.getClusterFile().nodes().get(0).grpcAddress(), InsecureChannelCredentials.create())
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .build();
        try {
            ControlGrpc.ControlBlockingStub control = ControlGrpc.newBlockingStub(channel);
            control.addFeeder(request);
            operator.getOperations()
                    .apply(new Operation.SetBaseLoad("retried", List.of(new BaseLoad(startMillis, 2000))))
                    .join();

            control.addFeeder(request);
        } finally {
            channel.shutdownNow();
        }

        MarketDetail feeder = await().atMost(Duration.ofSeconds(30))
                .until(
                        () -> operator.getQueries().getMarket("retried").join(),
                        market -> !market.overview().changeStatus().isPending());
        assertThat(feeder.slots().get(0).baseLoadWatts()).isEqualTo(2000);
    }

    @Test
    void startDoesNotWaitForAFeederThatIsNotAttached() throws InterruptedException {
        NetworkNode feeder = new NetworkNode("unattached", "north", NodeKind.FEEDER, 50_000, 50_000);
        operator.getOperations()
                .applyOnShard(1, List.of(new Operation.AddMarket(feeder, List.of("gsp", "north"), List.of())))
                .join();

        assertThat(new ClusterMonitor(operator, () -> {}).awaitQuotes(Set.of()))
                .filteredOn(market -> !market.quoting())
                .extracting(market -> market.node().id())
                .containsExactly("unattached");
    }
}
