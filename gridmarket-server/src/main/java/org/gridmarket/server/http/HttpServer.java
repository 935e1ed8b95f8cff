package org.gridmarket.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Semaphore;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 server that answers with a {@link Router}'s handlers, within {@link HttpLimits}. */
public final class HttpServer implements AutoCloseable {
    /** This many connections beyond the limit get status 503. Further ones are closed without a response. */
    private static final int MAX_REFUSED_CONNECTIONS = 256;

    private final @Nullable SslContext sslContext;
    private final HttpLimits limits;
    private final Dispatcher dispatcher;
    private final Semaphore memoryBudgetBytes;
    private final ChannelGroup connections;
    private final Channel listener;

    private HttpServer(
            EventLoopGroup eventLoopGroup,
            InetSocketAddress address,
            @Nullable SslContext sslContext,
            Router router,
            HttpLimits limits)
            throws IOException {
        this.sslContext = sslContext;
        this.limits = limits;
        this.dispatcher = new Dispatcher(router, limits);
        this.memoryBudgetBytes = new Semaphore(limits.maxBufferedBytes());
        this.connections = new DefaultChannelGroup(eventLoopGroup.next(), true);
        this.listener = bind(eventLoopGroup, address);
    }

    /**
     * Binds {@code address} and starts to serve.
     *
     * @param eventLoopGroup an NIO group, which the caller shuts down after closing the server
     * @param sslContext null for plain HTTP, which is allowed on a loopback address only
     */
    public static HttpServer start(
            EventLoopGroup eventLoopGroup,
            InetSocketAddress address,
            @Nullable SslContext sslContext,
            Router router,
            HttpLimits limits)
            throws IOException {
        if (sslContext == null
                && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
            throw new InvalidInputException(
                    "HTTP address '" + address.getHostString() + "' is not a loopback address, so it requires TLS");
        }
        return new HttpServer(eventLoopGroup, address, sslContext, router, limits);
    }

    /** Returns the bound address, with the chosen port if the requested port was 0. */
    public InetSocketAddress getAddress() {
        return (InetSocketAddress) listener.localAddress();
    }

    /** Closes the listener and every connection. Must not be called on an event loop. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        connections.close().awaitUninterruptibly();
        dispatcher.close();
    }

    private Channel bind(EventLoopGroup eventLoopGroup, InetSocketAddress address) throws IOException {
        ChannelFuture result = new ServerBootstrap()
                .group(eventLoopGroup)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        acceptConnection(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!result.isSuccess()) {
            throw new IOException("cannot bind HTTP address " + address + ": " + result.cause(), result.cause());
        }
        return result.channel();
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private void acceptConnection(SocketChannel channel) {
        connections.add(channel);
        int excessCount = connections.size() - limits.maxConnections();
        if (excessCount > MAX_REFUSED_CONNECTIONS) {
            channel.close();
            return;
        }
        HttpException refusal = excessCount > 0
                ? HttpException.unavailable("connection count exceeds the limit of " + limits.maxConnections())
                : null;
        if (sslContext != null) {
            channel.pipeline().addLast(sslContext.newHandler(channel.alloc()));
        }

        channel.pipeline()
                .addLast(new HttpServerCodec())
                .addLast(new FlowControlHandler())
                .addLast(
                        new Connection(channel, dispatcher, new MemoryReservation(memoryBudgetBytes), limits, refusal));
    }
}
