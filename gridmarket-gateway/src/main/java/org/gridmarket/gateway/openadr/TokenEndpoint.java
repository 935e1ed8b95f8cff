package org.gridmarket.gateway.openadr;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.util.MultiMap;
import org.eclipse.jetty.util.UrlEncoded;
import org.gridmarket.gateway.http.Authenticator;
import org.gridmarket.gateway.http.Field;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;
import org.gridmarket.protocol.access.Caller;
import org.jspecify.annotations.Nullable;

/** The client credentials grant of RFC 6749. The client id is a token's name, and the access token is its secret. */
record TokenEndpoint(Authenticator authenticator) {
    private static final String BASIC_SCHEME = "Basic ";

    private record Credentials(String clientId, String secret, boolean isBasic) {}

    CompletableFuture<Response> issueToken(Request request) {
        MultiMap<String> form = new MultiMap<>();
        Credentials credentials;
        try {
            UrlEncoded.decodeUtf8To(request.getBodyText(), form);
            credentials = readCredentials(request, form);
        } catch (IllegalArgumentException exception) {
            // The exception's message quotes the input, which contains the secret.
            throw createBadRequest("invalid_request", "the form or the Authorization header is not correctly encoded");
        }
        if (!readParameter(form, "grant_type").equals("client_credentials")) {
            throw createBadRequest("unsupported_grant_type", "grant_type must be client_credentials");
        }
        return authenticator
                .findCaller(credentials.secret())
                .thenApply(caller -> grantToken(credentials, caller.orElse(null), form.containsKey("scope")));
    }

    private static Response grantToken(Credentials credentials, @Nullable Caller caller, boolean requestsScope) {
        if (caller == null || !caller.name().equals(credentials.clientId())) {
            HttpException failure = new HttpException(
                    HttpStatus.UNAUTHORIZED_401,
                    "invalid_client",
                    "client_id and client_secret are not the name and secret of a token");
            throw credentials.isBasic()
                    ? failure.withHeader("WWW-Authenticate", "Basic realm=\"gridmarket\"")
                    : failure;
        }
        Map<String, String> grant = new TreeMap<>(Map.of("access_token", credentials.secret(), "token_type", "Bearer"));
        // The token's role decides access, so no scope is refused. Some clients fail if the answer names other scopes.
        if (!requestsScope) {
            grant.put("scope", caller.canReadAllDevices() ? "read_all" : "read_targets read_ven_objects");
        }
        return Response.json(grant).withHeader("Pragma", "no-cache");
    }

    private static Credentials readCredentials(Request request, Map<String, List<String>> form) {
        String header = request.getHeader("Authorization")
                .asOptional()
                .map(Field::asText)
                .orElse("");
        if (!header.regionMatches(true, 0, BASIC_SCHEME, 0, BASIC_SCHEME.length())) {
            return new Credentials(
                    readParameter(form, "client_id"), readParameter(form, "client_secret"), /* isBasic= */ false);
        }
        byte[] decoded = Base64.getDecoder()
                .decode(header.substring(BASIC_SCHEME.length()).strip());
        String[] parts = new String(decoded, StandardCharsets.UTF_8).split(":", 2);
        if (parts.length < 2) {
            throw createBadRequest("invalid_request", "Basic credentials must be client_id:client_secret");
        }
        return new Credentials(
                URLDecoder.decode(parts[0], StandardCharsets.UTF_8),
                URLDecoder.decode(parts[1], StandardCharsets.UTF_8),
                /* isBasic= */ true);
    }

    private static String readParameter(Map<String, List<String>> form, String name) {
        List<String> values = form.getOrDefault(name, List.of());
        if (values.size() != 1) {
            throw createBadRequest(
                    "invalid_request", "the form has " + values.size() + " values of " + name + "; expected 1");
        }
        return values.get(0);
    }

    private static HttpException createBadRequest(String code, String message) {
        return new HttpException(HttpStatus.BAD_REQUEST_400, code, message);
    }
}
