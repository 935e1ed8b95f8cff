package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.server.launcher.TestClusters.assertDecided;
import static org.gridmarket.server.launcher.TestClusters.createToken;
import static org.gridmarket.server.launcher.TestClusters.placeOrder;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.net.ssl.SSLParameters;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClientException.Kind;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.gateway.api.HttpApi;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.NodeStatus;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.protocol.control.PeerRequest;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.protocol.control.TokenScope.Role;
import org.gridmarket.replication.transport.ChannelType;
import org.gridmarket.replication.transport.NodeTransport;
import org.gridmarket.replication.transport.TransportConfig;
import org.gridmarket.server.node.NodeBundle;
import org.gridmarket.server.security.CertificateAuthority;
import org.gridmarket.server.security.NodeTls;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Access control and administration on three nodes with TLS. */
@Timeout(120)
class SecureClusterTest {
    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static GridClient operator;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.start(TestClusters.createOptions(directory).withTls(true), TestClusters.SCENARIO);
        operator = GridClient.create(cluster.getClusterFile());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        operator.close();
        cluster.close();
    }

    @Test
    void anUnknownOrEmptyTokenIsRefused() {
        assertFails(operator.withToken("gm_unknown").getQueries().getClock(), Kind.UNAUTHENTICATED);
        assertFails(operator.withToken("").getQueries().getClock(), Kind.UNAUTHENTICATED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
    void httpsCarriesBodiesOfManyRecords(String protocol) throws Exception {
        HttpClient client = createHttpClient(protocol);
        URI node = URI.create(cluster.getClusterFile().nodes().get(0).httpUrl());
        HttpRequest upload = HttpRequest.newBuilder(node.resolve("/v1/markets/south/margin"))
                .header("Authorization", "Bearer " + cluster.getClusterFile().operatorToken())
                .POST(HttpRequest.BodyPublishers.ofString(" ".repeat(500_000) + "{\"marginKw\": 0}"))
                .build();
        assertThat(client.send(upload, BodyHandlers.ofString()).statusCode()).isEqualTo(200);
        HttpRequest download =
                HttpRequest.newBuilder(node.resolve("/openapi.yaml")).build();
        assertThat(client.send(download, BodyHandlers.ofInputStream()).body())
                .hasSameContentAs(HttpApi.class.getResourceAsStream("openapi.yaml"));
    }

    @Test
    void exportsEveryMetricOfTheAlertingRules() throws Exception {
        assertDecided(placeOrder(operator, "ev-2", "south-1", "measured"));
        HttpClient client = createHttpClient("TLSv1.3");
        StringBuilder metrics = new StringBuilder();
        for (var node : cluster.getClusterFile().nodes()) {
            HttpRequest scrape = HttpRequest.newBuilder(URI.create(node.httpUrl() + "/metrics"))
                    .header(
                            "Authorization",
                            "Bearer " + cluster.getClusterFile().operatorToken())
                    .build();
            // A node has series of its responses from the second one on.
            client.send(scrape, BodyHandlers.discarding());
            metrics.append(client.send(scrape, BodyHandlers.ofString()).body());
        }
        String rules = Files.readString(
                Path.of(System.getProperty("gridmarket.projectDirectory"), "distribution/prometheus/rules.yaml"));
        assertThat(Pattern.compile("gridmarket_\\w+").matcher(rules).results().map(MatchResult::group))
                .isNotEmpty()
                .allMatch(name -> Pattern.compile("(?m)^" + name + "[{ ]")
                        .matcher(metrics)
                        .find());
    }

    private static HttpClient createHttpClient(String protocol) throws IOException {
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(new ByteArrayInputStream(
                        cluster.getClusterFile().caCertificate().getBytes(StandardCharsets.UTF_8)))
                .build();
        return HttpClient.newBuilder()
                .sslContext(tls.context())
                .sslParameters(new SSLParameters(null, new String[] {protocol}))
                .build();
    }

    @Test
    void aReadOnlyTokenReadsButChangesNothing() {
        TokenScope.Builder scope = TokenScope.newBuilder().setName("viewer").setRole(Role.READ_ONLY);
        GridClient viewer = createToken(operator, scope);

        assertThat(viewer.getQueries().listMarkets().join()).isNotEmpty();
        assertDenied(placeOrder(viewer, "ev-1", "north-1", "viewer"));
        assertFails(viewer.getOperations().apply(new Operation.SetMargin("north", 1)), Kind.PERMISSION_DENIED);
        assertFails(
                viewer.callAnyNode(
                        ControlGrpc.getCreateTokenMethod(),
                        scope.setName("other").build()),
                Kind.PERMISSION_DENIED);
    }

    @Test
    void anAggregatorReachesOnlyItsOwnDevicesUntilItIsRevoked() {
        GridClient aggregator = createToken(
                operator,
                TokenScope.newBuilder()
                        .setName("vehicles")
                        .setRole(Role.AGGREGATOR)
                        .addDeviceIdPrefixes("ev-"));
        CompletableFuture<Integer> firstEvent = new CompletableFuture<>();
        EventSubscription subscription =
                aggregator.subscribeEvents(EventSelection.FROM_START, (shardId, event) -> firstEvent.complete(shardId));

        assertDecided(placeOrder(aggregator, "ev-1", "north-1", "own"));
        assertDenied(placeOrder(aggregator, "battery-1", "north-1", "foreign"));
        assertFails(aggregator.getQueries().getDevice("battery-1"), Kind.PERMISSION_DENIED);
        firstEvent.join();

        TestClusters.revokeToken(operator, "vehicles");

        assertFails(subscription.getCompletion(), Kind.UNAUTHENTICATED);
        assertThat(placeOrder(aggregator, "ev-1", "north-1", "revoked")).isInstanceOf(CommandResult.Failed.class);
    }

    @Test
    void aClientNeedsTlsAndTheClustersAuthority() {
        ClientOptions options = ClientOptions.of(cluster.getClusterFile()).withTimeout(Duration.ofSeconds(1));
        String otherAuthority =
                new CertificateAuthority("other").getCredentials().certificatePem();
        try (GridClient plain = GridClient.create(options.withCaCertificate(null));
                GridClient distrusting = GridClient.create(options.withCaCertificate(otherAuthority))) {
            List.of(plain.getQueries().getClock(), distrusting.getQueries().getClock())
                    .forEach(call -> assertFails(call, Kind.UNAVAILABLE));
        }
    }

    @Test
    void aPeerNeedsACertificateOfTheClustersAuthority(@TempDir Path otherDirectory) throws IOException {
        NodeTls foreign = new NodeTls(otherDirectory);
        foreign.writeFiles(
                cluster.getClusterFile().caCertificate(),
                new CertificateAuthority("other").issueNodeCredentials("node-2", LoopbackPorts.HOST));
        List<NodeBundle> bundles = new ClusterDirectory(directory).readBundles();

        assertThat(NodeStatus.parseFrom(
                                requestStatus(bundles.get(0), bundles.get(1).findTls()))
                        .getReplicasCount())
                .isEqualTo(4);
        assertThatThrownBy(() -> requestStatus(bundles.get(0), foreign)).hasCauseInstanceOf(IOException.class);
    }

    @Test
    void secretsAreReadableByTheirOwnerOnlyAndNodesStoreNoToken() throws IOException {
        for (String name : List.of("cluster.json", "ca.key", "nodes/node-1/node.key")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
                    .isEqualTo("rw-------");
        }
        for (String name : List.of("node.json", "initial-state.txtpb", "data/control/state.bin")) {
            assertThat(Files.readString(directory.resolve("nodes/node-1").resolve(name), StandardCharsets.ISO_8859_1))
                    .doesNotContain(cluster.getClusterFile().operatorToken());
        }
    }

    @Test
    void parametersChangeOnEveryShard() {
        Parameters override =
                Parameters.newBuilder().putValues("max_orders_per_device", 17).build();

        operator.callAnyNode(ControlGrpc.getSetParametersMethod(), override).join();

        assertThat(operator.getQueries().listShards().join().values())
                .map(shard -> shard.parameters().get(Parameter.MAX_ORDERS_PER_DEVICE))
                .containsExactly(17, 17, 17);
    }

    @Test
    void anAddedFeederReceivesAnAllowance() throws InterruptedException {
        AddFeederRequest request = AddFeederRequest.newBuilder()
                .setId("south-2")
                .setParentId("south")
                .setImportLimitWatts(50_000)
                .build();
        assertThatThrownBy(() ->
                        addFeeder(request.toBuilder().setParentId("south-1").build()))
                .hasMessageContaining("is a feeder");
        assertThatThrownBy(() -> addFeeder(request.toBuilder().setId("north-1").build()))
                .hasMessageContaining("already in the network");

        assertThat(addFeeder(request)).isEqualTo(addFeeder(request));
        Device device = new Device("new", "new", "south-2", DeviceKind.EV, 7000, 0);
        operator.getOperations()
                .apply(new Operation.EnrolDevices("south-2", List.of(device)))
                .join();

        assertDecided(placeOrder(operator, "new", "south-2", "first"));
        while (operator.getQueries().getMarket("south-2").join().slots().stream()
                .noneMatch(slot -> slot.importFlow().positionWatts() > 0)) {
            Thread.sleep(50);
        }
    }

    private static long addFeeder(AddFeederRequest request) {
        return Futures.await(operator.callAnyNode(ControlGrpc.getAddFeederMethod(), request))
                .getControlVersion();
    }

    @Test
    void peerListenerEnablesOnlyTls13() throws IOException {
        NodeTls tls = new ClusterDirectory(directory).readBundles().get(0).findTls();

        assertThat(tls.createPeerContexts()
                        .serverContext()
                        .newEngine(ByteBufAllocator.DEFAULT)
                        .getEnabledProtocols())
                .contains("TLSv1.3")
                .doesNotContain("TLSv1.2");
    }

    private static ByteString requestStatus(NodeBundle target, NodeTls tls) throws IOException {
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        InetAddress loopback = InetAddress.getAllByName(LoopbackPorts.HOST)[0];
        try (NodeTransport transport = NodeTransport.start(new TransportConfig(
                target.initialState().getClusterId(),
                "node-2",
                new InetSocketAddress(loopback, 0),
                nodeId -> new InetSocketAddress(loopback, target.getMember().getPeerPort()),
                eventLoops,
                tls.createPeerContexts()))) {
            ByteString request =
                    PeerRequest.newBuilder().setGetStatus(true).build().toByteString();
            return transport
                    .sendRequest(target.getNodeId(), ChannelType.CONTROL, request, Duration.ofSeconds(30))
                    .join();
        } finally {
            eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private static void assertDenied(CommandResult result) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        CommandResult.Failed.class,
                        failed -> assertThat(failed.exception().getKind()).isEqualTo(Kind.PERMISSION_DENIED));
    }

    private static void assertFails(CompletableFuture<?> call, Kind expectedKind) {
        assertThatThrownBy(() -> Futures.await(call))
                .isInstanceOfSatisfying(
                        ClientException.class,
                        exception -> assertThat(exception.getKind()).isEqualTo(expectedKind));
    }
}
