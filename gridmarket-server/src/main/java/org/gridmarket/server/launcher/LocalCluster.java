package org.gridmarket.server.launcher;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.control.ClusterStatus;
import org.gridmarket.protocol.control.Load;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.node.NodeBundle;
import org.jspecify.annotations.Nullable;

/** A cluster whose nodes all run on this machine. It is created, started and loaded as one on many machines is. */
public final class LocalCluster implements AutoCloseable {
    private static final Duration PAUSE_CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration FINAL_SNAPSHOT_TIMEOUT = Duration.ofSeconds(60);

    private final ClusterDirectory directory;
    private final List<NodeBundle> bundles;
    private final Map<String, NodeRunner> runnersByNodeId = new LinkedHashMap<>();

    LocalCluster(LocalClusterOptions options) {
        directory = new ClusterDirectory(options.directory());
        bundles = directory.readBundles();
        for (NodeBundle bundle : bundles) {
            NodeRunner runner = options.mode() == LocalClusterOptions.Mode.IN_PROCESS
                    ? new InProcessRunner(bundle)
                    : new ProcessRunner(bundle, runnersByNodeId.size(), options);
            runnersByNodeId.put(bundle.getNodeId(), runner);
        }
    }

    /**
     * Creates the cluster unless its directory has one, starts the nodes that are not running, loads {@code scenario}
     * unless it is loaded, and returns when the markets quote. On failure it stops the nodes that it started.
     *
     * @param scenario may be null for a cluster that is already loaded
     */
    public static LocalCluster start(LocalClusterOptions options, @Nullable Scenario scenario)
            throws IOException, InterruptedException {
        ScenarioLoader loader = scenario == null ? null : new ScenarioLoader(scenario);
        ClusterDirectory directory = new ClusterDirectory(options.directory());
        if (loader != null && !directory.hasCluster()) {
            directory.createCluster(createSpecification(options));
        }
        LocalCluster cluster = new LocalCluster(options);
        List<NodeRunner> stoppedRunners = cluster.listStoppedRunners();
        directory.addMissingCertificates();
        try {
            for (NodeRunner runner : stoppedRunners) {
                runner.startNode();
            }
            cluster.updateClusterFile();
            cluster.loadScenario(loader);
        } catch (IOException | InterruptedException | RuntimeException exception) {
            stopNodes(stoppedRunners);
            throw exception;
        }
        return cluster;
    }

    /** Returns the detached cluster in {@code directory}, and starts nothing. */
    public static LocalCluster open(Path directory) {
        return new LocalCluster(
                LocalClusterOptions.create(directory).withMode(LocalClusterOptions.Mode.DETACHED_PROCESSES));
    }

    public ClusterFile getClusterFile() {
        return ClusterFile.read(getClusterFilePath());
    }

    public Path getClusterFilePath() {
        return directory.getClusterFilePath();
    }

    public synchronized boolean isRunning(String nodeId) throws IOException {
        return getRunner(nodeId).isRunning();
    }

    /** Starts a node that is not running, and returns before it serves. */
    public synchronized void startNode(String nodeId) throws IOException {
        if (!isRunning(nodeId)) {
            directory.addMissingCertificates();
            getRunner(nodeId).startNode();
            updateClusterFile();
        }
    }

    /** Shuts a node down cleanly, and waits for that. */
    public synchronized void stopNode(String nodeId) throws IOException {
        stopNodes(List.of(getRunner(nodeId)));
    }

    /** Ends a node with SIGKILL, and waits for that. A node in this JVM shuts down cleanly instead. */
    public synchronized void killNode(String nodeId) throws IOException {
        getRunner(nodeId).killNode();
    }

    /** Waits until every node serves and every shard has all its replicas and a leader that is not about to change. */
    public ClusterStatus awaitHealthy() throws InterruptedException {
        try (GridClient client = GridClient.create(getClusterFile())) {
            return new ClusterMonitor(client, this::checkStartups).awaitHealthy();
        }
    }

    /** Pauses the cluster before a stop, so that a later release need not execute any of its log entries. */
    public void takeFinalSnapshots() throws IOException, InterruptedException {
        List<String> stoppedIds = new ArrayList<>();
        for (String nodeId : runnersByNodeId.keySet()) {
            if (!isRunning(nodeId)) {
                stoppedIds.add(nodeId);
            }
        }
        if (stoppedIds.size() == bundles.size()) {
            return;
        }
        long deadlineNanos = System.nanoTime() + FINAL_SNAPSHOT_TIMEOUT.toNanos();
        try (GridClient client =
                GridClient.create(ClientOptions.of(getClusterFile()).withTimeout(PAUSE_CALL_TIMEOUT))) {
            new ClusterMaintenance(client, () -> {
                        if (System.nanoTime() - deadlineNanos > 0) {
                            throw new ClusterException("they took over " + FINAL_SNAPSHOT_TIMEOUT.toSeconds() + " s");
                        }
                    })
                    .pauseCluster();
        }
    }

    /** Stops every node and keeps the data. */
    @Override
    public synchronized void close() throws IOException {
        stopNodes(List.copyOf(runnersByNodeId.values()));
    }

    private static ClusterSpecification createSpecification(LocalClusterOptions options) {
        int basePort = options.basePort() == 0
                ? LoopbackPorts.findFreeRange(options.nodeCount() * ClusterSpecification.PORTS_PER_NODE)
                : options.basePort();
        ClusterSpecification specification = new ClusterSpecification(
                Collections.nCopies(options.nodeCount(), LoopbackPorts.HOST),
                basePort,
                0,
                options.clock(),
                options.tls());
        specification.listMembers().forEach(LoopbackPorts::checkFree);
        return specification;
    }

    private List<NodeRunner> listStoppedRunners() throws IOException {
        List<NodeRunner> runners = new ArrayList<>();
        for (NodeBundle bundle : bundles) {
            if (!isRunning(bundle.getNodeId())) {
                LoopbackPorts.checkFree(bundle.getMember());
                runners.add(getRunner(bundle.getNodeId()));
            }
        }
        return runners;
    }

    private void loadScenario(@Nullable ScenarioLoader loader) throws InterruptedException {
        try (GridClient client = GridClient.create(getClusterFile())) {
            ClusterMonitor monitor = new ClusterMonitor(client, this::checkStartups);
            if (loader != null) {
                loader.loadInto(client, monitor);
            } else if (monitor.awaitHealthy().getLoad().getPhase() == Load.Phase.LOADED) {
                monitor.awaitQuotes(Set.of());
            } else {
                throw new InvalidInputException(
                        "the cluster in " + directory.path() + " is not fully loaded, so it needs its scenario");
            }
        }
    }

    private synchronized void checkStartups() {
        runnersByNodeId.values().forEach(NodeRunner::checkStartup);
    }

    private void updateClusterFile() throws IOException {
        List<ClusterFile.Node> nodes = new ArrayList<>();
        for (NodeBundle bundle : bundles) {
            NodeRunner runner = getRunner(bundle.getNodeId());
            ClusterFile.Node node = ClusterDirectory.describeNode(
                    bundle.getMember(),
                    bundle.settings().tls(),
                    bundle.getDataDirectory().toString(),
                    runner.getCommand());
            nodes.add(node.withPid(runner.findProcessId()));
        }
        ClusterFile file = getClusterFile();
        directory.writeClusterFile(new ClusterFile(file.operatorToken(), file.caCertificate(), nodes));
    }

    private NodeRunner getRunner(String nodeId) {
        NodeRunner runner = runnersByNodeId.get(nodeId);
        if (runner == null) {
            throw new InvalidInputException("node '" + nodeId + "' is not in the cluster");
        }
        return runner;
    }

    private static void stopNodes(List<NodeRunner> runners) throws IOException {
        for (NodeRunner runner : runners) {
            runner.requestShutdown();
        }
        for (NodeRunner runner : runners) {
            runner.awaitShutdown();
        }
    }
}
