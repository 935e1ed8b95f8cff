package org.gridmarket.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.gridmarket.core.InvalidInputException;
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
    @Parameters(paramLabel = "BUNDLE", description = "The node's directory, from cluster init or cluster start.")
    private Path bundleDirectory;

    @Option(names = "--exit-with-process", paramLabel = "PID", description = "Also stops when this process exits.")
    private @Nullable Long ownerProcessId;

    @Override
    public Integer call() throws Exception {
        NodeBundle bundle = NodeBundle.read(bundleDirectory);
        return TerminationSignal.runCommand(Thread.currentThread()::interrupt, () -> runNode(bundle));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // An interrupt cannot fail.
    private int runNode(NodeBundle bundle) throws IOException {
        if (ownerProcessId != null) {
            ProcessHandle.of(ownerProcessId)
                    .orElseThrow(() -> new InvalidInputException("process " + ownerProcessId + " is not running"))
                    .onExit()
                    .thenRun(Thread.currentThread()::interrupt);
        }
        Node.runUntilInterrupted(bundle);
        return ExitCode.OK;
    }
}
