package org.gridmarket.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.replication.CpuCores;
import org.gridmarket.server.launcher.ClusterException;
import org.gridmarket.server.launcher.ClusterMaintenance;
import org.gridmarket.server.launcher.ClusterMonitor;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.LocalClusterOptions;
import org.gridmarket.server.launcher.ScenarioLoader;
import org.gridmarket.server.node.NodeBundle;
import org.gridmarket.shard.clock.ClockDefinition;
import org.gridmarket.simulation.bench.BenchResult;
import org.gridmarket.simulation.bench.BenchScenario;
import org.gridmarket.simulation.bench.CoreAssignment;
import org.gridmarket.simulation.bench.Servers;
import org.gridmarket.simulation.fleet.Partition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that describe the nodes, and the cluster that they start. */
final class BenchCluster {
    private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(15);
    private static final long NODE_MEMORY_BYTES = 4L << 30;

    /** A benchmark run on a cluster that is ready. */
    @FunctionalInterface
    interface Run {
        BenchResult measure(ClusterFile cluster, Servers servers, List<Long> serverPids) throws InterruptedException;
    }

    @Option(names = "--nodes", paramLabel = "N", description = "The number of local nodes.")
    private int nodeCount = 3;

    @Option(names = "--cores-per-node", paramLabel = "C", description = "The cores of each node.")
    private int coresPerNode = 1;

    @Option(
            names = "--first-core",
            paramLabel = "N",
            description = "The lowest core to use. The nodes come first, then the load generator.")
    private int firstCore;

    @Option(names = "--generator-cores", paramLabel = "N", description = "The most cores for the load generator.")
    private int maxGeneratorCores = 8;

    @Option(names = "--base-port", paramLabel = "P", description = "The nodes' first port; 0 for a free range.")
    private int basePort;

    @Option(names = "--tls", description = "Encrypts the clients' connections too, as between machines.")
    private boolean tls;

    @Option(
            names = "--node-java-option",
            paramLabel = "OPTION",
            description = "A JVM option for the nodes. Repeatable.")
    private List<String> jvmOptions = new ArrayList<>();

    @Option(
            names = "--data-directory",
            paramLabel = "DIRECTORY",
            description =
                    "A new directory in which to keep the nodes' data, for audit. By default the data lies beside the output and is deleted, unless the cluster fails.")
    private @Nullable Path dataDirectory;

    /** The first load machine loads {@code scenario} unless the cluster holds it, and the others wait for that. */
    BenchResult runOnCluster(
            ClusterFile cluster,
            BenchScenario scenario,
            Partition partition,
            Consumer<String> progressListener,
            Run run)
            throws InterruptedException {
        checkOptions();
        // Each load machine asks a different node for the routing table.
        List<ClusterFile.Node> nodes = new ArrayList<>(cluster.nodes());
        Collections.rotate(nodes, partition.number());
        ClusterFile rotated = new ClusterFile(cluster.operatorToken(), cluster.caCertificate(), nodes);
        ClientOptions options = ClientOptions.of(rotated);
        try (GridClient client =
                GridClient.create(partition.number() == 1 ? options : options.withTimeout(LOAD_TIMEOUT))) {
            if (partition.number() == 1) {
                loadScenario(client, scenario, progressListener);
            } else {
                awaitScenario(client);
            }
        }
        return measureCluster(rotated, false, run);
    }

    private static void loadScenario(GridClient client, BenchScenario scenario, Consumer<String> progressListener)
            throws InterruptedException {
        ScenarioLoader loader = new ScenarioLoader(scenario);
        ClusterMonitor monitor = new ClusterMonitor(client, () -> {});
        if (monitor.awaitLoadedOrHealthy().getLoad().getPhase() != Load.Phase.LOADED) {
            long startNanos = System.nanoTime();
            loader.loadInto(client, monitor);
            progressListener.accept(
                    "Loaded the scenario in " + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos) + " s");
        }
    }

    /** Polls one node's routing version. The cluster's status would cost a request to every node. */
    private static void awaitScenario(GridClient client) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + LOAD_TIMEOUT.toNanos();
        ControlState state = ControlState.getDefaultInstance();
        while (state.getLoad().getPhase() != Load.Phase.LOADED) {
            if (Futures.await(client.getQueries().getRoutingTable()).version() > state.getVersion()) {
                state = new ClusterMaintenance(client).readState();
            } else if (System.nanoTime() - deadlineNanos > 0) {
                throw new InvalidInputException(
                        "partition 1 has loaded no scenario after " + LOAD_TIMEOUT.toMinutes() + " minutes");
            } else {
                TimeUnit.SECONDS.sleep(1);
            }
        }
    }

    BenchResult runOnLocalNodes(
            BenchScenario scenario,
            long clockStartMillis,
            Path outputDirectory,
            Consumer<String> progressListener,
            Run run)
            throws IOException, InterruptedException {
        checkOptions();
        List<Integer> cores = CpuCores.listAllowedCores().stream()
                .filter(core -> core >= firstCore)
                .toList();
        Optional<CoreAssignment> assignment = CoreAssignment.plan(cores, nodeCount, coresPerNode, maxGeneratorCores);
        if (assignment.isPresent()) {
            assignment.get().pinGenerator();
            progressListener.accept(
                    "Starting nodes on cores " + assignment.get().nodeCpuLists() + "; the load generator uses cores "
                            + assignment.get().generatorCpuList());
        } else {
            progressListener.accept("warning: " + cores.size()
                    + " cores are too few to pin the nodes, so the figures are not per core");
        }
        // The system's temporary directory may be in memory, where fsync costs nothing.
        Path directory =
                dataDirectory != null ? dataDirectory : Files.createTempDirectory(outputDirectory, "bench-data-");
        boolean keepsDirectory = dataDirectory != null;
        try (LocalCluster cluster = LocalCluster.start(
                createOptions(directory, clockStartMillis)
                        .withJvmOptions(listJvmOptions(assignment.isPresent()))
                        .withCpuLists(
                                assignment.map(CoreAssignment::nodeCpuLists).orElse(List.of())),
                scenario)) {
            return measureCluster(cluster.getClusterFile(), assignment.isPresent(), run);
        } catch (ClusterException exception) {
            // Its message can name a node's log.
            keepsDirectory = true;
            throw exception;
        } finally {
            if (!keepsDirectory) {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        }
    }

    /** Pinned nodes get the options of a machine of their own, if there is memory for them and the generator. */
    private List<String> listJvmOptions(boolean pinned) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        List<String> options = new ArrayList<>();
        if (pinned && memoryBytes >= (nodeCount + 1) * NODE_MEMORY_BYTES) {
            options.addAll(NodeBundle.DEDICATED_JVM_OPTIONS);
        }
        options.addAll(jvmOptions);
        return options;
    }

    private LocalClusterOptions createOptions(Path directory, long clockStartMillis) {
        return LocalClusterOptions.create(directory)
                .withNodeCount(nodeCount)
                .withBasePort(basePort)
                .withTls(tls)
                .withClock(new ClockDefinition(true, clockStartMillis, 1));
    }

    private BenchResult measureCluster(ClusterFile cluster, boolean pinned, Run run) throws InterruptedException {
        List<Long> pids = cluster.nodes().stream()
                .map(ClusterFile.Node::pid)
                .filter(Objects::nonNull)
                .toList();
        Servers servers = new Servers(cluster.nodes().size(), coresPerNode, pinned, cluster.caCertificate() != null);
        return run.measure(cluster, servers, pids.size() == cluster.nodes().size() ? pids : List.of());
    }

    private void checkOptions() {
        InputBounds.checkRange("cores per node", coresPerNode, 1, 1024);
        InputBounds.checkRange("generator cores", maxGeneratorCores, 1, 1024);
    }
}
