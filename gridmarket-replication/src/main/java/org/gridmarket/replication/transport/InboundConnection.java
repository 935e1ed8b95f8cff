package org.gridmarket.replication.transport;

import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The accepting end of a connection: checks the handshake, then dispatches messages and requests to handlers. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed Netty operation closes the channel.
final class InboundConnection extends Connection {
    private static final Logger LOG = LoggerFactory.getLogger(InboundConnection.class);
    private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;

    private final String expectedHandshakePrefix;
    private final Map<ChannelType, MessageHandler> messageHandlers;
    private final Map<ChannelType, RequestHandler> requestHandlers;
    private final Consumer<String> disconnectHandler;
    private @Nullable String senderId;

    InboundConnection(
            Channel channel,
            TransportConfig config,
            Map<ChannelType, MessageHandler> messageHandlers,
            Map<ChannelType, RequestHandler> requestHandlers,
            Consumer<String> disconnectHandler) {
        super(channel);
        this.expectedHandshakePrefix = formatHandshakePrefix(config.clusterId(), config.nodeId());
        this.messageHandlers = messageHandlers;
        this.requestHandlers = requestHandlers;
        this.disconnectHandler = disconnectHandler;
    }

    void accept(TransportConfig.@Nullable Tls tls) {
        SslHandler sslHandler = null;
        if (tls != null) {
            sslHandler = tls.serverContext().newHandler(channel.alloc());
            sslHandler.engine().setNeedClientAuth(true);
        }
        installPipeline(sslHandler);
        channel.eventLoop().schedule(this::closeIfUnidentified, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private void closeIfUnidentified() {
        if (senderId == null) {
            channel.close();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (senderId != null) {
            disconnectHandler.accept(senderId);
        }
    }

    @Override
    void handleFrame(Frame frame) throws IOException {
        if (senderId == null) {
            senderId = checkHandshake(frame);
            flushQueue();
            return;
        }
        switch (frame.kind()) {
            case PING -> enqueueFrame(frame);
            case MESSAGE -> dispatchMessage(senderId, frame);
            case REQUEST ->
                dispatchRequest(senderId, frame)
                        .whenComplete((response, error) -> sendResponse(frame, response, error));
            default -> throw new IOException("unexpected " + frame.kind() + " frame from node " + senderId);
        }
    }

    private String checkHandshake(Frame frame) throws IOException {
        String handshake =
                frame.kind() == Frame.Kind.HANDSHAKE ? frame.payload().toStringUtf8() : "";
        try {
            if (!handshake.startsWith(expectedHandshakePrefix)) {
                throw new IOException("expected handshake '" + expectedHandshakePrefix + "...'");
            }
            String claimedId = handshake.substring(expectedHandshakePrefix.length());
            checkPeerCertificate(claimedId);
            return claimedId;
        } catch (IOException e) {
            enqueueFrame(Frame.createConnectionFrame(Frame.Kind.HANDSHAKE_REJECTION, String.valueOf(e.getMessage())));
            flushQueue();
            throw e;
        }
    }

    private void dispatchMessage(String sender, Frame frame) {
        MessageHandler handler = messageHandlers.get(frame.channelType());
        if (handler == null) {
            return;
        }
        try {
            handler.handleMessage(sender, frame.payload());
        } catch (RuntimeException e) {
            LOG.warn("Dropped a {} message from node {}", frame.channelType(), sender, e);
        }
    }

    private CompletableFuture<ByteString> dispatchRequest(String sender, Frame frame) {
        RequestHandler handler = requestHandlers.get(frame.channelType());
        if (handler == null) {
            return CompletableFuture.failedFuture(new IOException("no handler for channel " + frame.channelType()));
        }
        try {
            return handler.handleRequest(sender, frame.payload()).thenApply(NodeTransport::checkPayloadSize);
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void sendResponse(Frame request, ByteString response, @Nullable Throwable error) {
        Frame.Kind kind = Frame.Kind.RESPONSE;
        ByteString payload = response;
        if (error != null) {
            kind = Frame.Kind.ERROR;
            payload = ByteString.copyFromUtf8(Objects.requireNonNullElse(error.getMessage(), error.toString()));
        }
        if (!enqueueFrame(new Frame(kind, request.channelType(), request.requestId(), payload))) {
            channel.close();
        }
    }
}
