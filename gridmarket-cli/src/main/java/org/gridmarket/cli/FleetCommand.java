package org.gridmarket.cli;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import org.gridmarket.cli.cluster.ClusterOption;
import org.gridmarket.cli.cluster.TerminationSignal;
import org.gridmarket.cli.options.CsvOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.core.Units;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.result.FinalityFile;
import org.gridmarket.simulation.SkippedRows;
import org.gridmarket.simulation.fleet.Fleet;
import org.gridmarket.simulation.fleet.FleetFigures;
import org.gridmarket.simulation.fleet.LiveFleet;
import org.gridmarket.simulation.fleet.LiveFleetOptions;
import org.gridmarket.simulation.fleet.Partition;
import org.gridmarket.simulation.fleet.ReplayFleet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code fleet} command. */
@Command(
        name = "fleet",
        description = "Sends a scenario's orders, supply and events to a running cluster when its clock reaches them.",
        footer = """

        The results hold all events since the start of the cluster's history, and a settlement of exactly those. \
        Queued orders go on filling after --until, so the files equal those of 'replay' only once the last deadline \
        has passed.

        The command exits with 1 if a device's events have a gap or a repeat, or if a shard is unavailable or a row \
        waits for 10 minutes. In the last case, lower the clock speed. Overdue supply and limit rows never undo an \
        operator's limit or a later issue.

        With --live, each model plans every five market minutes. A partition takes whole shards.""")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class FleetCommand implements Callable<Integer> {
    static final class LiveOptions {
        @Option(names = "--live", required = true, description = "Runs physical device models in place of orders.csv.")
        boolean enabled;

        @Option(
                names = "--seed",
                paramLabel = "N",
                description = "Determines the models' sizes and habits (default: 1).")
        long seed = 1;

        @Option(
                names = "--wind-drop-at",
                paramLabel = "TIME",
                description = "Removes most of the cheapest supply for six hours.")
        @Nullable
        OffsetDateTime windDropTime;

        @Option(names = "--herd-at", paramLabel = "TIME", description = "Makes all devices buy at once, at any price.")
        @Nullable
        OffsetDateTime herdTime;
    }

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "SCENARIO", description = "The scenario directory.")
    private Path scenarioDirectory;

    @Mixin
    private ClusterOption clusterOption;

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Receives fills.csv, settlement.csv and finality.csv.")
    private Path outputDirectory;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            description =
                    "Stops at this market time, such as 2027-01-12T20:00:00Z (default: the last row, or the last deadline if that follows within five real minutes). Ctrl-C stops earlier, and also writes the files.")
    private @Nullable OffsetDateTime untilTime;

    @Option(
            names = "--partition",
            paramLabel = "I/N",
            description = "Runs part I of N, from 1. Combine the parts' results with merge.")
    private String partitionText = "1/1";

    @Option(
            names = "--run-id",
            paramLabel = "ID",
            description = "The run to continue. Under a new id, every row is sent as new (default: ${DEFAULT-VALUE}).")
    private String runId = ReplayFleet.RunOptions.DEFAULTS.runId();

    @Option(
            names = "--adopt-history",
            description =
                    "Continues a run that the cluster has no record of, as after an upgrade. The files must be unchanged.")
    private boolean adoptsHistory;

    @ArgGroup(exclusive = false)
    private LiveOptions live = new LiveOptions();

    @Mixin
    CsvOptions csvOptions = new CsvOptions();

    @Override
    public Integer call() throws Exception {
        Partition partition = Partition.parseText(partitionText);
        ClusterFile cluster = clusterOption.readClusterFile();
        Scenario scenario = Scenario.open(scenarioDirectory);
        return live.enabled ? runLive(cluster, scenario, partition) : runReplay(cluster, scenario, partition);
    }

    private int runLive(ClusterFile cluster, Scenario scenario, Partition partition) throws Exception {
        try (LiveFleet fleet = new LiveFleet(
                cluster, scenario, LiveFleetOptions.DEFAULTS.withSeed(live.seed).withPartition(partition))) {
            fleet.scheduleWindDrop(toMillisOrMaximum(live.windDropTime));
            fleet.scheduleHerd(toMillisOrMaximum(live.herdTime));
            return TerminationSignal.runCommand(fleet::requestStop, () -> runFleet(fleet, scenario));
        }
    }

    private int runReplay(ClusterFile cluster, Scenario scenario, Partition partition) throws Exception {
        SkippedRows skippedRows = new SkippedRows(spec.commandLine().getErr()::println);
        try (ReplayFleet fleet = new ReplayFleet(
                cluster, scenario, partition, new ReplayFleet.RunOptions(runId, adoptsHistory), skippedRows)) {
            return TerminationSignal.runCommand(fleet::requestStop, () -> {
                int exitCode = runFleet(fleet, scenario);
                spec.commandLine()
                        .getOut()
                        .println("Longest lag from a due row to its decision: " + fleet.getMaxLagMillis()
                                + " ms of market time");
                skippedRows.reportTotal();
                return exitCode;
            });
        }
    }

    private int runFleet(Fleet fleet, Scenario scenario) throws InterruptedException {
        long untilMillis = toMillisOrMaximum(untilTime);
        long startMillis = fleet.getFigures().marketMillis();
        double durationMillis = (double) Math.max(1, Math.min(untilMillis, scenario.getEndMillis()) - startMillis);
        long rowCount;
        AtomicBoolean hasSupply = new AtomicBoolean(true);
        try (ProgressBar unused = new ProgressBar(spec.commandLine().getErr(), "Fleet", () -> {
            long marketMillis = fleet.getFigures().marketMillis();
            if (marketMillis > scenario.getEndMillis() && hasSupply.getAndSet(false)) {
                spec.commandLine()
                        .getErr()
                        .println("note: the scenario's supply has ended; later rows are still sent, up to --until");
            }
            return (marketMillis - startMillis) / durationMillis;
        })) {
            rowCount = fleet.runUntil(untilMillis, outputDirectory);
        }
        FleetFigures figures = fleet.getFigures();
        PrintWriter out = spec.commandLine().getOut();
        out.println(figures.commandCount() + " commands decided (" + figures.refusalCount() + " refused), "
                + figures.eventCount() + " events received by " + Instant.ofEpochMilli(figures.marketMillis()));
        out.println(Units.toKilo(figures.boughtWh()) + " kWh bought, " + Units.toKilo(figures.soldWh()) + " kWh sold, "
                + Units.toKilo(figures.curtailedWh()) + " kWh curtailed");
        out.println("Wrote fills.csv (" + rowCount + " rows) and settlement.csv to " + outputDirectory);
        out.println("Settlement is final only before "
                + Instant.ofEpochMilli(FinalityFile.readFinalBeforeMillis(outputDirectory))
                + ", as finality.csv records");
        fleet.getViolations().listExamples().forEach(example -> out.println("violation: " + example));
        return fleet.getViolations().getTotalCount() == 0 ? Main.EXIT_SUCCESS : Main.EXIT_FAILED_CHECK;
    }

    private static long toMillisOrMaximum(@Nullable OffsetDateTime time) {
        return time == null ? Long.MAX_VALUE : time.toInstant().toEpochMilli();
    }
}
