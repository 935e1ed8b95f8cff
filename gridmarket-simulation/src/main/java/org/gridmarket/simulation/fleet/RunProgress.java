package org.gridmarket.simulation.fleet;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.LongSummaryStatistics;
import org.gridmarket.client.Futures;
import org.gridmarket.core.Hashing;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.FleetRun;
import org.gridmarket.protocol.control.GetControlStateRequest;
import org.gridmarket.protocol.control.MaintenanceGrpc;
import org.gridmarket.scenario.Cursor;
import org.gridmarket.scenario.OrderRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.ScheduledOperations;
import org.jspecify.annotations.Nullable;

/**
 * What earlier attempts at a run have sent. The cluster stores the hash of the run's files, its start and the time up to which
 * it has sent rows. The decisions in the history since that start tell exactly which of those rows arrived.
 */
final class RunProgress {
    private final FleetConnection connection;
    private final ReplayFleet.RunOptions options;
    private final @Nullable FleetRun storedRun;

    /** Counts the commands decided since the stored run's start, by {@link #computeKey}. */
    private final Long2IntOpenHashMap decidedCounts = new Long2IntOpenHashMap();

    private boolean hasReadHistory;

    RunProgress(FleetConnection connection, ReplayFleet.RunOptions options) {
        this.connection = connection;
        this.options = options;
        storedRun = Futures.await(connection
                        .getClient()
                        .callAnyNode(
                                MaintenanceGrpc.getGetControlStateMethod(),
                                GetControlStateRequest.getDefaultInstance()))
                .getLoad()
                .getFleetRunsList()
                .stream()
                .filter(run -> run.getId().equals(options.runId()))
                .findAny()
                .orElse(null);
    }

    synchronized void addPastEvent(DeviceEvent event) {
        Command command = event.getCommand();
        if (!hasReadHistory
                && command != null
                && (storedRun == null || event.getTimeMillis() >= storedRun.getStartMillis())) {
            decidedCounts.addTo(computeKey(command), 1);
        }
    }

    /**
     * Records that the run sends the rows up to {@code endMillis}, or throws {@link InvalidInputException} if they could repeat
     * those of other files. It must follow the past events.
     */
    void recordRun(Scenario scenario, long endMillis) {
        synchronized (this) {
            hasReadHistory = true;
        }
        long contentHash = ScheduledOperations.hashLimitRows(scenario);
        LongSummaryStatistics rowMillis = new LongSummaryStatistics();
        OrderRow decidedPlacement = null;
        try (Cursor<OrderRow> orders = scenario.openOrders(refusal -> {})) {
            for (OrderRow row = orders.readNext(); row != null; row = orders.readNext()) {
                long key = computeKey(row.toCommand(1));
                contentHash = Hashing.combine(Hashing.combine(contentHash, row.timeMillis()), key);
                rowMillis.accept(row.timeMillis());
                if (decidedPlacement == null && row.action() == Action.PLACE && decidedCounts.containsKey(key)) {
                    decidedPlacement = row;
                }
            }
        }
        if (rowMillis.getCount() == 0) {
            scenario.getTimedOperations().stream()
                    .filter(entry -> entry.operation() instanceof Operation.SetLimit)
                    .forEach(entry -> rowMillis.accept(entry.timeMillis()));
        }
        boolean adoptsHistory = storedRun == null && options.adoptsHistory();
        if (storedRun == null && !adoptsHistory && decidedPlacement != null && options.hasDefaultId()) {
            throw new InvalidInputException(
                    "orders.csv: the cluster has already decided order '" + decidedPlacement.orderId()
                            + "' of device '" + decidedPlacement.deviceId()
                            + "', but has no record of this run, as after an upgrade;"
                            + " give --adopt-history to omit the decided rows of an unchanged file, or --run-id to send every row as new");
        }
        if (!adoptsHistory && (storedRun == null || storedRun.getContentHash() != contentHash)) {
            decidedCounts.clear();
        }
        if (rowMillis.getCount() > 0) {
            FleetRun run = FleetRun.newBuilder()
                    .setId(options.runId())
                    .setContentHash(contentHash)
                    .setStartMillis(adoptsHistory ? 0 : connection.readEarliestShardMillis())
                    .setFirstRowMillis(rowMillis.getMin())
                    .setProgressMillis(Math.min(rowMillis.getMax(), endMillis))
                    .build();
            Futures.await(connection.getClient().callAnyNode(ControlGrpc.getRecordFleetRunMethod(), run));
        }
    }

    /** Matches by content, not by sequence, because another client may have used the device's sequences too. */
    boolean consumeDecision(OrderRow row) {
        long key = computeKey(row.toCommand(1));
        return decidedCounts.containsKey(key) && decidedCounts.addTo(key, -1) > 0;
    }

    private static long computeKey(Command command) {
        return Hashing.combine(Hashing.hashText(command.deviceId()), command.computeFingerprint());
    }
}
