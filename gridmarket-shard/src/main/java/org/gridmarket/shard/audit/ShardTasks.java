package org.gridmarket.shard.audit;

import com.google.common.base.Throwables;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.gridmarket.core.InvalidInputException;

/** One task for each shard, running in parallel. Closing interrupts those that have not finished. */
final class ShardTasks<T> implements AutoCloseable {
    private final ExecutorService executor;
    private final List<CompletableFuture<T>> results;

    @FunctionalInterface
    interface Task<T> {
        T run(StoredShard shard) throws IOException;
    }

    ShardTasks(List<StoredShard> shards, int threadCount, Task<T> task) {
        ExecutorService pool = Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("replay", true));
        this.executor = pool;
        this.results = shards.stream()
                .map(shard -> CompletableFuture.supplyAsync(() -> runTask(task, shard), pool))
                .toList();
    }

    /** Returns the results in the order of the shards, or throws the first failure. */
    List<T> awaitResults() {
        try {
            return results.stream().map(CompletableFuture::join).toList();
        } catch (CompletionException exception) {
            Throwables.throwIfUnchecked(Objects.requireNonNullElse(exception.getCause(), exception));
            throw exception;
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private static <T> T runTask(Task<T> task, StoredShard shard) {
        try {
            return task.run(shard);
        } catch (IOException exception) {
            throw createReadFailure(shard, exception);
        }
    }

    static InvalidInputException createReadFailure(StoredShard shard, IOException cause) {
        return new InvalidInputException("cannot read shard " + shard.shardId() + ": " + cause.getMessage(), cause);
    }
}
