package org.gridmarket.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.faultcheck.FaultCheck;
import org.gridmarket.faultcheck.history.Findings;
import org.gridmarket.faultcheck.history.LogCheck;
import org.gridmarket.faultcheck.injection.Fault;
import org.gridmarket.faultcheck.injection.FaultCluster;
import org.gridmarket.faultcheck.workload.ExtraWorkload;
import org.gridmarket.faultcheck.workload.WorkloadOptions;
import org.gridmarket.server.launcher.LocalClusterOptions;
import org.gridmarket.shard.clock.ClockDefinition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code fault-check} command. */
@Command(
        name = "fault-check",
        showDefaultValues = true,
        description =
                "Checks the promises from the clients' side while nodes fail under load. Exits with 1 on a violation.")
final class FaultCheckCommand implements Callable<Integer> {
    private static final Instant CLOCK_START = Instant.parse("2027-01-12T18:00:00Z");

    @Spec
    private CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--output-directory",
            paramLabel = "O",
            description = "A new directory for the record and the local nodes.")
    private Path outputDirectory = Path.of("fault-check");

    @Option(names = "--seed", paramLabel = "N", description = "Selects the traffic and the faults.")
    private long seed = 1;

    @Option(names = "--rate", paramLabel = "R", description = "Commands per second.")
    private int commandsPerSecond = 2000;

    @Option(names = "--moves", description = "Moves markets between shards throughout the run.")
    private boolean movesMarkets;

    @Option(
            names = "--extra-workloads",
            split = ",",
            paramLabel = "NAME",
            description = "Adds any of: ${COMPLETION-CANDIDATES}.")
    private Set<ExtraWorkload> extraWorkloads = EnumSet.noneOf(ExtraWorkload.class);

    @Option(
            names = "--retention-seconds",
            paramLabel = "S",
            description = "Makes events expire during the run. With --cluster, it states the nodes' retention.")
    private @Nullable Integer retentionSeconds;

    @Option(names = "--faults", paramLabel = "N", description = "The number of faults.")
    private int faultCount = 50;

    @Option(
            names = "--kinds",
            split = ",",
            paramLabel = "KIND",
            description = "By default all of: ${COMPLETION-CANDIDATES}.")
    private @Nullable List<Fault> kinds;

    @Option(
            names = "--failover-limit-millis",
            paramLabel = "MS",
            description =
                    "The longest wait that passes for kill_leader and slow_writes, at a feeder that is not moving.")
    private int failoverLimitMillis = 2000;

    @Option(names = "--nodes", paramLabel = "N", description = "The number of local nodes.")
    private int nodeCount = 7;

    @Option(names = "--base-port", paramLabel = "P", description = "The local nodes' first port; 0 for a free range.")
    private int basePort;

    @Option(
            names = "--clock-speed",
            paramLabel = "X",
            description = "The speed of market time. With 1 it is UTC, from the nodes' wall clocks.")
    private double clockSpeed = 60;

    @Option(names = "--tls", description = "Encrypts the clients' connections too, as between machines.")
    private boolean tls;

    @Option(names = "--standby", description = "Makes each shard's third replica defer execution, as on a busy node.")
    private boolean forcesStandby;

    @ArgGroup(heading = "For a cluster whose faults are injected from outside:%n")
    private RemoteStep remoteStep = new RemoteStep();

    @Option(names = "--duration-seconds", paramLabel = "S", description = "How long to record with --cluster.")
    private int durationSeconds = 300;

    private static final class RemoteStep {
        @Option(
                names = "--cluster",
                paramLabel = "FILE",
                description = "Records on this running, empty cluster, and injects nothing.")
        @Nullable
        Path clusterFile;

        @Option(
                names = "--data-directory",
                paramLabel = "D",
                description = "Compares the record in O with the logs of the stopped cluster in D.")
        @Nullable
        Path dataDirectory;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter output = spec.commandLine().getOut();
        Findings findings = runCheck(output::println);
        findings.formatLines().forEach(output::println);
        output.println(
                findings.isClean() ? "Fault check passed" : "Fault check failed; the record is in " + outputDirectory);
        return findings.isClean() ? Main.EXIT_SUCCESS : Main.EXIT_FAILED_CHECK;
    }

    private Findings runCheck(Consumer<String> output) throws IOException, InterruptedException {
        if (remoteStep.dataDirectory != null) {
            Findings findings = new Findings();
            LogCheck.checkLogs(remoteStep.dataDirectory, outputDirectory, retentionSeconds != null, findings);
            return findings;
        }
        if (remoteStep.clusterFile != null) {
            ClusterFile cluster = ClusterFile.read(remoteStep.clusterFile);
            InputBounds.checkRange("duration in seconds", durationSeconds, 1, 86_400);
            return createCheck(output).checkRemoteCluster(cluster, Duration.ofSeconds(durationSeconds));
        }
        InputBounds.checkRange("fault count", faultCount, 1, 100_000);
        LocalClusterOptions options = LocalClusterOptions.create(outputDirectory.resolve("cluster"))
                .withNodeCount(nodeCount)
                .withBasePort(basePort)
                .withTls(tls)
                .withJvmOptions(forcesStandby ? FaultCluster.STANDBY_JVM_OPTIONS : List.of())
                .withClock(
                        clockSpeed == 1
                                ? ClockDefinition.UTC
                                : new ClockDefinition(true, CLOCK_START.toEpochMilli(), clockSpeed));
        List<Fault> selectedKinds = selectKinds();
        return createCheck(output)
                .checkLocalCluster(options, selectedKinds, faultCount, Duration.ofMillis(failoverLimitMillis));
    }

    private FaultCheck createCheck(Consumer<String> output) throws IOException {
        Duration retention = retentionSeconds == null ? null : Duration.ofSeconds(retentionSeconds);
        return new FaultCheck(
                outputDirectory,
                new WorkloadOptions(commandsPerSecond, seed, movesMarkets, retention, extraWorkloads),
                output);
    }

    private List<Fault> selectKinds() {
        if (kinds == null) {
            return Stream.of(Fault.values())
                    .filter(kind -> kind.isApplicable(nodeCount, movesMarkets))
                    .toList();
        }
        for (Fault kind : kinds) {
            if (!kind.isApplicable(nodeCount, movesMarkets)) {
                throw new InvalidInputException("fault " + kind + " is not possible with " + nodeCount + " nodes"
                        + (movesMarkets ? " and --moves" : ""));
            }
        }
        return kinds;
    }
}
