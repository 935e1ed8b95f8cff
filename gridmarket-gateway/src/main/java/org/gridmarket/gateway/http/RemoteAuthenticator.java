package org.gridmarket.gateway.http;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.v1.GetCallerRequest;
import org.gridmarket.protocol.v1.GetCallerResponse;
import org.gridmarket.protocol.v1.RoutingServiceGrpc;

/** Resolves tokens by asking any node, for a gateway that runs outside the nodes. An answer is reused for a second. */
public final class RemoteAuthenticator implements Authenticator {
    private static final Duration MAX_AGE = Duration.ofSeconds(1);
    private static final int MAX_CACHED_TOKENS = 4096;

    private final LoadingCache<String, CompletableFuture<Optional<Caller>>> callersBySecret;

    public RemoteAuthenticator(GridClient client) {
        callersBySecret = CacheBuilder.newBuilder()
                .expireAfterWrite(MAX_AGE)
                .maximumSize(MAX_CACHED_TOKENS)
                .build(CacheLoader.from(secret -> fetchCaller(client.withToken(secret))));
    }

    @Override
    public CompletableFuture<Optional<Caller>> findCaller(String secret) {
        return callersBySecret.getUnchecked(secret);
    }

    private static Caller decodeCaller(GetCallerResponse response) {
        try {
            return new Caller(TokenScope.parseFrom(response.getTokenScope()));
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("the node sent a malformed token_scope", exception);
        }
    }

    private static CompletableFuture<Optional<Caller>> fetchCaller(GridClient client) {
        return client.callAnyNode(RoutingServiceGrpc.getGetCallerMethod(), GetCallerRequest.getDefaultInstance())
                .thenApply(caller -> Optional.of(decodeCaller(caller)))
                .exceptionallyCompose(failure -> Gateway.hasKind(failure, ClientException.Kind.UNAUTHENTICATED)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }
}
