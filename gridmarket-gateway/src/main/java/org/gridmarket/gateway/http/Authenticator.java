package org.gridmarket.gateway.http;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.protocol.access.Caller;

/** Resolves bearer tokens. */
@FunctionalInterface
public interface Authenticator {
    /** Returns the caller, or empty if {@code secret} is unknown or revoked. Must not block. */
    CompletableFuture<Optional<Caller>> findCaller(String secret);
}
