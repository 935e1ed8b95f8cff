package org.gridmarket.gateway.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpStatus;

/** An immutable HTTP response. */
public record Response(int status, Map<String, String> headers, Body body) {
    public static final String EVENT_STREAM_TYPE = "text/event-stream";
    public static final Response EMPTY_OBJECT = json(Map.of());

    /** The content of a response. */
    public sealed interface Body {}

    /** A body of known length. The server encodes it on a worker thread, never on an event loop. */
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
        /**
         * Returns the next chunk, or empty at the end. A failure aborts the connection. Must not block.
         *
         * @param worker runs tasks on the server's threads; it rejects tasks once the connection has closed
         */
        CompletableFuture<Optional<String>> readChunk(Executor worker);

        /** Returns the memory that the body holds until it has been sent, apart from the present chunk. */
        default long getRetainedBytes() {
            return 0;
        }

        /** Called once, however the response ends. */
        default void close() {}
    }

    /** Returns status 200 with {@code value} encoded by {@link Json#encode}. */
    public static Response json(Object value) {
        return deferredJson(() -> value);
    }

    /** As {@link #json}, for a value that is too costly to compute on an event loop. */
    public static Response deferredJson(Supplier<Object> value) {
        return deferred("application/json", () -> Json.encode(value.get()).getBytes(StandardCharsets.UTF_8));
    }

    public static Response bytes(String contentType, byte[] content) {
        return deferred(contentType, () -> content);
    }

    public static Response deferred(String contentType, FixedBody body) {
        return of(contentType, body);
    }

    /** Returns the class path resource {@code name}, relative to the package of {@code owner}. */
    public static Response resource(String contentType, Class<?> owner, String name) {
        try (InputStream stream = Objects.requireNonNull(owner.getResourceAsStream(name), name)) {
            return bytes(contentType, stream.readAllBytes());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public static Response stream(String contentType, StreamedBody body) {
        return of(contentType, body);
    }

    /** Returns Server-Sent Events. The connection serves no further request, and nginx does not buffer it. */
    public static Response eventStream(StreamedBody body) {
        return of(EVENT_STREAM_TYPE, body).withHeader("Connection", "close").withHeader("X-Accel-Buffering", "no");
    }

    boolean isEventStream() {
        return EVENT_STREAM_TYPE.equals(headers.get("Content-Type"));
    }

    private static Response of(String contentType, Body body) {
        return new Response(
                HttpStatus.OK_200,
                Map.of("Content-Type", contentType, "Cache-Control", "no-store", "X-Content-Type-Options", "nosniff"),
                body);
    }

    public Response withStatus(int newStatus) {
        return new Response(newStatus, headers, body);
    }

    public Response withHeader(String name, String value) {
        Map<String, String> newHeaders = new LinkedHashMap<>(headers);
        newHeaders.put(name, value);
        return new Response(status, newHeaders, body);
    }
}
