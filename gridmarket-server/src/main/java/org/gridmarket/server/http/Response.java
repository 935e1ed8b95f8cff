package org.gridmarket.server.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An immutable HTTP response. */
public record Response(HttpResponseStatus status, Map<String, String> headers, Body body) {
    /** The content of a response. */
    public sealed interface Body {}

    /** A body of known length. The server encodes it on its worker thread, never on an event loop. */
    @FunctionalInterface
    public non-sealed interface FixedBody extends Body {
        byte[] encode();
    }

    /**
     * A body that the server pulls. It requests a chunk only after the socket has accepted the previous one, so a slow
     * reader holds one chunk, and it stops requesting when the connection closes.
     */
    @FunctionalInterface
    public non-sealed interface StreamedBody extends Body {
        /** Returns the next chunk, or empty at the end. A failure aborts the connection. Must not block. */
        CompletableFuture<Optional<String>> readChunk();
    }

    /** Returns status 200 with {@code value} encoded by {@link Json#encode}. */
    public static Response json(Object value) {
        return of("application/json", (FixedBody) () -> Json.encode(value).getBytes(StandardCharsets.UTF_8));
    }

    public static Response bytes(String contentType, byte[] content) {
        return of(contentType, (FixedBody) () -> content);
    }

    public static Response stream(String contentType, StreamedBody body) {
        return of(contentType, body);
    }

    private static Response of(String contentType, Body body) {
        return new Response(
                HttpResponseStatus.OK,
                Map.of("Content-Type", contentType, "Cache-Control", "no-store", "X-Content-Type-Options", "nosniff"),
                body);
    }

    public Response withStatus(HttpResponseStatus newStatus) {
        return new Response(newStatus, headers, body);
    }

    public Response withHeader(String name, String value) {
        Map<String, String> newHeaders = new LinkedHashMap<>(headers);
        newHeaders.put(name, value);
        return new Response(status, newHeaders, body);
    }
}
