package org.gridmarket.server.node;

import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.gridmarket.control.ControlProposer;
import org.gridmarket.control.ControlView;
import org.gridmarket.shard.rpc.CallExecutors;
import org.gridmarket.shard.rpc.Statuses;
import org.jspecify.annotations.Nullable;

/** Asks the control shard about the tokens of gRPC calls, on threads of its own, because a read can block for seconds. Concurrent calls share a read. */
final class CallerConfirmer implements AutoCloseable {
    private static final int THREAD_COUNT = 4;

    private final ControlProposer proposer;
    private final ExecutorService executor = CallExecutors.createExecutor("caller-confirmation", THREAD_COUNT);

    /** A read that has not begun, so that it includes every revocation before the calls that join it. */
    private @Nullable CompletableFuture<ControlView> nextRead;

    CallerConfirmer(ControlProposer proposer) {
        this.proposer = proposer;
    }

    CompletableFuture<?> confirmCaller() {
        return joinNextRead()
                .thenAcceptAsync(
                        view -> {
                            ControlProposer.requireValidCaller(view);
                            // Its caller may have given up, and have sent a later change.
                            requireActiveCall();
                        },
                        Context.current().fixedContextExecutor(Runnable::run));
    }

    private synchronized CompletableFuture<ControlView> joinNextRead() {
        if (nextRead == null) {
            nextRead = CompletableFuture.supplyAsync(this::readLatestView, executor);
        }
        return nextRead;
    }

    private ControlView readLatestView() {
        synchronized (this) {
            nextRead = null;
        }
        try {
            return proposer.readLatestView();
        } catch (StatusRuntimeException exception) {
            throw exception
                    .getStatus()
                    .augmentDescription("a call that lifts a restriction needs the control shard to confirm its token")
                    .asRuntimeException();
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw Statuses.createShutdownException();
        }
    }

    private static void requireActiveCall() {
        if (Context.current().isCancelled()) {
            throw Status.CANCELLED.withDescription("the caller has cancelled").asRuntimeException();
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
