package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.gridmarket.client.GridClient;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.PeerRequest;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.v1.GatewayRequest;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.replication.transport.TransportConfig;
import org.gridmarket.server.launcher.GatewayStreamTest.RawStream;
import org.gridmarket.server.node.NodeBundle;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the ports of a cluster without {@code --tls} refuse, and with which status. */
@Timeout(180)
class NodeAccessTest {
    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    private Path directory;

    @Test
    void peerPortServesNoProcessWithoutACertificate() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK)) {
            assertThat(cluster.getClusterFile().caCertificate()).isNull();
            assertPeerPortRefusesPlainText();
        }
        // The bundles of earlier releases have no certificates.
        for (NodeBundle bundle : new ClusterDirectory(directory).readBundles()) {
            Files.deleteIfExists(bundle.directory().resolve("node.pem"));
        }
        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(directory), null)) {
            assertThat(cluster.getClusterFile().caCertificate()).isNull();
            assertPeerPortRefusesPlainText();

            cluster.stopNode("node-1");
            Files.delete(directory.resolve("nodes/node-1/node.pem"));
            new ClusterDirectory(directory).addMissingCertificates();
            cluster.startNode("node-1");
            cluster.awaitHealthy();
            assertPeerPortRefusesPlainText();
        }
    }

    @Test
    void cursorInsideARecordIsBadInput() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(cluster.getClusterFile())) {
            TestClusters.assertDecided(TestClusters.placeOrder(operator, "ev-1", "north-1", "order"));
            String cursor = "start-1.3-2.3-3.3";
            String token = cluster.getClusterFile().operatorToken();

            assertThat(fetchStatus(cluster, 0, "/v1/events?after=" + cursor, token))
                    .isEqualTo(400);
            try (RawStream stream =
                    new RawStream(cluster.getClusterFile().nodes().get(0).grpcAddress(), token)) {
                stream.send(GatewayRequest.newBuilder().setEventCursor(cursor));
                assertThat(stream.status.join().getCode()).isEqualTo(Status.Code.INVALID_ARGUMENT);
            }
        }
    }

    @Test
    void nodeThatMissedTheCreationOfATokenDoesNotCallItInvalid() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 6, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(cluster.getClusterFile())) {
            for (String nodeId : List.of("node-4", "node-5", "node-6")) {
                cluster.stopNode(nodeId);
            }
            String secret = operator.callAnyNode(
                            ControlGrpc.getCreateTokenMethod(),
                            TokenScope.newBuilder()
                                    .setName("new")
                                    .setRole(TokenScope.Role.READ_ONLY)
                                    .build())
                    .join()
                    .getSecret();
            for (String nodeId : List.of("node-1", "node-2", "node-3")) {
                cluster.stopNode(nodeId);
            }
            cluster.startNode("node-5");
            cluster.startNode("node-6");
            awaitStatus(cluster, cluster.getClusterFile().operatorToken(), 200);

            assertThat(fetchStatus(cluster, 5, "/v1/caller", secret)).isEqualTo(503);
            assertThat(fetchStatus(cluster, 5, "/v1/caller", secret + "-of-another-cluster"))
                    .isEqualTo(401);

            cluster.startNode("node-1");
            cluster.startNode("node-2");
            awaitStatus(cluster, secret, 200);
            assertThat(fetchStatus(cluster, 5, "/v1/caller", "wrong" + secret)).isEqualTo(401);
        }
    }

    private void assertPeerPortRefusesPlainText() throws IOException {
        NodeBundle target = new ClusterDirectory(directory).readBundles().get(0);
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        InetAddress loopback = InetAddress.getAllByName(LoopbackPorts.HOST)[0];
        try (NodeTransport transport = NodeTransport.start(new TransportConfig(
                target.initialState().getClusterId(),
                "node-2",
                new InetSocketAddress(loopback, 0),
                nodeId -> new InetSocketAddress(loopback, target.getMember().getPeerPort()),
                eventLoops,
                null))) {
            ByteString request =
                    PeerRequest.newBuilder().setGetStatus(true).build().toByteString();
            assertThatThrownBy(transport.sendRequest(
                            target.getNodeId(), ChannelType.CONTROL, request, Duration.ofSeconds(30))::join)
                    .hasCauseInstanceOf(IOException.class);
        } finally {
            eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private void awaitStatus(LocalCluster cluster, String secret, int expectedStatus) {
        await().atMost(Duration.ofSeconds(60))
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> fetchStatus(cluster, 5, "/v1/caller", secret) == expectedStatus);
    }

    private int fetchStatus(LocalCluster cluster, int nodeIndex, String path, String secret)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(
                        cluster.getClusterFile().nodes().get(nodeIndex).httpUrl() + path))
                .header("Authorization", "Bearer " + secret)
                .build();
        return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
}
