package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.ClusterMonitor;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.LocalClusterOptions;
import org.gridmarket.server.launcher.ScenarioLoader;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the operator commands and the Python example against a three-node cluster with TLS. */
@Timeout(120)
class OperatorCommandsTest {
    private static final Path EXAMPLES_DIRECTORY =
            Path.of(System.getProperty("gridmarket.projectDirectory"), "examples");

    private static LocalCluster cluster;
    private static Path clusterPath;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        LocalClusterOptions options = LocalClusterOptions.create(directory)
                .withClock(new ClockDefinition(
                        true, Instant.parse("2030-01-15T17:00:00Z").toEpochMilli(), 1))
                .withTls(true)
                .withMode(LocalClusterOptions.Mode.IN_PROCESS);
        cluster = LocalCluster.start(options, Scenario.open(EXAMPLES_DIRECTORY.resolve("small-network")));
        clusterPath = directory.resolve(ClusterFile.FILE_NAME);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void amendedDeadlineFollowsTheStartOfTheOrder() {
        runCommand(
                0,
                "order place ev-2 late --energy-kwh 1 --limit-price-per-mwh 1 --earliest-start 2030-01-16T20:00:00Z --deadline 23:00");
        runCommand(0, "order amend ev-2 late --deadline 22:00");
        assertThat(runCommand(0, "explain ev-2 late")).containsPattern("order.deadline +2030-01-16T22:00:00Z");
        runCommand(0, "order cancel ev-2 late");
    }

    @Test
    void repeatedAmendmentPrintsItsDecisionAfterTheOrderHasEnded() {
        runCommand(0, "order place ev-2 repeat --energy-kwh 1 --limit-price-per-mwh 1 --deadline 23:00");
        String decision = runCommand(0, "order amend ev-2 repeat --energy-kwh 2 --json");
        String sequence = decision.replaceFirst("(?s).*\"commandSequence\":(\\d+).*", "$1");

        for (String laterCommand : List.of("order amend ev-2 repeat --max-power-kw 3", "order cancel ev-2 repeat")) {
            runCommand(0, laterCommand);

            assertThat(runCommand(0, "order amend ev-2 repeat --energy-kwh 2 --json --sequence " + sequence))
                    .isEqualTo(decision);
            assertThat(runCommand(2, "order amend ev-2 repeat --energy-kwh 3 --sequence " + sequence))
                    .contains("another payload");
        }
    }

    @Test
    void addsReratesAndRetiresASubstation() {
        runCommand(0, "add-market west --kind substation --parent gsp --import-kw 50 --export-kw 50");

        assertThat(runCommand(0, "rating west --import-kw 80")).containsPattern("normalImportLimitKw +80");
        assertThat(runCommand(0, "retire west")).containsPattern("status +effective");
        assertThat(runCommand(2, "rating west --import-kw 90")).contains("'west' is retired");
    }

    @Test
    void setsAndRaisesTheDeviceBoundOfAnAddedFeeder() {
        runCommand(0, "add-market bounded --parent north --import-kw 50 --export-kw 50 --base-load 20:00=0");

        assertThat(runCommand(0, "rating bounded --max-device-export-kw 5")).containsPattern("maxDeviceExportKw +5");
        assertThat(runCommand(0, "rating bounded --max-device-export-kw 8"))
                .containsPattern("maxDeviceExportKw +8")
                .doesNotContain("maxDeviceImportKw");
    }

    @Test
    void repeatedKeyIsInvalid() {
        assertThat(runCommand(2, "measure south-1=105 north-1=3 south-1=2")).contains("'south-1' is given twice");
        assertThat(runCommand(
                        2, "add-market twice --parent north --import-kw 5 --export-kw 5 --base-load 20:00=9,20:00=1"))
                .contains("'20:00' is given twice");
    }

    @Test
    void changesShowTheValueAndPeriodOfAPlannedLimit() {
        runCommand(0, "add-market planned --parent north --import-kw 5 --export-kw 5");
        runCommand(0, "limit planned --import-kw 3 --start 2030-01-16T20:00:00Z --end 2030-01-16T21:00:00Z");

        assertThat(runCommand(0, "changes planned"))
                .contains("limitKw=3.000 start=2030-01-16T20:00:00Z end=2030-01-16T21:00:00Z");
        runCommand(0, "retire planned");
    }

    @Test
    void switchesAFeeder() {
        runCommand(0, "add-market spur --parent north --import-kw 5 --export-kw 5");
        assertThat(runCommand(0, "switch spur --to south --wait-seconds 60")).containsPattern("status +reserved");
        assertThat(runCommand(0, "switch spur --abandon --wait-seconds 60")).containsPattern("parentId +north");
        runCommand(0, "switch spur --to south --wait-seconds 60");
        runCommand(2, "switch spur --confirm --abandon");
        assertThat(runCommand(2, "switch spur --to north --confirm")).contains("open switch to 'south'");
        assertThat(runCommand(2, "switch spur --to north --abandon")).contains("open switch to 'south'");

        assertThat(runCommand(0, "switch spur --confirm")).containsPattern("parentId +south");
        runCommand(0, "switch spur --to north --wait-seconds 60");
        String otherToken = runCommand(0, "token create switcher --role operator")
                .replaceFirst("token", "")
                .strip();
        assertThat(runCommand(2, "switch spur --confirm --token " + otherToken)).contains("--to");
        assertThat(runCommand(0, "switch spur --to north --confirm --token " + otherToken))
                .containsPattern("parentId +north");
        runCommand(0, "token revoke switcher");
        runCommand(0, "retire spur");
    }

    @Test
    void tradesAndExports() throws InterruptedException {
        assertThat(runCommand(0, "quote north-1")).containsPattern("2030-01-15T17:30:00Z +132.00");
        assertThat(runCommand(0, "order place ev-1 a/b --energy-kwh 30 --deadline 7:00"))
                .containsPattern("type +accepted");
        runCommand(0, "order amend ev-1 a/b --energy-kwh 20");
        while (!runCommand(0, "device show ev-1").contains("filled  buy")) {
            Thread.sleep(50);
        }
        assertThat(runCommand(0, "explain ev-1 a/b")).containsPattern("order.deadline +2030-01-16T07:00:00Z");
        assertThat(runCommand(0, "orders")).containsPattern("\nev-1,north-1,\\d+,a/b,filled,buy,20.000,");
        assertThat(runCommand(0, "statement home-1")).containsPattern("home-1,ev-1,a/b,.*,20.000,");
        assertThat(runCommand(0, "settlement --from 2030-01-15"))
                .startsWith("slot_start,node_id")
                .contains(",north-1,");
        assertThat(runCommand(0, "order cancel ev-1 a/b --json")).contains("\"status\":\"cancelled\"");
    }

    @Test
    void repeatedLoadPublishesNewBaseLoadAndSupply(@TempDir Path scenario) throws Exception {
        for (String name : List.of("network.csv", "devices.csv")) {
            Files.copy(EXAMPLES_DIRECTORY.resolve("small-network").resolve(name), scenario.resolve(name));
        }
        Files.writeString(
                scenario.resolve("base_load.csv"), "node_id,start,load_kw\nnorth-1,2030-01-16T20:00:00Z,1.234\n");
        Files.writeString(scenario.resolve("supply.csv"), """
                published_at,gsp_id,start,price_per_mwh,quantity_kw
                2030-01-15T17:00:00Z,gsp,2030-01-16T20:00:00Z,777.77,500
                """);

        TestCommandLine.runCommand(0, "cluster", "load", "--scenario", scenario, "--cluster", clusterPath);

        while (!runCommand(0, "quote north-1").contains("777.77")) {
            Thread.sleep(50);
        }
        assertThat(runCommand(0, "markets north-1 --json")).doesNotContain("\"requestedVersion\":0");
    }

    @Test
    void repeatedLoadRejectsMarginAboveTheClusters(@TempDir Path scenario) throws Exception {
        Path example = EXAMPLES_DIRECTORY.resolve("small-network");
        Files.copy(example.resolve("devices.csv"), scenario.resolve("devices.csv"));
        Files.writeString(scenario.resolve("supply.csv"), "published_at,gsp_id,start,price_per_mwh,quantity_kw\n");
        Files.writeString(
                scenario.resolve("network.csv"),
                Files.readString(example.resolve("network.csv"))
                        .replace("export_limit_kw", "export_limit_kw,margin_kw")
                        .replaceFirst("(?m)^gsp,.*", "$0,0.001"));

        TestCommandLine.runCommand(2, "cluster", "load", "--scenario", scenario, "--cluster", clusterPath);
        try (GridClient client = GridClient.create(ClusterFile.read(clusterPath))) {
            assertThatThrownBy(() -> new ScenarioLoader(Scenario.open(scenario))
                            .loadInto(client, new ClusterMonitor(client, () -> {})))
                    .as("the load of a resumed cluster start")
                    .hasMessageContaining("margin_kw of node 'gsp'");
        }

        runCommand(0, "margin gsp 0.001 --wait-seconds 60");
        TestCommandLine.runCommand(0, "cluster", "load", "--scenario", scenario, "--cluster", clusterPath);
        runCommand(0, "margin gsp 0 --wait-seconds 60");
    }

    @Test
    void operatesNetwork() {
        runCommand(0, "add-feeder south-2 --parent south --import-kw 50 --export-kw 50 --base-load 18:00=5");
        runCommand(0, "device enrol pump --feeder south-2 --home home-3 --kind heat_pump --max-import-kw 3");
        runCommand(0, "device remove pump");
        assertThat(runCommand(0, "device show pump")).containsPattern("removed +true");
        assertThat(runCommand(
                        0, "limit south-2 --import-kw 20 --export-kw 20 --start 18:00 --end 20:00 --wait-seconds 60"))
                .containsPattern("status +effective");
        runCommand(0, "margin south-2 2 --wait-seconds 60");
        runCommand(0, "base-load south-2 18:00=10 18:30=-4 --wait-seconds 60");
        assertThat(runCommand(0, "markets south-2")).containsPattern("south-2 +feeder .* 50.0 +effective");
        String output = runCommand(0, "limit south-2 --import-kw 4 --wait-seconds 60 --reason=fault");
        // 10 kW of base load and the margin of 2 kW.
        assertThat(output).containsPattern("excessKw +8");
        String limitId = output.lines()
                .filter(line -> line.startsWith("limitId"))
                .findFirst()
                .orElseThrow()
                .replaceFirst("limitId +", "");
        assertThat(runCommand(2, "limit south-2 --import-kw normal")).contains("--remove LIMIT_ID");
        assertThat(runCommand(2, "limit south-2 --import-kw 30 --replace")).contains("--if-match");
        assertThat(runCommand(2, "limit south-2 --import-kw 500")).contains("--above-rating");
        assertThat(runCommand(0, "limits --source operator")).containsPattern("south-2 +" + limitId);
        runCommand(0, "limit south-2 --wait-seconds 60 --remove " + limitId);
        runCommand(2, "limit south-2 --remove " + limitId);
        assertThat(runCommand(0, "changes south-2")).containsPattern("operator +fault +add_limit .*importLimitKw=4");
        assertThat(runCommand(0, "limit south-2"))
                .containsPattern("excessKw +0")
                .containsPattern("import +20.*T18:00");
        runCommand(0, "supply gsp 07:00 100@-5 300@80");
        assertThat(runCommand(0, "parameters max_orders_per_device=9")).containsPattern("max_orders_per_device +9");
    }

    @Test
    void managesTokens() {
        String token = runCommand(0, "token create viewer --role read_only")
                .replaceFirst("token", "")
                .strip();
        assertThat(runCommand(0, "token list")).containsPattern("viewer +read_only");
        assertThat(runCommand(2, "margin gsp 1 --token=" + token)).contains("not an operator token");
        runCommand(0, "token revoke viewer");
        assertThat(runCommand(0, "token list")).doesNotContain("viewer");
    }

    @Test
    void aggregatorImportsDevicesThatTheOperatorThenChanges(@TempDir Path directory) throws Exception {
        String token = " --token="
                + runCommand(
                                0,
                                "token create acme --role aggregator --aggregator-id acme --device-quota 2 --service-level silver,bronze --expires-at 2099-01-01T00:00:00Z")
                        .replaceFirst("token", "")
                        .strip();
        Path file = directory.resolve("fleet.csv");
        String rows =
                "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw\nx1,x1,north-1,ev,7,0\nx2,x2,%s,ev,7,0\n";
        Files.writeString(file, rows.formatted("south"));
        assertThat(runCommand(2, "device import " + file + token))
                .contains("fleet.csv, row 3, field feeder_id, value 'south'");
        Files.writeString(file, rows.formatted("south-1"));
        runCommand(0, "device import --dry-run " + file + token);

        assertThat(runCommand(0, "device import " + file + token)).containsPattern("newDeviceCount +2");
        runCommand(0, "device remove x2" + token);
        assertThat(runCommand(2, "device import " + file + token)).contains("device 'x2' has been removed");
        assertThat(runCommand(2, "order place x1 o --energy-kwh 1 --deadline 23:00 --service-level gold" + token))
                .contains("service level");
        runCommand(0, "device change x1 --max-import-kw 3.6 --aggregator-id other");
        assertThat(runCommand(0, "device show x1"))
                .containsPattern("maxImportKw +3.6")
                .containsPattern("aggregatorId +other");
        assertThat(runCommand(2, "device show x1" + token)).contains("does not cover");
        runCommand(0, "token revoke acme");
    }

    @Test
    void distinguishesRefusalFromBadInput() {
        assertThat(runCommand(1, "order cancel battery-1 absent")).contains("unknown_order");
        assertThat(runCommand(2, "order place battery-1 o1 --energy-kwh many --deadline 07:00"))
                .contains("energyKwh 'many'");
        assertThat(runCommand(2, "order place battery-1 o1 --energy-kwh 1 --deadline 25:00"))
                .contains("25:00");
        assertThat(runCommand(2, "quote absent")).contains("absent");
    }

    @Test
    void pythonExampleBuysEnergy() throws Exception {
        Process process;
        try {
            process = new ProcessBuilder(
                            "python3",
                            EXAMPLES_DIRECTORY.resolve("charge_ev.py").toString(),
                            clusterPath.toString(),
                            "ev-2")
                    .redirectErrorStream(true)
                    .start();
        } catch (IOException exception) {
            process = abort("python3 is not installed");
        }
        try {
            int exitCode = process.waitFor();
            assertThat(process.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .contains("filled: 30.0 kWh");
            assertThat(exitCode).isZero();
        } finally {
            process.destroy();
        }
    }

    private static String runCommand(int expectedExitCode, String arguments) {
        return TestCommandLine.runCommand(
                expectedExitCode,
                Stream.concat(Stream.of(arguments.split(" ", -1)), Stream.of("--cluster=" + clusterPath))
                        .toArray());
    }
}
