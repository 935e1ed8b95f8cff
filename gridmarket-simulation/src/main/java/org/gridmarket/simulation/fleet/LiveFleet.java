package org.gridmarket.simulation.fleet;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.atomic.AtomicLong;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.EventListener;
import org.gridmarket.scenario.Scenario;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs physical models of a scenario's devices against a cluster, in place of its orders.csv, and sends its supply and
 * limit events. Use {@link #start} to run it in the background, or the constructor and {@link #runUntil} for result
 * files. The other methods may be called from any thread.
 */
public final class LiveFleet extends Fleet {
    private static final Logger LOGGER = LoggerFactory.getLogger(LiveFleet.class);
    private static final long IMMEDIATELY = 0;
    private static final long NEVER = Long.MAX_VALUE;
    private static final long WIND_DROP_DURATION_MILLIS = 6 * 3_600_000;
    private static final long HERD_DURATION_MILLIS = 2 * 3_600_000;

    private final DevicePopulation population;
    private final AtomicLong windDropMillis = new AtomicLong(NEVER);
    private final AtomicLong herdMillis = new AtomicLong(NEVER);
    private final Thread backgroundThread = new Thread(this::runInBackground, "live-fleet");

    public LiveFleet(ClusterFile cluster, Scenario scenario, LiveFleetOptions options) {
        super(cluster, scenario, options.partition(), reason -> LOGGER.warn("skipped a row: {}", reason));
        endMillis.accumulate(scenario.getEndMillis());
        population = new DevicePopulation(connection, scenario, options);
    }

    /** Starts a fleet on its own thread. It trades until it is closed or the scenario's supply ends. */
    public static LiveFleet start(ClusterFile cluster, Scenario scenario, LiveFleetOptions options) {
        LiveFleet fleet = new LiveFleet(cluster, scenario, options);
        fleet.backgroundThread.setDaemon(true);
        fleet.backgroundThread.start();
        return fleet;
    }

    private void runInBackground() {
        try {
            tradeUntilEnd((shardId, event) -> {});
        } catch (InterruptedException | RuntimeException exception) {
            connection.recordFailure(exception);
        }
    }

    @Override
    void tradeUntilEnd(EventListener listener) throws InterruptedException {
        operations.registerFiles();
        connection.watchForFailure(connection
                .getClient()
                .subscribeQuotes(connection.getFeederIds(), population::applyQuote)
                .getCompletion());
        connection.subscribeEvents(population::applyEvent, listener);
        for (long nowMillis = connection.pollClock(); nowMillis < endMillis.get(); nowMillis = connection.pollClock()) {
            long dropStartMillis = takeDueTime(windDropMillis, nowMillis);
            if (dropStartMillis != NEVER) {
                operations.startWindDrop(new WindDrop(dropStartMillis + WIND_DROP_DURATION_MILLIS), nowMillis);
            }
            operations.sendDueOperations(nowMillis);
            long herdStartMillis = takeDueTime(herdMillis, nowMillis);
            if (herdStartMillis != NEVER && herdStartMillis + HERD_DURATION_MILLIS > nowMillis) {
                population.startHerd(herdStartMillis + HERD_DURATION_MILLIS);
            }
            population.sendDueCommands(nowMillis);
            Thread.sleep(FleetConnection.POLL_MILLIS);
        }
        operations.awaitCommits();
    }

    /** Clears a trigger that is due and returns the time from which it applies, or else returns {@link #NEVER}. */
    private static long takeDueTime(AtomicLong triggerMillis, long nowMillis) {
        long dueMillis = triggerMillis.getAndUpdate(millis -> millis <= nowMillis ? NEVER : millis);
        if (dueMillis > nowMillis) {
            return NEVER;
        }
        return dueMillis == IMMEDIATELY ? nowMillis : dueMillis;
    }

    /** Removes nine tenths of the cheapest tranche of supply for the next six hours. */
    public void triggerWindDrop() {
        scheduleWindDrop(IMMEDIATELY);
    }

    public void scheduleWindDrop(long marketMillis) {
        windDropMillis.set(marketMillis);
    }

    /** Makes all devices plan at once, and buy all that they can store in the next two hours at any price. */
    public void triggerHerd() {
        scheduleHerd(0);
    }

    public void scheduleHerd(long marketMillis) {
        herdMillis.set(marketMillis);
    }

    /** Returns the totals so far, or throws the failure that has stopped a fleet in the background. */
    @Override
    public FleetFigures getFigures() {
        if (backgroundThread.getState() == Thread.State.TERMINATED) {
            connection.rethrowFailure();
        }
        return super.getFigures();
    }

    @Override
    public void close() {
        super.close();
        backgroundThread.interrupt();
        Uninterruptibles.joinUninterruptibly(backgroundThread);
    }
}
