package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.scenario.Scenario;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A loaded cluster receives files that are older than its values. */
@Timeout(120)
class OlderScenarioTest {
    private static final String FIRST_SUPPLY = """
            2030-01-15T15:00:00Z,g,2030-01-15T17:00:00Z,50,100
            2030-01-15T15:00:00Z,g,2030-01-15T17:30:00Z,%d,100
            2030-01-15T15:00:00Z,g,2030-01-15T18:00:00Z,50,100
            """;
    private static final String SECOND_SUPPLY = """
            2030-01-15T16:00:00Z,g,2030-01-15T17:00:00Z,90,100
            2030-01-15T16:00:00Z,g,2030-01-15T18:00:00Z,90,100
            """;

    @TempDir
    private Path directory;

    private LocalCluster cluster;
    private GridClient client;

    @BeforeEach
    void startCluster() throws Exception {
        Scenario scenario = writeScenario(1, FIRST_SUPPLY.formatted(50));
        cluster = InProcessCluster.start(directory.resolve("cluster"), 3, scenario, TestClusters.CLOCK);
        client = GridClient.create(cluster.getClusterFile());
    }

    @AfterEach
    void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @Test
    void repeatedBaseLoadFileKeepsALaterCorrectionAndANewFileReplacesIt() throws IOException {
        BaseLoad load = new BaseLoad(TestClusters.CLOCK.startMillis() + BaseLoad.PERIOD_MILLIS, 80_000);
        client.getOperations()
                .apply(new Operation.SetBaseLoad("f", List.of(load)))
                .join();

        reloadScenario(1, FIRST_SUPPLY.formatted(50));
        assertThat(listSlots("f")).map(MarketDetail.Slot::baseLoadWatts).containsExactly(1000L, 80_000L, 1000L);

        assertThat(reloadScenario(2, FIRST_SUPPLY.formatted(50))).isTrue();
        assertThat(listSlots("f")).map(MarketDetail.Slot::baseLoadWatts).containsOnly(2000L);
    }

    @Test
    void halfHourThatIsListedTwiceIsRefused() {
        long startMillis = TestClusters.CLOCK.startMillis();
        Operation forecast = new Operation.SetBaseLoad(
                "f", List.of(new BaseLoad(startMillis, 90_000), new BaseLoad(startMillis, 1000)));

        assertThatThrownBy(client.getOperations().apply(forecast)::join).hasMessageContaining("is listed twice");
    }

    @Test
    void replacedBaseLoadFileIsRefused() throws IOException {
        assertThat(reloadScenario(80, FIRST_SUPPLY.formatted(50))).isTrue();

        assertThatThrownBy(() -> reloadScenario(1, FIRST_SUPPLY.formatted(50)))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("base_load.csv");
        assertThat(listSlots("f")).map(MarketDetail.Slot::baseLoadWatts).containsOnly(80_000L);
    }

    @Test
    void loadIsIncompleteOnlyIfARowDiffersFromALaterChange() throws IOException {
        long startMillis = TestClusters.CLOCK.startMillis() + BaseLoad.PERIOD_MILLIS;
        client.getOperations()
                .applyAll(List.of(
                        new Operation.SetBaseLoad("f", List.of(new BaseLoad(startMillis, 1000))),
                        new Operation.PublishSupply(
                                "g", List.of(new SlotSupply(startMillis, List.of(new Tranche(7000, 100_000)))))))
                .join();

        assertThat(reloadScenario(1, FIRST_SUPPLY.formatted(70))).isTrue();
        assertThat(reloadScenario(1, FIRST_SUPPLY.formatted(50))).isFalse();
    }

    @Test
    void earlierSupplyRowsSkipOnlyTheSlotsOfLaterRows() throws IOException {
        reloadScenario(1, FIRST_SUPPLY.formatted(50) + SECOND_SUPPLY);

        reloadScenario(1, FIRST_SUPPLY.formatted(60));

        await().atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(listSlots("g"))
                        .map(slot -> Objects.requireNonNull(slot.price()).energyPrice())
                        .containsExactly(9000, 6000, 9000));
    }

    @Test
    void replacedSupplyFileLosesAtEqualTimes() throws IOException {
        assertThat(reloadScenario(1, FIRST_SUPPLY.formatted(60))).isTrue();

        assertThat(reloadScenario(1, FIRST_SUPPLY.formatted(50))).isFalse();

        await().atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(listSlots("g"))
                        .map(slot -> Objects.requireNonNull(slot.price()).energyPrice())
                        .containsExactly(5000, 6000, 5000));
    }

    @Test
    void loadIsCheckedAgainstTheLiveNetwork() throws Exception {
        Path files = directory.resolve("scenario");
        Files.writeString(files.resolve("network.csv"), "added,g,feeder,50,0\n", StandardOpenOption.APPEND);
        Files.writeString(files.resolve("base_load.csv"), "added,2030-01-15T17:00:00Z,4\n", StandardOpenOption.APPEND);
        ScenarioLoader loader = new ScenarioLoader(Scenario.open(files));
        ClusterMonitor monitor = new ClusterMonitor(client, () -> {});
        assertThatThrownBy(() -> loader.loadInto(client, monitor)).hasMessageContaining("node 'added'");
        AddFeederRequest request = AddFeederRequest.newBuilder()
                .setId("added")
                .setParentId("g")
                .setImportLimitWatts(50_000)
                .build();
        client.callAnyNode(ControlGrpc.getAddFeederMethod(), request).join();

        assertThat(loader.loadInto(client, monitor)).isFalse();
        assertThat(loader.publishForecasts(client)).isTrue();

        assertThat(listSlots("added").get(0).baseLoadWatts()).isEqualTo(4000);
    }

    @Test
    void changedMinimumPowerIsRefused() throws IOException {
        Path files = directory.resolve("scenario");
        Files.writeString(
                files.resolve("devices.csv"),
                "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw,min_power_kw\nev,h,f,ev,7,0,3\n");

        assertThatThrownBy(() ->
                        new ScenarioLoader(Scenario.open(files)).loadInto(client, new ClusterMonitor(client, () -> {})))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("min_power_kw");
    }

    /** Waits for the last change, because a pending forecast shows the higher of the old and the new load. */
    private List<MarketDetail.Slot> listSlots(String marketId) {
        await().atMost(Duration.ofSeconds(30))
                .until(() -> !client.getQueries()
                        .getMarket(marketId)
                        .join()
                        .overview()
                        .changeStatus()
                        .isPending());
        return client.getQueries().getMarket(marketId).join().slots().subList(0, 3);
    }

    private boolean reloadScenario(int loadKw, String supplyRows) throws IOException {
        return new ScenarioLoader(writeScenario(loadKw, supplyRows)).publishForecasts(client);
    }

    private Scenario writeScenario(int loadKw, String supplyRows) throws IOException {
        Path files = Files.createDirectories(directory.resolve("scenario"));
        Files.writeString(
                files.resolve("network.csv"),
                "node_id,parent_id,kind,import_limit_kw,export_limit_kw\ng,,gsp,90,90\nf,g,feeder,90,90\n");
        Files.writeString(
                files.resolve("devices.csv"),
                "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw\nev,h,f,ev,7,0\n");
        Files.writeString(
                files.resolve("supply.csv"), "published_at,gsp_id,start,price_per_mwh,quantity_kw\n" + supplyRows);
        Files.writeString(files.resolve("base_load.csv"), """
                node_id,start,load_kw
                f,2030-01-15T17:00:00Z,%1$d
                f,2030-01-15T17:30:00Z,%1$d
                f,2030-01-15T18:00:00Z,%1$d
                """.formatted(loadKw));
        return Scenario.open(files);
    }
}
