package org.gridmarket.gateway.http;

import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpMethod;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.access.Caller;

/** Adds routes that need a valid token, and call the cluster under it. */
public final class Gateway {
    private final Router router;
    private final GridClient client;

    /** A {@link Router.Handler} that also receives a client with the caller's token. */
    @FunctionalInterface
    public interface Handler {
        CompletableFuture<Response> handle(Request request, GridClient client);
    }

    /** Receives the body without its {@code reason}, and a client with the caller's token and conditions. */
    @FunctionalInterface
    public interface ChangeHandler {
        CompletableFuture<Response> handle(Request request, Field body, GridClient client);
    }

    /** No route uses the token with which {@code client} was created. */
    public Gateway(Router router, GridClient client) {
        this.router = router;
        this.client = client;
    }

    /** Adds a route. See {@link Router#add} for {@code template}. The queries of a GET route stop when its caller has gone. */
    public void add(HttpMethod method, String template, Handler handler) {
        addUncancelled(
                method,
                template,
                method == HttpMethod.GET
                        ? (request, callerClient) ->
                                handler.handle(request, callerClient.withCancellation(request::isCallerGone))
                        : handler);
    }

    private void addUncancelled(HttpMethod method, String template, Handler handler) {
        router.addRoute(
                method,
                template,
                /* requiresToken= */ true,
                request -> handler.handle(request, client.withToken(request.getBearerToken())));
    }

    /** Adds an operator's write, which takes a {@code reason} and the headers {@code Idempotency-Key} and {@code If-Match}. */
    public void addChange(HttpMethod method, String template, ChangeHandler handler) {
        add(method, template + "{?reason}", (request, callerClient) -> {
            Field body = request.parseOptionalJsonBody();
            ChangeOptions options = ChangeConditions.readOptions(request, body);
            return handler.handle(request, body.omitMembers("reason"), callerClient.withChangeOptions(options))
                    .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                            options.seenVersion() != null && hasKind(failure, ClientException.Kind.SUPERSEDED)
                                    ? ChangeConditions.createMismatch(String.valueOf(
                                            Futures.unwrap(failure).getMessage()))
                                    : failure));
        });
    }

    /** Adds a GET route for operator and read-only tokens. It checks the role, so it may answer from a cache, whose queries outlive one caller. */
    public void addClusterWideQuery(String template, Handler handler) {
        addUncancelled(HttpMethod.GET, template, (request, callerClient) -> {
            Caller caller = request.requireCaller();
            if (!caller.canReadAllDevices()) {
                throw HttpException.permissionDenied("token '" + caller.name() + "' is limited to its own devices");
            }
            return handler.handle(request, callerClient);
        });
    }

    public static boolean hasKind(Throwable failure, ClientException.Kind kind) {
        return Futures.unwrap(failure) instanceof ClientException exception && exception.getKind() == kind;
    }
}
