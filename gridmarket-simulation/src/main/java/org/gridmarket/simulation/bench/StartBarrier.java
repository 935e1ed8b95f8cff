package org.gridmarket.simulation.bench;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.protocol.v1.ListDeviceEventsRequest;
import org.gridmarket.protocol.v1.TradingServiceGrpc;

/**
 * Lets the load machines start together without a connection between them. Each machine's last order is that of the last
 * device on its first shard, so the time of that device's first event tells every machine when that part of the book was full.
 */
final class StartBarrier {
    private static final long START_DELAY_MILLIS = 5000;
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final long TIMEOUT_MINUTES = 30;

    private StartBarrier() {}

    /**
     * Waits until the whole book is full, and returns the common start as a {@link System#nanoTime}.
     *
     * @param firstShards the id and the feeders of each machine's first shard
     */
    static long awaitStartNanos(
            GridClient client, BenchScenario scenario, List<Map.Entry<Integer, List<String>>> firstShards)
            throws InterruptedException {
        long fullMillis = 0;
        for (Map.Entry<Integer, List<String>> shard : firstShards) {
            List<String> feederIds = shard.getValue();
            List<DeviceProfile> profiles = scenario.listProfiles(feederIds.get(feederIds.size() - 1));
            DeviceProfile lastProfile = profiles.get(profiles.size() - 1);
            // Naming the shard avoids a search for the device on all shards.
            ListDeviceEventsRequest request = ListDeviceEventsRequest.newBuilder()
                    .setShardId(shard.getKey())
                    .setDeviceId(lastProfile.device().id())
                    .setLimit(1)
                    .build();
            fullMillis = Math.max(fullMillis, awaitFirstEvent(client, request).getTimeMillis());
        }
        long nowMillis = Futures.await(client.getQueries().getClock()).getMarketMillis();
        return System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(fullMillis + START_DELAY_MILLIS - nowMillis);
    }

    private static DecodedEvent awaitFirstEvent(GridClient client, ListDeviceEventsRequest request)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(TIMEOUT_MINUTES);
        while (System.nanoTime() - deadlineNanos < 0) {
            List<DecodedEvent> events = DecodedEvent.decodeBatch(Futures.await(client.callLeader(
                            request.getShardId(), TradingServiceGrpc.getListDeviceEventsMethod(), request))
                    .getEvents());
            if (!events.isEmpty()) {
                return events.get(0);
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        throw new InvalidInputException("device '" + request.getDeviceId() + "' has no order after " + TIMEOUT_MINUTES
                + " minutes; every partition needs a running load machine");
    }
}
