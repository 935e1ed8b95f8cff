package org.gridmarket.server.launcher;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.server.node.DataDirectory;
import org.gridmarket.server.node.NodeBundle;
import org.jspecify.annotations.Nullable;

/** Runs a node as a process, with this JVM's {@code java} and class path. That must contain the command-line tool. */
final class ProcessRunner implements NodeRunner {
    private static final String MAIN_CLASS = "org.gridmarket.cli.Main";
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(20);

    private final NodeBundle bundle;
    private final DataDirectory dataDirectory;
    private final Path logFile;
    private final List<String> command = new ArrayList<>();
    private @Nullable Process startedProcess;
    private @Nullable ProcessHandle foundProcess;
    private long exitDeadlineNanos;

    ProcessRunner(NodeBundle bundle, int nodeIndex, LocalClusterOptions options) {
        this.bundle = bundle;
        dataDirectory = new DataDirectory(bundle);
        logFile = bundle.directory().resolve("node.log");
        if (nodeIndex < options.cpuLists().size()) {
            Path taskset = findProgram("taskset")
                    .orElseThrow(() -> new InvalidInputException("CPU pinning needs taskset on the PATH"));
            command.addAll(
                    List.of(taskset.toString(), "--cpu-list", options.cpuLists().get(nodeIndex)));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("@" + bundle.getJvmOptionsFile());
        if (options.jvmOptions().stream().anyMatch(option -> option.startsWith("-Xmx"))) {
            // Resets the bundle's initial heap size, because the JVM does not start if that exceeds the maximum.
            command.add("-Xms0");
        }
        command.addAll(options.jvmOptions());
        String classPath = splitSearchPath(System.getProperty("java.class.path"))
                .map(Path::toString)
                .collect(Collectors.joining(File.pathSeparator));
        command.addAll(List.of(
                "-cp",
                classPath,
                MAIN_CLASS,
                "node",
                bundle.directory().toString(),
                "--rotate-log",
                logFile.toString()));
        if (options.mode() == LocalClusterOptions.Mode.CHILD_PROCESSES) {
            command.addAll(List.of(
                    "--exit-with-process", Long.toString(ProcessHandle.current().pid())));
        }
    }

    @Override
    public boolean isRunning() throws IOException {
        return findProcess().isPresent();
    }

    @Override
    public void startNode() throws IOException {
        List<String> arguments = new ArrayList<>(command);
        // In a session of its own, the node does not receive the terminal's SIGINT and SIGHUP.
        findProgram("setsid").ifPresent(setsid -> arguments.add(0, setsid.toString()));
        Process process = new ProcessBuilder(arguments)
                .directory(bundle.directory().toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
        process.getOutputStream().close();
        startedProcess = process;
    }

    @Override
    public void checkStartup() {
        if (startedProcess != null && !startedProcess.isAlive()) {
            throw new ClusterException(bundle.getNodeId() + " exited with code " + startedProcess.exitValue()
                    + readLastError() + "; see " + logFile);
        }
    }

    /** Returns the error with which the node's output ends, after a colon, or an empty string. */
    private String readLastError() {
        try (Stream<String> lines = Files.lines(logFile)) {
            return lines.reduce((previous, line) -> line)
                    .filter(line -> line.startsWith("error: "))
                    .map(line -> line.substring("error".length()))
                    .orElse("");
        } catch (IOException | UncheckedIOException exception) {
            return "";
        }
    }

    @Override
    public void requestShutdown() throws IOException {
        signalProcess(ProcessHandle::destroy);
    }

    @Override
    public void awaitShutdown() throws IOException {
        if (!awaitExit()) {
            killNode();
        }
    }

    @Override
    public void killNode() throws IOException {
        signalProcess(ProcessHandle::destroyForcibly);
        if (!awaitExit()) {
            throw new ClusterException(
                    bundle.getNodeId() + " (process " + findProcessId() + ") did not exit after SIGKILL");
        }
    }

    @Override
    public @Nullable Long findProcessId() throws IOException {
        return findProcess().map(ProcessHandle::pid).orElse(null);
    }

    @Override
    public List<String> getCommand() {
        return List.copyOf(command);
    }

    private Optional<ProcessHandle> findProcess() throws IOException {
        if (startedProcess != null && startedProcess.isAlive()) {
            return Optional.of(startedProcess.toHandle());
        }
        // A node releases its lock before it exits. A zombie counts as alive, but has no command.
        if (foundProcess == null
                || !foundProcess.isAlive()
                || foundProcess.info().command().isEmpty()) {
            foundProcess = dataDirectory.findProcess().orElse(null);
        }
        return Optional.ofNullable(foundProcess);
    }

    private void signalProcess(Consumer<ProcessHandle> signal) throws IOException {
        findProcess().ifPresent(signal);
        exitDeadlineNanos = System.nanoTime() + EXIT_TIMEOUT.toNanos();
    }

    private boolean awaitExit() throws IOException {
        while (isRunning()) {
            if (System.nanoTime() - exitDeadlineNanos > 0) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(EXIT_POLL_INTERVAL);
        }
        startedProcess = null;
        return true;
    }

    private static Optional<Path> findProgram(String name) {
        return splitSearchPath(System.getenv().getOrDefault("PATH", ""))
                .map(directory -> directory.resolve(name))
                .filter(Files::isExecutable)
                .findFirst();
    }

    private static Stream<Path> splitSearchPath(String searchPath) {
        return Splitter.on(File.pathSeparator).omitEmptyStrings().splitToList(searchPath).stream()
                .map(entry -> Path.of(entry).toAbsolutePath());
    }
}
