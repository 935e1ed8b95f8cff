package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.LocalClusterOptions;
import org.gridmarket.shard.clock.ClockDefinition;
import org.gridmarket.simulation.bench.BenchReport;
import org.gridmarket.simulation.bench.BenchScenario;
import org.gridmarket.simulation.bench.Benchmark;
import org.gridmarket.simulation.bench.ClientSettings;
import org.gridmarket.simulation.bench.CoreAssignment;
import org.gridmarket.simulation.bench.Disturbances;
import org.gridmarket.simulation.bench.LoadProfile;
import org.gridmarket.simulation.bench.Servers;
import org.gridmarket.simulation.bench.Workload;
import org.gridmarket.simulation.fleet.Partition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BenchCommandTest {
    /** 1,600 commands on average, with a price herd, a wind drop and measurements. */
    private static final Workload WORKLOAD = new Workload(
            new LoadProfile(200, 0, 4, 5, 2, 1),
            new Disturbances(true, Disturbances.NONE, 1, Disturbances.NONE, true),
            ClientSettings.DEFAULTS);

    @TempDir
    Path directory;

    @Test
    void mergesTwoLoadMachinesOverTlsWhileALeaderStops() throws Exception {
        Path scenarioDirectory = directory.resolve("scenario");
        assertThat(runBench(
                        "scenario",
                        "--devices",
                        "400",
                        "--clients",
                        "5",
                        "--seed",
                        "7",
                        "--output-directory",
                        scenarioDirectory))
                .isZero();
        BenchScenario scenario = new BenchScenario(400, 5, 7);
        LocalClusterOptions options = LocalClusterOptions.create(directory.resolve("cluster"))
                .withMode(LocalClusterOptions.Mode.IN_PROCESS)
                .withTls(true)
                .withClock(new ClockDefinition(true, scenario.getStartMillis(), 1));
        ExecutorService executor = Executors.newCachedThreadPool();
        try (LocalCluster cluster = LocalCluster.start(options, Scenario.open(scenarioDirectory))) {
            CountDownLatch measuring = new CountDownLatch(2);
            Future<Path> first = executor.submit(() -> runPartition(cluster, scenario, 1, measuring));
            Future<Path> second = executor.submit(() -> runPartition(cluster, scenario, 2, measuring));
            measuring.await();
            cluster.killNode("node-1");

            assertMergedResult(first.get(), second.get());
            assertThat(runBench(
                            "--cluster",
                            cluster.getClusterFilePath(),
                            "--devices",
                            "400",
                            "--seed",
                            "7",
                            "--output",
                            directory.resolve("again.json")))
                    .as("a cluster that already has orders")
                    .isEqualTo(Main.EXIT_BAD_INPUT);
        } finally {
            executor.shutdownNow();
        }
    }

    @Test
    void assignsDisjointCores() {
        assertThat(CoreAssignment.plan(List.of(4, 5, 8, 9, 10, 11, 12), 2, 2, 2))
                .contains(new CoreAssignment(List.of("4,5", "8,9"), "10,11"));
        assertThat(CoreAssignment.plan(List.of(0, 1, 2), 3, 1, 8)).isEmpty();
    }

    @Test
    void rejectsBadOptionsBeforeStartingNodes() {
        assertThat(runBench("--rate", "0")).isEqualTo(Main.EXIT_BAD_INPUT);
        assertThat(runBench("--partition", "1/2")).isEqualTo(Main.EXIT_BAD_INPUT);
        assertThat(runBench("merge", directory.resolve("absent.json"))).isEqualTo(Main.EXIT_BAD_INPUT);
    }

    private Path runPartition(LocalCluster cluster, BenchScenario scenario, int number, CountDownLatch measuring)
            throws IOException, InterruptedException {
        Path path = directory.resolve(number + ".json");
        Consumer<String> progressListener = message -> {
            if (message.startsWith("Measuring")) {
                measuring.countDown();
            }
        };
        try (Benchmark benchmark = new Benchmark(
                scenario, WORKLOAD, new Partition(number, 2), cluster.getClusterFile(), progressListener)) {
            new BenchReport(scenario, benchmark.run(new Servers(3, 1, false, true), List.of())).write(path);
        } finally {
            measuring.countDown();
        }
        return path;
    }

    private void assertMergedResult(Path first, Path second) throws IOException {
        Path path = directory.resolve("merged.json");
        assertThat(runBench("merge", first, first, "--output", path)).isEqualTo(Main.EXIT_BAD_INPUT);

        int exitCode = runBench("merge", first, second, "--output", path);

        JsonNode merged = new ObjectMapper().readTree(path.toFile());
        assertThat(merged.get("violationExamples")).isEmpty();
        assertThat(exitCode).isZero();
        assertThat(merged.get("commands").asInt()).isCloseTo(1600, within(200));
        assertThat(merged.get("liveOrders").asInt()).isGreaterThan(400);
        assertThat(merged.get("energyServedPercent").asDouble()).isStrictlyBetween(0.0, 100.0);
        assertThat(merged.at("/herd/movedSchedulePercent").asDouble()).isPositive();
        assertThat(merged.at("/measurements/count").asInt())
                .isEqualTo(new BenchScenario(400, 5, 7).getNetwork().getNodes().size());
        assertThat(merged.get("timeSeries")).hasSize(4);
        assertThat(merged.fieldNames())
                .toIterable()
                .contains("commandsPerSecond", "p99Millis", "maxQuoteAgeMillis", "overloadRefusals", "violations");
    }

    private static int runBench(Object... arguments) {
        return Main.createCommandLine()
                .execute(Stream.concat(Stream.of("bench"), Stream.of(arguments).map(String::valueOf))
                        .toArray(String[]::new));
    }
}
