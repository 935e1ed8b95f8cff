package org.gridmarket.gateway.http;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jetty.util.thread.QueuedThreadPool;

/** The threads of the HTTP server. */
final class WorkerPool extends QueuedThreadPool {
    /** One selector and two workers, so that a long parse or encoding does not delay a health check. */
    private static final int THREAD_COUNT = 3;

    /** That of the node's apply threads, which an export would otherwise starve. */
    private static final int THREAD_PRIORITY = Thread.NORM_PRIORITY - 1;

    private final Set<CompletableFuture<Void>> pendingJobs = ConcurrentHashMap.newKeySet();
    private volatile boolean tracksJobs;

    WorkerPool() {
        super(THREAD_COUNT, THREAD_COUNT);
        setName("http");
        setDaemon(true);
        setThreadsPriority(THREAD_PRIORITY);
        setReservedThreads(0);
    }

    /** Call it once the selector runs, because that job never ends. */
    void startTrackingJobs() {
        tracksJobs = true;
    }

    /** Completes when the jobs that are queued or running now have ended. */
    CompletableFuture<Void> awaitPendingJobs() {
        return CompletableFuture.allOf(pendingJobs.toArray(CompletableFuture[]::new));
    }

    @Override
    @SuppressWarnings("CollectionUndefinedEquality") // A future equals only itself.
    public void execute(Runnable job) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        if (tracksJobs) {
            pendingJobs.add(completion);
        }
        super.execute(() -> {
            try {
                job.run();
            } finally {
                pendingJobs.remove(completion);
                completion.complete(null);
            }
        });
    }
}
