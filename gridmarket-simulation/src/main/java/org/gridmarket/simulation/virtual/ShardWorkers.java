package org.gridmarket.simulation.virtual;

import com.google.common.base.Throwables;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A thread pool that runs each shard's tasks in order and different shards in parallel. One thread submits. The first
 * failure cancels all later tasks and is rethrown to that thread.
 *
 * <p>Of the tasks that can run, the earliest submitted is first. The slowest shard, which bounds the run time, therefore
 * never waits for a thread.
 */
final class ShardWorkers implements AutoCloseable {
    private static final int MAX_PENDING_TASKS = 256;

    private final ExecutorService executor;
    private final Semaphore permits = new Semaphore(MAX_PENDING_TASKS);
    private final IdentityHashMap<VirtualShard, CompletableFuture<Void>> lastTasks = new IdentityHashMap<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private long taskCount;

    private record NumberedTask(long number, Runnable action) implements Runnable {
        @Override
        public void run() {
            action.run();
        }
    }

    ShardWorkers(int threadCount) {
        executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new PriorityBlockingQueue<>(
                        threadCount, Comparator.comparingLong(task -> ((NumberedTask) task).number())));
    }

    /** Blocks while {@link #MAX_PENDING_TASKS} are pending, which bounds the input held in memory. */
    void submitTask(VirtualShard shard, Runnable task) {
        rethrowFailure();
        permits.acquireUninterruptibly();
        CompletableFuture<Void> previous = lastTasks.getOrDefault(shard, CompletableFuture.completedFuture(null));
        long number = taskCount++;
        lastTasks.put(
                shard,
                previous.thenRunAsync(
                        () -> runTask(task), action -> executor.execute(new NumberedTask(number, action))));
    }

    private void runTask(Runnable task) {
        try {
            if (failure.get() == null) {
                task.run();
            }
        } catch (RuntimeException | Error exception) {
            failure.compareAndSet(null, exception);
        } finally {
            permits.release();
        }
    }

    void awaitTasks() {
        permits.acquireUninterruptibly(MAX_PENDING_TASKS);
        permits.release(MAX_PENDING_TASKS);
        rethrowFailure();
    }

    private void rethrowFailure() {
        Throwable exception = failure.get();
        if (exception != null) {
            Throwables.throwIfUnchecked(exception);
        }
    }

    /** Cancels the tasks that have not started and waits for the others. */
    @Override
    public void close() {
        failure.compareAndSet(null, new IllegalStateException("the shard workers are closed"));
        permits.acquireUninterruptibly(MAX_PENDING_TASKS);
        executor.shutdown();
    }
}
