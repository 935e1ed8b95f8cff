package org.gridmarket.gateway.http;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.ManagedSelector;
import org.gridmarket.client.StallDetector;

/**
 * Dates each request, so that one which a stall has delayed cannot reverse a later change. A stall also delays the TLS
 * handshake, after which the client sends its request, so a connection's first request dates from any stall since it arrived.
 */
final class ArrivalEstimator implements Connection.Listener {
    /** The selector finds a new connection after its first turn, and gives it to a worker in its second. */
    private static final int SELECTOR_TURN_COUNT = 3;

    private final StallDetector stalls = new StallDetector();

    /** For each connection that has had no request, the start of its first stall. */
    private final Map<Connection, OptionalLong> stallStartsByConnection = new ConcurrentHashMap<>();

    void startProbing(ScheduledExecutorService timer, ManagedSelector selector, WorkerPool workers) {
        workers.startTrackingJobs();
        Executor selectorTurns = task -> selector.submit(nioSelector -> task.run());
        stalls.startProbing(
                timer,
                () -> StallDetector.awaitTurns(selectorTurns, SELECTOR_TURN_COUNT)
                        .thenCompose(selected -> workers.awaitPendingJobs()),
                startNanos -> stallStartsByConnection.replaceAll(
                        (connection, earlierStart) -> OptionalLong.of(earlierStart.orElse(startNanos))));
    }

    /** Returns the {@link System#nanoTime} since which a stall may have delayed the request that {@code connection} has read. */
    OptionalLong findStallStartNanos(Connection connection) {
        OptionalLong stallStart = stallStartsByConnection.getOrDefault(connection, OptionalLong.empty());
        stallStartsByConnection.remove(connection);
        return stallStart.isPresent() ? stallStart : stalls.findStallStartNanos();
    }

    @Override
    public void onOpened(Connection connection) {
        stallStartsByConnection.put(connection, OptionalLong.empty());
    }

    @Override
    public void onClosed(Connection connection) {
        stallStartsByConnection.remove(connection);
    }
}
