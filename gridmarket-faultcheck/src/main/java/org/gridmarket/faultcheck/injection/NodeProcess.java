package org.gridmarket.faultcheck.injection;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.faultcheck.history.Findings;
import org.gridmarket.faultcheck.history.Promise;
import org.gridmarket.server.launcher.ClusterException;
import org.gridmarket.server.node.NodeBundle;
import org.jspecify.annotations.Nullable;

/** A node, started with its command from cluster.json and with the shim. */
final class NodeProcess {
    /** The node's first process archives its classes, which shortens each later start. */
    static final String WRITE_CLASS_ARCHIVE = "-XX:ArchiveClassesAtExit=classes.jsa";

    private static final String READ_CLASS_ARCHIVE = "-XX:SharedArchiveFile=classes.jsa";

    private final ClusterFile.Node node;
    private final NodeBundle bundle;
    private final Shim shim;
    private final Disk disk;
    private final Map<Integer, Integer> proxyPortsByPeerPort;
    private volatile @Nullable Process process;

    NodeProcess(ClusterFile.Node node, NodeBundle bundle, Path shimLibrary, Map<Integer, Integer> proxyPortsByPeerPort)
            throws IOException {
        this.node = node;
        this.bundle = bundle;
        this.proxyPortsByPeerPort = proxyPortsByPeerPort;
        shim = new Shim(shimLibrary, node.id());
        disk = new Disk(bundle.getDataDirectory(), shimLibrary.resolveSibling(node.id() + ".copy"));
    }

    String getId() {
        return node.id();
    }

    Shim getShim() {
        return shim;
    }

    Disk getDisk() {
        return disk;
    }

    void startProcess() throws IOException {
        disk.markDurable();
        List<String> command = new ArrayList<>(node.command());
        Collections.replaceAll(command, WRITE_CLASS_ARCHIVE, READ_CLASS_ARCHIVE);
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(bundle.directory().toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
        builder.environment().putAll(shim.prepareEnvironment(disk.getDirectory(), proxyPortsByPeerPort));
        process = builder.start();
    }

    /** Sends SIGKILL to all of {@code nodes} before it waits for any. */
    static void killProcesses(Collection<NodeProcess> nodes) {
        List<Process> processes = new ArrayList<>();
        for (NodeProcess node : nodes) {
            Process running = node.process;
            node.process = null;
            if (running != null) {
                processes.add(running.destroyForcibly());
            }
        }
        processes.forEach(killed -> killed.onExit().join());
    }

    void killProcess() {
        killProcesses(List.of(this));
    }

    void pauseProcess() throws IOException, InterruptedException {
        sendSignal("STOP");
    }

    void resumeProcess() throws IOException, InterruptedException {
        sendSignal("CONT");
    }

    /** Call it after a kill. Returns the number of bytes dropped. */
    long dropUnsyncedBytes(long seed) throws IOException {
        return disk.dropUnsyncedBytes(shim.readSyncedSizesByInode(), new Random(seed));
    }

    NodeBundle getBundle() {
        return bundle;
    }

    /** Clears the shim's settings, and resumes or starts the node. */
    void removeFaults() throws IOException, InterruptedException {
        for (Shim.Setting setting : Shim.Setting.values()) {
            shim.setValue(setting, 0);
        }
        if (process == null) {
            startProcess();
        } else {
            resumeProcess();
        }
    }

    /** Copies the disk of the running node, as a volume snapshot would. */
    void copyDisk() throws IOException, InterruptedException {
        pauseProcess();
        // A thread finishes its system call before it stops.
        Thread.sleep(100);
        disk.saveCopy();
        resumeProcess();
    }

    /** A diverged replica repairs itself, often before a client can notice, so only its log shows the defect. */
    void checkNoDivergence(Findings findings) throws IOException {
        String log = Files.readString(getLogFile(), StandardCharsets.ISO_8859_1);
        findings.checkThat(
                Promise.DETERMINISM, !log.contains("have different state hashes"), () -> "see " + getLogFile());
    }

    Path getLogFile() {
        return bundle.directory().resolve("node.log");
    }

    boolean isListening() {
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), bundle.getMember().getGrpcPort())) {
            return socket.isConnected();
        } catch (IOException e) {
            return false;
        }
    }

    private void sendSignal(String name) throws IOException, InterruptedException {
        Process running = process;
        if (running != null && !running.isAlive()) {
            throw new ClusterException(getId() + " exited with code " + running.exitValue() + "; see " + getLogFile());
        }
        if (running != null) {
            Programs.runProgram("sh", "-c", "kill -s " + name + " " + running.pid());
        }
    }
}
