package org.gridmarket.gateway.http;

import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.NanoTime;
import org.eclipse.jetty.util.Promise;
import org.gridmarket.client.ChangeOrigin;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.Futures;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Role;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.jspecify.annotations.Nullable;

/** Takes each request through authentication, the quotas and its route's handler. */
final class RouteHandler extends Handler.Abstract {
    /** Looking for a disconnection costs a system call and discards pipelined requests, so a quick request is spared. */
    private static final long UNWATCHED_MILLIS = 1000;

    private final Router router;
    private final Authenticator authenticator;
    private final HttpLimits limits;
    private final Quotas quotas;
    private final HttpMetrics metrics;
    private final ArrivalEstimator arrivals;
    private final FairExecutor workers;

    RouteHandler(
            Router router,
            Authenticator authenticator,
            HttpLimits limits,
            Quotas quotas,
            HttpMetrics metrics,
            ArrivalEstimator arrivals,
            FairExecutor workers) {
        this.workers = workers;
        this.arrivals = arrivals;
        this.router = router;
        this.authenticator = authenticator;
        this.limits = limits;
        this.quotas = quotas;
        this.metrics = metrics;
    }

    @Override
    public boolean handle(
            org.eclipse.jetty.server.Request request, org.eclipse.jetty.server.Response output, Callback callback) {
        // The handler timeout applies while a handler works, and the idle timeout only to reads and writes.
        request.addIdleTimeoutListener(timeout -> false);
        Connection connection = request.getConnectionMetaData().getConnection();
        org.eclipse.jetty.server.Request.addCompletionListener(
                request, failure -> arrivals.recordResponseEnd(connection, System.nanoTime()));
        Callback.from(callback::succeeded, failure -> callback.failed(Futures.unwrap(failure)))
                .completeWith(new Exchange(request, output).serve());
        return true;
    }

    /** Gives the JSON error format to a request that Jetty itself rejects. */
    static boolean handleProtocolError(
            org.eclipse.jetty.server.Request request, org.eclipse.jetty.server.Response output, Callback callback) {
        HttpException failure = switch (output.getStatus()) {
            case HttpStatus.INTERNAL_SERVER_ERROR_500 -> HttpException.internalError();
            case HttpStatus.SERVICE_UNAVAILABLE_503 -> HttpException.unavailable("node is shutting down");
            default ->
                HttpException.invalidInput("request is malformed: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE));
        };
        callback.completeWith(ResponseWriter.write(
                failure.toResponse(),
                output,
                byteCount -> {},
                request.getComponents().getExecutor()));
        return true;
    }

    /** One request in progress. Its steps run one after another, though not on one thread. */
    private final class Exchange extends org.eclipse.jetty.server.Request.Wrapper {
        private final org.eclipse.jetty.server.Response output;
        private final String path;
        private final long readNanos = System.nanoTime();
        private final OptionalLong stallStartNanos =
                arrivals.findStallStartNanos(getConnectionMetaData().getConnection(), readNanos);
        private final DisconnectionDetector disconnection;
        private @Nullable Caller caller;
        private Quotas.@Nullable Reservation reservation;
        private CompletableFuture<Response> handlerResponse = new CompletableFuture<>();
        private volatile boolean hasTimedOut;
        private int bodyBytes;
        private int retainedBytes;

        Exchange(org.eclipse.jetty.server.Request request, org.eclipse.jetty.server.Response output) {
            super(request);
            this.output = output;
            this.disconnection = new DisconnectionDetector(output);
            this.path = String.valueOf(request.getHttpURI().getPath());
        }

        CompletableFuture<Void> serve() {
            return Request.findBearerToken(getHeaders())
                    .map(authenticator::findCaller)
                    .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()))
                    .exceptionallyCompose(failure -> router.isHealthCheck(path)
                            ? CompletableFuture.completedFuture(Optional.empty())
                            : CompletableFuture.failedFuture(failure))
                    .thenCompose(this::dispatch)
                    .thenApplyAsync(this::reserveResponse, this::executeTask)
                    .exceptionally(failure -> router.formatFailure(path, translateFailure(failure)))
                    .thenCompose(response -> {
                        disconnection.stopPolling();
                        metrics.recordResponse(caller, response.status(), NanoTime.since(getBeginNanoTime()));
                        return ResponseWriter.write(response, output, this::reserveMemory, this::executeTask);
                    })
                    .whenComplete((written, failure) -> releaseResources());
        }

        private HttpException translateFailure(Throwable failure) {
            // The request's date is then a lower bound, so the other change need not be later.
            return stallStartNanos.isPresent() && Gateway.hasKind(failure, ClientException.Kind.SUPERSEDED)
                    ? HttpException.unavailable(ChangeHeaders.UNKNOWN_ORDER_MESSAGE)
                    : Failures.translate(failure, path, limits);
        }

        /** Runs a parse or an encoding. Only operators and requests without a token may occupy every worker. */
        private void executeTask(Runnable task) {
            Executor worker = caller == null || caller.role() == Role.OPERATOR
                    ? getComponents().getExecutor()
                    : workers.getExecutor(caller.name());
            worker.execute(task);
        }

        @SuppressWarnings("FutureReturnValueIgnored") // A handler that failed has no body to close.
        private void releaseResources() {
            if (reservation != null) {
                reservation.release();
            }
            handlerResponse.thenAccept(response -> {
                if (response.body() instanceof Response.StreamedBody body) {
                    body.close();
                }
            });
        }

        /** Applies the size limit and the memory quota to the body as it arrives. */
        @Override
        public Content.@Nullable Chunk read() {
            Content.Chunk chunk = super.read();
            if (chunk == null) {
                return null;
            }
            if (Content.Chunk.isFailure(chunk)) {
                // The peer has stalled, disconnected or broken the framing.
                getConnectionMetaData().getConnection().getEndPoint().close(new EofException(chunk.getFailure()));
                return Content.Chunk.from(HttpException.invalidInput("body is incomplete"));
            }
            try {
                bodyBytes += chunk.remaining();
                checkBodySize(bodyBytes);
                reserveMemory(bodyBytes);
                return chunk;
            } catch (HttpException refusal) {
                chunk.release();
                return Content.Chunk.from(refusal);
            }
        }

        private CompletableFuture<Response> dispatch(Optional<Caller> authenticated) {
            caller = authenticated.orElse(null);
            if (caller != null) {
                reservation = quotas.admit(getConnectionMetaData().getConnection(), caller);
            } else if (!router.isHealthCheck(path)
                    && getConnectionMetaData().getRemoteSocketAddress() instanceof InetSocketAddress remote) {
                quotas.admitUnauthenticated(remote.getAddress());
            }
            checkBodySize(getLength());
            CompletableFuture<byte[]> body = new CompletableFuture<>();
            Content.Source.asByteArrayAsync(this, -1, Promise.Invocable.toPromise(body));
            return body.thenCompose(content -> content.length > Quotas.UNCOUNTED_BYTES
                    ? body.thenComposeAsync(this::callHandler, this::executeTask)
                    : callHandler(content));
        }

        private CompletableFuture<Response> callHandler(byte[] body) {
            Router.Route route = router.getRoute(getMethod(), path);
            ChangeOrigin origin = new ChangeOrigin(stallStartNanos.orElse(readNanos), disconnection::isAbandoned);
            Request request = new Request(
                    route, getHttpURI(), getHeaders(), body, caller, origin, this::isCallerGone, this::executeTask);
            handlerResponse = route.handler().handle(request);
            // The copy keeps the timeout from failing a future that the handler shares between requests.
            CompletableFuture<Response> response = handlerResponse.copy();
            return request.hasTimeout()
                    ? response.orTimeout(limits.handlerTimeout().toMillis(), TimeUnit.MILLISECONDS)
                            .whenComplete((value, failure) -> hasTimedOut = failure instanceof TimeoutException)
                    : response;
        }

        private boolean isCallerGone() {
            return hasTimedOut
                    || (NanoTime.millisSince(readNanos) > UNWATCHED_MILLIS && disconnection.hasDisconnected());
        }

        /** Encodes the response and counts it against the quotas, while a refusal can still set the status. */
        private Response reserveResponse(Response response) {
            if (response.body() instanceof Response.FixedBody body) {
                byte[] content = body.encode();
                reserveMemory(content.length);
                return new Response(response.status(), response.headers(), (Response.FixedBody) () -> content);
            }
            if (reservation != null && response.body() instanceof Response.StreamedBody body) {
                // The cap admits one response of any size, because its commands have executed.
                int byteCount = (int) Math.min(body.getRetainedBytes(), limits.maxBufferedBytes() / 4 * 3L);
                reservation.resize(byteCount);
                reservation.addStream();
                retainedBytes = byteCount;
            }
            return response;
        }

        private void checkBodySize(long byteCount) {
            if (byteCount > limits.maxBodyBytes()) {
                String message = "body exceeds the limit of " + limits.maxBodyBytes() + " bytes";
                throw new HttpException(HttpStatus.PAYLOAD_TOO_LARGE_413, "body_too_large", message);
            }
            if (caller == null && byteCount > Quotas.UNCOUNTED_BYTES) {
                throw Request.createAuthenticationFailure(getHeaders());
            }
        }

        /** Without a token, a body is small and a large response is a static file that all requests share. */
        private void reserveMemory(int byteCount) {
            if (reservation != null) {
                reservation.resize(retainedBytes + byteCount);
            }
        }
    }
}
