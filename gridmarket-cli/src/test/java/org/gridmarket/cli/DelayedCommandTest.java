package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.network.MeasuredFlow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs operator commands whose first node is stalled. */
@Timeout(120)
class DelayedCommandTest {
    private static final Scenario SCENARIO =
            Scenario.open(Path.of(System.getProperty("gridmarket.projectDirectory"), "examples/small-network"));

    /** Overlapping calls that start this far apart are ordered. */
    private static final long ORDERING_INTERVAL_MILLIS = 500;

    @TempDir
    private static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    private static ClusterFile.Node node;
    private static Path clusterPath;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster =
                InProcessCluster.start(directory, 3, SCENARIO, new ClockDefinition(true, SCENARIO.getStartMillis(), 1));
        node = cluster.getClusterFile().nodes().get(0);
        clusterPath = writeClusterFile(node.httpUrl());
        runCommand(clusterPath, 0, "token create old --role read_only");
        runCommand(clusterPath, 0, "add-market spur --parent north --import-kw 5 --export-kw 5");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            margin north-1 15 | margin north-1 30
            rating north-1 --import-kw 90 | rating north-1 --import-kw 80
            limit south-1 --import-kw 500 --above-rating | rating south-1 --import-kw 80
            base-load south-1 20:00=1 | base-load south-1 20:00=9
            supply gsp 21:00 500@80 | supply gsp 21:00 100@90
            device change ev-1 --max-import-kw 6 | device change ev-1 --max-import-kw 3
            device remove battery-1 | device change battery-1 --max-import-kw 3
            device enrol ev-2 --feeder south-1 --home home-2 --kind ev --max-import-kw 7 | device remove ev-2
            token create old --role read_only | token revoke old
            parameters gate_seconds=20 | parameters gate_seconds=30
            retire spur | rating spur --import-kw 4
            """)
    void delayedCommandDoesNotReverseALaterOne(String earlier, String later) throws Exception {
        assertThat(runDelayed(2, earlier, later)).contains("the change did not execute");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            margin south-1 1 | margin south-1 3
            limit south-1 --import-kw 0 --export-kw 0 | limit south-1 --import-kw 50
            """)
    void advisedRepeatOfALostCommandDoesNotFollowALaterOne(String earlier, String later) throws Exception {
        HttpClient client = cluster.getClusterFile().createHttpClientBuilder().build();
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.createContext("/", exchange -> {
            if (exchange.getRequestMethod().equals("GET")) {
                forwardRequest(client, exchange);
            }
            exchange.close();
        });
        proxy.start();
        String advice;
        try {
            advice = runCommand(
                    writeClusterFile("http://127.0.0.1:" + proxy.getAddress().getPort()), 1, earlier);
        } finally {
            proxy.stop(0);
        }
        runCommand(clusterPath, 0, later);
        Thread.sleep(ORDERING_INTERVAL_MILLIS);

        String repeat = earlier + " "
                + advice.substring(advice.indexOf("--idempotency-key")).strip();

        assertThat(runCommand(clusterPath, 2, repeat)).contains("the change did not execute");
    }

    @Test
    void delayedConfirmationDoesNotEndALaterSwitch() throws Exception {
        runCommand(clusterPath, 0, "add-market switched --parent north --import-kw 5 --export-kw 5");

        assertThat(runDelayed(2, "switch switched --confirm", "switch switched --to south --wait-seconds 60"))
                .contains("the change did not execute");
    }

    @ParameterizedTest
    @ValueSource(strings = {"confirm", "abandon"})
    void delayedWriteDoesNotEndALaterSwitchOfTheSameToken(String step) throws Exception {
        String command = "switch feeder-" + step;
        runCommand(
                clusterPath,
                0,
                "add-market parent-" + step + " --kind substation --parent gsp --import-kw 50 --export-kw 50");
        runCommand(clusterPath, 0, "add-market feeder-" + step + " --parent north --import-kw 5 --export-kw 5");
        runCommand(clusterPath, 0, command + " --to south --wait-seconds 60");

        String output = runDelayed(
                exchange -> !exchange.getRequestMethod().equals("GET"),
                2,
                command + " --" + step,
                command + " --abandon --wait-seconds 60",
                command + " --to parent-" + step + " --wait-seconds 60");

        assertThat(output).contains("the change did not execute");
        assertThat(runCommand(clusterPath, 0, command)).containsPattern("newParentId +parent-" + step);
        runCommand(clusterPath, 0, command + " --" + step + " --wait-seconds 60");
    }

    @Test
    void delayedCommandExecutesAfterAnUnrelatedOne() throws Exception {
        assertThat(runDelayed(0, "margin south 2", "rating south --import-kw 190"))
                .containsPattern("status +effective");
    }

    @Test
    void delayedMeasurementDoesNotReplaceALaterOne() throws Exception {
        runDelayed(0, "measure north=10", "measure north=95");

        try (GridClient client = GridClient.create(cluster.getClusterFile())) {
            assertThat(client.getQueries().getMarket("north").join().overview().measurement())
                    .extracting(MeasuredFlow::watts)
                    .isEqualTo(95_000L);
        }
    }

    @Test
    void measurementIsFreshOnAFastClock(@TempDir Path fastDirectory) throws Exception {
        try (LocalCluster fast = InProcessCluster.start(
                fastDirectory, 3, SCENARIO, new ClockDefinition(true, SCENARIO.getStartMillis(), 60))) {
            Path path = Files.writeString(
                    fastDirectory.resolve("fast.json"), fast.getClusterFile().toJson());
            Process process = new ProcessBuilder(
                            TestCommandLine.createProcessCommand("measure", "north=10", "--cluster=" + path))
                    .redirectErrorStream(true)
                    .start();

            assertThat(process.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .containsPattern("staleCount +0");
        }
    }

    @Test
    void commandDatesFromTheStartOfItsProcess() throws Exception {
        // The process blocks before it executes the command, until its arguments arrive.
        Process process = new ProcessBuilder(TestCommandLine.createProcessCommand("@/dev/stdin"))
                .redirectErrorStream(true)
                .start();
        try {
            Thread.sleep(2 * ORDERING_INTERVAL_MILLIS);
            runCommand(clusterPath, 0, "margin north 30");
            try (Writer arguments = process.outputWriter()) {
                arguments.write("margin north 15 --cluster=" + clusterPath);
            }

            assertThat(process.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .contains("the change did not execute");
        } finally {
            process.destroy();
        }
    }

    @Test
    void commandsSkipSilentNodesAndPrintTheirStatus() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String silentUrl = "http://127.0.0.1:" + silent.getLocalPort();
            Path path = writeClusterFile(silentUrl, silentUrl, node.httpUrl());

            assertThat(runCommand(path, 0, "add-market west --parent north --import-kw 5 --export-kw 5"))
                    .containsPattern("status +added");
            assertThat(runCommand(path, 0, "device enrol ev-8 --feeder west --home home-8 --kind ev --max-import-kw 7"))
                    .containsPattern("status +enrolled");
            assertThat(runCommand(path, 0, "device remove ev-8")).containsPattern("status +removed");
            assertThat(runCommand(path, 0, "dashboard")).startsWith(node.httpUrl());
        }
    }

    private static String runDelayed(int expectedExitCode, String earlier, String later) throws Exception {
        return runDelayed(exchange -> true, expectedExitCode, earlier, later);
    }

    /** Holds the requests of {@code earlier} that match {@code isDelayed} until {@code laterCommands} have succeeded, and returns its output. */
    private static String runDelayed(
            Predicate<HttpExchange> isDelayed, int expectedExitCode, String earlier, String... laterCommands)
            throws Exception {
        CompletableFuture<Void> arrival = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<>();
        HttpClient client = cluster.getClusterFile().createHttpClientBuilder().build();
        ExecutorService executor = Executors.newCachedThreadPool();
        HttpServer proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        proxy.setExecutor(executor);
        proxy.createContext("/", exchange -> {
            if (isDelayed.test(exchange)) {
                arrival.complete(null);
                release.join();
            }
            forwardRequest(client, exchange);
        });
        proxy.start();
        try {
            Path path =
                    writeClusterFile("http://127.0.0.1:" + proxy.getAddress().getPort());
            // The preceding changes must not overlap the command either.
            Thread.sleep(ORDERING_INTERVAL_MILLIS);
            CompletableFuture<String> output =
                    CompletableFuture.supplyAsync(() -> runCommand(path, expectedExitCode, earlier), executor);
            CompletableFuture.anyOf(arrival, output).join();
            Thread.sleep(ORDERING_INTERVAL_MILLIS);
            for (String later : laterCommands) {
                runCommand(clusterPath, 0, later);
            }
            release.complete(null);
            return output.join();
        } finally {
            release.complete(null);
            proxy.stop(0);
            executor.shutdown();
        }
    }

    private static void forwardRequest(HttpClient client, HttpExchange exchange) throws IOException {
        try (exchange) {
            HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(node.httpUrl() + exchange.getRequestURI()))
                    .method(
                            exchange.getRequestMethod(),
                            HttpRequest.BodyPublishers.ofByteArray(
                                    exchange.getRequestBody().readAllBytes()));
            for (String name : List.of("Authorization", "Idempotency-Key", "If-Match")) {
                exchange.getRequestHeaders()
                        .getOrDefault(name, List.of())
                        .forEach(value -> request.header(name, value));
            }
            HttpResponse<byte[]> response = client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                    .join();
            response.headers()
                    .firstValue("ETag")
                    .ifPresent(tag -> exchange.getResponseHeaders().set("ETag", tag));
            exchange.sendResponseHeaders(response.statusCode(), response.body().length);
            exchange.getResponseBody().write(response.body());
        }
    }

    private static Path writeClusterFile(String... httpUrls) throws IOException {
        List<ClusterFile.Node> nodes = Stream.of(httpUrls)
                .map(url -> new ClusterFile.Node(node.id(), null, url, node.grpcAddress(), null, List.of()))
                .toList();
        ClusterFile file = new ClusterFile(
                cluster.getClusterFile().operatorToken(),
                cluster.getClusterFile().caCertificate(),
                nodes);
        return Files.writeString(Files.createTempFile(directory, "cluster", ".json"), file.toJson());
    }

    private static String runCommand(Path path, int expectedExitCode, String arguments) {
        return TestCommandLine.runCommand(
                expectedExitCode,
                Stream.concat(Stream.of(arguments.split(" ", -1)), Stream.of("--cluster=" + path))
                        .toArray());
    }
}
