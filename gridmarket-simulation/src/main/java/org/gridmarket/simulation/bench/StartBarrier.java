package org.gridmarket.simulation.bench;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.DecodedEvent;

/**
 * Lets the load machines start together without a connection between them. Each shard's last device places its order
 * last, so the time of its first event tells every machine when that book was full.
 */
final class StartBarrier {
    private static final long START_DELAY_MILLIS = 5000;
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final long TIMEOUT_MINUTES = 30;

    private StartBarrier() {}

    /** Waits until every shard's book is full, and returns the common start as a {@link System#nanoTime}. */
    static long awaitStartNanos(GridClient client, BenchScenario scenario) throws InterruptedException {
        RoutingTable table = Futures.await(client.getQueries().getRoutingTable());
        Map<Integer, String> lastDeviceIdsByShardId = new HashMap<>();
        scenario.forEachDevice(device -> lastDeviceIdsByShardId.put(table.getShardId(device.feederId()), device.id()));
        long fullMillis = 0;
        for (String deviceId : lastDeviceIdsByShardId.values()) {
            fullMillis = Math.max(fullMillis, awaitFirstEvent(client, deviceId).getTimeMillis());
        }
        long nowMillis = Futures.await(client.getQueries().getClock()).getMarketMillis();
        return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(fullMillis + START_DELAY_MILLIS - nowMillis);
    }

    private static DecodedEvent awaitFirstEvent(GridClient client, String deviceId) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(TIMEOUT_MINUTES);
        while (System.nanoTime() - deadlineNanos < 0) {
            List<DecodedEvent> events = Futures.await(client.getQueries().listDeviceEvents(deviceId, 0, 1))
                    .events();
            if (!events.isEmpty()) {
                return events.get(0);
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        throw new InvalidInputException("device '" + deviceId + "' has no order after " + TIMEOUT_MINUTES
                + " minutes; every partition needs a running load machine");
    }
}
