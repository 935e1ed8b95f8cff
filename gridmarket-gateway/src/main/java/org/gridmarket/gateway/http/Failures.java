package org.gridmarket.gateway.http;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.eclipse.jetty.http.HttpStatus;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.Futures;
import org.gridmarket.core.InvalidInputException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps the failures of handlers to status codes. */
public final class Failures {
    private static final Logger LOGGER = LoggerFactory.getLogger(Failures.class);

    private Failures() {}

    static HttpException translate(Throwable failure, String path, HttpLimits limits) {
        if (Futures.unwrap(failure) instanceof TimeoutException) {
            return HttpException.unavailable(
                    "request timed out after " + limits.handlerTimeout().toMillis() + " ms");
        }
        return translate(failure, path);
    }

    /** Returns the response to {@code failure}, and logs an unexpected one with {@code path}. */
    public static HttpException translate(Throwable failure, String path) {
        Throwable cause = Futures.unwrap(failure);
        String message = String.valueOf(cause.getMessage());
        if (cause instanceof HttpException exception) {
            return exception;
        }
        if (cause instanceof InvalidInputException) {
            return HttpException.invalidInput(message);
        }
        if (cause instanceof StatusRuntimeException exception
                && exception.getStatus().getCode() == Status.Code.PERMISSION_DENIED) {
            return HttpException.permissionDenied(
                    String.valueOf(exception.getStatus().getDescription()));
        }
        if (cause instanceof RejectedExecutionException) {
            return HttpException.unavailable("node is shutting down");
        }
        if (!(cause instanceof ClientException exception)) {
            return reportInternalError(cause, path);
        }
        return switch (exception.getKind()) {
            case UNAUTHENTICATED -> HttpException.unauthenticated(message);
            case PERMISSION_DENIED -> HttpException.permissionDenied(message);
            case NOT_FOUND -> HttpException.notFound(message);
            case SUPERSEDED -> new HttpException(HttpStatus.CONFLICT_409, "superseded", message);
            case EXPIRED -> HttpException.expired(message);
            case OVERLOADED ->
                new HttpException(HttpStatus.TOO_MANY_REQUESTS_429, "overloaded", message)
                        .withRetryAfter(exception.getRetryAfterMillis());
            case UNAVAILABLE -> HttpException.unavailable(message);
            case INTERNAL -> reportInternalError(exception, path);
        };
    }

    private static HttpException reportInternalError(Throwable cause, String path) {
        LOGGER.error("The request for {} failed", path, cause);
        return HttpException.internalError();
    }
}
