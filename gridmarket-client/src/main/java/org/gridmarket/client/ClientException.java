package org.gridmarket.client;

import io.grpc.Status;
import java.util.Objects;
import org.gridmarket.core.InvalidInputException;

/** The failure of a call, after any retries. Bad input is reported as {@link InvalidInputException} instead. */
public final class ClientException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final int DEFAULT_RETRY_AFTER_MILLIS = 1000;

    /** The cause of a failure. */
    public enum Kind {
        UNAUTHENTICATED,
        PERMISSION_DENIED,
        /** The market, device, order or limit is unknown. */
        NOT_FOUND,
        /** The requested events, or the decision of a repeated command, are no longer retained, or were lost in a restore. */
        EXPIRED,
        /** An operator's change did not execute, because what it overwrites has changed since the version of its call. */
        SUPERSEDED,
        /** The node or the client is at capacity. Retry after {@link ClientException#getRetryAfterMillis}. */
        OVERLOADED,
        /** No leader answered in time, or the client was closed. The request may or may not have executed. */
        UNAVAILABLE,
        INTERNAL
    }

    private final Kind kind;
    private final int retryAfterMillis;

    ClientException(Kind kind, String message) {
        this(kind, message, DEFAULT_RETRY_AFTER_MILLIS);
    }

    ClientException(Kind kind, String message, int retryAfterMillis) {
        // An overload creates one for each command, and the stack of a client thread tells the caller nothing.
        super(message, null, /* enableSuppression= */ true, /* writableStackTrace= */ kind != Kind.OVERLOADED);
        this.kind = kind;
        this.retryAfterMillis = retryAfterMillis;
    }

    /** Returns the failure that a call with {@code status} has. */
    public static ClientException of(Status status) {
        Kind kind = switch (status.getCode()) {
            case UNAUTHENTICATED -> Kind.UNAUTHENTICATED;
            case PERMISSION_DENIED -> Kind.PERMISSION_DENIED;
            case NOT_FOUND -> Kind.NOT_FOUND;
            case FAILED_PRECONDITION -> Kind.SUPERSEDED;
            case OUT_OF_RANGE -> Kind.EXPIRED;
            case RESOURCE_EXHAUSTED -> Kind.OVERLOADED;
            default -> isUnavailable(status) ? Kind.UNAVAILABLE : Kind.INTERNAL;
        };
        return new ClientException(kind, describe(status));
    }

    /** As {@link #of}, but returns an {@link InvalidInputException} for bad input. */
    static RuntimeException toException(Status status) {
        return switch (status.getCode()) {
            case INVALID_ARGUMENT, ALREADY_EXISTS -> new InvalidInputException(describe(status));
            default -> of(status);
        };
    }

    /** Returns the status with which a gateway passes this failure on. */
    public Status toStatus() {
        Status status = switch (kind) {
            case UNAUTHENTICATED -> Status.UNAUTHENTICATED;
            case PERMISSION_DENIED -> Status.PERMISSION_DENIED;
            case NOT_FOUND -> Status.NOT_FOUND;
            case SUPERSEDED -> Status.FAILED_PRECONDITION;
            case EXPIRED -> Status.OUT_OF_RANGE;
            case OVERLOADED -> Status.RESOURCE_EXHAUSTED;
            case UNAVAILABLE -> Status.UNAVAILABLE;
            case INTERNAL -> Status.INTERNAL;
        };
        return status.withDescription(getMessage());
    }

    static ClientException createClosed() {
        return new ClientException(Kind.UNAVAILABLE, "the client is closed");
    }

    /** Returns whether another attempt, perhaps at another node, may succeed. */
    static boolean isUnavailable(Status status) {
        return switch (status.getCode()) {
            case OK, UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED, ABORTED -> true;
            // A status with a cause comes from the local transport, not from the server.
            case UNKNOWN, INTERNAL -> status.getCause() != null;
            default -> false;
        };
    }

    static String describe(Status status) {
        String description = Objects.requireNonNullElse(
                status.getDescription(), status.getCode().name());
        return status.getCause() == null
                ? description
                : description + ": " + status.getCause().getMessage();
    }

    public Kind getKind() {
        return kind;
    }

    public int getRetryAfterMillis() {
        return retryAfterMillis;
    }
}
