package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.cli.TestCommandLine.runCommand;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.TimeUnit;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs commands as a script, an aggregator or another container would. */
@Timeout(120)
class CallerEnvironmentTest {
    private static final Path PROJECT_DIRECTORY = Path.of(System.getProperty("gridmarket.projectDirectory"));
    private static final Path SCENARIO_DIRECTORY = PROJECT_DIRECTORY.resolve("examples/small-network");
    private static final Scenario SCENARIO = Scenario.open(SCENARIO_DIRECTORY);

    @AutoClose
    private static LocalCluster cluster;

    @TempDir
    private static Path clusterDirectory;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = InProcessCluster.start(
                clusterDirectory, 3, SCENARIO, new ClockDefinition(true, SCENARIO.getStartMillis(), 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"quote north-1", "cluster wait-ready"})
    void commandNeedsNoTokenInTheClusterFile(String command) throws IOException {
        ObjectNode json = (ObjectNode)
                new ObjectMapper().readTree(cluster.getClusterFile().toJson());
        String token = json.remove("operatorToken").asText();
        String arguments =
                command + " --cluster=" + Files.writeString(directory.resolve("public.json"), json.toString());

        runCommand(0, (Object[]) (arguments + " --token=" + token).split(" ", -1));

        assertThat(runCommand(2, (Object[]) arguments.split(" ", -1))).contains("GRIDMARKET_TOKEN");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | token create dated --role=read_only --expires-at=2099-01-01 | gm_
            0 | token create timed --role=read_only --expires-at=12:00 | gm_
            0 | base-load south-1 22:00=1 --issued-at=2030-01-15 | effective
            1 | measure south-1=1 --time=16:30 | stale
            0 | measure south=4620000000 | over ten times the rating of market 'south', 200 kW
            2 | order place ev-1 sale --side=sell --energy-kwh=1 --deadline=23:00 | cannot sell, because its export rating is 0
            0 | device change ev-2 --max-import-kw=6 | changed
            """)
    void commandTakesEachFormOfTimeAndNamesItsResult(int exitCode, String command, String expectedText) {
        String arguments = command + " --cluster=" + cluster.getClusterFilePath();

        assertThat(runCommand(exitCode, (Object[]) arguments.split(" ", -1))).containsIgnoringCase(expectedText);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            0 | supply --dry-run --file | published_at,gsp_id,start,price_per_mwh,quantity_kw;2030-01-15 17:00,gsp,2030-01-15 21:00,\u00a395.50,10 | dry_run
            2 | base-load --file | node_id,start (CET),power_kw;north-1,2030-01-15 21:00,1 | no zone or unit in a name such as 'start (CET)'
            0 | device import | device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw;new,new,north-1,ev,7, | enrolled
            2 | device import | device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw,aggregator_name;x,x,north-1,ev,7,0,a | 'aggregator_name'
            """)
    void fileIsReadAsSavedOrItsProblemIsNamed(int exitCode, String command, String rows, String expectedText)
            throws IOException {
        Path file = Files.writeString(directory.resolve("rows.csv"), rows.replace(';', '\n'));
        String arguments = command + " " + file + " --cluster=" + cluster.getClusterFilePath();

        assertThat(runCommand(exitCode, (Object[]) arguments.split(" ", -1))).contains(expectedText);
    }

    @Test
    void refusalNamesTheServiceLevelThatTheTokenLacks() throws IOException {
        String option = " --cluster=" + cluster.getClusterFilePath();
        String creation =
                "token create cheap --role=aggregator --device-prefix=ev --service-level=bronze --json" + option;
        String token = new ObjectMapper()
                .readTree(runCommand(0, (Object[]) creation.split(" ", -1)))
                .get("token")
                .asText();
        String order = "order place ev-1 night --energy-kwh=1 --deadline=23:00 --token=" + token + option;

        assertThat(runCommand(2, (Object[]) order.split(" ", -1))).contains("may not order the service level silver");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "quote north-1",
                "cluster status",
                "cluster pause",
                "dashboard",
                "fleet SCENARIO --output-directory=OUTPUT"
            })
    void deniedTokenIsBadInput(String command) {
        String arguments =
                command.replace("SCENARIO", SCENARIO_DIRECTORY.toString()).replace("OUTPUT", directory.toString())
                        + " --cluster=" + cluster.getClusterFilePath() + " --token=wrong";

        assertThat(runCommand(2, (Object[]) arguments.split(" ", -1))).contains("unknown or revoked");
    }

    @Test
    void malformedTokenIsBadInputAndIsNotPrinted() {
        assertThat(runCommand(2, "quote", "north-1", "--cluster=" + cluster.getClusterFilePath(), "--token=two\nlines"))
                .contains("ASCII")
                .doesNotContain("lines");
    }

    @Test
    void benchNamesTheLogOfANodeThatCannotStart() {
        // No machine has that core, so the benchmark pins no process.
        String output = runCommand(
                1,
                "bench",
                "--devices=400",
                "--first-core=100000",
                "--node-java-option=-XX:+UnknownOption",
                "--output=" + directory.resolve("result.json"));

        String error = output.substring(output.indexOf("error: node-")).strip();
        assertThat(error).hasLineCount(1);
        assertThat(Path.of(error.substring(error.indexOf(directory.toString()))))
                .content()
                .contains("UnknownOption");
    }

    @Test
    void addressWithoutASchemeIsBadInput() throws IOException {
        Path file = Files.writeString(
                directory.resolve("edited.json"),
                cluster.getClusterFile().toJson().replace("http://", ""));

        assertThat(runCommand(2, "quote", "north-1", "--cluster=" + file)).contains("httpUrl");
    }

    @Test
    void timeBeyondTheRangeOfMillisecondsIsBadInput() {
        assertThat(runCommand(
                        2,
                        "cluster",
                        "init",
                        "--hosts=127.0.0.1,127.0.0.1,127.0.0.1",
                        "--output-directory=" + directory,
                        "--clock-start=+999999999-01-01T00:00Z"))
                .contains("--clock-start");
    }

    @ParameterizedTest
    @ValueSource(strings = {"base-load north-1 20:00=%d", "supply gsp 20:00 %d@80"})
    void outdatedValueIsNoBadInput(String command) {
        String option = " --cluster=" + cluster.getClusterFilePath();
        runCommand(0, (Object[]) (command.formatted(7) + option).split(" ", -1));

        String outdated = command.formatted(5) + option + " --issued-at=2030-01-01T00:00Z";

        assertThat(runCommand(1, (Object[]) outdated.split(" ", -1))).contains("later issue time");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void launcherGivesJavaAUnicodeLocaleInPlaceOfNone() throws IOException {
        Path java = Files.createDirectory(directory.resolve("bin")).resolve("java");
        Files.writeString(java, "#!/bin/sh\nlocale charmap\n");
        assertThat(java.toFile().setExecutable(true)).isTrue();
        ProcessBuilder launcher = new ProcessBuilder(
                PROJECT_DIRECTORY.resolve("distribution/bin/gridmarket").toString());
        launcher.environment().keySet().removeIf(name -> !name.equals("PATH"));
        launcher.environment().put("JAVA_HOME", directory.toString());

        assertThat(launcher.start().getInputStream())
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("UTF-8\n");
    }

    /** This process holds the lock, and the file names an unrelated one, as the id of a node in another container can. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void stopSignalsNoProcessThatOnlySharesTheIdOfANode() throws Exception {
        Path stopped = directory.resolve("cluster");
        InProcessCluster.start(stopped, 3, SCENARIO, new ClockDefinition(true, SCENARIO.getStartMillis(), 1))
                .close();
        Process unrelated = new ProcessBuilder("sleep", "100").start();
        Path lockFile = Files.writeString(stopped.resolve("nodes/node-1/data/node.lock"), unrelated.pid() + "\n");
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.WRITE);
                FileLock lock = channel.lock()) {
            assertThat(runCommand(1, "cluster", "stop", "--data-directory=" + stopped))
                    .contains("another container");
            assertThat(unrelated.waitFor(0, TimeUnit.SECONDS)).isFalse();
        } finally {
            unrelated.destroy();
        }
    }

    @Test
    void serviceCanWriteToAnArchiveOnAnotherMount() {
        assertThat(PROJECT_DIRECTORY.resolve("distribution/systemd/gridmarket.service"))
                .content()
                .contains("\nProtectSystem=full\n");
    }
}
