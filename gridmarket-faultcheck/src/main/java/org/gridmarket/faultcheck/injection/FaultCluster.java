package org.gridmarket.faultcheck.injection;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.faultcheck.history.Findings;
import org.gridmarket.protocol.control.RecoveryReport;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.ClusterDirectory;
import org.gridmarket.server.launcher.ClusterException;
import org.gridmarket.server.launcher.ClusterMaintenance;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.LocalClusterOptions;
import org.gridmarket.server.node.NodeBundle;

/** A local cluster whose nodes run with the shim and talk to each other through proxies. */
public final class FaultCluster implements Closeable {
    /** Small processes that start quickly, and take and copy snapshots often so that faults interrupt some. */
    private static final List<String> JVM_OPTIONS = List.of(
            "-Xmx512m",
            "-XX:ActiveProcessorCount=2",
            "-XX:TieredStopAtLevel=1",
            "-Dgridmarket.replication.snapshotLogBytes=" + (1 << 20),
            "-Dgridmarket.replication.maxCatchUpReplayMillis=200",
            "-Dgridmarket.replication.scrubBytesPerSecond=" + (1 << 30),
            "-Dorg.slf4j.simpleLogger.log.com.alipay.sofa.jraft.core.NodeImpl=info",
            "-Xlog:cds=error",
            NodeProcess.WRITE_CLASS_ARCHIVE);

    /** The workload is too light to make a standby defer execution by itself. */
    public static final List<String> STANDBY_JVM_OPTIONS =
            List.of("-Dgridmarket.standby.maxCpuPercent=0", "-Dgridmarket.standby.maxDeferredEntries=400");

    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    private final PeerNetwork network = new PeerNetwork();
    private final Map<String, NodeProcess> nodesById = new LinkedHashMap<>();

    /** Creates and loads a cluster, then restarts it under this object's control. */
    public ClusterFile startCluster(
            LocalClusterOptions options, Scenario scenario, Duration retention, Path workDirectory)
            throws IOException, InterruptedException {
        Path shimLibrary = Shim.compileLibrary(workDirectory.toAbsolutePath());
        List<String> jvmOptions = new ArrayList<>(JVM_OPTIONS);
        jvmOptions.addAll(options.jvmOptions());
        jvmOptions.add("-Dgridmarket.replication.archiveRetentionSeconds=" + retention.toSeconds());
        ClusterFile clusterFile;
        try (LocalCluster cluster = LocalCluster.start(options.withJvmOptions(jvmOptions), scenario)) {
            clusterFile = cluster.getClusterFile();
        }
        List<NodeBundle> bundles = new ClusterDirectory(options.directory()).readBundles();
        for (int index = 0; index < bundles.size(); index++) {
            ClusterFile.Node node = clusterFile.nodes().get(index);
            nodesById.put(
                    node.id(), new NodeProcess(node, bundles.get(index), shimLibrary, openProxies(node.id(), bundles)));
        }
        for (NodeProcess node : nodesById.values()) {
            node.startProcess();
        }
        return clusterFile;
    }

    private Map<Integer, Integer> openProxies(String senderId, List<NodeBundle> bundles) throws IOException {
        Map<Integer, Integer> proxyPortsByPeerPort = new HashMap<>();
        for (NodeBundle receiver : bundles) {
            if (!receiver.getNodeId().equals(senderId)) {
                int peerPort = receiver.getMember().getPeerPort();
                proxyPortsByPeerPort.put(peerPort, network.openProxy(senderId, receiver.getNodeId(), peerPort));
            }
        }
        return proxyPortsByPeerPort;
    }

    /** Does what {@code cluster force-recovery} does. Call it after a kill. */
    synchronized void forceRecovery(NodeProcess survivor) throws IOException, InterruptedException {
        getDirectory(survivor).forceRecovery(survivor.getBundle());
    }

    /** Does what {@code cluster confirm-recovery --yes} does, once the shards have listed their markets. */
    void confirmRecovery(NodeProcess survivor) throws InterruptedException {
        ClusterFile file = ClusterFile.read(getDirectory(survivor).getClusterFilePath());
        try (GridClient client = GridClient.create(ClientOptions.of(file).withTimeout(RECOVERY_TIMEOUT))) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            RecoveryReport report = maintenance.readRecovery(RECOVERY_TIMEOUT);
            if (report.getProblemsCount() > 0) {
                throw new ClusterException("the recovery cannot be confirmed: " + report.getProblemsList());
            }
            maintenance.confirmRecovery(report);
        }
    }

    private static ClusterDirectory getDirectory(NodeProcess node) {
        return new ClusterDirectory(node.getBundle().directory().resolve("../.."));
    }

    PeerNetwork getNetwork() {
        return network;
    }

    NodeProcess getNode(String nodeId) {
        return Objects.requireNonNull(nodesById.get(nodeId), nodeId);
    }

    List<String> listNodeIds() {
        return List.copyOf(nodesById.keySet());
    }

    /** Checks every node's log. A restored replica can diverge long after the last fault of its cell has ended. */
    public void checkNoDivergence(Findings findings) throws IOException {
        for (NodeProcess node : nodesById.values()) {
            node.checkNoDivergence(findings);
        }
    }

    /** Ends all nodes with SIGKILL, so that replay and audit read what a crash leaves. */
    @Override
    public void close() throws IOException {
        NodeProcess.killProcesses(nodesById.values());
        network.close();
    }
}
