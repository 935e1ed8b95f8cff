package org.gridmarket.simulation.fleet;

import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventListener;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.simulation.SkippedRows;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a scenario's rows when the cluster's clock reaches them, and records the results. It keeps no state of its own
 * between attempts: {@link RunProgress} tells which rows the cluster has.
 */
public final class ReplayFleet extends Fleet {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplayFleet.class);

    /** With no end time, the longest real time that a fleet waits after its last row for the last deadline. */
    private static final long MAX_FINAL_WAIT_MILLIS = 300_000;

    /** The identity of a run. With {@code adoptsHistory}, a run that the cluster has no record of counts equal commands as its own. */
    public record RunOptions(String runId, boolean adoptsHistory) {
        public static final RunOptions DEFAULTS = new RunOptions("default", false);

        boolean hasDefaultId() {
            return runId.equals(DEFAULTS.runId);
        }
    }

    private final RunOptions runOptions;
    private final Scenario scenario;
    private final Consumer<String> skippedRows;
    private final Map<String, String> feederIdsByDeviceId = new Object2ObjectOpenHashMap<>();
    private final LongAccumulator maxLagMillis = new LongAccumulator(Math::max, 0);

    private volatile long startMillis;

    /** Connects. {@code skippedRows} receives, on any thread, the reason for each row that no market decides. */
    public ReplayFleet(ClusterFile cluster, Scenario scenario, Partition partition, Consumer<String> skippedRows) {
        this(cluster, scenario, partition, RunOptions.DEFAULTS, skippedRows);
    }

    public ReplayFleet(
            ClusterFile cluster,
            Scenario scenario,
            Partition partition,
            RunOptions runOptions,
            Consumer<String> skippedRows) {
        super(cluster, scenario, partition, skippedRows);
        this.runOptions = runOptions;
        this.scenario = scenario;
        this.skippedRows = skippedRows;
        // The network's instance of each id is stored, not one copy per device.
        scenario.forEachDevice(device -> feederIdsByDeviceId.put(
                device.id(), scenario.getNetwork().getNode(device.feederId()).id()));
    }

    @Override
    void tradeUntilEnd(EventListener listener) throws InterruptedException {
        try (Cursor<OrderRow> orders = scenario.openOrders(skippedRows)) {
            RunProgress progress = new RunProgress(connection, runOptions);
            connection.subscribeEvents(progress::addPastEvent, listener);
            progress.recordRun(scenario, endMillis.get());
            operations.registerFiles();
            operations.sendDueOperations(Math.min(endMillis.get(), connection.pollClock()));
            operations.awaitCommits();
            startMillis = connection.pollClock();
            long lastOrderMillis = sendOrders(orders, progress);
            waitUntil(operations.getLastOperationMillis());
            if (endMillis.get() != NO_END
                    || connection.computeRealMillisUntil(lastOrderMillis) <= MAX_FINAL_WAIT_MILLIS) {
                waitUntil(lastOrderMillis);
            }
            // A supply point corrects the settlement of a slot only after its end.
            long slotEndMillis = lastOrderMillis
                    + Math.floorMod(-lastOrderMillis, scenario.getParameters().getSlotMillis());
            if (connection.computeRealMillisUntil(slotEndMillis) <= MAX_FINAL_WAIT_MILLIS) {
                waitUntil(slotEndMillis);
            } else if (connection.pollClock() < endMillis.get()) {
                LOGGER.warn(
                        "settlement.csv is not final: the last slot ends at {}, over five real minutes from now",
                        Instant.ofEpochMilli(slotEndMillis));
            }
            operations.awaitCommits();
        }
    }

    /** Sends the rows up to {@link #endMillis}, and returns the last time at which a row that it read matters. */
    private long sendOrders(Cursor<OrderRow> orders, RunProgress progress) throws InterruptedException {
        long supplyEndMillis = scenario.getEndMillis();
        long lastMillis = 0;
        for (OrderRow row = orders.readNext(); row != null; row = orders.readNext()) {
            long deadlineMillis = row.terms() == null ? 0 : row.terms().deadlineMillis();
            lastMillis = Math.max(lastMillis, Math.max(row.timeMillis(), Math.min(deadlineMillis, supplyEndMillis)));
            waitUntil(row.timeMillis());
            if (row.timeMillis() > endMillis.get()) {
                break;
            }
            sendOrder(row, progress);
        }
        return lastMillis;
    }

    /** Sends the operations that become due until {@code timeMillis} or {@link #endMillis}, whichever is first. */
    private void waitUntil(long timeMillis) throws InterruptedException {
        while (true) {
            long nowMillis = connection.pollClock();
            operations.sendDueOperations(Math.min(nowMillis, endMillis.get()));
            if (nowMillis >= Math.min(timeMillis, endMillis.get())) {
                return;
            }
            Thread.sleep(FleetConnection.POLL_MILLIS);
        }
    }

    private void sendOrder(OrderRow row, RunProgress progress) throws InterruptedException {
        String feederId = feederIdsByDeviceId.get(row.deviceId());
        if (feederId == null) {
            skippedRows.accept(SkippedRows.describeUnknownDevice(row));
        } else if (connection.ownsMarket(feederId) && !progress.consumeDecision(row)) {
            connection.sendCommand(row, feederId, result -> handleResult(row, result));
        }
    }

    private void handleResult(OrderRow row, CommandResult result) {
        if (result instanceof CommandResult.Decided decided) {
            maxLagMillis.accumulate(decided.event().getTimeMillis() - Math.max(startMillis, row.timeMillis()));
        } else if (result instanceof CommandResult.Failed failed) {
            throw failed.exception();
        } else {
            skippedRows.accept(
                    "order '" + row.orderId() + "' of device '" + row.deviceId() + "': the cluster answered " + result);
        }
    }

    /** Returns the longest market time to a row's decision in this run, from its time or the run's start. */
    public long getMaxLagMillis() {
        return maxLagMillis.get();
    }
}
