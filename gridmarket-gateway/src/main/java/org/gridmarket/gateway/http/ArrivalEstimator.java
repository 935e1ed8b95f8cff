package org.gridmarket.gateway.http;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.ManagedSelector;
import org.gridmarket.client.StallDetector;

/**
 * Dates each request, so that one which a stall has delayed cannot reverse a later change. A stall also delays the TLS
 * handshake, after which the client sends its request, so a connection's first request dates from any stall since it arrived.
 * A connection reads nothing while it responds, so its next request dates from a stall during that response.
 */
final class ArrivalEstimator implements Connection.Listener {
    /** The selector finds a new connection after its first turn, and gives it to a worker in its second. */
    private static final int SELECTOR_TURN_COUNT = 3;

    /** A request that has waited behind a response is read within this time after that response and the stall have ended. */
    private static final long MAX_READ_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private enum Phase {
        NEW,
        BUSY,
        IDLE
    }

    /** {@code stallStart} is that of the first stall that may have delayed the connection's next request. */
    private record State(Phase phase, long activeNanos, OptionalLong stallStart) {}

    private final StallDetector stalls = new StallDetector();
    private final Map<Connection, State> statesByConnection = new ConcurrentHashMap<>();

    void startProbing(ScheduledExecutorService timer, ManagedSelector selector, WorkerPool workers) {
        workers.startTrackingJobs();
        Executor selectorTurns = task -> selector.submit(nioSelector -> task.run());
        stalls.startProbing(
                timer,
                () -> StallDetector.awaitTurns(selectorTurns, SELECTOR_TURN_COUNT)
                        .thenCompose(selected -> workers.awaitPendingJobs()),
                startNanos -> recordStall(startNanos, System.nanoTime()));
    }

    void recordStall(long startNanos, long endNanos) {
        statesByConnection.replaceAll(
                (connection, state) -> state.phase() == Phase.IDLE && state.activeNanos() - startNanos < 0
                        ? state
                        : new State(
                                state.phase(),
                                endNanos,
                                OptionalLong.of(state.stallStart().orElse(startNanos))));
    }

    /** Returns the {@link System#nanoTime} since which a stall may have delayed the request that {@code connection} has read. */
    OptionalLong findStallStartNanos(Connection connection, long nowNanos) {
        State state = statesByConnection.replace(connection, new State(Phase.BUSY, nowNanos, OptionalLong.empty()));
        return state != null
                        && state.stallStart().isPresent()
                        && (state.phase() != Phase.IDLE || nowNanos - state.activeNanos() < MAX_READ_DELAY_NANOS)
                ? state.stallStart()
                : stalls.findStallStartNanos();
    }

    void recordResponseEnd(Connection connection, long nowNanos) {
        statesByConnection.computeIfPresent(
                connection, (key, state) -> new State(Phase.IDLE, nowNanos, state.stallStart()));
    }

    @Override
    public void onOpened(Connection connection) {
        statesByConnection.put(connection, new State(Phase.NEW, 0, OptionalLong.empty()));
    }

    @Override
    public void onClosed(Connection connection) {
        statesByConnection.remove(connection);
    }
}
