package org.gridmarket.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashMap;
import java.util.Map;

/** A failure that becomes the JSON response {@code {"error": code, "message": message, ...details}}. */
public final class HttpException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final long DEFAULT_RETRY_AFTER_MILLIS = 1000;

    private final transient HttpResponseStatus status;
    private final transient Map<String, Object> body = new LinkedHashMap<>();
    private long retryAfterMillis = DEFAULT_RETRY_AFTER_MILLIS;

    /** Creates a failure whose {@code code} is a stable snake-case name for programs to match. */
    public HttpException(HttpResponseStatus status, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        body.put("error", code);
        body.put("message", message);
    }

    public static HttpException invalidInput(String message) {
        return new HttpException(HttpResponseStatus.BAD_REQUEST, "invalid_input", message);
    }

    public static HttpException unauthenticated(String message) {
        return new HttpException(HttpResponseStatus.UNAUTHORIZED, "unauthenticated", message);
    }

    public static HttpException permissionDenied(String message) {
        return new HttpException(HttpResponseStatus.FORBIDDEN, "permission_denied", message);
    }

    public static HttpException notFound(String message) {
        return new HttpException(HttpResponseStatus.NOT_FOUND, "not_found", message);
    }

    public static HttpException expired(String message) {
        return new HttpException(HttpResponseStatus.GONE, "events_expired", message);
    }

    public static HttpException unavailable(String message) {
        return new HttpException(HttpResponseStatus.SERVICE_UNAVAILABLE, "unavailable", message);
    }

    /** Adds a field to the response body. */
    public HttpException withDetail(String name, Object value) {
        body.put(name, value);
        return this;
    }

    public HttpException withRetryAfter(long millis) {
        retryAfterMillis = millis;
        return withDetail("retryAfterMillis", millis);
    }

    public HttpResponseStatus getStatus() {
        return status;
    }

    public String getCode() {
        return String.valueOf(body.get("error"));
    }

    Response toResponse() {
        return toResponse(body);
    }

    Response toResponse(Object jsonBody) {
        Response response = Response.json(jsonBody).withStatus(status);
        return switch (status.code()) {
            case 401 -> response.withHeader("WWW-Authenticate", "Bearer");
            case 429, 503 -> response.withHeader("Retry-After", Long.toString((retryAfterMillis + 999) / 1000));
            default -> response;
        };
    }
}
