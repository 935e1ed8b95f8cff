package org.gridmarket.server.node;

import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import org.gridmarket.control.ControlProposer;
import org.gridmarket.shard.rpc.CallExecutors;
import org.gridmarket.shard.rpc.Statuses;

/** Asks the control shard about the tokens of gRPC calls, on threads of its own, because each request can block for seconds. */
final class CallerConfirmer implements AutoCloseable {
    private static final int THREAD_COUNT = 4;

    private final ControlProposer proposer;
    private final ExecutorService executor = CallExecutors.createExecutor("caller-confirmation", THREAD_COUNT);

    CallerConfirmer(ControlProposer proposer) {
        this.proposer = proposer;
    }

    CompletableFuture<?> confirmCaller() {
        return CompletableFuture.runAsync(this::confirmOrThrow, Context.currentContextExecutor(executor));
    }

    private void confirmOrThrow() {
        try {
            requireActiveCall();
            proposer.confirmCaller();
            // Its caller may have given up, and have sent a later change.
            requireActiveCall();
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
