package org.gridmarket.gateway.http;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.jspecify.annotations.Nullable;

/** Reads the reason and the conditional headers of an operator's write, and writes the {@code ETag} that they refer to. */
public final class ChangeConditions {
    /** The quotes and the weak prefix, which a proxy that compresses adds, are optional. */
    private static final Pattern ENTITY_TAG = Pattern.compile("(?:W/)?(\"?)(\\d{1,18})\\1");

    private ChangeConditions() {}

    public static Response addVersion(Response response, long version) {
        return response.withHeader(HttpHeader.ETAG.asString(), "\"" + version + "\"");
    }

    static ChangeOptions readOptions(Request request, Field body) {
        Field reason = body.get("reason").isPresent() ? body.get("reason") : request.getQueryParameter("reason");
        return ChangeOptions.forProxy(request.getOrigin())
                .withIdempotencyKey(request.getHeader("Idempotency-Key")
                        .asOptional()
                        .map(Field::asId)
                        .orElseGet(ChangeHeaders::generateKey))
                .withSeenVersion(readSeenVersion(request.getHeader(HttpHeader.IF_MATCH.asString())))
                .withReason(reason.isPresent() ? reason.asText() : "");
    }

    /** An asterisk matches every version, and so names none. */
    private static @Nullable Long readSeenVersion(Field header) {
        if (!header.isPresent() || header.hasText("*")) {
            return null;
        }
        Matcher matcher = ENTITY_TAG.matcher(header.asText());
        if (!matcher.matches()) {
            throw createMismatch(
                    String.valueOf(header.reject("expected one ETag of an earlier response, such as \"12\"")
                            .getMessage()));
        }
        return Long.valueOf(matcher.group(2));
    }

    static HttpException createMismatch(String message) {
        return new HttpException(HttpStatus.PRECONDITION_FAILED_412, "version_mismatch", message);
    }
}
