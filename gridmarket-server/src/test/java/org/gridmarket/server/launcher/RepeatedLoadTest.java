package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.scenario.Scenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RepeatedLoadTest {
    private static final long SECOND_SLOT_MILLIS = TestClusters.CLOCK.startMillis() + BaseLoad.PERIOD_MILLIS;

    @TempDir
    private Path directory;

    @Test
    void resumedAndRepeatedLoadsKeepLaterChanges() throws Exception {
        Path clusterPath = directory.resolve("cluster");
        ClusterSpecification specification = new ClusterSpecification(
                Collections.nCopies(3, LoopbackPorts.HOST),
                LoopbackPorts.findFreeRange(9),
                0,
                TestClusters.CLOCK,
                false);
        new ClusterDirectory(clusterPath).createCluster(specification, null);
        try (LocalCluster cluster = new LocalCluster(TestClusters.createOptions(clusterPath));
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            for (String nodeId : List.of("node-1", "node-2", "node-3")) {
                cluster.startNode(nodeId);
            }
            runLoadWithoutLastStep(cluster);
            client.getOperations()
                    .applyAll(List.of(
                            new Operation.SetMargin("f", 9000),
                            new Operation.AddLimit(
                                    "f",
                                    "derating",
                                    SECOND_SLOT_MILLIS,
                                    SECOND_SLOT_MILLIS + BaseLoad.PERIOD_MILLIS,
                                    5000,
                                    5000),
                            new Operation.PublishSupply(
                                    "g",
                                    List.of(new SlotSupply(
                                            SECOND_SLOT_MILLIS, List.of(new Tranche(50_000, 100_000)))))))
                    .join();

            assertThat(createLoader(50).loadInto(client, new ClusterMonitor(client, () -> {})))
                    .isTrue();
            createLoader(70).publishForecasts(client);

            MarketDetail feeder = client.getQueries().getMarket("f").join();
            assertThat(feeder.marginWatts()).isEqualTo(9000);
            assertThat(feeder.scheduledLimits())
                    .extracting(ScheduledLimit::watts)
                    .containsExactlyInAnyOrder(5000L, 5000L, 50_000L, 50_000L);
            await().untilAsserted(() -> assertThat(
                            client.getQueries().getMarket("g").join().slots().subList(0, 2))
                    .map(slot -> Objects.requireNonNull(slot.price()).energyPrice())
                    .containsExactly(7000, 50_000));
        }
    }

    private void runLoadWithoutLastStep(LocalCluster cluster) throws IOException {
        ClientInterceptor interruption = new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                if ("FinishLoad".equals(method.getBareMethodName())) {
                    throw new IllegalStateException("the load is interrupted");
                }
                return next.newCall(method, options);
            }
        };
        ScenarioLoader loader = createLoader(50);
        try (GridClient client = GridClient.create(ClientOptions.of(cluster.getClusterFile())
                .withChannelCustomizer(channel -> channel.intercept(interruption)))) {
            assertThatThrownBy(() -> loader.loadInto(client, new ClusterMonitor(client, () -> {})))
                    .hasMessageContaining("the load is interrupted");
        }
    }

    private ScenarioLoader createLoader(int pricePerMwh) throws IOException {
        Path files = Files.createDirectories(directory.resolve("scenario"));
        Files.writeString(files.resolve("network.csv"), """
                node_id,parent_id,kind,import_limit_kw,export_limit_kw,margin_kw
                g,,gsp,90,90,0
                f,g,feeder,90,90,1
                """);
        Files.writeString(
                files.resolve("devices.csv"),
                "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw\nev,h,f,ev,7,0\n");
        Files.writeString(files.resolve("supply.csv"), """
                published_at,gsp_id,start,price_per_mwh,quantity_kw
                2030-01-15T17:00:00Z,g,2030-01-15T17:00:00Z,%1$d,100
                2030-01-15T17:00:00Z,g,2030-01-15T17:30:00Z,%1$d,100
                """.formatted(pricePerMwh));
        Files.writeString(files.resolve("events.csv"), """
                time,action,node_id,start,end,import_limit_kw,export_limit_kw
                2030-01-15T17:00:00Z,set_limit,f,2030-01-15T17:30:00Z,2030-01-15T18:00:00Z,50,50
                """);
        return new ScenarioLoader(Scenario.open(files));
    }
}
