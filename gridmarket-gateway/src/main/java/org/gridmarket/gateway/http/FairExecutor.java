package org.gridmarket.gateway.http;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Shares an executor between tokens. Each token has at most one task in it, so other work waits for one task of each token and
 * never for a token's backlog. It is thread-safe.
 */
final class FairExecutor {
    private final Executor delegate;

    /** A token has an entry while one of its tasks is in {@link #delegate}. */
    private final Map<String, Queue<Runnable>> backlogsByTokenName = new HashMap<>();

    FairExecutor(Executor delegate) {
        this.delegate = delegate;
    }

    Executor getExecutor(String tokenName) {
        return task -> {
            synchronized (this) {
                Queue<Runnable> backlog = backlogsByTokenName.putIfAbsent(tokenName, new ArrayDeque<>(1));
                if (backlog != null) {
                    backlog.add(task);
                    return;
                }
            }
            submitTask(tokenName, task);
        };
    }

    private void submitTask(String tokenName, Runnable task) {
        delegate.execute(() -> {
            try {
                task.run();
            } finally {
                submitNextTask(tokenName);
            }
        });
    }

    private void submitNextTask(String tokenName) {
        Runnable nextTask;
        synchronized (this) {
            Queue<Runnable> backlog = backlogsByTokenName.get(tokenName);
            nextTask = backlog == null ? null : backlog.poll();
            if (nextTask == null) {
                backlogsByTokenName.remove(tokenName);
                return;
            }
        }
        submitTask(tokenName, nextTask);
    }
}
