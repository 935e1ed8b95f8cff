package org.gridmarket.server.http;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Tokens;
import org.jspecify.annotations.Nullable;

/** Adds routes that call the cluster under the caller's token, and maps the client's failures to status codes. */
public final class Gateway {
    private final Router router;
    private final GridClient client;
    private final Supplier<Map<ByteString, Caller>> callersBySecretHash;

    /** A {@link Router.Handler} that also receives a client with the caller's token. */
    @FunctionalInterface
    public interface Handler {
        CompletableFuture<Response> handle(Request request, GridClient client);
    }

    /** No route uses the token with which {@code client} was created. */
    public Gateway(Router router, GridClient client, Supplier<Map<ByteString, Caller>> callersBySecretHash) {
        this.callersBySecretHash = callersBySecretHash;
        this.router = router;
        this.client = client;
    }

    public void add(HttpMethod method, String template, Handler handler) {
        router.add(
                method,
                template,
                request -> handler.handle(request, client.withToken(request.getBearerToken()))
                        .exceptionallyCompose(
                                failure -> CompletableFuture.failedFuture(translateFailure(Futures.unwrap(failure)))));
    }

    /** Looks a token up locally, so it works even when no shard has a leader. */
    public @Nullable Caller findCaller(String secret) {
        return callersBySecretHash.get().get(Tokens.hashSecret(secret));
    }

    /** Returns the request's caller, or throws an exception with status 401. */
    public Caller authenticate(Request request) {
        Caller caller = findCaller(request.getBearerToken());
        if (caller == null) {
            throw HttpException.unauthenticated("the bearer token is unknown or revoked");
        }
        return caller;
    }

    /** Adds a GET route for operator and read-only tokens. It checks the token, so it may answer from a cache. */
    public void addClusterWideQuery(String template, Handler handler) {
        add(HttpMethod.GET, template, (request, callerClient) -> {
            Caller caller = authenticate(request);
            if (!caller.canReadAllDevices()) {
                throw HttpException.permissionDenied("token '" + caller.name() + "' is limited to its own devices");
            }
            return handler.handle(request, callerClient);
        });
    }

    public static boolean hasKind(Throwable failure, ClientException.Kind kind) {
        return Futures.unwrap(failure) instanceof ClientException exception && exception.getKind() == kind;
    }

    private static Throwable translateFailure(Throwable failure) {
        if (!(failure instanceof ClientException exception)) {
            return failure;
        }
        String message = String.valueOf(exception.getMessage());
        return switch (exception.getKind()) {
            case UNAUTHENTICATED -> HttpException.unauthenticated(message);
            case PERMISSION_DENIED -> HttpException.permissionDenied(message);
            case NOT_FOUND -> HttpException.notFound(message);
            case EXPIRED -> HttpException.expired(message);
            case OVERLOADED ->
                new HttpException(HttpResponseStatus.TOO_MANY_REQUESTS, "overloaded", message)
                        .withRetryAfter(exception.getRetryAfterMillis());
            case UNAVAILABLE -> HttpException.unavailable(message);
            case INTERNAL -> exception;
        };
    }
}
