package org.gridmarket.cli.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.replication.storage.StorageRequirements;
import org.gridmarket.server.launcher.ClusterDirectory;
import org.gridmarket.server.node.LogRotation;
import org.gridmarket.server.node.Node;
import org.gridmarket.server.node.NodeBundle;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code node} command. */
@Command(name = "node", description = "Runs one node in the foreground, until SIGTERM or SIGINT.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class NodeCommand implements Callable<Integer> {
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration MESSAGE_TIMEOUT = Duration.ofMillis(200);

    @Parameters(paramLabel = "BUNDLE", description = "The node's directory, from cluster init or cluster start.")
    private Path bundleDirectory;

    @Option(names = "--exit-with-process", paramLabel = "PID", description = "Also stops when this process exits.")
    private @Nullable Long ownerProcessId;

    @Option(
            names = "--rotate-log",
            paramLabel = "FILE",
            description = "The file to which the output is appended. At 16 MiB its content moves to FILE.1.")
    private @Nullable Path logFile;

    @Override
    public Integer call() throws Exception {
        NodeBundle bundle = NodeBundle.read(bundleDirectory);
        if (logFile != null) {
            LogRotation.start(logFile);
        }
        Path dataDirectory = bundle.getDataDirectory();
        List<String> problems =
                StorageRequirements.listProblems(Files.isDirectory(dataDirectory) ? dataDirectory : bundle.directory());
        if (!problems.isEmpty()) {
            throw new InvalidInputException(String.join("; ", problems));
        }
        Optional<ClusterDirectory> clusterDirectory =
                bundle.settings().tls() ? Optional.empty() : ClusterDirectory.findOwner(bundle);
        if (clusterDirectory.isPresent()) {
            clusterDirectory.get().addMissingCertificates();
        }
        Thread nodeThread = Thread.currentThread();
        Runnable stopRequest = () -> stopNode(nodeThread);
        return TerminationSignal.runCommand(stopRequest, () -> runNode(bundle, stopRequest));
    }

    /** A halt is as safe as a crash, and a thread that is starved or waits for a disk must not keep the process alive. */
    private static void stopNode(Thread nodeThread) {
        // A write to the output can block too, so the halt does not wait for the message.
        runAfterDelay(
                SHUTDOWN_TIMEOUT,
                () -> System.err.println(
                        "The node has not shut down in " + SHUTDOWN_TIMEOUT.toSeconds() + " s, and exits anyway"));
        runAfterDelay(
                SHUTDOWN_TIMEOUT.plus(MESSAGE_TIMEOUT),
                () -> Runtime.getRuntime().halt(ExitCode.OK));
        nodeThread.interrupt();
    }

    /** Uses a thread of its own, which no other task can block. */
    private static void runAfterDelay(Duration delay, Runnable action) {
        Thread thread = new Thread(
                () -> {
                    Uninterruptibles.sleepUninterruptibly(delay);
                    action.run();
                },
                "shutdown-timeout");
        thread.setDaemon(true);
        thread.start();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The request cannot fail.
    private int runNode(NodeBundle bundle, Runnable stopRequest) throws IOException {
        if (ownerProcessId != null) {
            ProcessHandle.of(ownerProcessId)
                    .orElseThrow(() -> new InvalidInputException("process " + ownerProcessId + " is not running"))
                    .onExit()
                    .thenRun(stopRequest);
        }
        Node.runUntilInterrupted(bundle, /* transfersLeaderships= */ true);
        return ExitCode.OK;
    }
}
