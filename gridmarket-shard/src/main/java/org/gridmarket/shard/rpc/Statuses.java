package org.gridmarket.shard.rpc;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.replication.ReplicationException;
import org.gridmarket.shard.ShardLeader;
import org.gridmarket.shard.history.ExpiredEventsException;
import org.gridmarket.shard.history.UnreadableArchiveException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps results and exceptions to gRPC statuses. */
public final class Statuses {
    private static final Logger LOGGER = LoggerFactory.getLogger(Statuses.class);

    private Statuses() {}

    /** Answers a unary call with the result of {@code action}, or with the status of its failure. */
    @SuppressWarnings("FutureReturnValueIgnored") // The observer fails only if the client has gone.
    public static <T> void respond(StreamObserver<T> observer, Supplier<CompletableFuture<T>> action) {
        CompletableFuture.completedFuture(action).thenCompose(Supplier::get).whenComplete((response, failure) -> {
            if (failure != null) {
                observer.onError(toStatusException(failure));
            } else {
                observer.onNext(response);
                observer.onCompleted();
            }
        });
    }

    public static StatusRuntimeException toStatusException(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof StatusRuntimeException exception) {
            return exception;
        }
        Status status = Status.INTERNAL;
        if (cause instanceof InvalidInputException) {
            status = Status.INVALID_ARGUMENT;
        } else if (cause instanceof ReplicationException) {
            status = Status.UNAVAILABLE;
        } else {
            LOGGER.error("A call failed", cause);
        }
        return status.withDescription(cause.getMessage()).asRuntimeException();
    }

    /** Returns the failure of a call whose thread was interrupted. */
    public static StatusRuntimeException createShutdownException() {
        return Status.UNAVAILABLE.withDescription("the node is shutting down").asRuntimeException();
    }

    public static <T> T requireFound(@Nullable T value, String description) {
        if (value == null) {
            throw Status.NOT_FOUND.withDescription(description + " is unknown").asRuntimeException();
        }
        return value;
    }

    public static StatusRuntimeException createOverload(String description) {
        return Status.RESOURCE_EXHAUSTED.withDescription(description).asRuntimeException();
    }

    /** Returns the status for a failed read of the history. A damaged replica also starts to recover from its peers. */
    public static StatusRuntimeException handleHistoryFailure(ShardLeader leader, IOException failure) {
        if (failure instanceof ExpiredEventsException) {
            return Status.OUT_OF_RANGE.withDescription(failure.getMessage()).asRuntimeException();
        }
        if (!leader.getState().getHistory().isClosed()) {
            LOGGER.error(
                    "Cannot read the history of shard {}", leader.getReplica().getShardId(), failure);
            leader.getReplica().reportHistoryFailure(leader.getState().getHistory(), failure);
        }
        return Status.UNAVAILABLE
                .withDescription(
                        failure instanceof UnreadableArchiveException
                                ? failure.getMessage()
                                : "the replica cannot read its event history")
                .asRuntimeException();
    }
}
