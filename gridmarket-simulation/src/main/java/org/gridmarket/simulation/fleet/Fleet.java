package org.gridmarket.simulation.fleet;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.EventListener;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.scenario.Scenario;

/** A set of devices that trade with a cluster. Results and figures cover the cluster's history from its start. */
public abstract sealed class Fleet implements AutoCloseable permits ReplayFleet, LiveFleet {
    public static final long NO_END = Long.MAX_VALUE;

    private static final long STOP_TIMEOUT_SECONDS = 20;

    final FleetConnection connection;
    final OperationSender operations;

    /** The market time at which trading ends. It only decreases. */
    final LongAccumulator endMillis = new LongAccumulator(Math::min, NO_END);

    Fleet(ClusterFile cluster, Scenario scenario, Partition partition, Consumer<String> skippedRows) {
        connection = new FleetConnection(cluster, scenario, partition);
        operations = new OperationSender(connection, scenario, skippedRows);
    }

    /**
     * Trades until {@code untilMillis}, which may be {@link #NO_END}, or until nothing is left to send, then writes
     * fills.csv and settlement.csv. It may be called once.
     *
     * @return the row count of fills.csv
     */
    public long runUntil(long untilMillis, Path outputDirectory) throws InterruptedException {
        endMillis.accumulate(untilMillis);
        try (ResultRecorder recorder = new ResultRecorder(outputDirectory)) {
            tradeUntilEnd(recorder::addEvent);
            connection.awaitFinalSlots();
            return recorder.writeFiles(connection);
        }
    }

    /** Trades until {@link #endMillis}, and passes the events of the partition's shards to {@code listener}. */
    abstract void tradeUntilEnd(EventListener listener) throws InterruptedException;

    /**
     * Makes {@link #runUntil} end at the present market time. It fails instead if it still waits for the cluster after
     * {@link #STOP_TIMEOUT_SECONDS}. Any thread may call it.
     */
    public void requestStop() {
        endMillis.accumulate(connection.getFigures().marketMillis());
        CompletableFuture.delayedExecutor(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .execute(connection::close);
    }

    /** Returns the totals so far. Any thread may call it. */
    public FleetFigures getFigures() {
        return connection.getFigures();
    }

    /** Returns the faults in the received events, such as a gap or a repeat in a device's sequence. */
    public Violations getViolations() {
        return connection.getViolations();
    }

    @Override
    public void close() {
        connection.close();
    }
}
