package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.rebalancing.MarketMover;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.GetParametersRequest;
import org.gridmarket.protocol.control.ListRunningMovesRequest;
import org.gridmarket.protocol.control.RebalancingGrpc;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.server.node.DataDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A token reaches only its own devices, and nothing after its revocation. */
@Timeout(180)
class TokenReachTest {
    private static final String TOKEN_NAME = "contractor";

    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    private Path directory;

    @Test
    void prefixDoesNotEndInsideAWord() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(cluster.getClusterFile())) {
            List<Device> devices = List.of(createDevice("acme-ev"), createDevice("acme2-ev"));
            operator.getOperations()
                    .apply(new Operation.EnrolDevices("north-1", devices))
                    .join();
            GridClient aggregator = TestClusters.createToken(
                    operator,
                    TokenScope.newBuilder()
                            .setName("acme")
                            .setRole(TokenScope.Role.AGGREGATOR)
                            .addDeviceIdPrefixes("acme"));
            CompletableFuture<String> firstDeviceId = new CompletableFuture<>();
            aggregator.subscribeEvents(
                    EventSelection.FROM_START, (shardId, event) -> firstDeviceId.complete(event.getDeviceId()));

            TestClusters.assertDecided(TestClusters.placeOrder(operator, "acme2-ev", "north-1", "foreign"));
            TestClusters.assertDecided(TestClusters.placeOrder(aggregator, "acme-ev", "north-1", "own"));

            assertThat(firstDeviceId.get()).isEqualTo("acme-ev");
            assertThat(TestClusters.placeOrder(aggregator, "acme2-ev", "north-1", "refused"))
                    .isNotInstanceOf(CommandResult.Decided.class);
        }
    }

    @Test
    void readOnlyTokenReadsMovesAndAnAggregatorReadsNoParameters() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(cluster.getClusterFile())) {
            GridClient reader = TestClusters.createToken(
                    operator, TokenScope.newBuilder().setName("reader").setRole(TokenScope.Role.READ_ONLY));
            GridClient aggregator = TestClusters.createToken(
                    operator,
                    TokenScope.newBuilder()
                            .setName("acme")
                            .setRole(TokenScope.Role.AGGREGATOR)
                            .addDeviceIdPrefixes("acme"));
            List<Function<GridClient, CompletableFuture<?>>> reads = List.of(
                    client -> client.getQueries().getParameters(),
                    client -> client.callAnyNode(
                            RebalancingGrpc.getListRunningMovesMethod(), ListRunningMovesRequest.getDefaultInstance()));

            assertThat(reads).allSatisfy(read -> {
                assertThat(read.apply(reader).join()).isNotNull();
                assertThatThrownBy(read.apply(aggregator)::join).hasMessageContaining("is limited to its own devices");
            });
        }
    }

    @Test
    void nodeWithoutPeersServesOnlyItsStatus() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(cluster.getClusterFile())) {
            String secret = createSecret(operator);
            cluster.stopNode("node-3");
            TestClusters.revokeToken(operator, TOKEN_NAME);
            cluster.stopNode("node-1");
            cluster.stopNode("node-2");

            cluster.startNode("node-3");

            awaitCondition().until(() -> fetchStatus(cluster, 2, "/healthz", secret) == 200);
            assertThat(fetchStatus(cluster, 2, "/v1/caller", secret)).isEqualTo(503);
            try (GridClient revoked =
                    GridClient.create(ClientOptions.of(cluster.getClusterFile()).withTimeout(Duration.ofSeconds(2)))) {
                assertThatThrownBy(() -> Futures.await(revoked.withToken(secret)
                                .callAnyNode(
                                        ControlGrpc.getGetParametersMethod(),
                                        GetParametersRequest.getDefaultInstance())))
                        .isInstanceOf(ClientException.class);
            }
            try (GridClient newClient = GridClient.create(cluster.getClusterFile())) {
                assertThat(ClusterMonitor.listProblems(new ClusterMaintenance(newClient).readStatus()))
                        .contains("node-1 is unreachable");
            }

            cluster.startNode("node-1");
            awaitCondition().until(() -> fetchStatus(cluster, 2, "/v1/caller", secret) == 401);
            cluster.stopNode("node-1");
            awaitCondition().until(() -> fetchStatus(cluster, 2, "/v1/caller", secret) == 503);
        }
    }

    @Test
    void nodeWithItsOriginalDataFindsTheNodesThatReplacedItsPeers() throws Exception {
        LocalClusterOptions options =
                TestClusters.createOptions(directory).withBasePort(LoopbackPorts.findFreeRange(15));
        try (LocalCluster original = LocalCluster.start(options, TestClusters.SCENARIO);
                GridClient operator = GridClient.create(original.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(operator);
            ClusterDirectory files = new ClusterDirectory(directory);
            maintenance.addNodes(files, Collections.nCopies(2, LoopbackPorts.HOST), List.of(), 0, false);
            try (LocalCluster spares = new LocalCluster(options)) {
                spares.startNode("node-4");
                spares.startNode("node-5");
                spares.awaitHealthy();
                for (String nodeId : List.of("node-2", "node-3")) {
                    maintenance.drainNode(nodeId);
                    maintenance.removeNode(files, nodeId);
                    original.stopNode(nodeId);
                }
                String secret = createSecret(operator);
                original.stopNode("node-1");
                Files.move(directory.resolve("nodes/node-1/data"), directory.resolve("lost-data"));
                new DataDirectory(files.readBundles().get(0)).formatReplicas();

                original.startNode("node-1");

                awaitCondition().until(() -> fetchStatus(original, 0, "/v1/caller", secret) == 200);
                try (GridClient client = GridClient.create(spares.getClusterFile())) {
                    assertThat(new ClusterMonitor(client, () -> {})
                                    .awaitHealthy()
                                    .getNodesCount())
                            .isEqualTo(3);
                }
            }
        }
    }

    @Test
    void revocationListsTheNodesThatHaveNotConfirmedIt() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(cluster.getClusterFile())) {
            createSecret(operator);
            cluster.stopNode("node-3");

            HttpResponse<String> response = http.send(
                    createRequest(
                                    cluster,
                                    0,
                                    "/v1/tokens/" + TOKEN_NAME,
                                    cluster.getClusterFile().operatorToken())
                            .DELETE()
                            .build(),
                    HttpResponse.BodyHandlers.ofString());

            assertThat(response.body()).isEqualToIgnoringWhitespace("{\"unconfirmedNodeIds\": [\"node-3\"]}");
        }
    }

    @Test
    void cellThatMissedARevocationTradesAndDeratesButLiftsNothing() throws Exception {
        try (LocalCluster cluster = InProcessCluster.start(directory, 6, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(cluster.getClusterFile())) {
            String secret = createSecret(operator);
            MarketMover mover = new MarketMover(operator);
            assertThat(mover.runMoves(mover.planMoves(List.of("north-1"), false, 4), result -> {}))
                    .isTrue();
            String limitPath = "/v1/markets/north-1/limits";
            String limitId = readJson(sendRequest(cluster, "POST", limitPath, "{\"importLimitKw\": 50}", secret)
                            .join())
                    .get("limitId")
                    .asText();
            sendRequest(cluster, "POST", "/v1/markets/north-1/margin", "{\"marginKw\": 2}", secret)
                    .join();
            List<String> controlNodeIds = List.of("node-1", "node-2", "node-3");
            List<String> cellNodeIds = List.of("node-4", "node-5", "node-6");
            for (String nodeId : cellNodeIds) {
                cluster.stopNode(nodeId);
            }
            TestClusters.revokeToken(operator, TOKEN_NAME);
            for (String nodeId : controlNodeIds) {
                cluster.stopNode(nodeId);
            }
            for (String nodeId : cellNodeIds) {
                cluster.startNode(nodeId);
            }
            awaitCondition().until(() -> fetchStatus(cluster, 5, "/v1/markets/north-1", secret) == 200);

            String version = readJson(sendRequest(cluster, "GET", "/v1/markets/north-1/change", "", secret)
                            .join())
                    .get("requestedVersion")
                    .asText();
            List<CompletableFuture<HttpResponse<String>>> lifts = List.of(
                    sendRequest(cluster, "DELETE", limitPath + "/" + limitId, "", secret),
                    sendRequest(
                            cluster,
                            "POST",
                            "/v1/markets/north-1/base-load",
                            "{\"baseLoad\": [{\"start\": \"2030-01-15T20:00:00Z\", \"loadKw\": 0}]}",
                            secret),
                    sendRequest(cluster, "PATCH", "/v1/devices/ev-1", "{\"maxImportKw\": 22}", secret),
                    sendRequest(cluster, "POST", limitPath, "{\"importLimitKw\": 9000, \"aboveRating\": true}", secret),
                    sendRequest(
                            cluster,
                            "POST",
                            "/v1/markets/north-1/margin",
                            "{\"marginKw\": 1}",
                            secret,
                            "If-Match",
                            '"' + version + '"'),
                    sendRequest(
                            cluster, "POST", "/v1/tokens", "{\"name\": \"other\", \"role\": \"operator\"}", secret));
            assertThat(sendRequest(cluster, "POST", limitPath, "{\"importLimitKw\": 40}", secret)
                            .join()
                            .statusCode())
                    .isEqualTo(200);
            String order = """
                    {"sequence": 1, "action": "place", "orderId": "o", "side": "buy", "energyKwh": 1,
                     "deadline": "2030-01-16T07:00:00Z", "maxPowerKw": 7, "serviceLevel": "silver"}""";
            assertThat(sendRequest(cluster, "POST", "/v1/devices/ev-1/commands", order, secret)
                            .join()
                            .body())
                    .contains("accepted");
            assertThat(lifts)
                    .allSatisfy(lift -> assertThat(lift.join().statusCode())
                            .as(lift.join().body())
                            .isEqualTo(503));

            String staleMeasurement =
                    "{\"measurements\": [{\"marketId\": \"north-1\", \"time\": \"2020-01-01T00:00:00Z\", \"powerKw\": 1}]}";
            assertThat(Stream.generate(() -> sendRequest(cluster, "POST", "/v1/measurements", staleMeasurement, secret))
                            .limit(100)
                            .toList())
                    .map(response -> response.join().statusCode())
                    .containsOnly(200);
            double reductionKw = measureReduction(cluster, 500, secret);
            assertThat(reductionKw).isPositive();
            assertThat(measureReduction(cluster, 0, secret)).isEqualTo(reductionKw);
            assertThat(measureReduction(cluster, 600, secret)).isGreaterThan(reductionKw);

            for (String nodeId : controlNodeIds) {
                cluster.startNode(nodeId);
            }
            awaitCondition().until(() -> fetchStatus(cluster, 5, "/v1/caller", secret) == 401);
            MarketDetail market = operator.getQueries().getMarket("north-1").join();
            assertThat(market.scheduledLimits())
                    .extracting(ScheduledLimit::watts)
                    .containsExactlyInAnyOrder(40_000L, 50_000L);
            assertThat(market.marginWatts()).isEqualTo(2000);
        }
    }

    /** Reports a flow of north-1, and returns the market's import reduction. */
    private double measureReduction(LocalCluster cluster, int powerKw, String secret) throws IOException {
        String time = readJson(
                        sendRequest(cluster, "GET", "/v1/clock", "", secret).join())
                .get("time")
                .asText();
        String body = "{\"measurements\": [{\"marketId\": \"north-1\", \"time\": \"%s\", \"powerKw\": %d}]}"
                .formatted(time, powerKw);
        readJson(sendRequest(cluster, "POST", "/v1/measurements", body, secret).join());
        return readJson(sendRequest(cluster, "GET", "/v1/markets/north-1", "", secret)
                        .join())
                .findValue("importReductionKw")
                .asDouble();
    }

    /** Calls node-6. */
    private CompletableFuture<HttpResponse<String>> sendRequest(
            LocalCluster cluster, String method, String path, String body, String secret, String... headers) {
        HttpRequest.Builder request =
                createRequest(cluster, 5, path, secret).method(method, HttpRequest.BodyPublishers.ofString(body));
        return http.sendAsync(
                (headers.length == 0 ? request : request.headers(headers)).build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static JsonNode readJson(HttpResponse<String> response) throws IOException {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return new ObjectMapper().readTree(response.body());
    }

    private static Device createDevice(String deviceId) {
        return new Device(deviceId, deviceId, "north-1", DeviceKind.EV, 7000, 0);
    }

    private static String createSecret(GridClient operator) {
        TokenScope scope = TokenScope.newBuilder()
                .setName(TOKEN_NAME)
                .setRole(TokenScope.Role.OPERATOR)
                .build();
        return operator.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope)
                .join()
                .getSecret();
    }

    private int fetchStatus(LocalCluster cluster, int nodeIndex, String path, String secret)
            throws IOException, InterruptedException {
        return http.send(
                        createRequest(cluster, nodeIndex, path, secret).build(), HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }

    private static HttpRequest.Builder createRequest(LocalCluster cluster, int nodeIndex, String path, String secret) {
        return HttpRequest.newBuilder(URI.create(
                        cluster.getClusterFile().nodes().get(nodeIndex).httpUrl() + path))
                .header("Authorization", "Bearer " + secret);
    }

    private static ConditionFactory awaitCondition() {
        return await().atMost(Duration.ofSeconds(60)).ignoreExceptionsInstanceOf(IOException.class);
    }
}
