package org.gridmarket.simulation.fleet;

import java.nio.file.Path;
import java.util.function.Consumer;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.scenario.Scenario;

/** A set of devices that trade with a cluster. Results and figures cover the cluster's history from its start. */
public abstract sealed class Fleet implements AutoCloseable permits ReplayFleet, LiveFleet {
    public static final long NO_END = Long.MAX_VALUE;

    final FleetConnection connection;
    final OperationSender operations;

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
    public abstract long runUntil(long untilMillis, Path outputDirectory) throws InterruptedException;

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
