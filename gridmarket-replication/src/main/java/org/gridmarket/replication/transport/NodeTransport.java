package org.gridmarket.replication.transport;

import com.google.protobuf.ByteString;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's endpoint for traffic with other nodes. Thread-safe; only {@link #start} and {@link #close} block.
 *
 * <p>The first send to a peer opens one connection, which carries all of this node's messages and requests to that
 * peer, in order, and their responses. Delivery is at most once: a failed connection drops what it had queued.
 */
public final class NodeTransport implements AutoCloseable {
    public static final int MAX_PAYLOAD_BYTES = 32 << 20;

    /** The minimum time between two attempts to connect to one peer. */
    public static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final TransportConfig config;
    private final Map<ChannelType, MessageHandler> messageHandlers = new ConcurrentHashMap<>();
    private final Map<ChannelType, RequestHandler> requestHandlers = new ConcurrentHashMap<>();
    private final Map<String, OutboundConnection> connections = new ConcurrentHashMap<>();
    private final EventLoopDelay eventLoopDelay = new EventLoopDelay(System.nanoTime());
    private final ChannelGroup channels;
    private final InetSocketAddress localAddress;
    private volatile Consumer<String> disconnectHandler = peerId -> {};
    private volatile boolean closed;

    private NodeTransport(TransportConfig config) throws IOException {
        this.config = config;
        // A loop's thread starts with its first task, and would inherit the lower priority of an apply thread.
        config.eventLoopGroup().forEach(loop -> loop.execute(() -> {}));
        this.channels = new DefaultChannelGroup(config.eventLoopGroup().next(), true);
        ChannelFuture bound = new ServerBootstrap()
                .group(config.eventLoopGroup())
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channels.add(channel);
                        new InboundConnection(
                                        channel,
                                        config,
                                        messageHandlers,
                                        requestHandlers,
                                        peerId -> disconnectHandler.accept(peerId))
                                .accept(config.tls());
                    }
                })
                .bind(config.bindAddress())
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException("cannot listen on " + config.bindAddress() + ": " + bound.cause(), bound.cause());
        }
        channels.add(bound.channel());
        this.localAddress = (InetSocketAddress) bound.channel().localAddress();
    }

    /** Starts listening. Until a channel type has a handler, its messages are dropped and its requests fail. */
    public static NodeTransport start(TransportConfig config) throws IOException {
        return new NodeTransport(config);
    }

    public String getNodeId() {
        return config.nodeId();
    }

    public InetSocketAddress getLocalAddress() {
        return localAddress;
    }

    public void setMessageHandler(ChannelType channelType, MessageHandler handler) {
        messageHandlers.put(channelType, handler);
    }

    public void setRequestHandler(ChannelType channelType, RequestHandler handler) {
        requestHandlers.put(channelType, handler);
    }

    /** Sets the handler that the event loop calls with a peer's node id when a connection from that peer closes. */
    public void setDisconnectHandler(Consumer<String> handler) {
        disconnectHandler = handler;
    }

    public EventLoopDelay getEventLoopDelay() {
        return eventLoopDelay;
    }

    /** Returns a thread that reads and writes the sockets. Its tasks must not block. */
    public ScheduledExecutorService getEventLoop() {
        return config.eventLoopGroup().next();
    }

    /** Sends a one-way message. Returns false if it was dropped because the peer is unreachable or its queue is full. */
    public boolean sendMessage(String nodeId, ChannelType channelType, ByteString payload) {
        OutboundConnection connection = getConnection(nodeId);
        return connection != null && connection.sendMessage(channelType, checkPayloadSize(payload));
    }

    /**
     * Sends a request. The future fails with {@link IOException} or {@link java.util.concurrent.TimeoutException}, and
     * usually completes on the event loop.
     *
     * @param timeout excludes the time to open a connection, which is at most 2 s, plus 5 s for TLS
     */
    public CompletableFuture<ByteString> sendRequest(
            String nodeId, ChannelType channelType, ByteString payload, Duration timeout) {
        OutboundConnection connection = getConnection(nodeId);
        if (connection == null) {
            return CompletableFuture.failedFuture(
                    new IOException(closed ? "the transport is closed" : "no address for node " + nodeId));
        }
        return connection.sendRequest(channelType, checkPayloadSize(payload), timeout);
    }

    static ByteString checkPayloadSize(ByteString payload) {
        if (payload.size() > MAX_PAYLOAD_BYTES) {
            throw new IllegalArgumentException(
                    "payload has " + payload.size() + " bytes, but the limit is " + MAX_PAYLOAD_BYTES);
        }
        return payload;
    }

    private @Nullable OutboundConnection getConnection(String nodeId) {
        OutboundConnection connection = connections.get(nodeId);
        return connection == null || connection.isReplaceable() ? openConnection(nodeId, connection) : connection;
    }

    private @Nullable OutboundConnection openConnection(String nodeId, @Nullable OutboundConnection failed) {
        InetSocketAddress address = closed ? null : config.resolver().resolveAddress(nodeId);
        if (address == null) {
            return null;
        }
        return connections.compute(nodeId, (id, current) -> {
            if (current != failed) {
                return current;
            }
            OutboundConnection connection = new OutboundConnection(nodeId);
            connection.connect(config, address);
            channels.add(connection.channel);
            return connection;
        });
    }

    /** Closes all sockets. Must be called before the event loop group shuts down, and not from one of its threads. */
    @Override
    public void close() {
        closed = true;
        channels.close().awaitUninterruptibly();
    }
}
