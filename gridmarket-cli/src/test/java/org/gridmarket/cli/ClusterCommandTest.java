package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.gridmarket.cli.TestCommandLine.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.gridmarket.cli.demo.DemoScenario;
import org.gridmarket.client.ClusterFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the cluster commands with real node processes. */
@Timeout(240)
class ClusterCommandTest {
    private static final String DEADLINE = "2030-01-16T07:00:00Z";

    @TempDir
    Path directory;

    private Path scenario;
    private Path data;

    @BeforeEach
    void copyScenario() throws IOException {
        scenario = Files.createDirectory(directory.resolve("scenario"));
        data = directory.resolve("cluster data");
        for (String name : List.of("network.csv", "devices.csv", "supply.csv")) {
            Files.copy(
                    Path.of(System.getProperty("gridmarket.projectDirectory"), "examples", "small-network", name),
                    scenario.resolve(name));
        }
    }

    @AfterEach
    void stopCluster() {
        if (Files.exists(data)) {
            runCommand(0, "cluster", "stop", "--data-directory", data);
        }
    }

    private static void assertSignsInOnce(String address, String token) throws Exception {
        assertThat(address).contains("/#code=").doesNotContain(token);
        HttpRequest request = HttpRequest.newBuilder(URI.create(address).resolve("/dashboard/sign-in"))
                .POST(HttpRequest.BodyPublishers.ofString(
                        "{\"code\": \"" + address.replaceFirst(".*#code=", "") + "\"}"))
                .build();
        HttpClient http = HttpClient.newHttpClient();
        assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).body())
                .contains(token);
        assertThat(http.send(request, HttpResponse.BodyHandlers.ofString()).statusCode())
                .isEqualTo(401);
    }

    @Test
    void aDecisionSurvivesAKilledLeaderAnEmptiedDiskAndARestart() throws Exception {
        String startOutput = startCluster(0, 3);
        ClusterFile cluster = readClusterFile();
        assertThat(startOutput + runCommand(0, "cluster", "load", "--scenario", scenario, "--cluster", data))
                .contains("5 of 5 markets quote")
                .doesNotContain(cluster.operatorToken());
        assertSignsInOnce(runCommand(0, "dashboard", "--cluster", data).strip(), cluster.operatorToken());
        JsonNode decision = placeOrder(cluster, 0, "ev-1", DEADLINE);
        assertThat(decision.path("status").asText()).isEqualTo("filled");

        ClusterFile.Node node = cluster.nodes().get(0);
        ProcessHandle process = ProcessHandle.of(node.pid()).orElseThrow();
        process.destroyForcibly();
        process.onExit().get();
        assertThat(runCommand(1, "cluster", "status", "--data-directory", data)).contains("node-1 is unreachable");
        assertThat(placeOrder(cluster, 1, "ev-1", DEADLINE)).isEqualTo(decision);
        assertThat(runCommand(1, "cluster", "wait-ready", "--data-directory", data, "--timeout-seconds=1"))
                .contains("not ready after 1 s", "node-1 is unreachable");

        MoreFiles.deleteDirectoryContents(Path.of(node.dataDirectory()), RecursiveDeleteOption.ALLOW_INSECURE);
        Process restarted = startProcess(node.command());
        runCommand(0, "cluster", "wait-ready", "--data-directory", data);
        assertThat(readProcessOutput()).contains("node-1 serves");
        assertThat(startCluster(0, 3)).contains("Resuming");
        assertThat(readClusterFile().nodes().get(0).pid()).isEqualTo(restarted.pid());
        assertThat(placeOrder(cluster, 0, "ev-1", DEADLINE)).isEqualTo(decision);

        assertThat(startCluster(2, 6)).contains("has 3 nodes");
        assertThat(runCommand(2, "demo", "--data-directory", data)).contains("not a demo");
        stopCluster();
        assertThat(restarted.waitFor()).isZero();
        assertThat(runCommand(0, "audit", "--data-directory", data)).contains(" 1 decisions");

        startCluster(0, 3);
        assertThat(placeOrder(cluster, 2, "ev-1", DEADLINE)).isEqualTo(decision);
    }

    @Test
    void nodesExitOnSigtermWhileAnApplyThreadOrTheOutputIsBlocked() throws Exception {
        startCluster(0, 3);
        ClusterFile cluster = readClusterFile();
        JsonNode decision = placeOrder(cluster, 0, "ev-1", DEADLINE);
        try (DebuggedNode blockedApply =
                        DebuggedNode.restartNode(cluster.nodes().get(0), directory);
                DebuggedNode blockedOutput =
                        DebuggedNode.restartNode(cluster.nodes().get(1), directory)) {
            runCommand(0, "cluster", "wait-ready", "--data-directory", data);
            blockedApply.suspendThreads("apply-shard-");
            blockedOutput.suspendThreadsAtCall(FileOutputStream.class, "write");

            List<CompletableFuture<Duration>> exits = List.of(blockedApply.sendSigterm(), blockedOutput.sendSigterm());

            for (CompletableFuture<Duration> exit : exits) {
                // An earlier exit would mean that nothing was blocked.
                assertThat(exit.get(40, TimeUnit.SECONDS)).isGreaterThanOrEqualTo(Duration.ofSeconds(10));
            }
            assertThat(blockedApply.readOutput()).contains("has not shut down in 10 s");
        }

        startCluster(0, 3);
        assertThat(placeOrder(cluster, 0, "ev-1", DEADLINE)).isEqualTo(decision);
    }

    @Test
    void nodeTransfersItsShardOnSigtermBeforeItCloses() throws Exception {
        startCluster(0, 3);
        ClusterFile.Node node = readClusterFile().nodes().get(1);
        ProcessHandle process = ProcessHandle.of(node.pid()).orElseThrow();

        process.destroy();
        process.onExit().get();

        assertThat(Files.readString(Path.of(node.dataDirectory()).resolveSibling("node.log")))
                .containsSubsequence("Transferred shard 2 to node-3", "node-2 is shutting down");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void readyNodeLowersThePriorityOfOnlyItsOptimizingCompiler() throws Exception {
        runCommand(
                0,
                "cluster",
                "start",
                "--scenario=" + scenario,
                "--data-directory=" + data,
                "--base-port=0",
                "--jvm-option=-Xmx256m",
                "--jvm-option=-XX:CICompilerCount=2",
                "--jvm-option=-Dgridmarket.optimizingCompilerNice=19");
        long pid = readClusterFile().nodes().get(0).pid();

        await().untilAsserted(() -> assertThat(readNice(pid, "C2 Compiler")).isEqualTo(19));

        assertThat(readNice(pid, "C1 Compiler")).isLessThan(19);
    }

    private static int readNice(long pid, String threadNamePrefix) throws IOException {
        try (Stream<Path> tasks = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
            for (Path task : tasks.sorted(Comparator.comparing(
                            path -> Long.valueOf(path.getFileName().toString())))
                    .toList()) {
                String statistics = Files.readString(task.resolve("stat"));
                if (statistics.contains("(" + threadNamePrefix)) {
                    // The nice value is the 17th field after the name.
                    return Integer.parseInt(Splitter.on(' ')
                            .splitToList(statistics.substring(statistics.lastIndexOf(')')))
                            .get(17));
                }
            }
        }
        throw new AssertionError("process " + pid + " has no thread named " + threadNamePrefix);
    }

    @Test
    void badInputCreatesNothing() throws IOException {
        assertThat(startCluster(2, 2)).contains("node count 2");
        Path network = scenario.resolve("network.csv");
        Files.writeString(
                network,
                Files.readString(network).replace("north,gsp", "north,south").replace("south,gsp", "south,north"));

        assertThat(startCluster(2, 3)).contains("network.csv", "cycle");
        assertThat(data).doesNotExist();
    }

    /** A regular file has the effect of a directory that is mounted with noexec. */
    @Test
    void startFailsIfNativeCodeCannotBeLoaded() {
        String output = runCommand(
                1,
                "cluster",
                "start",
                "--scenario=" + scenario,
                "--data-directory=" + data,
                "--base-port=0",
                "--jvm-option=-Xmx256m",
                "--jvm-option=-Djava.io.tmpdir=" + scenario.resolve("network.csv"));

        assertThat(output).contains("exited with code 2", "Zstandard", "java.io.tmpdir");
    }

    @Test
    void theDemoFillsTheDocumentedOrderAndAuditsAfterASignal() throws Exception {
        Process demo =
                startProcess(TestCommandLine.createProcessCommand("demo", "--base-port=0", "--data-directory=" + data));
        try {
            waitUntil(() -> readProcessOutput().contains("substations") || !demo.isAlive());
            assertThat(demo.isAlive()).as(readProcessOutput()).isTrue();
            JsonNode decision =
                    placeOrder(readClusterFile(), 0, DemoScenario.IDLE_DEVICE_ID, DemoScenario.NEXT_MORNING.toString());
            assertThat(decision.path("status").asText()).isEqualTo("filled");
        } finally {
            demo.destroy();
            demo.waitFor();
        }
        assertThat(readProcessOutput()).contains("Audit passed");
        assertThat(demo.exitValue()).isZero();
    }

    private String startCluster(int expectedExitCode, int nodeCount) {
        return runCommand(
                expectedExitCode,
                "cluster",
                "start",
                "--nodes=" + nodeCount,
                "--scenario=" + scenario,
                "--data-directory=" + data,
                "--base-port=0",
                "--jvm-option=-Xmx256m",
                "--jvm-option=-XX:TieredStopAtLevel=1");
    }

    private ClusterFile readClusterFile() {
        return ClusterFile.read(data.resolve(ClusterFile.FILE_NAME));
    }

    private Process startProcess(List<String> command) throws IOException {
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("output").toFile())
                .start();
    }

    private String readProcessOutput() throws IOException {
        return Files.readString(directory.resolve("output"));
    }

    private static JsonNode placeOrder(ClusterFile cluster, int nodeIndex, String deviceId, String deadline)
            throws IOException, InterruptedException {
        String body = """
                {"sequence": 1, "action": "place", "orderId": "tonight", "side": "buy", "energyKwh": 30,
                 "deadline": "%s", "maxPowerKw": 7, "serviceLevel": "gold"}""".formatted(deadline);
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.nodes().get(nodeIndex).httpUrl() + "/v1/devices/" + deviceId + "/commands"))
                .header("Authorization", "Bearer " + cluster.operatorToken())
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        HttpResponse<String> response = HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return new ObjectMapper().readTree(response.body());
    }

    private static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(50);
        }
    }
}
