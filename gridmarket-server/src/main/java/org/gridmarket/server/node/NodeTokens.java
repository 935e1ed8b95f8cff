package org.gridmarket.server.node;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.gridmarket.control.ControlCache;
import org.gridmarket.control.ControlView;
import org.gridmarket.gateway.http.Authenticator;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.TokenInterceptor;
import org.gridmarket.protocol.access.Tokens;

/** Checks tokens against a node's cached control state, and their expiry against {@code realClock}. */
record NodeTokens(ControlCache cache, LongSupplier realClock) implements Authenticator {
    private static final String UNCONFIRMED_RECOVERY =
            "a recovery may have lost this token's revocation, so it is refused"
                    + " until an operator runs 'gridmarket cluster confirm-recovery'";
    private static final String UNKNOWN_ISSUE =
            "the node has not heard of the change or recovery that issued this token";

    @Override
    public CompletableFuture<Optional<Caller>> findCaller(String secret) {
        ControlView view = cache.getView();
        if (!cache.isConfirmed()) {
            return CompletableFuture.failedFuture(HttpException.unavailable(TokenInterceptor.UNCONFIRMED_TOKENS));
        }
        if (view.precedesToken(secret)) {
            return CompletableFuture.failedFuture(HttpException.unavailable(UNKNOWN_ISSUE));
        }
        if (view.isUnconfirmedToken(secret)) {
            return CompletableFuture.failedFuture(HttpException.unauthenticated(UNCONFIRMED_RECOVERY));
        }
        Optional<Caller> caller =
                Optional.ofNullable(view.getCallersBySecretHash().get(Tokens.hashSecret(secret)));
        Optional<String> expiry = caller.flatMap(found -> found.describeExpiry(realClock));
        return expiry.isPresent()
                ? CompletableFuture.failedFuture(HttpException.unauthenticated(expiry.get()))
                : CompletableFuture.completedFuture(caller);
    }

    TokenCheck createCheck(ByteString secretHash) {
        return new TokenCheck(
                secretHash, () -> cache.getView().getCallersBySecretHash(), cache::isConfirmed, realClock);
    }

    TokenInterceptor createInterceptor() {
        return new TokenInterceptor(
                hash -> cache.getView().getCallersBySecretHash().get(hash),
                this::findRetryReason,
                cache::isConfirmed,
                realClock);
    }

    /** Over gRPC an unconfirmed token is retryable too, because a client ends its streams when its token is invalid. */
    private Optional<String> findRetryReason(String secret) {
        ControlView view = cache.getView();
        if (view.precedesToken(secret)) {
            return Optional.of(UNKNOWN_ISSUE);
        }
        return view.isUnconfirmedToken(secret) ? Optional.of(UNCONFIRMED_RECOVERY) : Optional.empty();
    }
}
