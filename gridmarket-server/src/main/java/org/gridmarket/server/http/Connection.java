package org.gridmarket.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one connection on its event loop. Reading pauses from the end of a request until the socket has accepted its
 * response, so pipelined requests are answered in order and a peer that does not read cannot accumulate responses.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in closing the channel.
final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);

    /** Closing a socket with unread input resets it, so a rejected peer gets this long to read the error. */
    private static final Duration LINGER_TIMEOUT = Duration.ofSeconds(5);

    private final SocketChannel channel;
    private final Dispatcher dispatcher;
    private final MemoryReservation memory;
    private final int maxBodyBytes;
    private final Duration idleTimeout;
    private final @Nullable HttpException refusal;

    private @Nullable HttpRequest head;
    private ByteArrayOutputStream requestBody = new ByteArrayOutputStream();
    private @Nullable Future<?> closeTimer;
    private boolean discardingInput;

    /** Creates the handler. If {@code refusal} is not null, it is the response to the first request. */
    Connection(
            SocketChannel channel,
            Dispatcher dispatcher,
            MemoryReservation memory,
            HttpLimits limits,
            @Nullable HttpException refusal) {
        this.channel = channel;
        this.dispatcher = dispatcher;
        this.memory = memory;
        this.maxBodyBytes = limits.maxBodyBytes();
        this.idleTimeout = refusal == null ? limits.idleTimeout() : LINGER_TIMEOUT;
        this.refusal = refusal;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        scheduleClose(idleTimeout);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        discardingInput = true;
        cancelClose();
        memory.resize(0);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        abort(cause);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (discardingInput) {
            return;
        }
        try {
            receive(message);
        } catch (HttpException exception) {
            discardingInput = true;
            requestBody = new ByteArrayOutputStream();
            send(exception.toResponse(), false, () -> scheduleClose(LINGER_TIMEOUT));
        }
    }

    private void receive(HttpObject message) {
        if (refusal != null) {
            throw refusal;
        }
        if (message.decoderResult().isFailure()) {
            throw HttpException.invalidInput(
                    "request is malformed: " + message.decoderResult().cause().getMessage());
        }
        if (message instanceof HttpRequest request) {
            head = request;
            checkBodySize(HttpUtil.getContentLength(request, 0L));
            if (HttpUtil.is100ContinueExpected(request)) {
                channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
        }
        if (message instanceof HttpContent content) {
            appendContent(content);
        }
        if (message instanceof LastHttpContent) {
            dispatch(Objects.requireNonNull(head));
        }
    }

    private void appendContent(HttpContent content) {
        int bodyBytes = requestBody.size() + content.content().readableBytes();
        checkBodySize(bodyBytes);
        memory.resize(bodyBytes);
        requestBody.writeBytes(ByteBufUtil.getBytes(content.content()));
    }

    private void checkBodySize(long bodyBytes) {
        if (bodyBytes > maxBodyBytes) {
            String message = "body exceeds the limit of " + maxBodyBytes + " bytes";
            throw new HttpException(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "body_too_large", message);
        }
    }

    private void dispatch(HttpRequest request) {
        byte[] body = requestBody.toByteArray();
        requestBody = new ByteArrayOutputStream();
        channel.config().setAutoRead(false);
        cancelClose();
        dispatcher
                .dispatch(channel.remoteAddress().getAddress(), request, body)
                .thenAcceptAsync(response -> respond(request, response), channel.eventLoop())
                .exceptionally(this::abort);
    }

    private void respond(HttpRequest request, Response response) {
        boolean keepAlive = request.protocolVersion().isKeepAliveDefault()
                && HttpUtil.isKeepAlive(request)
                && response.body() instanceof Response.FixedBody;
        Runnable onSent = keepAlive ? this::awaitRequest : channel::close;
        try {
            send(response, keepAlive, onSent);
        } catch (HttpException budgetExhausted) {
            send(budgetExhausted.toResponse(), keepAlive, onSent);
        }
    }

    private void awaitRequest() {
        scheduleClose(idleTimeout);
        channel.config().setAutoRead(true);
    }

    private void send(Response response, boolean keepAlive, Runnable onSent) {
        if (response.body() instanceof Response.FixedBody body) {
            byte[] content = body.encode();
            HttpResponse message = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, response.status(), Unpooled.wrappedBuffer(content));
            HttpUtil.setContentLength(message, content.length);
            write(addHeaders(message, response, keepAlive), onSent);
        } else if (response.body() instanceof Response.StreamedBody body) {
            // Reading resumes only to notice at once when the peer disconnects.
            discardingInput = true;
            channel.config().setAutoRead(true);
            HttpResponse message = new DefaultHttpResponse(HttpVersion.HTTP_1_1, response.status());
            HttpUtil.setTransferEncodingChunked(message, true);
            write(addHeaders(message, response, keepAlive), () -> sendNextChunk(body, onSent));
        }
    }

    private static HttpResponse addHeaders(HttpResponse message, Response response, boolean keepAlive) {
        response.headers().forEach(message.headers()::set);
        HttpUtil.setKeepAlive(message, keepAlive);
        return message;
    }

    private void sendNextChunk(Response.StreamedBody body, Runnable onSent) {
        dispatcher
                .readChunk(body, channel::isActive)
                .thenAcceptAsync(
                        chunk -> chunk.ifPresentOrElse(
                                text -> write(encodeChunk(text), () -> sendNextChunk(body, onSent)),
                                () -> write(LastHttpContent.EMPTY_LAST_CONTENT, onSent)),
                        channel.eventLoop())
                .exceptionally(this::abort);
    }

    private static HttpContent encodeChunk(String text) {
        return new DefaultHttpContent(Unpooled.wrappedBuffer(text.getBytes(StandardCharsets.UTF_8)));
    }

    private void write(HttpObject message, Runnable onWritten) {
        if (!channel.isActive()) {
            return;
        }
        memory.resize(message instanceof HttpContent content ? content.content().readableBytes() : 0);
        scheduleClose(idleTimeout);
        channel.writeAndFlush(message).addListener(result -> {
            memory.resize(0);
            cancelClose();
            if (result.isSuccess()) {
                onWritten.run();
            } else {
                abort(result.cause());
            }
        });
    }

    private @Nullable Void abort(Throwable cause) {
        LOGGER.debug("Closing the connection from {}", channel.remoteAddress(), cause);
        channel.close();
        return null;
    }

    private void scheduleClose(Duration timeout) {
        cancelClose();
        closeTimer = channel.eventLoop().schedule(() -> channel.close(), timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void cancelClose() {
        if (closeTimer != null) {
            closeTimer.cancel(false);
        }
    }
}
