package org.gridmarket.server.http.api;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.server.http.HttpException;
import org.gridmarket.server.http.Request;
import org.gridmarket.server.http.Response;
import org.gridmarket.server.http.Router;

/** Adds routes that call the cluster under the caller's token, and maps the client's failures to status codes. */
final class Gateway {
    private final Router router;
    private final GridClient client;

    /** A {@link Router.Handler} that also receives a client with the caller's token. */
    @FunctionalInterface
    interface Handler {
        CompletableFuture<Response> handle(Request request, GridClient client);
    }

    Gateway(Router router, GridClient client) {
        this.router = router;
        this.client = client;
    }

    void add(HttpMethod method, String template, Handler handler) {
        router.add(
                method,
                template,
                request -> handler.handle(request, client.withToken(request.getBearerToken()))
                        .exceptionallyCompose(
                                failure -> CompletableFuture.failedFuture(translateFailure(Futures.unwrap(failure)))));
    }

    static boolean hasKind(Throwable failure, ClientException.Kind kind) {
        return Futures.unwrap(failure) instanceof ClientException exception && exception.getKind() == kind;
    }

    private static Throwable translateFailure(Throwable failure) {
        if (!(failure instanceof ClientException exception)) {
            return failure;
        }
        String message = String.valueOf(exception.getMessage());
        return switch (exception.getKind()) {
            case UNAUTHENTICATED -> HttpException.unauthenticated(message);
            case PERMISSION_DENIED -> new HttpException(HttpResponseStatus.FORBIDDEN, "permission_denied", message);
            case NOT_FOUND -> HttpException.notFound(message);
            case OVERLOADED ->
                new HttpException(HttpResponseStatus.TOO_MANY_REQUESTS, "overloaded", message)
                        .withRetryAfter(exception.getRetryAfterMillis());
            case UNAVAILABLE -> HttpException.unavailable(message);
            case INTERNAL -> exception;
        };
    }
}
