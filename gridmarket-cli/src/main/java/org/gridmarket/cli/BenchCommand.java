package org.gridmarket.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.simulation.bench.BenchReport;
import org.gridmarket.simulation.bench.BenchResult;
import org.gridmarket.simulation.bench.BenchScenario;
import org.gridmarket.simulation.bench.Benchmark;
import org.gridmarket.simulation.bench.Probes;
import org.gridmarket.simulation.bench.Workload;
import org.gridmarket.simulation.fleet.Partition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        description = "Runs the open-loop peak benchmark and checks every answer.",
        sortOptions = false,
        showDefaultValues = true)
final class BenchCommand implements Callable<Integer> {
    /** The options that determine the scenario. */
    static final class GridOptions {
        @Option(names = "--devices", paramLabel = "N", description = "The number of devices, each with a live order.")
        private int deviceCount = 100_000;

        @Option(
                names = "--clients",
                paramLabel = "N",
                description = "The number of clients, each with its own token, connections, event feed and devices.")
        private int clientCount = 100;

        @Option(names = "--seed", paramLabel = "N", description = "The random seed of the grid and the commands.")
        private long seed = 1;

        BenchScenario createScenario() {
            return new BenchScenario(deviceCount, clientCount, seed);
        }
    }

    /** What {@code bench probe} times. */
    enum ProbedPath {
        SUPPLY,
        HEADROOM,
        EVENTS
    }

    /** Where the report goes. */
    static final class ReportOptions {
        @Option(names = "--output", paramLabel = "FILE", description = "The JSON file to write.")
        private Path path = Path.of("bench.json");

        /** Returns the file's directory, so that a bad path fails before the run instead of after it. */
        Path createDirectory() {
            if (Files.isDirectory(path)) {
                throw new InvalidInputException("--output " + path + " is a directory");
            }
            try {
                return Files.createDirectories(path.toAbsolutePath().getParent());
            } catch (IOException exception) {
                throw new InvalidInputException(
                        "cannot create the directory of --output " + path + ": " + exception, exception);
            }
        }
    }

    @Spec
    @SuppressWarnings("NullAway.Init")
    private CommandSpec spec;

    @Mixin
    private GridOptions grid = new GridOptions();

    @Mixin
    private BenchWorkload workloadOptions = new BenchWorkload();

    @Option(
            names = "--set-up-seconds",
            paramLabel = "S",
            description = "The market time that local nodes get to fill the book, if the run has a slot boundary."
                    + " By default, 30 s and 1 s per 40,000 devices.")
    private @Nullable Integer setUpSeconds;

    @Mixin
    private ReportOptions output = new ReportOptions();

    @Mixin
    private BenchCluster nodes = new BenchCluster();

    @Option(
            names = "--cluster",
            paramLabel = "FILE",
            description = "The cluster.json of a new cluster, into which the benchmark loads its scenario."
                    + " Without it, the benchmark starts local nodes.")
    private @Nullable Path clusterFilePath;

    @Option(names = "--partition", paramLabel = "I/N", description = "With --cluster: act as load machine I of N.")
    private String partitionText = "1/1";

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload workload = workloadOptions.createWorkload();
        long clockStartMillis = workload.computeClockStartMillis(
                Objects.requireNonNullElse(setUpSeconds, 30 + grid.deviceCount / 40_000));
        Partition partition = Partition.parseText(partitionText);
        if (partition.count() > 1 && clusterFilePath == null) {
            throw new InvalidInputException("--partition " + partitionText + " needs --cluster");
        }
        Path outputDirectory = output.createDirectory();
        BenchScenario scenario = grid.createScenario();
        BenchCluster.Run run = (cluster, servers, serverPids) -> {
            try (Benchmark benchmark = new Benchmark(scenario, workload, partition, cluster, this::printProgress)) {
                return benchmark.run(servers, serverPids);
            }
        };
        BenchResult result = clusterFilePath == null
                ? nodes.runOnLocalNodes(scenario, clockStartMillis, outputDirectory, this::printProgress, run)
                : nodes.runOnCluster(ClusterFile.read(clusterFilePath), scenario, partition, this::printProgress, run);
        return writeReport(new BenchReport(scenario, result), output);
    }

    @Command(
            name = "scenario",
            description = "Writes the benchmark's scenario, on which to start a cluster for --cluster.")
    void writeScenario(@Mixin GridOptions gridOptions, @Mixin ScenarioOutput scenarioOutput) {
        scenarioOutput.writeScenario(gridOptions.createScenario());
    }

    @Command(
            name = "merge",
            description = "Merges the results of all load machines, and checks the limits and the settlement.")
    int mergeResults(
            @Parameters(paramLabel = "FILE", arity = "1..*", description = "The result of each partition.")
                    List<Path> paths,
            @Mixin ReportOptions mergedOutput)
            throws IOException {
        BenchResult result =
                BenchResult.merge(paths.stream().map(BenchReport::readResult).toList());
        mergedOutput.createDirectory();
        return writeReport(new BenchReport(result.createScenario(), result), mergedOutput);
    }

    @Command(
            name = "probe",
            description =
                    "Times one other path on a benchmark's cluster. It changes prices and trades: never run it on a real market.")
    void runProbe(
            @Parameters(paramLabel = "PATH", description = "supply, headroom or events.") ProbedPath path,
            @Option(names = "--cluster", required = true, paramLabel = "FILE", description = "The cluster.json.")
                    Path probedClusterPath)
            throws InterruptedException {
        try (GridClient client = GridClient.create(ClusterFile.read(probedClusterPath))) {
            Probes probes = new Probes(client);
            String figures = switch (path) {
                case SUPPLY -> probes.measureSupplyChange();
                case HEADROOM -> probes.measureHeadroomTransfer();
                case EVENTS -> probes.measureEventCatchUp();
            };
            spec.commandLine().getOut().println(figures);
        }
    }

    private int writeReport(BenchReport report, ReportOptions destination) throws IOException {
        report.write(destination.path);
        spec.commandLine().getOut().println(report.formatSummary() + "Wrote " + destination.path);
        return report.isCorrect() ? Main.EXIT_SUCCESS : Main.EXIT_FAILED_CHECK;
    }

    private void printProgress(String message) {
        spec.commandLine().getErr().println(message);
    }
}
