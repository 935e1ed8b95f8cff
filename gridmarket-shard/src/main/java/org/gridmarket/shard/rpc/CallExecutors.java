package org.gridmarket.shard.rpc;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.gridmarket.replication.ThreadPriority;

/** Creates executors for calls that block. */
public final class CallExecutors {
    private static final int MAX_QUEUED_CALLS = 64;
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 30;

    private CallExecutors() {}

    /** Returns an executor that has no threads while idle, and refuses a long queue as {@code RESOURCE_EXHAUSTED}. */
    public static ExecutorService createExecutor(String name, int threadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                IDLE_THREAD_TIMEOUT_SECONDS,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED_CALLS),
                ThreadPriority.EXECUTION.createThreadFactory(name),
                (task, pool) -> {
                    throw Statuses.createOverload("the node has " + MAX_QUEUED_CALLS + " control calls queued");
                });
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
