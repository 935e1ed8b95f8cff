package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class UploadCommandsTest {
    private static final String SLOT = "2030-01-15T17:30:00Z";

    @TempDir
    private static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static GridClient client;

    @BeforeAll
    static void startCluster() throws Exception {
        Scenario scenario =
                Scenario.open(Path.of(System.getProperty("gridmarket.projectDirectory"), "examples/small-network"));
        cluster = InProcessCluster.start(
                directory.resolve("cluster"), 3, scenario, new ClockDefinition(true, scenario.getStartMillis(), 1));
        client = GridClient.create(cluster.getClusterFile());
    }

    @Test
    void baseLoadFileCoversAnAddedFeederAndTheLaterIssueWins() throws IOException {
        runCommand(0, "add-feeder", "north-2", "--parent=north", "--import-kw=50", "--export-kw=50");
        Path later = writeFile("Node ID;Start;Load kW\nnorth-1;%1$s;10\nnorth-2;%1$s;20\n");
        Path earlier = writeFile("node_id,start,load_kw\nnorth-1,%1$s,1\nnorth-2,%1$s,20\n");

        assertThat(runCommand(0, "base-load", "--file", later, "--dry-run")).containsPattern("periodCount +2");
        assertThat(getSlot("north-1").baseLoadWatts()).isZero();
        runCommand(0, "base-load", "--file", later, "--issued-at=2030-01-15T12:00:00Z", "--wait-seconds=60");
        for (String option : List.of("--dry-run", "--wait-seconds=60")) {
            assertThat(runCommand(1, "base-load", "--file", earlier, "--issued-at=2030-01-15T11:00:00Z", option))
                    .contains("market 'north-1'")
                    .containsPattern("outdatedPeriodCount +1");
        }
        assertThat(getSlot("north-1").baseLoadWatts()).isEqualTo(10_000);
        assertThat(getSlot("north-2").baseLoadWatts()).isEqualTo(20_000);

        runCommand(0, "base-load", "--file", earlier, "--wait-seconds=60");
        assertThat(getSlot("north-1").baseLoadWatts()).isEqualTo(1000);
    }

    @Test
    void badInputNamesItsRowAndChangesNothing() throws IOException {
        String validRows = "node_id,start,load_kw\nsouth-1,%1$s,10\n";

        assertThat(runCommand(2, "base-load", "--file", writeFile(validRows + "west-9,%1$s,1\n")))
                .contains("west-9", "not in the cluster");
        assertThat(runCommand(2, "base-load", "--file", writeFile(validRows + "south,2040-01-01T00:00:00Z,1\n")))
                .contains("start", "800 days");
        assertThat(runCommand(2, "base-load", "--file", writeFile(validRows), "--issued-at=2030-01-16T00:00:00Z"))
                .contains("after the market time");
        runCommand(2, "base-load", "--file", directory.resolve("absent.csv"));
        runCommand(2, "base-load", "south-1", SLOT + "=10", "--dry-run");

        assertThat(getSlot("south-1").baseLoadWatts()).isZero();
    }

    @Test
    void supplyFileSendsTheLatestDuePublicationOfEachSlot() throws IOException {
        Path file = writeFile("""
                published_at,gsp_id,start,price_per_mwh,quantity_kw
                2030-01-15T10:00:00Z,gsp,%1$s,222,400
                2030-01-15T09:00:00Z,gsp,%1$s,111,400
                2030-01-16T09:00:00Z,gsp,%1$s,333,400
                """);

        assertThat(runCommand(0, "supply", "--file", file)).contains("1 publications are left out");

        await().until(() -> getSlot("gsp").price().energyPrice() == 22_200);
    }

    private static MarketDetail.Slot getSlot(String marketId) {
        return client.getQueries().getMarket(marketId).join().slots().get(1);
    }

    private static Path writeFile(String format) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "upload", ".csv"), format.formatted(SLOT));
    }

    private static String runCommand(int exitCode, Object... arguments) {
        return TestCommandLine.runCommand(
                exitCode,
                Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + cluster.getClusterFilePath()))
                        .toArray());
    }
}
