package org.gridmarket.simulation.bench;

import java.time.Duration;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.core.InputBounds;

/**
 * How the benchmark's clients behave.
 *
 * @param quoteClientCount how many clients, largest first, subscribe to every feeder's quotes
 * @param maxPendingCommands each client's limit; beyond half of it, commands wait in the load generator
 */
public record ClientSettings(int quoteClientCount, int timeoutSeconds, int maxPendingCommands) {
    /** The timeout and the limit are the defaults of {@link ClientOptions}. */
    public static final ClientSettings DEFAULTS = new ClientSettings(10, 30, 200_000);

    public ClientSettings {
        InputBounds.checkRange("quote clients", quoteClientCount, 1, Integer.MAX_VALUE);
        InputBounds.checkRange("timeout seconds", timeoutSeconds, 1, 3600);
        InputBounds.checkRange("max pending commands", maxPendingCommands, 10_000, 1 << 30);
    }

    ClientOptions createOptions(ClusterFile cluster, String token) {
        return ClientOptions.of(
                        cluster.nodes().stream()
                                .map(ClusterFile.Node::grpcAddress)
                                .toList(),
                        token)
                .withCaCertificate(cluster.caCertificate())
                .withTimeout(Duration.ofSeconds(timeoutSeconds))
                .withMaxPendingCommands(maxPendingCommands);
    }
}
