package org.gridmarket.simulation.bench;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Sends the clients' commands: first the orders that fill the book, then the timed load. */
final class LoadDriver {
    /** With many clients, most commands wake a client's thread, which takes over 10 µs on a virtual machine. */
    private static final int COMMANDS_PER_SECOND_PER_THREAD = 25_000;

    private static final long POLL_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Few clients fill the book at a time, so that their batches are large. */
    private static final int CONCURRENT_FILLING_CLIENTS = 8;

    private final List<ClientLoad> loads;

    LoadDriver(List<ClientLoad> loads) {
        this.loads = loads;
    }

    /** Places every device's main order as fast as the cluster decides them, with about {@code maxPendingCount} in flight. */
    void fillBook(int maxPendingCount, Runnable resultCheck) throws InterruptedException {
        Queue<ClientLoad> unfilled = new ArrayDeque<>(loads);
        while (!unfilled.isEmpty()) {
            awaitPendingCount(maxPendingCount);
            resultCheck.run();
            ClientLoad load = unfilled.remove();
            load.placeInitialOrders(maxPendingCount / CONCURRENT_FILLING_CLIENTS + 1);
            if (load.countMissingOrders() > 0) {
                unfilled.add(load);
            }
        }
        awaitPendingCount(0);
        resultCheck.run();
    }

    void awaitPendingCount(int maxCount) throws InterruptedException {
        while (loads.stream().mapToInt(ClientLoad::getPendingCount).sum() > maxCount) {
            Thread.sleep(1);
        }
    }

    /** Starts the timed load at the {@link System#nanoTime} {@code startNanos}. The future completes when all is sent. */
    CompletableFuture<Void> start(long startNanos, long peakRate) {
        loads.forEach(load -> load.start(startNanos));
        int maxThreadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
        long threadCount = Math.min(peakRate / COMMANDS_PER_SECOND_PER_THREAD + 1, maxThreadCount);
        Map<Long, List<ClientLoad>> loadsByThread = IntStream.range(0, loads.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> index % threadCount, Collectors.mapping(loads::get, Collectors.toList())));
        return CompletableFuture.allOf(loadsByThread.values().stream()
                .map(threadLoads -> CompletableFuture.runAsync(() -> sendAll(threadLoads), LoadDriver::startSender))
                .toArray(CompletableFuture[]::new));
    }

    /** At equal priority, each client thread that a sender wakes would preempt it, and so delay the other clients. */
    @SuppressWarnings("ThreadPriorityCheck")
    private static void startSender(Runnable task) {
        Thread thread = new Thread(task, "bench-sender");
        thread.setPriority(Thread.MAX_PRIORITY);
        thread.start();
    }

    private static void sendAll(List<ClientLoad> threadLoads) {
        while (!threadLoads.stream().allMatch(ClientLoad::isFinished)) {
            int sentCount = 0;
            for (ClientLoad load : threadLoads) {
                sentCount += load.sendDueCommands();
            }
            if (sentCount < ClientLoad.MAX_COMMANDS_PER_CALL) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            }
        }
    }
}
