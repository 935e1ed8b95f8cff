package org.gridmarket.cli.cluster;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.scenario.TemporaryDirectory;
import picocli.CommandLine.ExitCode;

/** Lets a command finish after SIGINT or SIGTERM, and exit with its own code instead of the signal's. */
public final class TerminationSignal {
    private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();
    private volatile boolean received;

    private TerminationSignal() {}

    /** Runs {@code command}. A signal runs {@code stopRequest}, which must make the command return. */
    public static int runCommand(Runnable stopRequest, Callable<Integer> command) throws Exception {
        TemporaryDirectory.disableDeletionOnShutdown();
        TerminationSignal signal = new TerminationSignal();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> signal.handleShutdown(stopRequest), "shutdown"));
        try {
            signal.exitCode.complete(command.call());
            return signal.exitCode.join();
        } catch (Exception exception) {
            if (signal.received) {
                // The JVM halts before the caller could report it.
                System.err.println("error: " + exception);
            }
            throw exception;
        } finally {
            signal.exitCode.complete(ExitCode.SOFTWARE);
        }
    }

    private void handleShutdown(Runnable stopRequest) {
        if (!exitCode.isDone()) {
            received = true;
            stopRequest.run();
            Runtime.getRuntime().halt(exitCode.join());
        }
    }
}
