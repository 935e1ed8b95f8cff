package org.gridmarket.simulation.fleet;

import java.nio.file.Path;
import org.gridmarket.core.audit.Violations;

/** A set of devices that trade with a cluster. Results and figures cover the cluster's history from its start. */
public sealed interface Fleet extends AutoCloseable permits ReplayFleet, LiveFleet {
    long NO_END = Long.MAX_VALUE;

    /**
     * Trades until {@code untilMillis}, which may be {@link #NO_END}, or until nothing is left to send, then writes
     * fills.csv and settlement.csv. It may be called once.
     *
     * @return the row count of fills.csv
     */
    long runUntil(long untilMillis, Path outputDirectory) throws InterruptedException;

    /** Returns the totals so far. Any thread may call it. */
    FleetFigures getFigures();

    /** Returns the faults in the received events, such as a gap or a repeat in a device's sequence. */
    Violations getViolations();

    @Override
    void close();
}
