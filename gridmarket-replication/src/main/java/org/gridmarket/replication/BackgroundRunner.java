package org.gridmarket.replication;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs work for which no client waits at a low thread priority. It needs a thread of its own, because Linux lets no
 * unprivileged thread raise its priority again. A task must start no thread, which would inherit the priority.
 */
public final class BackgroundRunner {
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 5;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<AtomicLong> DELEGATED_CPU_NANOS = ThreadLocal.withInitial(AtomicLong::new);

    /** Its one caller blocks, which bounds the queue. It has no thread while idle, so it needs no shutdown. */
    private final Executor executor;

    public BackgroundRunner(String threadName, int priority) {
        executor = new ThreadPoolExecutor(
                0,
                1,
                IDLE_THREAD_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory(threadName, true, priority));
    }

    /** Returns the CPU time of the calling thread and of the tasks that have succeeded for it. */
    public static long getThreadCpuNanos() {
        return THREADS.getCurrentThreadCpuTime() + DELEGATED_CPU_NANOS.get().get();
    }

    /** Blocks until {@code task} has ended, and returns its result or throws its exception. */
    public <T> T runTask(Callable<T> task) throws IOException {
        CompletableFuture<T> result = new CompletableFuture<>();
        AtomicLong delegatedNanos = DELEGATED_CPU_NANOS.get();
        executor.execute(() -> {
            try {
                long startNanos = getThreadCpuNanos();
                T value = task.call();
                delegatedNanos.addAndGet(getThreadCpuNanos() - startNanos);
                result.complete(value);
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
