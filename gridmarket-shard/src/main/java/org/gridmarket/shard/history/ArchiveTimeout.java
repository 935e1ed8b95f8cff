package org.gridmarket.shard.history;

import com.google.common.base.Throwables;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Bounds how long the threads that serve requests wait for the external archive. After a timeout their reads of it fail at once,
 * until the overdue read has returned and a retry delay has passed. Other threads wait without a limit. It is thread-safe.
 */
public final class ArchiveTimeout {
    private static final ThreadLocal<ArchiveTimeout> CURRENT = new ThreadLocal<>();

    private final ExecutorService readers =
            Executors.newCachedThreadPool(new DefaultThreadFactory("archive-read", true));
    private final Duration timeout;
    private final Duration retryDelay;
    private volatile @Nullable OverdueRead overdueRead;

    @FunctionalInterface
    interface FileRead<T> {
        T run() throws IOException;
    }

    private record OverdueRead(Future<?> result, long retryNanos) {}

    public ArchiveTimeout(Duration timeout, Duration retryDelay) {
        this.timeout = timeout;
        this.retryDelay = retryDelay;
    }

    /** Returns a factory of threads to which the timeout applies. */
    public ThreadFactory wrapThreadFactory(ThreadFactory factory) {
        return task -> factory.newThread(() -> {
            CURRENT.set(this);
            task.run();
        });
    }

    /** Runs {@code read}, under the current thread's timeout if {@code path} links into the archive. */
    static <T> T readFile(Path path, FileRead<T> read) throws IOException {
        ArchiveTimeout current = CURRENT.get();
        return current != null && Files.isSymbolicLink(path) ? current.awaitRead(read) : read.run();
    }

    private <T> T awaitRead(FileRead<T> read) throws IOException {
        OverdueRead overdue = overdueRead;
        if (overdue != null && (!overdue.result().isDone() || System.nanoTime() - overdue.retryNanos() < 0)) {
            throw new IOException("an earlier read of the archive timed out");
        }
        Future<T> result = readers.submit(read::run);
        try {
            return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException exception) {
            overdueRead = new OverdueRead(result, System.nanoTime() + retryDelay.toNanos());
            throw new IOException("the archive did not answer within " + timeout.toMillis() + " ms", exception);
        } catch (ExecutionException exception) {
            Throwable cause = Objects.requireNonNull(exception.getCause());
            Throwables.throwIfUnchecked(cause);
            throw (IOException) cause;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while reading the archive");
        }
    }
}
