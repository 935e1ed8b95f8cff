package org.gridmarket.server.grpc;

import io.grpc.Context;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ServerChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.CallerCounter;
import org.gridmarket.protocol.access.ConnectionLimiter;
import org.gridmarket.protocol.access.Role;
import org.jspecify.annotations.Nullable;

/** Limits the connections of a gRPC listener, and the calls that each token has open on them. */
public final class GrpcConnections implements ServerInterceptor {
    private final ConnectionLimiter<Channel> limiter;
    private final CallerCounter openCalls;
    private final int maxOpenCallsPerToken;
    private final Map<AddressPair, Channel> channels = new ConcurrentHashMap<>();

    /** Identifies a connection, because gRPC does not expose a call's channel. */
    private record AddressPair(
            @Nullable SocketAddress local, @Nullable SocketAddress remote) {}

    public GrpcConnections(int maxConnectionsPerToken, int maxOpenCallsPerToken) {
        this.limiter = new ConnectionLimiter<>(maxConnectionsPerToken, GrpcConnections::abortChannel);
        this.openCalls = new CallerCounter(maxOpenCallsPerToken);
        this.maxOpenCallsPerToken = maxOpenCallsPerToken;
    }

    /** Returns a listening channel that registers each connection that it accepts. */
    public ServerChannel createServerChannel() {
        ServerChannel listener = new NioServerSocketChannel();
        listener.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object accepted) {
                ((Channel) accepted).pipeline().addLast(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        registerChannel(channel);
                    }
                });
                context.fireChannelRead(accepted);
            }
        });
        return listener;
    }

    @Override
    public <I, O> ServerCall.Listener<I> interceptCall(
            ServerCall<I, O> call, Metadata headers, ServerCallHandler<I, O> next) {
        Caller caller = Caller.getCurrent();
        Channel channel = channels.get(new AddressPair(
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
                call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
        if (channel == null || !limiter.tryAuthenticate(channel, caller)) {
            return CallerRates.refuseCall(call, caller, "has too many connections to this node");
        }
        if (caller.role() != Role.OPERATOR) {
            if (!openCalls.tryAdd(caller, 1)) {
                return CallerRates.refuseCall(call, caller, "has " + maxOpenCallsPerToken + " calls open on this node");
            }
            // gRPC cancels a call's context however the call ends.
            Context.current().addListener(context -> openCalls.add(caller, -1), Runnable::run);
        }
        return next.startCall(call, headers);
    }

    private void registerChannel(SocketChannel channel) {
        AddressPair addresses = new AddressPair(channel.localAddress(), channel.remoteAddress());
        channels.put(addresses, channel);
        limiter.addConnection(channel, channel.remoteAddress().getAddress());
        channel.closeFuture().addListener(closed -> {
            channels.remove(addresses, channel);
            limiter.removeConnection(channel);
        });
    }

    /** Closes from the head of the pipeline, because gRPC's handler would wait for the open streams to end. */
    @SuppressWarnings("FutureReturnValueIgnored") // The listener on closeFuture does the cleanup.
    private static void abortChannel(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        if (first != null) {
            first.close();
        }
    }
}
