package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.view.Quote;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.gridmarket.simulation.fleet.LiveFleet;
import org.gridmarket.simulation.fleet.LiveFleetOptions;
import org.gridmarket.simulation.fleet.Partition;
import org.gridmarket.simulation.fleet.ReplayFleet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class FleetCommandTest {
    private static final String CLOCK_START = "2027-01-12T19:00:00Z";

    @TempDir
    Path directory;

    private Scenario scenario;

    private static String runCommand(Object... arguments) {
        return TestCommandLine.runCommand(Main.EXIT_SUCCESS, arguments);
    }

    private String runFleet(String outputName, String... options) {
        Stream<Object> common = Stream.of(
                "fleet",
                directory.resolve("scenario"),
                "--cluster",
                directory.resolve("cluster/cluster.json"),
                "--output-directory",
                directory.resolve(outputName));
        return runCommand(Stream.concat(common, Arrays.stream(options)).toArray());
    }

    private String mergePartitions(int expectedExitCode) {
        return TestCommandLine.runCommand(
                expectedExitCode,
                "merge",
                directory.resolve("part-1"),
                directory.resolve("part-2"),
                "--output-directory",
                directory.resolve("merged"));
    }

    private LocalCluster startCluster(double clockSpeed) throws Exception {
        ClockDefinition clock =
                new ClockDefinition(true, Instant.parse(CLOCK_START).toEpochMilli(), clockSpeed);
        return InProcessCluster.start(directory.resolve("cluster"), 3, scenario, clock);
    }

    private void moveAllMarkets(Path clusterFile, int shardId) {
        Stream<Object> move = Stream.of("cluster", "move", "--to-shard", shardId, "--cluster", clusterFile);
        assertThat(runCommand(Stream.concat(
                                move, scenario.getNetwork().getNodes().stream().map(NetworkNode::id))
                        .toArray()))
                .contains("Moved", "to shard " + shardId);
    }

    private void emptyAndRefillShards(Path clusterFile) {
        moveAllMarkets(clusterFile, 2);
        assertThat(runCommand("cluster", "rebalance", "--sample-seconds", 0, "--dry-run", "--cluster", clusterFile))
                .contains("Would move")
                .doesNotContain("Moved");
        assertThat(runCommand("cluster", "rebalance", "--sample-seconds", 0, "--cluster", clusterFile))
                .contains("from shard 2 to shard 1", "from shard 2 to shard 3");
    }

    private List<String> readRows(String file) throws IOException {
        return Files.readAllLines(directory.resolve(file)).stream().skip(1).toList();
    }

    private long countDueRows(Instant until) throws IOException {
        return readRows("scenario/orders.csv").stream()
                .filter(row -> !Instant.parse(row.split(",", -1)[0]).isAfter(until))
                .count();
    }

    private BigDecimal sumColumn(String file, int index) throws IOException {
        return readRows(file).stream()
                .map(row -> new BigDecimal(row.split(",", -1)[index]))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
    }

    private void assertSettlementCoversFills(String outputName) throws IOException {
        assertThat(sumColumn(outputName + "/fills.csv", 10)).isNotZero();
        assertSettlementEqualsFills(outputName);
    }

    private void assertSettlementEqualsFills(String outputName) throws IOException {
        String settlement = outputName + "/settlement.csv";
        assertThat(sumColumn(outputName + "/fills.csv", 10))
                .isEqualByComparingTo(sumColumn(settlement, 2).subtract(sumColumn(settlement, 3)));
    }

    private static boolean hasSettlement(GridClient client) {
        return !client.getQueries()
                .getSettlement(0, InputBounds.MAX_TIME_MILLIS)
                .join()
                .rows()
                .isEmpty();
    }

    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }

    @BeforeEach
    void generateScenario() {
        runCommand(
                "generate",
                "evening-peak",
                "--scale",
                "0.0002",
                "--seed",
                4,
                "--output-directory",
                directory.resolve("scenario"));
        scenario = Scenario.open(directory.resolve("scenario"));
    }

    @Test
    void decidesEachRowOnceOverResumedAndPartitionedRunsWithALeaderKilled() throws Exception {
        Instant until = Instant.parse(CLOCK_START).plusSeconds(300);
        long rowCount = countDueRows(until);
        try (LocalCluster cluster = startCluster(60);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            // A run ends with its last decision, and a new cluster queues all orders until its allowances arrive.
            runFleet("early", "--until", "2027-01-12T16:00:00Z");
            waitUntil(() -> hasSettlement(client));
            runFleet("first", "--until", "2027-01-12T17:00:00Z");
            CompletableFuture<String> part = CompletableFuture.supplyAsync(
                    () -> runFleet("part-1", "--until", until.toString(), "--partition", "1/2"));
            cluster.killNode("node-1");
            runFleet("part-2", "--until", until.toString(), "--partition", "2/2");
            part.get();
            emptyAndRefillShards(cluster.getClusterFilePath());
            assertThat(runFleet("whole", "--until", until.toString()).lines())
                    .anyMatch(line -> line.startsWith(rowCount + " commands decided"));
        }
        mergePartitions(Main.EXIT_SUCCESS);
        runCommand(
                "replay",
                "--data-directory",
                directory.resolve("cluster"),
                "--output-directory",
                directory.resolve("replayed"));

        assertSettlementEqualsFills("early");
        for (String outputName : List.of("first", "merged", "whole")) {
            assertSettlementCoversFills(outputName);
            List<String> fills = readRows(outputName + "/fills.csv");
            assertThat(fills.stream().distinct().filter(Set.copyOf(readRows("replayed/fills.csv"))::contains))
                    .hasSameSizeAs(fills);
        }
    }

    @Test
    void partitionsThatStartOnEitherSideOfAMoveSendEachRowOnce() throws Exception {
        long rowCount = countDueRows(Instant.parse(CLOCK_START));
        try (LocalCluster cluster = startCluster(1)) {
            moveAllMarkets(cluster.getClusterFilePath(), 2);
            long firstCount = countCommandsAfterRun("1/2");
            moveAllMarkets(cluster.getClusterFilePath(), 1);
            long secondCount = countCommandsAfterRun("2/2");

            assertThat(List.of(firstCount, secondCount)).doesNotContain(0L);
            assertThat(firstCount + secondCount).isEqualTo(rowCount);
            // This rerun must find its decisions on shard 1, which the other partition records.
            countCommandsAfterRun("2/2");
            assertThat(countCommandsAfterRun("1/1")).isEqualTo(rowCount);
        }
    }

    @Test
    void mergedPartitionsHaveTheFillsOfAMovedFeeder() throws Exception {
        List<String> expectedFeederIds;
        try (LocalCluster cluster = startCluster(1);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            moveAllMarkets(cluster.getClusterFilePath(), 2);
            runFleet("part-2", "--until", CLOCK_START, "--partition", "2/2");
            runFleet("part-1", "--until", CLOCK_START, "--partition", "1/2");
            waitUntil(() -> !listTradedFeederIdsOfFirstPartition(client).isEmpty());
            expectedFeederIds = listTradedFeederIdsOfFirstPartition(client);
            runFleet("part-1", "--until", CLOCK_START, "--partition", "1/2");
        }
        mergePartitions(Main.EXIT_SUCCESS);

        assertThat(readRows("merged/fills.csv").stream()
                        .map(row -> row.split(",", -1)[4])
                        .distinct())
                .containsAll(expectedFeederIds);
        assertSettlementCoversFills("merged");

        DurableFiles.deleteRecursively(directory.resolve("part-1/partition-2"));
        assertThat(mergePartitions(Main.EXIT_BAD_INPUT)).contains("run fleet --partition 2/2 again");
    }

    private static List<String> listTradedFeederIdsOfFirstPartition(GridClient client) {
        RoutingTable table = client.getQueries().getRoutingTable().join();
        return client.getQueries().getSettlement(0, InputBounds.MAX_TIME_MILLIS).join().rows().stream()
                .map(row -> table.markets().get(row.nodeId()))
                .filter(market -> market.kind() == NodeKind.FEEDER && market.initialShardId() % 2 == 1)
                .map(RoutingTable.Market::id)
                .distinct()
                .toList();
    }

    @Test
    void partitionTradesOnlyOnTheShardsThatItRecords() throws Exception {
        try (LocalCluster cluster = startCluster(1);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            long loadedPosition = client.getQueries().getShard(2).join().historyPosition();

            assertThat(countCommandsAfterRun("1/2")).isPositive();
            assertThat(client.getQueries().getShard(2).join().historyPosition()).isEqualTo(loadedPosition);

            assertThat(countCommandsAfterRun("2/2")).isPositive();
            assertThat(client.getQueries().getShard(2).join().historyPosition()).isGreaterThan(loadedPosition);
        }
    }

    private long countCommandsAfterRun(String partition) {
        String output = runFleet("results", "--until", CLOCK_START, "--partition", partition);
        Matcher matcher = Pattern.compile("(\\d+) commands decided").matcher(output);
        assertThat(matcher.find()).as(output).isTrue();
        return Long.parseLong(matcher.group(1));
    }

    @Test
    void signalEndsTheRunAndWritesMatchingFiles() throws Exception {
        try (LocalCluster cluster = startCluster(1);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            Path log = directory.resolve("fleet.log");
            Process fleet = new ProcessBuilder(TestCommandLine.createProcessCommand(
                            "fleet",
                            directory.resolve("scenario"),
                            "--cluster",
                            cluster.getClusterFilePath(),
                            "--output-directory",
                            directory.resolve("stopped")))
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            try {
                waitUntil(() -> !fleet.isAlive() || hasSettlement(client));
            } finally {
                fleet.destroy();
            }
            assertThat(fleet.waitFor()).as(Files.readString(log)).isZero();
        }
        assertThat(directory.resolve("stopped").toFile().list())
                .containsExactlyInAnyOrder("fills.csv", "settlement.csv", "finality.csv");
        assertSettlementCoversFills("stopped");
    }

    @Test
    void liveFleetTradesAndReactsToTriggers() throws Exception {
        try (LocalCluster cluster = startCluster(1);
                GridClient client = GridClient.create(cluster.getClusterFile());
                LiveFleet fleet = LiveFleet.start(cluster.getClusterFile(), scenario, LiveFleetOptions.DEFAULTS)) {
            long priceSum = sumEnergyPrices(client);
            fleet.triggerWindDrop();
            waitUntil(() -> sumEnergyPrices(client) > 1.2 * priceSum);

            // Without a herd, fewer than 500 of the 800 devices plan before the test's timeout.
            fleet.triggerHerd();
            waitUntil(() -> fleet.getFigures().commandCount() >= 500);

            // The orders queue until the new supply has opened their slots.
            long deadlineNanos = System.nanoTime() + 3_000_000_000L;
            waitUntil(() -> fleet.getFigures().boughtWh() > 0 || System.nanoTime() - deadlineNanos > 0);
            assertThat(fleet.getFigures().boughtWh()).isPositive();
            assertThat(fleet.getFigures().refusalCount()).isZero();
            assertThat(fleet.getViolations().listExamples()).isEmpty();
        }
    }

    @Test
    void rerunStartsNoHerdThatHasEnded() throws Exception {
        try (LocalCluster cluster = startCluster(1);
                LiveFleet fleet = new LiveFleet(cluster.getClusterFile(), scenario, LiveFleetOptions.DEFAULTS)) {
            long nowMillis = fleet.getFigures().marketMillis();
            fleet.scheduleHerd(nowMillis - 3 * 3_600_000);

            fleet.runUntil(nowMillis + 5000, directory.resolve("results"));

            // In 5 s of a five-minute period, 14 of the 800 devices plan.
            assertThat(fleet.getFigures().commandCount()).isLessThan(100);
        }
    }

    @Test
    void rerunKeepsAWindDrop() throws Exception {
        try (LocalCluster cluster = startCluster(1);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            long priceSum = sumEnergyPrices(client);
            try (LiveFleet fleet = LiveFleet.start(cluster.getClusterFile(), scenario, LiveFleetOptions.DEFAULTS)) {
                fleet.triggerWindDrop();
                waitUntil(() -> sumEnergyPrices(client) > 1.2 * priceSum);
            }

            List<String> skippedRows = new CopyOnWriteArrayList<>();
            try (ReplayFleet rerun =
                    new ReplayFleet(cluster.getClusterFile(), scenario, Partition.WHOLE, skippedRows::add)) {
                rerun.runUntil(Instant.parse(CLOCK_START).toEpochMilli(), directory.resolve("results"));
            }

            assertThat(skippedRows).anyMatch(reason -> reason.contains("the supply of"));
        }
    }

    private static long sumEnergyPrices(GridClient client) {
        return client.getQueries().getQuote("g1").join().slots().stream()
                .mapToLong(Quote.SlotPrice::energyPrice)
                .sum();
    }
}
