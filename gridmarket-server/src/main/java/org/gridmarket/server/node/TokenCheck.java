package org.gridmarket.server.node;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.gridmarket.protocol.access.Caller;
import org.jspecify.annotations.Nullable;

/** Checks one token for each message of a call. It looks the token up only when the tokens have changed, and is not thread-safe. */
final class TokenCheck implements BooleanSupplier {

    private final ByteString secretHash;
    private final Supplier<Map<ByteString, Caller>> callers;
    private final BooleanSupplier isConfirmed;
    private final LongSupplier realClock;
    private @Nullable Map<ByteString, Caller> checkedCallers;
    private @Nullable Caller caller;
    private boolean canExpire;

    /**
     * @param callers returns an immutable map of the present tokens, by the hash of their secret
     * @param isConfirmed false while the tokens may be outdated
     */
    TokenCheck(
            ByteString secretHash,
            Supplier<Map<ByteString, Caller>> callers,
            BooleanSupplier isConfirmed,
            LongSupplier realClock) {
        this.realClock = realClock;
        this.secretHash = secretHash;
        this.callers = callers;
        this.isConfirmed = isConfirmed;
    }

    @Override
    public boolean getAsBoolean() {
        return findCaller() != null;
    }

    /** Returns null unless the token is valid now. */
    @SuppressWarnings("ReferenceEquality") // Comparing the contents would cost more than the lookup.
    @Nullable
    Caller findCaller() {
        Map<ByteString, Caller> presentCallers = callers.get();
        if (presentCallers != checkedCallers) {
            checkedCallers = presentCallers;
            caller = presentCallers.get(secretHash);
            canExpire = caller != null && caller.token().hasExpiresMillis();
        }
        boolean isExpired =
                canExpire && caller != null && caller.describeExpiry(realClock).isPresent();
        return !isExpired && isConfirmed.getAsBoolean() ? caller : null;
    }
}
