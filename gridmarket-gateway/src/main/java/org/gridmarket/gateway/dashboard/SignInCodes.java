package org.gridmarket.gateway.dashboard;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.gateway.http.HttpException;
import org.gridmarket.gateway.http.Request;
import org.gridmarket.gateway.http.Response;

/** Single-use codes that stand for a token in an address, which browsers and terminals record. They exist only in memory. It is thread-safe. */
public final class SignInCodes {
    /** Exchanges the caller's token for the path and fragment of a sign-in address, as text. */
    public static final String ISSUE_PATH = "/dashboard/sign-in-codes";

    private static final Duration VALIDITY = Duration.ofHours(1);
    private static final int MAX_CODE_COUNT = 1024;

    private final Cache<String, String> tokensByCode = CacheBuilder.newBuilder()
            .expireAfterWrite(VALIDITY)
            .maximumSize(MAX_CODE_COUNT)
            .build();

    SignInCodes() {}

    /** Returns the path and fragment that open the dashboard with {@code token}, once. */
    public String issuePath(String token) {
        String code = UUID.randomUUID().toString();
        tokensByCode.put(code, token);
        return "/#code=" + code;
    }

    CompletableFuture<Response> issueCode(Request request) {
        if (!request.requireCaller().canReadAllDevices()) {
            throw HttpException.permissionDenied(
                    "token '" + request.requireCaller().name() + "' is limited to its own devices");
        }
        return CompletableFuture.completedFuture(
                Response.bytes("text/plain", issuePath(request.getBearerToken()).getBytes(StandardCharsets.UTF_8)));
    }

    CompletableFuture<Response> redeemCode(Request request) {
        String token = tokensByCode
                .asMap()
                .remove(request.parseJsonBody().asObject("code").get("code").asText());
        if (token == null) {
            throw HttpException.unauthenticated(
                    "the address has been used or has expired; run 'gridmarket dashboard' for another");
        }
        return CompletableFuture.completedFuture(Response.json(Map.of("token", token)));
    }
}
