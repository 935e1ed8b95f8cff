package org.gridmarket.control;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.gridmarket.shard.rpc.CallExecutors;
import org.gridmarket.shard.rpc.Statuses;
import org.jspecify.annotations.Nullable;

/** Runs one read of the latest control state at a time. All calls that arrive during one read share the next. Thread-safe. */
final class SharedRead {
    interface Reader {
        ControlView readLatestView() throws InterruptedException;
    }

    private final Reader reader;
    private final Executor executor = CallExecutors.createExecutor("control-read", 1);
    private @Nullable CompletableFuture<ControlView> nextRead;

    SharedRead(Reader reader) {
        this.reader = reader;
    }

    synchronized CompletableFuture<ControlView> requestLatestView() {
        if (nextRead == null) {
            nextRead = CompletableFuture.supplyAsync(this::runNextRead, executor);
        }
        return nextRead;
    }

    private ControlView runNextRead() {
        synchronized (this) {
            nextRead = null;
        }
        try {
            return reader.readLatestView();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw Statuses.createShutdownException();
        }
    }
}
