package org.gridmarket.gateway.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpURI;
import org.eclipse.jetty.util.Fields;
import org.eclipse.jetty.util.UrlEncoded;
import org.gridmarket.client.ChangeOrigin;
import org.gridmarket.protocol.access.Caller;
import org.jspecify.annotations.Nullable;

/** A complete request that matched a route. */
public final class Request {
    private static final Pattern BEARER_CREDENTIALS = Pattern.compile("(?i)Bearer +([!-~]+)");

    private final HttpFields headers;
    private final Map<String, String> encodedPathParameters;
    private final Fields queryParameters = new Fields(/* caseSensitive= */ true);
    private final byte[] body;
    private final @Nullable Caller caller;
    private final ChangeOrigin origin;
    private final BooleanSupplier isCallerGone;
    private final Executor worker;
    private boolean hasTimeout = true;

    /** Throws an exception if {@code route} needs a token, or does not declare one of the query parameters. */
    Request(
            Router.Route route,
            HttpURI uri,
            HttpFields headers,
            byte[] body,
            @Nullable Caller caller,
            ChangeOrigin origin,
            BooleanSupplier isCallerGone,
            Executor worker) {
        this.worker = worker;
        this.isCallerGone = isCallerGone;
        this.headers = headers;
        this.encodedPathParameters = route.path().getPathParams(uri.getPath());
        this.body = body;
        this.caller = caller;
        this.origin = origin;
        if (route.requiresToken()) {
            requireCaller();
        }
        try {
            UrlEncoded.decodeUtf8To(Objects.toString(uri.getQuery(), ""), queryParameters);
        } catch (IllegalArgumentException exception) {
            throw Field.ofText("query", uri.getQuery()).reject("expected percent-encoded UTF-8");
        }
        for (Fields.Field parameter : queryParameters) {
            if (!route.acceptsQueryName(parameter.getName())) {
                String expectation = route.queryNames().isEmpty() ? "none" : "one of " + route.queryNames();
                throw Field.ofText(parameter.getName(), parameter.getValue())
                        .reject("unknown query parameter; expected " + expectation);
            }
        }
    }

    /** Returns the percent-decoded path segment that matched {@code {name}} in the route's template. */
    public String getPathId(String name) {
        // In a path, unlike a form, a plus sign is literal.
        String segment =
                Objects.requireNonNull(encodedPathParameters.get(name), name).replace("+", "%2B");
        return Field.ofText(name, URLDecoder.decode(segment, StandardCharsets.UTF_8))
                .asId();
    }

    public Field getQueryParameter(String name) {
        List<Field> values = listQueryParameters(name);
        if (values.size() > 1) {
            throw values.get(1).reject("the query parameter is repeated");
        }
        return values.isEmpty() ? Field.ofText(name, null) : values.get(0);
    }

    /** Returns every value of a query parameter that may be repeated. */
    public List<Field> listQueryParameters(String name) {
        return queryParameters.getValuesOrEmpty(name).stream()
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

    /** As {@link #parseJsonBody}, but an absent body is an empty object. */
    Field parseOptionalJsonBody() {
        return body.length == 0 ? Field.ofBody(JsonNodeFactory.instance.objectNode()) : parseJsonBody();
    }

    public int getBodyBytes() {
        return body.length;
    }

    /** Returns the executor for a parse or an encoding that starts after the handler has returned. */
    public Executor getWorker() {
        return worker;
    }

    public String getBodyText() {
        return new String(body, StandardCharsets.UTF_8);
    }

    /** Returns whether the Accept header names {@code mediaType} explicitly, and gives JSON no higher quality. */
    public boolean accepts(String mediaType) {
        // The values are in order of quality, without those of quality 0.
        return headers
                .getQualityCSV(HttpHeader.ACCEPT, (ToIntFunction<String>) value -> isType(value, mediaType) ? 1 : 0)
                .stream()
                .filter(value -> isType(value, mediaType) || isType(value, "application/json"))
                .findFirst()
                .filter(value -> isType(value, mediaType))
                .isPresent();
    }

    private static boolean isType(String value, String mediaType) {
        return HttpField.stripParameters(value).equalsIgnoreCase(mediaType);
    }

    /** Returns the authenticated caller, or throws an exception with status 401. */
    public Caller requireCaller() {
        if (caller == null) {
            throw createAuthenticationFailure(headers);
        }
        return caller;
    }

    ChangeOrigin getOrigin() {
        return origin;
    }

    /** Returns whether the peer has disconnected or has been answered with a timeout. */
    boolean isCallerGone() {
        return isCallerGone.getAsBoolean();
    }

    /** Exempts a handler that has a timeout of its own from {@link HttpLimits#handlerTimeout}. It must precede the handler's return. */
    public void disableTimeout() {
        hasTimeout = false;
    }

    boolean hasTimeout() {
        return hasTimeout;
    }

    public String getBearerToken() {
        return findBearerToken(headers).orElseThrow();
    }

    static Optional<String> findBearerToken(HttpFields headers) {
        Matcher matcher = BEARER_CREDENTIALS.matcher(Objects.toString(headers.get(HttpHeader.AUTHORIZATION), ""));
        return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
    }

    static HttpException createAuthenticationFailure(HttpFields headers) {
        return HttpException.unauthenticated(
                findBearerToken(headers).isPresent()
                        ? "the bearer token is unknown or revoked"
                        : "expected the header 'Authorization: Bearer TOKEN'");
    }
}
