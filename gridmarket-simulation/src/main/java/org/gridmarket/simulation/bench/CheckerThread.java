package org.gridmarket.simulation.bench;

import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.ShardState;
import org.gridmarket.core.market.MarketShard;

/** Drives a {@link RunChecker} in the background, and finds the market time up to which all event feeds are complete. */
final class CheckerThread implements AutoCloseable {
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long WATERMARK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FEED_TIMEOUT_MINUTES = 10;

    private final GridClient operator;
    private final List<ClientSubscriptions> subscriptions;
    private final RunChecker checker;
    private final CompletableFuture<Void> completion;
    private volatile boolean closed;

    CheckerThread(GridClient operator, List<ClientSubscriptions> subscriptions, RunChecker checker) {
        this.operator = operator;
        this.subscriptions = subscriptions;
        this.checker = checker;
        completion = CompletableFuture.runAsync(this::runChecks, task -> new Thread(task, "bench-checker").start());
    }

    /** Waits until every feed has all events that are committed by now, and all before {@code marketMillis}. */
    void awaitFeeds(long marketMillis) throws InterruptedException {
        subscriptions.forEach(ClientSubscriptions::throwFailure);
        while (Futures.await(requestWatermark().orTimeout(FEED_TIMEOUT_MINUTES, TimeUnit.MINUTES)) < marketMillis) {
            Thread.sleep(MarketShard.TICK_MILLIS);
        }
    }

    /** Stops the thread, and throws its failure if it had one. */
    @Override
    public void close() {
        closed = true;
        Futures.await(completion);
    }

    private void runChecks() {
        CompletableFuture<Long> watermark = requestWatermark();
        long requestNanos = System.nanoTime();
        while (!closed) {
            LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
            checker.checkArrivals();
            if (watermark.isDone() && System.nanoTime() - requestNanos > WATERMARK_INTERVAL_NANOS) {
                // While a shard has no leader the request fails, and the commits wait for a later one.
                checker.checkCommitsBefore(
                        watermark.exceptionally(failure -> 0L).join());
                watermark = requestWatermark();
                requestNanos = System.nanoTime();
            }
        }
    }

    /** Completes when every feed has reached the present end of all histories, with the earliest of the shards' times. */
    private CompletableFuture<Long> requestWatermark() {
        return operator.getQueries().listShards().thenCompose(shards -> {
            Map<Integer, Long> positions = Map.copyOf(Maps.transformValues(shards, ShardState::historyPosition));
            long marketMillis = shards.values().stream()
                    .mapToLong(ShardState::marketMillis)
                    .min()
                    .orElseThrow();
            return Futures.gather(subscriptions, client -> client.events().awaitPositions(positions))
                    .thenApply(reached -> marketMillis);
        });
    }
}
