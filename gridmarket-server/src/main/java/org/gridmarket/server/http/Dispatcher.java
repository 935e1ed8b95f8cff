package org.gridmarket.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.protocol.access.RateLimiter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs handlers on one worker thread, so that parsing and encoding never delay the event loops, which also carry orders
 * and replication. A connection has at most one task queued, so the connection limit bounds the queue.
 */
final class Dispatcher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Dispatcher.class);

    private final Router router;
    private final HttpLimits limits;
    private final RateLimiter<InetAddress> rateLimiter;
    private final ExecutorService worker = Executors.newSingleThreadExecutor(new DefaultThreadFactory("http", true));

    Dispatcher(Router router, HttpLimits limits) {
        this.router = router;
        this.limits = limits;
        this.rateLimiter = new RateLimiter<>(limits.maxRequestsPerSecond());
    }

    /** Returns the response with its fixed body already encoded. The future never fails. */
    CompletableFuture<Response> dispatch(InetAddress remoteAddress, HttpRequest head, byte[] body) {
        if (!rateLimiter.tryAcquire(remoteAddress, 1, System.nanoTime())) {
            String message = "request rate exceeds " + limits.maxRequestsPerSecond() + " per second";
            return CompletableFuture.completedFuture(
                    new HttpException(HttpResponseStatus.TOO_MANY_REQUESTS, "rate_limited", message).toResponse());
        }
        return runOnWorker(() -> router.dispatch(head, body))
                .thenApplyAsync(Dispatcher::encodeBody, worker)
                .orTimeout(limits.handlerTimeout().toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> router.formatFailure(head, translateFailure(head, failure)));
    }

    CompletableFuture<Optional<String>> readChunk(Response.StreamedBody body, BooleanSupplier isConnected) {
        Executor streamWorker = task -> {
            if (!isConnected.getAsBoolean()) {
                throw new RejectedExecutionException("connection is closed");
            }
            worker.execute(task);
        };
        return runOnWorker(() -> body.readChunk(streamWorker));
    }

    @Override
    public void close() {
        worker.shutdown();
    }

    private <T> CompletableFuture<T> runOnWorker(Supplier<CompletableFuture<T>> task) {
        return CompletableFuture.completedFuture(task).thenComposeAsync(Supplier::get, worker);
    }

    private static Response encodeBody(Response response) {
        if (!(response.body() instanceof Response.FixedBody body)) {
            return response;
        }
        byte[] content = body.encode();
        return new Response(response.status(), response.headers(), (Response.FixedBody) () -> content);
    }

    private HttpException translateFailure(HttpRequest head, Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof HttpException exception) {
            return exception;
        }
        if (cause instanceof InvalidInputException) {
            return HttpException.invalidInput(String.valueOf(cause.getMessage()));
        }
        if (cause instanceof TimeoutException) {
            return HttpException.unavailable(
                    "request timed out after " + limits.handlerTimeout().toMillis() + " ms");
        }
        if (cause instanceof RejectedExecutionException) {
            return HttpException.unavailable("node is shutting down");
        }
        LOGGER.error("{} {} failed", head.method(), head.uri(), cause);
        return new HttpException(
                HttpResponseStatus.INTERNAL_SERVER_ERROR, "internal_error", "request failed; see the node's log");
    }
}
