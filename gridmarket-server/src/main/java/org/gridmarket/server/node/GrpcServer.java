package org.gridmarket.server.node;

import com.google.common.collect.Streams;
import io.grpc.Server;
import io.grpc.ServerInterceptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.StallDetector;
import org.gridmarket.protocol.access.ConnectionLimiter;
import org.gridmarket.protocol.change.ChangeHeaders;
import org.gridmarket.server.grpc.CallerRates;
import org.gridmarket.server.grpc.GrpcConnections;
import org.gridmarket.server.grpc.ShardServices;
import org.gridmarket.server.security.NodeTls;
import org.jspecify.annotations.Nullable;

/** The node's gRPC listener. Services run on the event loop, so they must not block. */
final class GrpcServer implements AutoCloseable {
    /** A peer's HTTP gateway sends the calls of all its clients over one connection. */
    private static final int MAX_CALLS_PER_CONNECTION = 10_000;

    /** Leaves half of a shared connection to the other tokens. */
    private static final int MAX_CALLS_PER_TOKEN = MAX_CALLS_PER_CONNECTION / 2;

    /** A fixed window, because an adaptive one answers each command batch with a ping. */
    private static final int FLOW_CONTROL_WINDOW_BYTES = 1 << 20;

    private static final long KEEPALIVE_SECONDS = 60;
    private static final long MIN_CLIENT_KEEPALIVE_SECONDS = 5;
    private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

    private final Server server;

    GrpcServer(
            InetSocketAddress address,
            EventLoopGroup eventLoops,
            @Nullable NodeTls tls,
            ServerInterceptor authentication,
            CallerRates rates,
            ServerInterceptor forwarder,
            List<ServerServiceDefinition> services)
            throws IOException {
        GrpcConnections connections =
                new GrpcConnections(ConnectionLimiter.DEFAULT_MAX_CONNECTIONS_PER_TOKEN, MAX_CALLS_PER_TOKEN);
        StallDetector stalls = new StallDetector();
        stalls.startProbing(eventLoops.next(), () -> awaitSocketReads(eventLoops), startNanos -> {});
        NettyServerBuilder builder = NettyServerBuilder.forAddress(address)
                .bossEventLoopGroup(eventLoops)
                .workerEventLoopGroup(eventLoops)
                .channelFactory(connections::createServerChannel)
                .directExecutor()
                .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
                .maxInboundMessageSize(ShardServices.MAX_MESSAGE_BYTES)
                .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
                .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveTime(MIN_CLIENT_KEEPALIVE_SECONDS, TimeUnit.SECONDS)
                .permitKeepAliveWithoutCalls(true)
                // The last interceptor runs first.
                .intercept(new ChangeHeaders(stalls::findStallStartNanos))
                .intercept(forwarder)
                .intercept(rates)
                .intercept(connections)
                .intercept(authentication)
                .addServices(services);
        if (tls != null) {
            builder.sslContext(tls.createGrpcContext());
        }
        server = builder.build().start();
    }

    /** An event loop reads its sockets between two turns of a delayed task, but not always between immediate ones. */
    private static CompletableFuture<Void> awaitSocketReads(EventLoopGroup eventLoops) {
        return CompletableFuture.allOf(Streams.stream(eventLoops)
                .map(loop -> StallDetector.awaitTurns(task -> scheduleTurn(loop, task), 2))
                .toArray(CompletableFuture[]::new));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task completes its own future.
    private static void scheduleTurn(ScheduledExecutorService loop, Runnable task) {
        loop.schedule(task, 1, TimeUnit.NANOSECONDS);
    }

    /** Cancels the open calls. Clients repeat them at the next leader, which recognizes repeated commands. */
    @Override
    public void close() {
        try {
            server.shutdownNow().awaitTermination(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }
}
