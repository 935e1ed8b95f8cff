package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;
import static org.gridmarket.cli.TestCommandLine.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.control.rebalancing.MarketMover;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.FleetRun;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.result.FinalityFile;
import org.gridmarket.server.launcher.ClusterMaintenance;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.gridmarket.simulation.fleet.Partition;
import org.gridmarket.simulation.fleet.ReplayFleet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class FleetRerunTest {
    private static final String START = "2030-01-15T17:30:00Z";
    private static final String END = "2030-01-15T19:00:00Z";
    private static final String ORDERS_HEADER =
            "time,action,device_id,order_id,side,energy_kwh,earliest_start,deadline,max_power_kw,service_level,limit_price_per_mwh\n";

    private static final String PLACEMENT = "%1$s,place,ev,night,buy,2,%2$s,%3$s,7,gold,\n";

    @TempDir
    private Path directory;

    @Test
    void overdueRowsKeepLaterChangesAndApplyElsewhere() throws Exception {
        Scenario scenario = writeScenario();
        ClockDefinition clock = new ClockDefinition(true, scenario.getStartMillis(), 1);
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("cluster"), 3, scenario, clock);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            String clusterOption = "--cluster=" + cluster.getClusterFilePath();
            runFleet(clusterOption, "first", "2030-01-15T17:00:02Z");
            runCommand(0, "limit", "f", "--import-kw=5", "--start", START, "--end", END, clusterOption);
            runCommand(0, "supply", "g", START, "100@500", clusterOption);

            runFleet(clusterOption, "second", "2030-01-15T17:00:04Z");

            assertThat(client.getQueries().getMarket("f").join().scheduledLimits())
                    .filteredOn(limit -> limit.direction() == Direction.IMPORT)
                    .extracting(ScheduledLimit::watts)
                    .containsExactlyInAnyOrder(5000L, 50_000L);
            await().untilAsserted(() -> assertThat(
                            listPrices(client.getQueries().getMarket("g").join()))
                    .containsExactly(5000, 50_000, 7000));
        }
    }

    @Test
    void overdueLimitNeitherLiftsNorYieldsToAnOperatorsLimit() throws Exception {
        Scenario scenario = writeScenario();
        ClockDefinition clock = new ClockDefinition(true, scenario.getStartMillis() + 2000, 1);
        try (LocalCluster cluster =
                        InProcessCluster.start(directory.resolve("cluster"), 3, copyScenarioWithoutEvents(), clock);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            String clusterOption = "--cluster=" + cluster.getClusterFilePath();
            String middle = "2030-01-15T18:30:00Z";
            runCommand(0, "limit", "f", "--export-kw=8", "--start", middle, "--end", END, clusterOption);

            runFleet(clusterOption, "first", "2030-01-15T17:00:04Z");

            long startMillis = Instant.parse(START).toEpochMilli();
            long middleMillis = Instant.parse(middle).toEpochMilli();
            long endMillis = Instant.parse(END).toEpochMilli();
            assertThat(client.getQueries().getMarket("f").join().scheduledLimits())
                    .extracting(
                            ScheduledLimit::direction,
                            ScheduledLimit::startMillis,
                            ScheduledLimit::endMillis,
                            ScheduledLimit::watts)
                    .containsExactlyInAnyOrder(
                            tuple(Direction.IMPORT, startMillis, endMillis, 50_000L),
                            tuple(Direction.EXPORT, startMillis, endMillis, 50_000L),
                            tuple(Direction.EXPORT, middleMillis, endMillis, 8000L));
        }
    }

    @Test
    void windDropKeepsAnOperatorsSupply() throws Exception {
        Scenario scenario = writeScenario();
        ClockDefinition clock = new ClockDefinition(true, scenario.getStartMillis() + 3000, 1);
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("cluster"), 3, scenario, clock);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            String clusterOption = "--cluster=" + cluster.getClusterFilePath();
            runCommand(0, "supply", "g", START, "100@500", clusterOption);
            Instant until = Instant.ofEpochMilli(
                            client.getQueries().getClock().join().readingMillis())
                    .plusSeconds(8);

            runCommand(
                    0,
                    "fleet",
                    directory.resolve("scenario"),
                    clusterOption,
                    "--live",
                    "--wind-drop-at=2030-01-15T17:00:03Z",
                    "--until=" + until,
                    "--output-directory",
                    directory.resolve("output"));

            await().untilAsserted(() -> assertThat(
                            listPrices(client.getQueries().getMarket("g").join()))
                    .containsExactly(5000, 50_000, 7000));
        }
    }

    @Test
    void cancelOfAReusedOrderIdIsSentOnce() throws Exception {
        assertEachFileIsSentOnce(List.of(1, 2, 3), """
                %1$s,place,ev,night,buy,%2$d,%3$s,%4$s,7,gold,
                %1$s,cancel,ev,night,,,,,,,
                """);
    }

    @Test
    void placementAndAmendmentThatEqualThoseOfAnEarlierFileAreSentOnce() throws Exception {
        assertEachFileIsSentOnce(List.of(2, 2, 3), """
                %1$s,place,ev,night,buy,%2$d,%3$s,%4$s,7,gold,
                %1$s,amend,ev,night,buy,1,%3$s,%4$s,7,gold,
                %1$s,cancel,ev,night,,,,,,,
                """);
    }

    @Test
    void rerunKeepsALaterOrderWithTheSameId() throws Exception {
        assertRerunKeepsTheSecondOrder(1);
    }

    @Test
    void rerunWithAnEditedPlacementKeepsALaterOrderWithTheSameId() throws Exception {
        assertRerunKeepsTheSecondOrder(2);
    }

    /** The limit price keeps the first order unfilled, so its id is free after the cancel. */
    private void assertRerunKeepsTheSecondOrder(int rerunEnergyKwh) throws Exception {
        Scenario scenario = writeScenario();
        String time = Instant.ofEpochMilli(scenario.getStartMillis()).toString();
        try (LocalCluster cluster = InProcessCluster.start(
                        directory.resolve("cluster"),
                        3,
                        scenario,
                        new ClockDefinition(true, scenario.getStartMillis(), 1));
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            for (int energyKwh : new int[] {1, rerunEnergyKwh}) {
                writeOrders("%1$s,place,ev,night,buy," + energyKwh + """
                        ,%2$s,%3$s,7,gold,1
                        %1$s,cancel,ev,night,,,,,,,
                        %1$s,place,ev,night,buy,3,%2$s,%3$s,7,gold,1
                        """, time);
                runFleet(energyKwh == 1 ? 0 : 2, "--cluster=" + cluster.getClusterFilePath(), "output", time);
            }
            assertThat(client.getQueries().getDevice("ev").join().orders()).hasSize(1);
        }
    }

    /** Runs one file for each of {@code energiesKwh} twice. {@code rowsFormat} takes the time, the energy, the start and the deadline. */
    private void assertEachFileIsSentOnce(List<Integer> energiesKwh, String rowsFormat) throws Exception {
        Scenario scenario = writeScenario();
        ClockDefinition clock = new ClockDefinition(true, scenario.getStartMillis(), 1);
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("cluster"), 3, scenario, clock);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            String clusterOption = "--cluster=" + cluster.getClusterFilePath();
            String time = "";
            for (int fileNumber = 1; fileNumber <= energiesKwh.size(); fileNumber++) {
                // The third file keeps the times of the second.
                if (fileNumber < 3) {
                    time = Instant.ofEpochMilli(
                                    client.getQueries().getClock().join().readingMillis())
                            .plusSeconds(2)
                            .toString();
                }
                Files.writeString(
                        directory.resolve("scenario/orders.csv"),
                        ORDERS_HEADER + rowsFormat.formatted(time, energiesKwh.get(fileNumber - 1), START, END));

                String runOption = "--run-id=" + (fileNumber < 3 ? "default" : "third");
                runFleet(0, clusterOption, "first-" + fileNumber, time, runOption);
                runFleet(0, clusterOption, "second-" + fileNumber, time, runOption);

                assertThat(client.getQueries().getDevice("ev").join().nextSequence())
                        .isEqualTo(rowsFormat.lines().count() * fileNumber + 1);
            }
        }
    }

    @Test
    void rowThatIsDueInAPauseBeforeARestartIsSentOnce() throws Exception {
        Scenario scenario = writeScenario();
        ClockDefinition clock = new ClockDefinition(true, scenario.getStartMillis() + 3000, 1);
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("cluster"), 3, scenario, clock);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            long rowMillis = client.getQueries().getClock().join().readingMillis() + 12_000;
            String time = Instant.ofEpochMilli(rowMillis).toString();
            writeOrders("%1$s,place,ev,night,buy,2,%2$s,%3$s,7,gold,\n", time);
            String clusterOption = "--cluster=" + cluster.getClusterFilePath();
            var fleet = CompletableFuture.runAsync(() -> runFleet(clusterOption, "first", time));
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> client.getQueries().getClock().join().readingMillis() > rowMillis - 9000);
            new ClusterMaintenance(client).pauseCluster();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> client.getQueries().getClock().join().readingMillis() > rowMillis + 500);

            List<String> nodeIds = List.of("node-1", "node-2", "node-3");
            for (String nodeId : nodeIds) {
                cluster.stopNode(nodeId);
            }
            for (String nodeId : nodeIds) {
                cluster.startNode(nodeId);
            }
            fleet.join();
            runFleet(clusterOption, "second", time);

            assertThat(client.getQueries().getDevice("ev").join().nextSequence())
                    .isEqualTo(2);
        }
    }

    /** The run's record has the start that a node whose clock is an hour ahead of the shard's would have given it. */
    @Test
    void rerunRepeatsNoCommandOfAShardWhoseClockIsBehind() throws Exception {
        Scenario scenario = writeScenario();
        String time = Instant.ofEpochMilli(scenario.getStartMillis()).toString();
        ClockDefinition clock = new ClockDefinition(true, scenario.getStartMillis(), 1);
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("cluster"), 3, scenario, clock);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            String clusterOption = "--cluster=" + cluster.getClusterFilePath();
            writeOrders("%1$s,cancel,ev,night,,,,,,,\n", time);
            runFleet(clusterOption, "output", time);
            FleetRun run = new ClusterMaintenance(client).readState().getLoad().getFleetRuns(0);
            FleetRun skewedRun = run.toBuilder()
                    .setId("skewed")
                    .setStartMillis(run.getStartMillis() + Duration.ofHours(1).toMillis())
                    .build();
            client.callAnyNode(ControlGrpc.getRecordFleetRunMethod(), skewedRun).join();
            runFleet(0, clusterOption, "output", time, "--run-id=skewed");
            long sequence = client.getQueries().getDevice("ev").join().nextSequence();

            runFleet(0, clusterOption, "output", time, "--run-id=skewed");

            assertThat(client.getQueries().getDevice("ev").join().nextSequence())
                    .as("next sequence")
                    .isEqualTo(sequence);
        }
    }

    @Test
    void partitionReportsNoGapForAMovedFeederOutsideTheScenario() throws Exception {
        Scenario scenario = writeScenario();
        String time = Instant.ofEpochMilli(scenario.getStartMillis()).toString();
        ClockDefinition clock = new ClockDefinition(true, scenario.getStartMillis(), 1);
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("cluster"), 3, scenario, clock);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            String clusterOption = "--cluster=" + cluster.getClusterFilePath();
            runCommand(0, "add-market", "added", "--parent=g", "--import-kw=50", "--export-kw=50", clusterOption);
            runCommand(
                    0,
                    "device",
                    "enrol",
                    "added-ev",
                    "--feeder=added",
                    "--home=added",
                    "--kind=ev",
                    "--max-import-kw=7",
                    clusterOption);
            for (int shardId : List.of(1, 2, 1, 2)) {
                runCommand(0, "cluster", "move", "added", "--to-shard", shardId, clusterOption);
                client.submitNext(CommandRequest.cancel("added-ev", "order")).join();
            }
            assertThat(client.getQueries().getDevice("added-ev").join().nextSequence())
                    .isEqualTo(5);

            for (String partition : List.of("1/2", "2/2")) {
                assertThat(runFleet(0, clusterOption, "output", time, "--partition=" + partition))
                        .doesNotContain("violation");
            }
        }
    }

    @Test
    void rerunWithAnEditedFileSendsNothing() throws Exception {
        Scenario scenario = writeScenario();
        String time = Instant.ofEpochMilli(scenario.getStartMillis()).toString();
        try (LocalCluster cluster = InProcessCluster.start(
                        directory.resolve("cluster"),
                        3,
                        scenario,
                        new ClockDefinition(true, scenario.getStartMillis(), 1));
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            String clusterOption = "--cluster=" + cluster.getClusterFilePath();
            writeOrders(PLACEMENT, time);
            runFleet(clusterOption, "output", time);

            writeOrders(PLACEMENT + "%1$s,amend,ev,night,buy,1,%2$s,%3$s,7,gold,\n", time);
            assertThat(runFleet(2, clusterOption, "output", time)).contains("differs from the files of run 'default'");
            writeOrders(PLACEMENT, time);
            Files.writeString(
                    directory.resolve("scenario/events.csv"),
                    "%s,set_limit,f,%s,%s,1,1\n".formatted(time, START, END),
                    StandardOpenOption.APPEND);
            runFleet(2, clusterOption, "output", time);

            assertThat(client.getQueries().getDevice("ev").join().nextSequence())
                    .isEqualTo(2);
            assertThat(client.getQueries().getMarket("f").join().scheduledLimits())
                    .isEmpty();
        }
    }

    /** The decision precedes the row's time, as when a row fell due during the pause of an upgrade. */
    @Test
    void runWithoutARecordIsRefusedUntilItAdoptsTheHistory() throws Exception {
        Scenario scenario = writeScenario();
        try (LocalCluster cluster = InProcessCluster.start(
                        directory.resolve("cluster"),
                        3,
                        scenario,
                        new ClockDefinition(true, scenario.getStartMillis(), 1));
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            String clusterOption = "--cluster=" + cluster.getClusterFilePath();
            String time = Instant.ofEpochMilli(
                            client.getQueries().getClock().join().readingMillis() + 4000)
                    .toString();
            writeOrders(PLACEMENT, time);
            try (Cursor<OrderRow> rows =
                    Scenario.open(directory.resolve("scenario")).openOrders(refusal -> {})) {
                client.submit(rows.readNext().toCommand(1)).join();
            }

            assertThat(runFleet(2, clusterOption, "output", time)).contains("--adopt-history");
            runFleet(0, clusterOption, "output", time, "--adopt-history");
            runFleet(clusterOption, "output", time);

            assertThat(client.getQueries().getDevice("ev").join().nextSequence())
                    .isEqualTo(2);
        }
    }

    @Test
    void stopWritesNoFileWhileTheShardOfAMovedFeederIsDown() throws Exception {
        Scenario scenario = writeScenario();
        ClockDefinition clock = new ClockDefinition(true, scenario.getStartMillis(), 1);
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("cluster"), 6, scenario, clock);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            RoutingTable table = client.getQueries().getRoutingTable().join();
            int sourceId = table.getShardId("f");
            // Odd and even shards are in different cells.
            int destinationId = sourceId % 2 + 1;
            runCommand(
                    0,
                    "cluster",
                    "move",
                    "f",
                    "--to-shard",
                    destinationId,
                    "--cluster=" + cluster.getClusterFilePath());
            writeOrders("%1$s,place,ev,night,buy,2,%2$s,%3$s,7,gold,\n", "2030-01-15T17:00:00Z");
            try (ReplayFleet fleet = new ReplayFleet(
                    cluster.getClusterFile(),
                    Scenario.open(directory.resolve("scenario")),
                    new Partition(sourceId, 6),
                    row -> {})) {
                FutureTask<Long> run = new FutureTask<>(
                        () -> fleet.runUntil(Instant.parse(END).toEpochMilli(), directory.resolve("output")));
                new Thread(run).start();
                await().atMost(Duration.ofMinutes(1))
                        .until(() -> client.getQueries().getDevice("ev").join().nextSequence() == 2);
                for (int number = 3 * destinationId - 2; number <= 3 * destinationId; number++) {
                    cluster.stopNode("node-" + number);
                }

                fleet.requestStop();

                assertThatThrownBy(run::get).isInstanceOf(ExecutionException.class);
            }
        }
        assertThat(directory.resolve("output/fills.csv")).doesNotExist();
    }

    /** {@code rowsFormat} takes the time, the start and the deadline. */
    private void writeOrders(String rowsFormat, String time) throws IOException {
        Files.writeString(
                directory.resolve("scenario/orders.csv"), ORDERS_HEADER + rowsFormat.formatted(time, START, END));
    }

    @Test
    void endedSlotIsFinalWhenTheFleetEnds() throws Exception {
        Scenario scenario = writeScenario();
        ClockDefinition clock = new ClockDefinition(true, scenario.getStartMillis(), 900);
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("cluster"), 3, scenario, clock);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            long slotMillis = scenario.getParameters().getSlotMillis();
            long endMillis = (client.getQueries().getClock().join().readingMillis() / slotMillis + 3) * slotMillis;
            String end = Instant.ofEpochMilli(endMillis).toString();
            Files.writeString(
                    directory.resolve("scenario/orders.csv"), ORDERS_HEADER + end + ",cancel,ev,night,,,,,,,\n");

            var fleet = CompletableFuture.runAsync(
                    () -> runFleet("--cluster=" + cluster.getClusterFilePath(), "output", end));
            await().atMost(Duration.ofMinutes(1))
                    .pollInterval(Duration.ofMillis(2))
                    .until(() -> fleet.isDone() || Files.exists(directory.resolve("output/settlement.csv")));

            assertThat(client.getQueries().getMarket("g").join().finalBeforeMillis())
                    .isGreaterThanOrEqualTo(endMillis);
            fleet.join();
        }
    }

    @Test
    void replayThatEndsInsideASlotWaitsUntilThatSlotIsFinal() throws Exception {
        Scenario scenario = writeScenario();
        ClockDefinition clock = new ClockDefinition(true, scenario.getStartMillis(), 360);
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("cluster"), 3, scenario, clock);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            long slotMillis = scenario.getParameters().getSlotMillis();
            long startMillis = (client.getQueries().getClock().join().readingMillis() / slotMillis + 1) * slotMillis;
            Files.writeString(
                    directory.resolve("scenario/orders.csv"),
                    ORDERS_HEADER + Instant.ofEpochMilli(startMillis + 1000) + ",cancel,ev,night,,,,,,,\n");

            runCommand(
                    0,
                    "fleet",
                    directory.resolve("scenario"),
                    "--cluster=" + cluster.getClusterFilePath(),
                    "--output-directory",
                    directory.resolve("output"));

            assertThat(client.getQueries().getMarket("g").join().finalBeforeMillis())
                    .isGreaterThan(startMillis);
            assertThat(FinalityFile.readFinalBeforeMillis(directory.resolve("output")))
                    .isGreaterThan(startMillis);
        }
    }

    /** The slot runs for another 30 minutes, which no replay waits for. */
    @Test
    void unfinishedSlotIsNotReportedAsFinal() throws Exception {
        Scenario scenario = writeScenario();
        long startMillis = Instant.parse(START).toEpochMilli();
        Files.writeString(
                directory.resolve("scenario/orders.csv"),
                ORDERS_HEADER + Instant.ofEpochMilli(startMillis + 1000) + ",cancel,ev,night,,,,,,,\n");
        ClockDefinition clock = new ClockDefinition(true, startMillis + 1000, 1);
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("cluster"), 3, scenario, clock)) {
            runFleet("--cluster=" + cluster.getClusterFilePath(), "output", END);
        }
        runCommand(
                0,
                "replay",
                "--data-directory",
                directory.resolve("cluster"),
                "--output-directory",
                directory.resolve("replayed"));

        assertThat(List.of("output", "replayed"))
                .allSatisfy(name ->
                        assertThat(directory.resolve(name + "/finality.csv")).hasContent("final_before\n" + START));
    }

    @Test
    void partitionEndsWhileTheShardOfAnotherPartitionsRootIsDown() throws Exception {
        Scenario scenario = writeScenario();
        ClockDefinition clock = new ClockDefinition(true, scenario.getStartMillis(), 1);
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("cluster"), 6, scenario, clock)) {
            String clusterOption = "--cluster=" + cluster.getClusterFilePath();
            try (GridClient client = GridClient.create(cluster.getClusterFile())) {
                MarketMover mover = new MarketMover(client);
                assertThat(mover.runMoves(mover.planMoves(List.of("g"), false, 6), result -> {}))
                        .isTrue();
            }
            cluster.stopNode("node-5");
            cluster.stopNode("node-6");

            runCommand(
                    0,
                    "fleet",
                    directory.resolve("scenario"),
                    clusterOption,
                    "--partition=5/6",
                    "--until=2030-01-15T17:00:00Z",
                    "--output-directory",
                    directory.resolve("output"));

            assertThat(directory.resolve("output/settlement.csv")).exists();
        }
    }

    @Test
    void loadNamesThePublicationsThatAreNotDue() throws Exception {
        Scenario scenario = writeScenario();
        ClockDefinition clock = new ClockDefinition(true, scenario.getStartMillis() + 3000, 1);
        try (LocalCluster cluster = InProcessCluster.start(directory.resolve("cluster"), 3, scenario, clock)) {
            Files.writeString(
                    directory.resolve("scenario/supply.csv"),
                    START + ",g," + END + ",900,100\n",
                    StandardOpenOption.APPEND);

            assertThat(runCommand(
                            0,
                            "cluster",
                            "load",
                            "--scenario",
                            directory.resolve("scenario"),
                            "--cluster=" + cluster.getClusterFilePath()))
                    .contains("1 publications of supply.csv were not sent");
        }
    }

    private Scenario copyScenarioWithoutEvents() throws IOException {
        Path files = Files.createDirectory(directory.resolve("without-events"));
        for (String name : List.of("network.csv", "devices.csv", "supply.csv")) {
            Files.copy(directory.resolve("scenario").resolve(name), files.resolve(name));
        }
        return Scenario.open(files);
    }

    private static List<Integer> listPrices(MarketDetail market) {
        return market.slots().stream()
                .map(MarketDetail.Slot::price)
                .filter(Objects::nonNull)
                .map(price -> price.energyPrice())
                .toList();
    }

    private void runFleet(String clusterOption, String outputName, String until) {
        runFleet(0, clusterOption, outputName, until);
    }

    private String runFleet(int exitCode, String clusterOption, String outputName, String until, String... options) {
        Stream<Object> arguments = Stream.of(
                "fleet",
                directory.resolve("scenario"),
                clusterOption,
                "--until",
                until,
                "--output-directory",
                directory.resolve(outputName));
        return runCommand(exitCode, Stream.concat(arguments, Stream.of(options)).toArray());
    }

    private Scenario writeScenario() throws Exception {
        Path files = Files.createDirectory(directory.resolve("scenario"));
        Files.writeString(
                files.resolve("network.csv"),
                "node_id,parent_id,kind,import_limit_kw,export_limit_kw\ng,,gsp,90,90\nf,g,feeder,90,90\n");
        Files.writeString(
                files.resolve("devices.csv"),
                "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw\nev,h,f,ev,7,0\n");
        Files.writeString(files.resolve("supply.csv"), """
                published_at,gsp_id,start,price_per_mwh,quantity_kw
                2030-01-15T17:00:00Z,g,2030-01-15T17:00:00Z,50,100
                2030-01-15T17:00:00Z,g,2030-01-15T17:30:00Z,60,100
                2030-01-15T17:00:03Z,g,2030-01-15T18:00:00Z,70,100
                """);
        Files.writeString(
                files.resolve("events.csv"),
                "time,action,node_id,start,end,import_limit_kw,export_limit_kw\n2030-01-15T17:00:01Z,set_limit,f,%s,%s,50,50\n"
                        .formatted(START, END));
        return Scenario.open(files);
    }
}
