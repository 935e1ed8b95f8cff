package org.gridmarket.gateway.http;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shares one run of a query among all callers, while it is in progress and for {@code maxAge} after it succeeds. */
public final class CachedQuery<T> {
    private final Duration maxAge;
    private @Nullable CompletableFuture<Result<T>> lastRun;

    private record Result<T>(T value, long completionNanos) {}

    public CachedQuery(Duration maxAge) {
        this.maxAge = maxAge;
    }

    /** Returns the shared result, or runs {@code query}. The caller must already be authorized to read the result. */
    public synchronized CompletableFuture<T> getOrRun(Supplier<CompletableFuture<T>> query) {
        if (lastRun == null || (lastRun.isDone() && hasExpired(lastRun))) {
            lastRun = query.get().thenApply(value -> new Result<>(value, System.nanoTime()));
        }
        return lastRun.thenApply(Result::value);
    }

    private boolean hasExpired(CompletableFuture<Result<T>> completedRun) {
        return completedRun.isCompletedExceptionally()
                || System.nanoTime() - completedRun.join().completionNanos() >= maxAge.toNanos();
    }
}
