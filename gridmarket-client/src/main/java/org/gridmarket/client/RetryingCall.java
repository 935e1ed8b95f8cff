package org.gridmarket.client;

import io.grpc.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** A unary call that follows its {@link Target} through failures until it succeeds or the client's timeout passes. */
final class RetryingCall<Q, R> {
    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Connections connections;
    private final Target target;
    private final UnaryRequest<Q, R> request;
    private final long deadlineNanos;
    private final CompletableFuture<R> result = new CompletableFuture<>();

    // Attempts run one after another, and an executor orders each after the last.
    private long attemptTimeoutNanos;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private String lastFailure = "";
    private String lastRefusal = "";

    private RetryingCall(Connections connections, Target target, UnaryRequest<Q, R> request, Duration attemptTimeout) {
        this.connections = connections;
        this.target = target;
        this.request = request;
        this.deadlineNanos =
                System.nanoTime() + connections.getOptions().timeout.toNanos();
        this.attemptTimeoutNanos = attemptTimeout.toNanos();
    }

    /** Starts the call. {@code attemptTimeout} doubles each time that it passes. */
    static <Q, R> CompletableFuture<R> start(
            Connections connections, Target target, UnaryRequest<Q, R> request, Duration attemptTimeout) {
        RetryingCall<Q, R> call = new RetryingCall<>(connections, target, request, attemptTimeout);
        call.startAttempt();
        return call.result;
    }

    private void startAttempt() {
        if (result.isDone()) {
            return;
        }
        String address = target.findAddress();
        if (address == null) {
            target.search(request.token(), this::fail);
            retry(Status.UNAVAILABLE.withDescription(target + " is unknown" + lastFailure));
            return;
        }
        AtomicBoolean failed = new AtomicBoolean();
        long timeoutNanos = Math.min(attemptTimeoutNanos, deadlineNanos - System.nanoTime());
        Runnable cancellation = connections.callUnary(address, request, timeoutNanos, result::complete, status -> {
            failed.set(true);
            handleFailure(address, status);
        });
        connections.schedule(() -> checkSilentAttempt(address, failed, cancellation), Target.SILENCE_NANOS);
    }

    /** Cancels an unanswered attempt only once another node has taken over, since the node may merely be busy. */
    private void checkSilentAttempt(String address, AtomicBoolean failed, Runnable cancellation) {
        if (result.isDone() || failed.get()) {
            return;
        }
        String currentAddress = target.findAddress();
        if (currentAddress != null && !currentAddress.equals(address)) {
            cancellation.run();
            return;
        }
        target.search(request.token(), this::fail);
        connections.schedule(() -> checkSilentAttempt(address, failed, cancellation), MAX_BACKOFF_NANOS);
    }

    private void handleFailure(String address, Status status) {
        if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
            attemptTimeoutNanos *= 2;
            target.reportFailure(address);
            // The last attempt may have only milliseconds left, so an earlier one says more.
            Status timeout = status.withDescription(ClientException.describe(status) + lastRefusal)
                    .withCause(null);
            lastFailure = "; the last attempt failed: " + timeout.getDescription();
            retry(timeout);
        } else if (ClientException.isUnavailable(status)) {
            lastRefusal = "; an earlier attempt failed: " + ClientException.describe(status);
            lastFailure = "; the last attempt failed: " + ClientException.describe(status);
            target.reportFailure(address);
            retry(status);
        } else if (status.getCode() == Status.Code.RESOURCE_EXHAUSTED && connections.getOptions().retriesOverload) {
            retry(status);
        } else {
            fail(status);
        }
    }

    private void retry(Status status) {
        long delayNanos = ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos);
        backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
        if (connections.isClosed() || deadlineNanos - System.nanoTime() <= delayNanos) {
            fail(status);
        } else {
            connections.schedule(this::startAttempt, delayNanos);
        }
    }

    private void fail(Status status) {
        RuntimeException exception = ClientException.toException(status);
        connections.runCallback(() -> result.completeExceptionally(exception));
    }
}
