package org.gridmarket.gateway.http;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.IntConsumer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Response}, with at most one chunk in memory. */
final class ResponseWriter {
    private static final byte[] NO_CONTENT = {};

    private final org.eclipse.jetty.server.Response output;
    private final IntConsumer memoryReservation;
    private final EndPoint endPoint;
    private final Executor worker;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    private ResponseWriter(org.eclipse.jetty.server.Response output, IntConsumer memoryReservation, Executor worker) {
        this.output = output;
        this.memoryReservation = memoryReservation;
        endPoint = output.getRequest().getConnectionMetaData().getConnection().getEndPoint();
        this.worker = worker;
    }

    /** Starts to write. {@code memoryReservation} receives the size of the unsent content, and may throw to abort. */
    static CompletableFuture<Void> write(
            Response response,
            org.eclipse.jetty.server.Response output,
            IntConsumer memoryReservation,
            Executor worker) {
        ResponseWriter writer = new ResponseWriter(output, memoryReservation, worker);
        output.setStatus(response.status());
        response.headers().forEach(output.getHeaders()::put);
        if (response.body() instanceof Response.FixedBody body) {
            writer.writeLast(body.encode());
        } else if (response.body() instanceof Response.StreamedBody body) {
            writer.startStream(body, response.isEventStream());
        }
        return writer.completion;
    }

    private void startStream(Response.StreamedBody body, boolean isEventStream) {
        boolean isHead = HttpMethod.HEAD.is(output.getRequest().getMethod());
        if (output.getRequest().getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_1) {
            // Under "Connection: close" Jetty would omit the framing, and a truncated body would look complete.
            output.getHeaders().put(HttpHeader.TRANSFER_ENCODING, HttpHeaderValue.CHUNKED);
        }
        writeContent(false, NO_CONTENT, () -> {
            if (isHead) {
                writeLast(NO_CONTENT);
                return;
            }
            if (isEventStream) {
                new DisconnectionDetector(output).closeOnDisconnection();
            }
            writeNextChunk(body);
        });
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage reports any failure.
    private void writeNextChunk(Response.StreamedBody body) {
        CompletableFuture.completedFuture(body)
                .thenComposeAsync(source -> source.readChunk(this::executeIfConnected), this::executeIfConnected)
                .thenAccept(chunk -> chunk.ifPresentOrElse(
                        text -> writeContent(false, text.getBytes(StandardCharsets.UTF_8), () -> writeNextChunk(body)),
                        () -> writeLast(NO_CONTENT)))
                .whenComplete(this::abortOnFailure);
    }

    private void writeLast(byte[] content) {
        writeContent(true, content, () -> completion.complete(null));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage reports any failure.
    private void writeContent(boolean isLast, byte[] content, Runnable onWritten) {
        memoryReservation.accept(content.length);
        Callback.Completable.with(callback -> output.write(isLast, ByteBuffer.wrap(content), callback))
                .thenRun(() -> {
                    memoryReservation.accept(0);
                    onWritten.run();
                })
                .whenComplete(this::abortOnFailure);
    }

    /** Jetty closes the connection without the last chunk, and does not log an {@link EofException}. */
    private void abortOnFailure(@Nullable Void result, @Nullable Throwable failure) {
        if (failure != null) {
            completion.completeExceptionally(new EofException(failure));
        }
    }

    private void executeIfConnected(Runnable task) {
        if (!endPoint.isOpen()) {
            throw new RejectedExecutionException("connection is closed");
        }
        worker.execute(task);
    }
}
