package org.gridmarket.client;

import java.util.Objects;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.gridmarket.protocol.v1.OperationProto.ChangeHeader;
import org.jspecify.annotations.Nullable;

/**
 * The reason and the conditions of an operator's changes. See {@link GridClient#withChangeOptions}.
 *
 * @param idempotencyKey identifies a call across the caller's own repeats. If null, each call gets a random key
 * @param seenVersion the version of the market or of the control state that the caller has seen. If null, the client reads it
 *     at the start of each call that overwrites a margin, a device, a parameter or a token
 * @param isVersionImplicit whether a program read {@code seenVersion} for the caller, so that it only orders the call
 * @param mayLowerMargin whether a version that the client has read permits a lower margin
 */
public record ChangeOptions(
        @Nullable String idempotencyKey,
        @Nullable Long seenVersion,
        boolean isVersionImplicit,
        String reason,
        boolean mayLowerMargin,
        ChangeOrigin origin) {
    public static final ChangeOptions DEFAULTS = new ChangeOptions(null, null, false, "", true, ChangeOrigin.LOCAL);

    /** Returns the options of a call that is made for another program, and lifts no restriction without that one's version. */
    public static ChangeOptions forProxy(ChangeOrigin origin) {
        return new ChangeOptions(null, null, false, "", false, origin);
    }

    public ChangeOptions withIdempotencyKey(@Nullable String key) {
        return new ChangeOptions(key, seenVersion, isVersionImplicit, reason, mayLowerMargin, origin);
    }

    public ChangeOptions withSeenVersion(@Nullable Long version) {
        return new ChangeOptions(idempotencyKey, version, false, reason, mayLowerMargin, origin);
    }

    /** Refuses a call that is outdated at {@code version}, but permits nothing that needs a version which the caller has seen. */
    public ChangeOptions withImplicitVersion(long version) {
        return new ChangeOptions(idempotencyKey, version, true, reason, mayLowerMargin, origin);
    }

    public ChangeOptions withReason(String newReason) {
        return new ChangeOptions(idempotencyKey, seenVersion, isVersionImplicit, newReason, mayLowerMargin, origin);
    }

    public ChangeOptions withOrigin(ChangeOrigin newOrigin) {
        return new ChangeOptions(idempotencyKey, seenVersion, isVersionImplicit, reason, mayLowerMargin, newOrigin);
    }

    /** Returns the header of a new call. */
    ChangeHeader createHeader() {
        ChangeHeader.Builder header = ChangeHeader.newBuilder()
                .setIdempotencyKey(Objects.requireNonNullElseGet(idempotencyKey, ChangeHeaders::generateKey))
                .setReason(reason);
        return (seenVersion == null
                        ? header.setIsVersionImplicit(!mayLowerMargin)
                        : header.setSeenVersion(seenVersion).setIsVersionImplicit(isVersionImplicit))
                .build();
    }
}
