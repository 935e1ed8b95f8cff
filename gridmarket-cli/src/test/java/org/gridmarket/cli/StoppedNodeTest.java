package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.awaitility.Awaitility.await;
import static org.gridmarket.cli.TestCommandLine.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.protocol.access.Tokens;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.Parameters;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Sends SIGSTOP to a node process during an operator's calls. Its HTTP and gRPC clients send no version and no idempotency key. */
@Timeout(180)
@DisabledOnOs(OS.WINDOWS)
class StoppedNodeTest {
    private static final String NEXT_SLOT = "2030-01-15T17:30:00Z";
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** The body uses ' for ". */
    private record Call(String method, String path, String body) {}

    @TempDir
    static Path directory;

    private static ClusterFile cluster;
    private static HttpClient httpClient;

    @BeforeAll
    static void startCluster() {
        runCommand(
                0,
                "cluster",
                "start",
                "--scenario=" + Path.of(System.getProperty("gridmarket.projectDirectory"), "examples", "small-network"),
                "--data-directory=" + directory,
                "--base-port=0",
                "--tls",
                "--jvm-option=-Xmx256m",
                "--jvm-option=-XX:TieredStopAtLevel=1");
        cluster = ClusterFile.read(directory.resolve(ClusterFile.FILE_NAME));
        httpClient = cluster.createHttpClientBuilder().build();
    }

    @AfterAll
    static void stopCluster() {
        runCommand(0, "cluster", "stop", "--data-directory", directory);
    }

    @BeforeEach
    void awaitHealthy() {
        await().atMost(TIMEOUT).untilAsserted(() -> runCommand(0, "cluster", "status", "--data-directory", directory));
    }

    @Test
    void changesThatWaitedInAStoppedNodeReverseNoLaterOnes() throws Exception {
        ClusterFile.Node stoppedNode = cluster.nodes().get(2);
        ClusterFile.Node runningNode = cluster.nodes().get(0);
        List<Call> earlierCalls = listChanges(
                90,
                new Call(
                        "POST",
                        "/v1/markets/north-1/devices",
                        "{'devices': [{'deviceId': 'late', 'homeId': 'late', 'kind': 'ev', 'maxImportKw': 7, 'maxExportKw': 0}]}"),
                new Call("POST", "/v1/tokens", "{'name': 'late', 'role': 'operator'}"));
        List<Call> laterCalls =
                listChanges(3, new Call("DELETE", "/v1/devices/late", ""), new Call("DELETE", "/v1/tokens/late", ""));

        ManagedChannel channel = openChannel(stoppedNode);
        ControlGrpc.ControlFutureStub control = ControlGrpc.newFutureStub(channel);
        Parameters earlierParameters =
                Parameters.newBuilder().putValues("gate_seconds", 90).build();
        control.setParameters(earlierParameters).get();

        List<CompletableFuture<HttpResponse<String>>> delayedResponses;
        ListenableFuture<Parameters> delayedGrpcResponse;
        sendSignal(stoppedNode, "STOP");
        try {
            delayedResponses = earlierCalls.stream()
                    .map(call -> sendCall(stoppedNode, call))
                    .toList();
            delayedGrpcResponse = control.setParameters(earlierParameters);
            // Overlapping calls are ordered only if they start half a second apart.
            Thread.sleep(2000);
            for (List<Call> calls : List.of(earlierCalls, laterCalls)) {
                for (Call call : calls) {
                    // The margin only rises here, because a lower one needs a version.
                    if (calls.equals(laterCalls) || !call.path().endsWith("/margin")) {
                        completeCall(runningNode, call);
                    }
                }
            }
        } finally {
            sendSignal(stoppedNode, "CONT");
        }
        delayedResponses.forEach(CompletableFuture::join);
        Futures.successfulAsList(List.of(delayedGrpcResponse)).get();
        channel.shutdownNow();
        awaitHealthy();

        JsonNode feeder = readResource("/v1/markets/north-1");
        JsonNode root = readResource("/v1/markets/gsp");
        JsonNode parameters = readResource("/v1/parameters");
        JsonNode device = readResource("/v1/devices/late");
        JsonNode tokens = readResource("/v1/tokens");
        await().atMost(TIMEOUT)
                .until(() ->
                        readResource("/v1/markets/south-1/change").toString().contains("\"effective\""));
        JsonNode forecastFeeder = readResource("/v1/markets/south-1");
        assertSoftly(softly -> {
            softly.assertThat(feeder.at("/slots/1/importFlow/limitKw").asInt())
                    .as("limit")
                    .isEqualTo(3);
            softly.assertThat(feeder.path("marginKw").asInt()).as("margin").isEqualTo(3);
            softly.assertThat(forecastFeeder.at("/slots/1/baseLoadKw").asInt())
                    .as("base load")
                    .isEqualTo(3);
            softly.assertThat(root.at("/slots/1").findPath("energyPricePerMwh").asInt())
                    .as("supply price")
                    .isEqualTo(3);
            softly.assertThat(parameters.path("max_orders_per_device").asInt())
                    .as("parameter")
                    .isEqualTo(3);
            softly.assertThat(parameters.path("gate_seconds").asInt())
                    .as("parameter of the gRPC call")
                    .isEqualTo(3);
            softly.assertThat(device.path("removed").asBoolean())
                    .as("device is removed")
                    .isTrue();
            softly.assertThat(tokens.findValuesAsText("name")).as("tokens").doesNotContain("late");
        });
        await("a new change through the resumed node")
                .atMost(TIMEOUT)
                .untilAsserted(() -> completeCall(stoppedNode, earlierCalls.get(0)));
    }

    @Test
    void laterChangeThatWaitedInAStoppedNodeIsNotReportedAsSuperseded() throws Exception {
        ClusterFile.Node stoppedNode = cluster.nodes().get(2);
        String path = "/v1/markets/south-1/margin";
        CompletableFuture<HttpResponse<String>> laterResponse;
        sendSignal(stoppedNode, "STOP");
        try {
            Thread.sleep(2000);
            completeCall(cluster.nodes().get(0), new Call("POST", path, "{'marginKw': 1}"));
            laterResponse = sendCall(stoppedNode, new Call("POST", path, "{'marginKw': 2}"));
            Thread.sleep(500);
        } finally {
            sendSignal(stoppedNode, "CONT");
        }

        assertThat(laterResponse.join().statusCode()).isEqualTo(503);
        assertThat(readResource("/v1/markets/south-1").path("marginKw").asInt()).isEqualTo(1);
    }

    private static List<Call> listChanges(int value, Call enrolment, Call token) {
        return List.of(
                new Call(
                        "POST",
                        "/v1/markets/north-1/limits",
                        "{'importLimitKw': %d, 'exportLimitKw': 100}".formatted(value)),
                new Call("POST", "/v1/markets/north-1/margin", "{'marginKw': %d}".formatted(value)),
                new Call(
                        "POST",
                        "/v1/markets/south-1/base-load",
                        "{'baseLoad': [{'start': '%s', 'loadKw': %d}]}".formatted(NEXT_SLOT, value)),
                new Call(
                        "POST",
                        "/v1/markets/gsp/supply",
                        "{'slots': [{'start': '%s', 'tranches': [{'pricePerMwh': %d, 'quantityKw': 400}]}]}"
                                .formatted(NEXT_SLOT, value)),
                new Call(
                        "PATCH",
                        "/v1/parameters",
                        "{'max_orders_per_device': %1$d, 'gate_seconds': %1$d}".formatted(value)),
                enrolment,
                token);
    }

    private static JsonNode readResource(String path) throws IOException {
        return completeCall(cluster.nodes().get(0), new Call("GET", path, ""));
    }

    private static JsonNode completeCall(ClusterFile.Node node, Call call) throws IOException {
        HttpResponse<String> response = sendCall(node, call).join();
        assertThat(response.statusCode()).as("%s: %s", call, response.body()).isEqualTo(200);
        return new ObjectMapper().readTree(response.body());
    }

    private static CompletableFuture<HttpResponse<String>> sendCall(ClusterFile.Node node, Call call) {
        return httpClient.sendAsync(
                HttpRequest.newBuilder(URI.create(node.httpUrl() + call.path()))
                        .header("Authorization", "Bearer " + cluster.operatorToken())
                        .method(
                                call.method(),
                                HttpRequest.BodyPublishers.ofString(call.body().replace('\'', '"')))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static ManagedChannel openChannel(ClusterFile.Node node) throws IOException {
        Metadata headers = new Metadata();
        headers.put(Tokens.AUTHORIZATION_HEADER, "Bearer " + cluster.operatorToken());
        ChannelCredentials credentials = TlsChannelCredentials.newBuilder()
                .trustManager(new ByteArrayInputStream(cluster.caCertificate().getBytes(StandardCharsets.UTF_8)))
                .build();
        return Grpc.newChannelBuilder(node.grpcAddress(), credentials)
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .build();
    }

    private static void sendSignal(ClusterFile.Node node, String signal) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + node.pid())
                        .start()
                        .waitFor())
                .isZero();
    }
}
