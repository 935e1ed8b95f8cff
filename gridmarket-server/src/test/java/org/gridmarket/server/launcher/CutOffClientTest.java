package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.v1.GetLeaderRequest;
import org.gridmarket.protocol.v1.TradingServiceGrpc;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client reaches every node but the leader of its device's shard. */
@Timeout(120)
class CutOffClientTest {
    private static final Metadata.Key<String> DESTINATION_KEY =
            Metadata.Key.of("gridmarket-destination", Metadata.ASCII_STRING_MARSHALLER);

    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"GATEWAY, ev-1, north-1", "DIRECT, ev-2, south-1"})
    void commandsQueriesAndQuotesPassThroughAFollower(ClientOptions.Path path, String deviceId, String feederId) {
        try (GridClient client = createCutOffClient(path, feederId)) {
            AtomicInteger quoteCount = new AtomicInteger();
            client.subscribeQuotes(List.of(feederId), quote -> quoteCount.incrementAndGet());
            CommandRequest request = CommandRequest.cancel(deviceId, "absent");

            TestClusters.assertDecided(client.submit(request.toCommand(1)).join());
            TestClusters.assertDecided(client.submitNext(request).join());

            assertThat(client.getQueries().getDevice(deviceId).join().nextSequence())
                    .isEqualTo(3);
            await().atMost(Duration.ofMinutes(1)).until(() -> quoteCount.get() >= 5);
        }
    }

    @Test
    void clientLeavesASilentForwarderForTheOtherFollower() {
        ForwarderBlocker blocker = new ForwarderBlocker();
        try (GridClient client = createCutOffClient(ClientOptions.Path.DIRECT, "north-1", blocker)) {
            AtomicInteger quoteCount = new AtomicInteger();
            client.subscribeQuotes(List.of("north-1"), quote -> quoteCount.incrementAndGet());
            await().atMost(Duration.ofMinutes(1)).until(() -> quoteCount.get() >= 5);

            blocker.blockedAddress = blocker.forwarderAddress;
            int oldCount = quoteCount.get();

            await().atMost(Duration.ofSeconds(30)).until(() -> quoteCount.get() >= oldCount + 5);
        }
    }

    /** Finds the node that forwards a stream, and drops all responses of {@code blockedAddress}, as if it were paused. */
    private static final class ForwarderBlocker implements ClientInterceptor {
        volatile String forwarderAddress = "";
        volatile String blockedAddress = "";

        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
                @Override
                public void start(Listener<R> listener, Metadata headers) {
                    if (headers.containsKey(DESTINATION_KEY) && method.getType() != MethodDescriptor.MethodType.UNARY) {
                        forwarderAddress = next.authority();
                    }
                    super.start(
                            new SimpleForwardingClientCallListener<>(listener) {
                                @Override
                                public void onMessage(R response) {
                                    if (!next.authority().equals(blockedAddress)) {
                                        super.onMessage(response);
                                    }
                                }

                                @Override
                                public void onClose(Status status, Metadata trailers) {
                                    if (!next.authority().equals(blockedAddress)) {
                                        super.onClose(status, trailers);
                                    }
                                }
                            },
                            headers);
                }
            };
        }
    }

    @Test
    void nodeForwardsNoCallOutOfTheClusterOrWithoutAToken() throws IOException {
        ClusterFile file = cluster.getClusterFile();
        try (ServerSocket outsider = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> forwardCall(file.operatorToken(), "127.0.0.1:" + outsider.getLocalPort()))
                    .hasMessageContaining("no known node");
        }
        assertThatThrownBy(() -> forwardCall("wrong", file.nodes().get(1).grpcAddress()))
                .hasMessageContaining("UNAUTHENTICATED");
    }

    private static void forwardCall(String token, String destination) {
        Metadata headers = Tokens.createHeaders(token);
        headers.put(DESTINATION_KEY, destination);
        ManagedChannel channel = Grpc.newChannelBuilder(
                        cluster.getClusterFile().nodes().get(0).grpcAddress(), InsecureChannelCredentials.create())
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .build();
        try {
            var unused = TradingServiceGrpc.newBlockingStub(channel)
                    .getLeader(GetLeaderRequest.newBuilder().setShardId(1).build());
        } finally {
            channel.shutdownNow();
        }
    }

    private static GridClient createCutOffClient(
            ClientOptions.Path path, String feederId, ClientInterceptor... interceptors) {
        String leaderAddress;
        try (GridClient operator = GridClient.create(cluster.getClusterFile())) {
            RoutingTable table = operator.getQueries().getRoutingTable().join();
            String leaderId = ClusterMonitor.requestStatus(operator)
                    .join()
                    .getShards(table.markets().get(feederId).shardId())
                    .getLeaderNodeId();
            leaderAddress = table.nodes().get(leaderId).grpcAddress();
        }
        return GridClient.create(ClientOptions.of(cluster.getClusterFile())
                .withPath(path)
                .withChannelCustomizer(channel -> channel.intercept(interceptors)
                        .proxyDetector(address -> {
                            if (leaderAddress.endsWith(":" + ((InetSocketAddress) address).getPort())) {
                                throw new IOException("no route to " + address);
                            }
                            return null;
                        })));
    }
}
