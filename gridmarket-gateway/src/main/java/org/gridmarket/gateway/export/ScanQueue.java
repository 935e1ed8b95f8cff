package org.gridmarket.gateway.export;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Starts scans a few at a time, in their order. A scan must read again what changes while it runs, so many at once would all end later than the
 * last one in a queue. It is thread-safe.
 */
final class ScanQueue {
    private static final int CONCURRENT_SCAN_COUNT = 2;

    private final Duration maxTurn;

    /** The ends of the last scans' turns. */
    private final Queue<CompletableFuture<Void>> turnEnds =
            new ArrayDeque<>(Collections.nCopies(CONCURRENT_SCAN_COUNT, CompletableFuture.allOf()));

    /** @param maxTurn the time after which a scan goes on beside the next one, so that a large fleet does not hold up the others */
    ScanQueue(Duration maxTurn) {
        this.maxTurn = maxTurn;
    }

    <T> CompletableFuture<T> runInTurn(Supplier<CompletableFuture<T>> scan) {
        CompletableFuture<Void> turnEnd = new CompletableFuture<>();
        CompletableFuture<Void> turnStart;
        synchronized (this) {
            turnStart = turnEnds.remove();
            turnEnds.add(turnEnd);
        }
        return turnStart
                .thenCompose(ignored -> {
                    CompletableFuture<Void> unused =
                            turnEnd.completeOnTimeout(null, maxTurn.toMillis(), TimeUnit.MILLISECONDS);
                    return scan.get();
                })
                .whenComplete((result, failure) -> turnEnd.complete(null));
    }
}
