package org.gridmarket.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.gridmarket.protocol.access.Caller;
import org.gridmarket.protocol.access.Role;
import org.gridmarket.protocol.access.TokenInterceptor;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.v1.GetClockRequest;
import org.gridmarket.protocol.v1.GetClockResponse;
import org.gridmarket.protocol.v1.GetRoutingTableRequest;
import org.gridmarket.protocol.v1.GetRoutingTableResponse;
import org.gridmarket.protocol.v1.RoutingServiceGrpc;
import org.gridmarket.protocol.v1.RoutingServiceGrpc.RoutingServiceFutureStub;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A token may have two connections and two open calls, and all aggregators three connections. */
@Timeout(60)
class GrpcConnectionsTest {
    private static final Map<ByteString, Caller> CALLERS = Map.of(
            Tokens.hashSecret("first"), new Caller("first", Role.AGGREGATOR, List.of()),
            Tokens.hashSecret("second"), new Caller("second", Role.AGGREGATOR, List.of()),
            Tokens.hashSecret("operator"), new Caller("operator", Role.OPERATOR, List.of()));

    private final EventLoopGroup group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final List<ManagedChannel> channels = new ArrayList<>();
    private final Semaphore openedCalls = new Semaphore(0);
    private Server server;

    @BeforeEach
    void startServer() throws IOException {
        GrpcConnections connections = new GrpcConnections(2, 2);
        server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .bossEventLoopGroup(group)
                .workerEventLoopGroup(group)
                .channelFactory(connections::createServerChannel)
                .intercept(connections)
                .intercept(new TokenInterceptor(CALLERS::get))
                .addService(new RoutingServiceGrpc.RoutingServiceImplBase() {
                    @Override
                    public void getClock(GetClockRequest request, StreamObserver<GetClockResponse> observer) {
                        observer.onNext(GetClockResponse.getDefaultInstance());
                        observer.onCompleted();
                    }

                    @Override
                    public void getRoutingTable(
                            GetRoutingTableRequest request, StreamObserver<GetRoutingTableResponse> observer) {
                        openedCalls.release();
                    }
                })
                .build()
                .start();
    }

    @AfterEach
    void stopServer() throws InterruptedException {
        channels.forEach(ManagedChannel::shutdownNow);
        server.shutdownNow().awaitTermination();
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Test
    void limitsConnectionsOfEachToken() throws InterruptedException {
        Future<?> oldestCall = openCall(connect("first"));
        assertThat(callClock(connect("first"))).isEqualTo(Status.Code.OK);
        assertThat(callClock(connect("first"))).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
        assertThat(callClock(connect("second"))).isEqualTo(Status.Code.OK);
        assertThat(callClock(connect("operator"))).isEqualTo(Status.Code.OK);
        assertThat(oldestCall).isNotDone();
    }

    @Test
    void evictionEndsOpenCalls() throws InterruptedException {
        Future<?> oldestCall = openCall(connect("operator"));
        assertThat(callClock(connect("operator"))).isEqualTo(Status.Code.OK);
        assertThat(callClock(connect("operator"))).isEqualTo(Status.Code.OK);
        assertThat(oldestCall)
                .failsWithin(Duration.ofSeconds(30))
                .withThrowableOfType(ExecutionException.class)
                .withMessageContaining("UNAVAILABLE");
    }

    @Test
    void limitsOpenCallsOfEachToken() throws InterruptedException {
        RoutingServiceFutureStub stub = connect("first");
        List<Future<?>> calls = List.of(openCall(stub), openCall(stub));
        assertThat(callClock(stub)).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
        assertThat(callClock(connect("second"))).isEqualTo(Status.Code.OK);
        calls.get(0).cancel(true);
        for (int index = 0; index < 3; index++) {
            await().until(() -> callClock(stub) == Status.Code.OK);
        }
    }

    @Test
    void evictsIdleUnauthenticatedConnection() throws IOException, InterruptedException {
        try (Socket oldest = openSocket();
                Socket newest = openSocket()) {
            assertThat(newest.getInputStream().read()).isNotNegative();
            assertThat(callClock(connect("operator"))).isEqualTo(Status.Code.OK);
            assertThat(oldest.getInputStream().readAllBytes())
                    .as("the settings frame, then the end of the stream")
                    .isNotEmpty();
        }
    }

    private Socket openSocket() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
        socket.setSoTimeout(30_000);
        return socket;
    }

    private RoutingServiceFutureStub connect(String token) {
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        server.getListenSockets().get(0))
                .usePlaintext()
                .build();
        channels.add(channel);
        Metadata headers = new Metadata();
        headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
        return RoutingServiceGrpc.newFutureStub(channel)
                .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
    }

    /** Starts a call that the server never answers. */
    private Future<?> openCall(RoutingServiceFutureStub stub) throws InterruptedException {
        Future<?> call = stub.getRoutingTable(GetRoutingTableRequest.getDefaultInstance());
        openedCalls.acquire();
        return call;
    }

    private static Status.Code callClock(RoutingServiceFutureStub stub) throws InterruptedException {
        try {
            stub.getClock(GetClockRequest.getDefaultInstance()).get();
            return Status.Code.OK;
        } catch (ExecutionException exception) {
            return Status.fromThrowable(exception).getCode();
        }
    }
}
