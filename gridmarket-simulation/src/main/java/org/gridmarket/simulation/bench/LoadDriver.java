package org.gridmarket.simulation.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.GridClient;
import org.jspecify.annotations.Nullable;

/** Sends the shards' commands: first the orders that fill the book, then the timed load. */
final class LoadDriver {
    private static final int MAX_PENDING_INITIAL_ORDERS_PER_SHARD = 4096;
    private static final int COMMANDS_PER_SECOND_PER_THREAD = 100_000;
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    private final GridClient client;
    private final List<ShardLoad> loads;

    LoadDriver(GridClient client, List<ShardLoad> loads) {
        this.client = client;
        this.loads = loads;
    }

    /** Places every device's main order, as fast as the cluster decides them. The first load's last order waits for all others, as {@link StartBarrier} needs. */
    void fillBook() throws InterruptedException {
        Semaphore permits = new Semaphore(MAX_PENDING_INITIAL_ORDERS_PER_SHARD * loads.size());
        AtomicReference<@Nullable ClientException> failure = new AtomicReference<>();
        Consumer<CommandResult> callback = result -> {
            if (result instanceof CommandResult.Failed failed) {
                failure.set(failed.exception());
            }
            permits.release();
        };
        List<ShardLoad> unfilled = new ArrayList<>(loads);
        while (!unfilled.isEmpty() && failure.get() == null) {
            unfilled.removeIf(load -> load.countMissingOrders() == (load.equals(loads.get(0)) ? 1 : 0));
            for (ShardLoad load : unfilled) {
                permits.acquire();
                load.placeInitialOrder(callback);
            }
        }
        client.awaitIdle();
        if (failure.get() == null) {
            loads.get(0).placeInitialOrder(callback);
            client.awaitIdle();
        }
        ClientException exception = failure.get();
        if (exception != null) {
            throw exception;
        }
    }

    /** Starts the timed load at the {@link System#nanoTime} {@code startNanos}. The future completes when all is sent. */
    CompletableFuture<Void> start(long startNanos, double peakRate) {
        loads.forEach(load -> load.start(startNanos));
        int threadCount = (int) Math.min(loads.size(), Math.ceil(peakRate / COMMANDS_PER_SECOND_PER_THREAD));
        Map<Integer, List<ShardLoad>> loadsByThread = IntStream.range(0, loads.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> index % threadCount, Collectors.mapping(loads::get, Collectors.toList())));
        return CompletableFuture.allOf(loadsByThread.values().stream()
                .map(threadLoads -> CompletableFuture.runAsync(
                        () -> sendAll(threadLoads), task -> new Thread(task, "bench-sender").start()))
                .toArray(CompletableFuture[]::new));
    }

    private void sendAll(List<ShardLoad> threadLoads) {
        try {
            while (!threadLoads.stream().allMatch(ShardLoad::isFinished)) {
                // This bounds memory and hides no delay: the commands keep their intended send times.
                client.awaitCapacity();
                int sentCount = 0;
                for (ShardLoad load : threadLoads) {
                    sentCount += load.sendDueCommands();
                }
                if (sentCount < ShardLoad.MAX_COMMANDS_PER_CALL) {
                    LockSupport.parkNanos(POLL_INTERVAL_NANOS);
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("the load generator was interrupted", exception);
        }
    }
}
