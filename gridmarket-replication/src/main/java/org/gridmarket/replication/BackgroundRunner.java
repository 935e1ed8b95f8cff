package org.gridmarket.replication;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs work for which no client waits at the lowest thread priority. It needs threads of its own, because Linux lets no
 * unprivileged thread raise its priority again. A task must start no thread, which would inherit the priority.
 */
public final class BackgroundRunner {
    /** Callers block, so it has at most two threads for each replica. It has none when idle. */
    private static final ExecutorService THREADS =
            Executors.newCachedThreadPool(new DefaultThreadFactory("background", true, Thread.MIN_PRIORITY));

    private BackgroundRunner() {}

    /** Blocks until {@code task} has ended, and returns its result or throws its exception. */
    public static <T> T runTask(Callable<T> task) throws IOException {
        CompletableFuture<T> result = new CompletableFuture<>();
        THREADS.execute(() -> {
            try {
                result.complete(task.call());
            } catch (Throwable failure) {
                result.completeExceptionally(new CompletionException(failure));
            }
        });
        try {
            // An interrupt must not end the wait, or the caller's next task could overlap this one.
            return result.join();
        } catch (CompletionException exception) {
            if (exception.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }
}
