package org.gridmarket.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.gridmarket.cli.cluster.ClusterAction;
import org.gridmarket.cli.cluster.TerminationSignal;
import org.gridmarket.cli.demo.DemoDirectory;
import org.gridmarket.cli.demo.DemoScenario;
import org.gridmarket.cli.demo.DemoServer;
import org.gridmarket.cli.demo.FigureTable;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InputBounds;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.ClusterSpecification;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.LocalClusterOptions;
import org.gridmarket.server.launcher.LoopbackPorts;
import org.gridmarket.shard.clock.ClockDefinition;
import org.gridmarket.simulation.fleet.LiveFleet;
import org.gridmarket.simulation.fleet.LiveFleetOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code demo} command. */
@Command(
        name = "demo",
        description = "Runs three nodes and a fleet through a winter evening, and audits them at the end or on Ctrl-C.")
final class DemoCommand extends ClusterAction {
    private static final int CLOCK_SPEED = 60;
    private static final Duration NODE_OUTAGE = Duration.ofSeconds(20);
    private static final long ROW_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** The load is light, and on a machine with two cores the optimizing compilers of three nodes would dominate it. */
    private static final List<String> JVM_OPTIONS = List.of("-Xmx512m", "-XX:TieredStopAtLevel=1");

    @Option(
            names = "--duration-seconds",
            paramLabel = "N",
            description = "How long to trade; a second is a market minute (default: ${DEFAULT-VALUE}).")
    private int durationSeconds = 300;

    @Option(
            names = "--data-directory",
            paramLabel = "D",
            description = "Holds cluster.json and the logs until the next demo (default: ${DEFAULT-VALUE}).")
    private Path dataDirectory = Path.of("demo-data");

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first of ten ports (default: 7400, or others if those are in use).")
    private @Nullable Integer basePort;

    private final CountDownLatch stopRequest = new CountDownLatch(1);

    @Override
    public Integer call() throws Exception {
        InputBounds.checkRange(
                "--duration-seconds", durationSeconds, 1, Duration.ofDays(1).toSeconds());
        return TerminationSignal.runCommand(stopRequest::countDown, super::call);
    }

    @Override
    protected boolean execute(PrintWriter output) throws IOException, InterruptedException {
        DemoScenario scenario =
                new DemoScenario(Duration.ofSeconds(durationSeconds).multipliedBy(CLOCK_SPEED));
        output.println("Starting three nodes in " + dataDirectory + "...");
        List<String> fleetViolations;
        try (LocalCluster cluster = startCluster(scenario)) {
            fleetViolations = runFleet(output, cluster, scenario);
            output.printf("%nStopping the nodes and auditing their logs...%n");
        }
        fleetViolations.forEach(example -> output.println("The fleet saw a violation: " + example));
        return AuditCommand.runAudit(dataDirectory, output) == Main.EXIT_SUCCESS && fleetViolations.isEmpty();
    }

    private LocalCluster startCluster(Scenario scenario) throws IOException, InterruptedException {
        DemoDirectory directory = new DemoDirectory(dataDirectory);
        directory.deletePreviousDemo();
        LocalClusterOptions options = LocalClusterOptions.create(dataDirectory)
                .withClock(new ClockDefinition(true, DemoScenario.CLOCK_START.toEpochMilli(), CLOCK_SPEED))
                .withJvmOptions(JVM_OPTIONS);
        int portCount = options.nodeCount() * ClusterSpecification.PORTS_PER_NODE;
        if (basePort != null) {
            options = options.withBasePort(basePort);
        } else if (LoopbackPorts.isRangeFree(ClusterSpecification.DEFAULT_BASE_PORT, portCount)) {
            options = options.withBasePort(ClusterSpecification.DEFAULT_BASE_PORT);
        }
        try {
            return LocalCluster.start(options, scenario);
        } finally {
            directory.markAsDemo();
        }
    }

    /** Returns the violations that the fleet found in the events it received. */
    private List<String> runFleet(PrintWriter output, LocalCluster cluster, DemoScenario scenario)
            throws IOException, InterruptedException {
        LiveFleetOptions options = LiveFleetOptions.DEFAULTS.withDeviceFilter(
                device -> !device.id().equals(DemoScenario.IDLE_DEVICE_ID));
        FigureTable table = new FigureTable(output);
        ClusterFile clusterFile = cluster.getClusterFile();
        try (GridClient client = GridClient.create(clusterFile);
                LiveFleet fleet = LiveFleet.start(clusterFile, scenario, options);
                DemoServer server = new DemoServer(cluster, client, fleet, NODE_OUTAGE)) {
            printInstructions(output, clusterFile, server.getSignInUrl());
            long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(durationSeconds);
            while (endNanos - System.nanoTime() > 0
                    && !stopRequest.await(
                            Math.min(ROW_INTERVAL_NANOS, endNanos - System.nanoTime()), TimeUnit.NANOSECONDS)) {
                try {
                    table.printRow(
                            fleet.getFigures(),
                            Futures.await(client.getQueries().listMarkets()),
                            Futures.await(client.getQueries().getQuote(scenario.getLargestFeederId())));
                } catch (ClientException exception) {
                    output.println("No figures: " + exception.getMessage());
                }
            }
            return fleet.getViolations().listExamples();
        }
    }

    private static void printInstructions(PrintWriter output, ClusterFile cluster, String dashboardUrl) {
        output.printf(
                """

                Dashboard: %5$s

                The vehicle %3$s is yours. To buy 30 kWh by 07:00, gold:
                  curl %1$s/v1/devices/%3$s/commands \\
                    -H 'Authorization: Bearer %2$s' -H 'Content-Type: application/json' \\
                    -d '{"sequence": 1, "action": "place", "orderId": "tonight", "side": "buy", "energyKwh": 30,
                         "deadline": "%4$s", "maxPowerKw": 7, "serviceLevel": "gold"}'

                Press Ctrl-C to stop early.
                """,
                cluster.nodes().get(0).httpUrl(),
                cluster.operatorToken(),
                DemoScenario.IDLE_DEVICE_ID,
                DemoScenario.NEXT_MORNING,
                dashboardUrl);
    }
}
