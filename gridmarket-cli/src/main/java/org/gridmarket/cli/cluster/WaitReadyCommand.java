package org.gridmarket.cli.cluster;

import java.io.PrintWriter;
import java.time.Duration;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InputBounds;
import org.gridmarket.server.launcher.ClusterMonitor;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code cluster wait-ready} command. */
@Command(
        name = "wait-ready",
        description = "Returns when any one node of each cell may be restarted: every replica runs, no successor of a"
                + " leader is behind, and each shard has its preferred leader, unless that node was recently too slow."
                + " Exits with 1 at the timeout.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class WaitReadyCommand extends ClusterAction {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);

    @Mixin
    private ClusterOption cluster;

    @Option(
            names = "--timeout-seconds",
            paramLabel = "S",
            description = "How long to wait (default: ${DEFAULT-VALUE}).")
    private long timeoutSeconds = 600;

    @Override
    protected boolean execute(PrintWriter output) throws InterruptedException {
        Duration timeout = Duration.ofSeconds(InputBounds.checkRange(
                "--timeout-seconds", timeoutSeconds, 0, Duration.ofDays(1).toSeconds()));
        try (GridClient client =
                GridClient.create(ClientOptions.of(cluster.readClusterFile()).withTimeout(CALL_TIMEOUT))) {
            new ClusterMonitor(client, () -> {}, timeout).awaitHealthy();
        }
        output.println("The cluster is ready. One node of each cell may be restarted.");
        return true;
    }
}
