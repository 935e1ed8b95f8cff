package org.gridmarket.replication.transport;

import com.google.protobuf.ByteString;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The connecting end of a connection: sends messages and requests, and matches responses. It is not reused after a
 * failure.
 *
 * <p>A connection that carries traffic but receives nothing is pinged and then closed. Otherwise TCP's retransmission
 * backoff would keep a link unusable long after a partition has healed.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed Netty operation closes the channel.
final class OutboundConnection extends Connection {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final long LIVENESS_INTERVAL_MILLIS = 1_000;
    private static final int SILENT_INTERVALS_BEFORE_PING = 2;
    private static final int SILENT_INTERVALS_BEFORE_CLOSE = 5;

    private record PendingRequest(CompletableFuture<ByteString> response, Duration timeout) {}

    private final String peerId;
    private final Map<Long, PendingRequest> pendingRequests = new ConcurrentHashMap<>();
    private final AtomicLong lastRequestId = new AtomicLong();
    private final long createdNanos = System.nanoTime();
    private volatile @Nullable IOException failure;

    // Confined to the event loop.
    private boolean livenessCheckScheduled;
    private boolean receivedSinceCheck;
    private int silentIntervalCount;

    OutboundConnection(String peerId) {
        super(new NioSocketChannel());
        this.peerId = peerId;
    }

    void connect(TransportConfig config, InetSocketAddress address) {
        TransportConfig.Tls tls = config.tls();
        SslHandler sslHandler = null;
        if (tls != null) {
            sslHandler = tls.clientContext().newHandler(channel.alloc(), address.getHostString(), address.getPort());
            sslHandler.setHandshakeTimeoutMillis(SILENT_INTERVALS_BEFORE_CLOSE * LIVENESS_INTERVAL_MILLIS);
        }
        installPipeline(sslHandler);
        channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
        String handshake = formatHandshakePrefix(config.clusterId(), peerId) + config.nodeId();
        enqueueFrame(Frame.createConnectionFrame(Frame.Kind.HANDSHAKE, handshake));
        config.eventLoopGroup().register(channel);
        channel.connect(address).addListener(connected -> {
            if (!connected.isSuccess()) {
                fail(String.valueOf(connected.cause()));
            } else if (tls == null) {
                flushQueue();
            }
        });
    }

    /** With TLS, nothing is sent before the peer has proved its node id. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            checkPeerCertificate(peerId);
            flushQueue();
        }
    }

    /** Returns whether this connection has failed and is old enough for another attempt. */
    boolean isReplaceable() {
        return failure != null && System.nanoTime() - createdNanos >= NodeTransport.RECONNECT_DELAY_NANOS;
    }

    boolean sendMessage(ChannelType channelType, ByteString payload) {
        return failure == null && enqueueFrame(new Frame(Frame.Kind.MESSAGE, channelType, 0, payload));
    }

    CompletableFuture<ByteString> sendRequest(ChannelType channelType, ByteString payload, Duration timeout) {
        long requestId = lastRequestId.incrementAndGet();
        CompletableFuture<ByteString> response = new CompletableFuture<>();
        pendingRequests.put(requestId, new PendingRequest(response, timeout));
        response.whenComplete((result, error) -> pendingRequests.remove(requestId));
        IOException knownFailure = failure;
        if (knownFailure != null) {
            response.completeExceptionally(knownFailure);
        } else if (!enqueueFrame(new Frame(Frame.Kind.REQUEST, channelType, requestId, payload))) {
            response.completeExceptionally(new IOException("the write queue to node " + peerId + " is full"));
        }
        return response;
    }

    @Override
    void writeFrame(Frame frame) {
        PendingRequest request = pendingRequests.get(frame.requestId());
        if (request != null) {
            long timeoutMillis = request.timeout().toMillis();
            Runnable expire = () -> request.response()
                    .completeExceptionally(
                            new TimeoutException("no response from node " + peerId + " in " + timeoutMillis + " ms"));
            Future<?> timer = channel.eventLoop().schedule(expire, timeoutMillis, TimeUnit.MILLISECONDS);
            request.response().whenComplete((result, error) -> timer.cancel(false));
        }
        super.writeFrame(frame);
        scheduleLivenessCheck();
    }

    @Override
    void handleFrame(Frame frame) throws IOException {
        receivedSinceCheck = true;
        if (frame.kind() == Frame.Kind.HANDSHAKE_REJECTION) {
            throw new IOException("rejected: " + frame.payload().toStringUtf8());
        }
        PendingRequest request = pendingRequests.get(frame.requestId());
        if (request == null) {
            return;
        }
        if (frame.kind() == Frame.Kind.RESPONSE) {
            request.response().complete(frame.payload());
        } else {
            request.response()
                    .completeExceptionally(new IOException(
                            "node " + peerId + ": " + frame.payload().toStringUtf8()));
        }
    }

    private void scheduleLivenessCheck() {
        if (!livenessCheckScheduled && failure == null) {
            livenessCheckScheduled = true;
            receivedSinceCheck = false;
            channel.eventLoop().schedule(this::checkLiveness, LIVENESS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void checkLiveness() {
        livenessCheckScheduled = false;
        silentIntervalCount = receivedSinceCheck ? 0 : silentIntervalCount + 1;
        if (silentIntervalCount == SILENT_INTERVALS_BEFORE_PING) {
            enqueueFrame(Frame.createConnectionFrame(Frame.Kind.PING, ""));
        } else if (silentIntervalCount == SILENT_INTERVALS_BEFORE_CLOSE) {
            fail("nothing received for " + silentIntervalCount * LIVENESS_INTERVAL_MILLIS + " ms");
        }
        if (silentIntervalCount > 0 || !pendingRequests.isEmpty()) {
            scheduleLivenessCheck();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        fail("closed");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        fail(cause.toString());
    }

    private void fail(String reason) {
        if (failure == null) {
            IOException cause = new IOException("connection to node " + peerId + ": " + reason);
            failure = cause;
            channel.close();
            pendingRequests.values().forEach(request -> request.response().completeExceptionally(cause));
        }
    }
}
