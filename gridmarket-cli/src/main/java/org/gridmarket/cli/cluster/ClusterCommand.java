package org.gridmarket.cli.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.cli.options.CsvOptions;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.StatusReports;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.DiskState;
import org.gridmarket.protocol.control.Load.Phase;
import org.gridmarket.protocol.control.MemoryState;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.ClusterDirectory;
import org.gridmarket.server.launcher.ClusterException;
import org.gridmarket.server.launcher.ClusterMonitor;
import org.gridmarket.server.launcher.ClusterSpecification;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.LocalClusterOptions;
import org.gridmarket.server.launcher.ScenarioLoader;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code cluster} commands. */
@Command(
        name = "cluster",
        description = "Creates, runs, inspects and maintains a cluster.",
        subcommands = {
            ClusterCommand.Start.class,
            ClusterCommand.Stop.class,
            ClusterCommand.Status.class,
            WaitReadyCommand.class,
            MoveCommands.Move.class,
            MoveCommands.Rebalance.class,
            ClusterCommand.Init.class,
            ClusterCommand.Load.class,
            MembershipCommands.AddNodes.class,
            MembershipCommands.Drain.class,
            MembershipCommands.RemoveNode.class,
            MembershipCommands.SetSites.class,
            MembershipCommands.SetReplacementDelay.class,
            MembershipCommands.RenewCertificates.class,
            RecoveryCommands.Pause.class,
            RecoveryCommands.Resume.class,
            RecoveryCommands.Backup.class,
            RecoveryCommands.Restore.class,
            RecoveryCommands.OverrideGate.class,
            RecoveryCommands.IssueEpoch.class,
            RecoveryCommands.ForceRecovery.class,
            ConfirmRecoveryCommand.class
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ClusterCommand {
    /** The ports and TLS setting of a new cluster. */
    static final class NetworkOptions {
        @Option(
                names = "--base-port",
                paramLabel = "P",
                description = "The first port; each node on a host takes three (default: ${DEFAULT-VALUE}).")
        int basePort = ClusterSpecification.DEFAULT_BASE_PORT;

        @Option(
                names = "--tls",
                description = "Makes clients use TLS on loopback too. Elsewhere, and between nodes, it is always on.")
        boolean tls;
    }

    /** The machines of a new cluster, and the directory for their bundles. */
    static final class HostOptions {
        @Option(
                names = "--hosts",
                required = true,
                split = ",",
                paramLabel = "HOST",
                description =
                        "One name or IP address per node. Without --sites, each three in a row hold the same shards.")
        List<String> hosts;

        @Option(
                names = "--sites",
                split = ",",
                paramLabel = "SITE",
                description = "Each host's site, in the same order. Each cell then spans three sites.")
        List<String> sites = new ArrayList<>();

        @Option(names = "--output-directory", required = true, paramLabel = "D", description = "Receives the files.")
        Path outputDirectory;
    }

    @Command(
            name = "start",
            description =
                    "Starts local nodes, loads a scenario, and returns when every market quotes. On existing data it resumes.")
    static final class Start extends ClusterAction {
        @Mixin
        private DataDirectoryOption data;

        @Option(
                names = "--scenario",
                paramLabel = "SCENARIO",
                description = "The scenario directory. Optional when resuming.")
        private @Nullable Path scenarioDirectory;

        @Mixin
        CsvOptions csvOptions = new CsvOptions();

        @Option(names = "--nodes", paramLabel = "N", description = "The number of nodes (default: 3).")
        private @Nullable Integer nodeCount;

        @Option(
                names = "--jvm-option",
                paramLabel = "OPTION",
                description = "For the nodes, as in --jvm-option=-Xmx1g.")
        private List<String> jvmOptions = new ArrayList<>();

        @Mixin
        private NetworkOptions network;

        @Mixin
        private ClockOptions clock;

        @Override
        protected boolean execute(PrintWriter output) throws IOException, InterruptedException {
            Path dataDirectory = data.getPath();
            Scenario scenario = scenarioDirectory == null ? null : Scenario.open(scenarioDirectory);
            LocalClusterOptions options = LocalClusterOptions.create(dataDirectory)
                    .withJvmOptions(jvmOptions)
                    .withMode(LocalClusterOptions.Mode.DETACHED_PROCESSES);
            ClusterDirectory directory = new ClusterDirectory(dataDirectory);
            if (directory.hasCluster()) {
                checkNodeCount(directory.readBundles().size());
                output.println("Resuming the cluster in " + dataDirectory + ", with its own ports and clock.");
            } else if (scenario == null) {
                throw new InvalidInputException(
                        "directory " + dataDirectory + " has no cluster, so --scenario is required");
            } else {
                options = options.withNodeCount(nodeCount == null ? options.nodeCount() : nodeCount)
                        .withBasePort(network.basePort)
                        .withClock(clock.createDefinition(scenario))
                        .withTls(network.tls);
            }
            LocalCluster cluster = LocalCluster.start(options, scenario);
            printReadiness(output, cluster.getClusterFile());
            output.println("Addresses and the operator token are in " + cluster.getClusterFilePath());
            return true;
        }

        private void checkNodeCount(int existingCount) {
            if (nodeCount != null && nodeCount != existingCount) {
                throw new InvalidInputException("--nodes is " + nodeCount + ", but the cluster in " + data.getPath()
                        + " has " + existingCount + " nodes");
            }
        }
    }

    @Command(name = "stop", description = "Takes final snapshots, stops the local nodes and keeps their data.")
    static final class Stop extends ClusterAction {
        @Mixin
        private DataDirectoryOption data;

        @Override
        protected boolean execute(PrintWriter output) throws IOException, InterruptedException {
            try (LocalCluster cluster = LocalCluster.open(data.getPath())) {
                try {
                    cluster.takeFinalSnapshots();
                } catch (ClusterException | ClientException exception) {
                    output.println(
                            "Stopping without the final snapshots that an upgrade needs: " + exception.getMessage());
                }
            }
            output.println("All nodes in " + data.getPath() + " have stopped.");
            return true;
        }
    }

    @Command(
            name = "status",
            description = "Shows each shard's leader and what it waits for. Exits with 1 if anything is missing.")
    static final class Status extends ClusterAction {
        private static final Duration TIMEOUT = Duration.ofSeconds(8);

        @Mixin
        private ClusterOption cluster;

        @Override
        protected boolean execute(PrintWriter output) {
            try (GridClient client = GridClient.create(
                    ClientOptions.of(cluster.readClusterFile()).withTimeout(TIMEOUT))) {
                ClusterStatus status = Futures.await(ClusterMonitor.requestStatus(client));
                StatusTable.printStatus(output, status);
                return ClusterMonitor.listProblems(status).isEmpty()
                        && status.getLoad().getPhase() != Phase.LOADING
                        && status.getNodesList().stream()
                                .allMatch(node -> node.getDiskState() == DiskState.DISK_OK
                                        && node.getMemoryState() == MemoryState.MEMORY_OK);
            }
        }
    }

    @Command(
            name = "init",
            description = "Creates a cluster for several machines: cluster.json, and a bundle for each node.")
    static final class Init extends ClusterAction {
        @Mixin
        private HostOptions target;

        @Option(
                names = "--spare-nodes",
                paramLabel = "N",
                description = "Gives at least the last N nodes no shard (default: 0).")
        private int spareCount;

        @Mixin
        private NetworkOptions network;

        @Mixin
        private ClockOptions clock;

        @Override
        protected boolean execute(PrintWriter output) throws IOException {
            ClusterDirectory directory = new ClusterDirectory(target.outputDirectory);
            directory.createCluster(new ClusterSpecification(
                    target.hosts,
                    target.sites,
                    network.basePort,
                    spareCount,
                    clock.createDefinition(null),
                    network.tls));
            printBundles(output, directory);
            output.println("Then run 'gridmarket cluster load --scenario SCENARIO --cluster "
                    + directory.getClusterFilePath() + "'.");
            return true;
        }
    }

    @Command(
            name = "load",
            description =
                    "Loads a scenario into a running cluster, or publishes its base load and supply to a loaded one.",
            footer = """

            A repeated load needs each of the scenario's nodes and devices in the cluster, and no margin_kw above \
            the cluster's. Supply counts as issued at its published_at, and base load when that content was first \
            loaded. The command exits with 1 if a period keeps a later issue.""")
    static final class Load extends ClusterAction {
        @Option(names = "--scenario", required = true, paramLabel = "SCENARIO", description = "The scenario directory.")
        private Path scenarioDirectory;

        @Mixin
        CsvOptions csvOptions = new CsvOptions();

        @Mixin
        private ClusterOption cluster;

        @Override
        protected boolean execute(PrintWriter output) throws InterruptedException {
            ClusterFile clusterFile = cluster.readClusterFile();
            ScenarioLoader loader = new ScenarioLoader(Scenario.open(scenarioDirectory));
            try (GridClient client = GridClient.create(clusterFile)) {
                boolean wasLoaded = !loader.loadInto(client, new ClusterMonitor(client, () -> {}));
                if (wasLoaded && loader.publishForecasts(client)) {
                    output.println(
                            "The cluster already has this network and its devices. Published base_load.csv and supply.csv over its values;"
                                    + " limits, margins and parameters are unchanged.");
                }
            }
            if (loader.getFuturePublicationCount() > 0) {
                output.println(loader.getFuturePublicationCount()
                        + " publications of supply.csv were not sent, because their published_at is after the market time."
                        + " Repeat the command then, or run 'gridmarket fleet'.");
            }
            if (loader.hasOmissions()) {
                output.println(
                        "The rows that the warnings name were not applied, because their values have been changed since,"
                                + " or may have been before an upgrade."
                                + " All other rows were. Set those values with 'gridmarket base-load', 'supply', 'limit' or 'margin',"
                                + " give the rows a later time that has passed, or remove them.");
                return false;
            }
            printReadiness(output, clusterFile);
            return true;
        }
    }

    static void printBundles(PrintWriter output, ClusterDirectory directory) {
        output.println("Copy each bundle to its host, and run 'gridmarket node BUNDLE' there:");
        for (ClusterFile.Node node :
                ClusterFile.read(directory.getClusterFilePath()).nodes()) {
            output.println("  " + directory.getBundleDirectory(node.id()) + "  " + node.httpUrl());
        }
    }

    private static void printReadiness(PrintWriter output, ClusterFile cluster) {
        try (GridClient client = GridClient.create(cluster)) {
            List<MarketOverview> markets = Futures.await(client.getQueries().listMarkets());
            long quotingCount = markets.stream().filter(MarketOverview::quoting).count();
            Instant marketTime = Instant.ofEpochMilli(
                    Futures.await(client.getQueries().getClock()).readingMillis());
            output.println(quotingCount + " of " + markets.size() + " markets quote on "
                    + cluster.nodes().size() + " nodes at market time " + marketTime
                    + (quotingCount < markets.size() ? "; the others have no supply for an open slot." : "."));
            ClusterMonitor.listProblems(Futures.await(ClusterMonitor.requestStatus(client))).stream()
                    .filter(StatusReports::needsOperator)
                    .forEach(problem -> output.println("Warning: " + problem));
            String httpUrl = cluster.nodes().get(0).httpUrl();
            output.println("HTTP API:  " + httpUrl);
            output.println("Dashboard: " + httpUrl + " ('gridmarket dashboard' prints an address that signs in)");
        }
    }
}
