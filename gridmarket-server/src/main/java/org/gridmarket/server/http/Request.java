package org.gridmarket.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A complete request that matched a route. */
public final class Request {
    private static final Pattern BEARER_CREDENTIALS = Pattern.compile("(?i)Bearer +([!-~]+)");

    private final HttpHeaders headers;
    private final Map<String, String> pathParameters;
    private final Map<String, List<String>> queryParameters;
    private final byte[] body;

    Request(
            HttpHeaders headers,
            Map<String, String> pathParameters,
            Map<String, List<String>> queryParameters,
            byte[] body) {
        this.headers = headers;
        this.pathParameters = pathParameters;
        this.queryParameters = queryParameters;
        this.body = body;
    }

    /** Returns the percent-decoded path segment that matched {@code {name}} in the route's template. */
    public String getPathId(String name) {
        return Field.ofText(name, pathParameters.get(name)).asId();
    }

    public Field getQueryParameter(String name) {
        List<String> values = queryParameters.getOrDefault(name, List.of());
        if (values.size() > 1) {
            throw Field.ofText(name, values.get(1)).reject("the query parameter is repeated");
        }
        return Field.ofText(name, values.isEmpty() ? null : values.get(0));
    }

    /** Returns every value of a query parameter that may be repeated. */
    public List<Field> listQueryParameters(String name) {
        return queryParameters.getOrDefault(name, List.of()).stream()
                .map(value -> Field.ofText(name, value))
                .toList();
    }

    public Field getHeader(String name) {
        return Field.ofText(name, headers.get(name));
    }

    /** Parses the body as JSON, whatever its declared content type. */
    public Field parseJsonBody() {
        return Field.ofBody(Json.parse(body));
    }

    public String getBodyText() {
        return new String(body, StandardCharsets.UTF_8);
    }

    /** Returns whether the Accept header names {@code mediaType} explicitly. */
    public boolean accepts(String mediaType) {
        return headers.getAll(HttpHeaderNames.ACCEPT).stream()
                .anyMatch(value -> value.toLowerCase(Locale.ROOT).contains(mediaType));
    }

    /** Returns the unverified token of the Authorization header, or throws an exception with status 401. */
    public String getBearerToken() {
        Matcher matcher = BEARER_CREDENTIALS.matcher(headers.get(HttpHeaderNames.AUTHORIZATION, ""));
        if (!matcher.matches()) {
            throw HttpException.unauthenticated("expected the header 'Authorization: Bearer TOKEN'");
        }
        return matcher.group(1);
    }
}
