package org.gridmarket.gateway.http;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.eclipse.jetty.http.HttpStatus;

/** A failure that becomes the JSON response {@code {"error": code, "message": message, ...details}}. */
public final class HttpException extends RuntimeException {
    private static final long serialVersionUID = 1L;
    private static final long DEFAULT_RETRY_AFTER_MILLIS = 1000;

    private final int status;
    private final transient Map<String, Object> body = new LinkedHashMap<>();
    private final transient Map<String, String> headers = new LinkedHashMap<>();
    private long retryAfterMillis = DEFAULT_RETRY_AFTER_MILLIS;

    /** Creates a failure whose {@code code} is a stable snake-case name for programs to match. */
    public HttpException(int status, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        body.put("error", code);
        body.put("message", message);
    }

    public static HttpException invalidInput(String message) {
        return new HttpException(HttpStatus.BAD_REQUEST_400, "invalid_input", message);
    }

    public static HttpException unauthenticated(String message) {
        return new HttpException(HttpStatus.UNAUTHORIZED_401, "unauthenticated", message);
    }

    public static HttpException permissionDenied(String message) {
        return new HttpException(HttpStatus.FORBIDDEN_403, "permission_denied", message);
    }

    public static HttpException notFound(String message) {
        return new HttpException(HttpStatus.NOT_FOUND_404, "not_found", message);
    }

    public static HttpException expired(String message) {
        return new HttpException(HttpStatus.GONE_410, "events_expired", message);
    }

    public static HttpException unavailable(String message) {
        return new HttpException(HttpStatus.SERVICE_UNAVAILABLE_503, "unavailable", message);
    }

    static HttpException internalError() {
        return new HttpException(
                HttpStatus.INTERNAL_SERVER_ERROR_500, "internal_error", "request failed; see the node's log");
    }

    public HttpException withHeader(String name, String value) {
        headers.put(name, value);
        return this;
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

    public int getStatus() {
        return status;
    }

    public String getCode() {
        return String.valueOf(body.get("error"));
    }

    public Map<String, Object> getBody() {
        return Collections.unmodifiableMap(body);
    }

    Response toResponse() {
        return toResponse(body);
    }

    Response toResponse(Object jsonBody) {
        Response response = Response.json(jsonBody).withStatus(status);
        for (Map.Entry<String, String> header : headers.entrySet()) {
            response = response.withHeader(header.getKey(), header.getValue());
        }
        return switch (status) {
            case 401 -> response.withHeader("WWW-Authenticate", headers.getOrDefault("WWW-Authenticate", "Bearer"));
            case 429, 503 -> response.withHeader("Retry-After", Long.toString((retryAfterMillis + 999) / 1000));
            default -> response;
        };
    }
}
