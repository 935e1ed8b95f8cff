package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.gridmarket.cli.TestCommandLine.runCommand;

import java.io.IOException;
import java.io.Writer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.core.ConditionFactory;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.ControlView;
import org.gridmarket.control.placement.CellLayout;
import org.gridmarket.protocol.control.AddFeederRequest;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.ControlState;
import org.gridmarket.protocol.control.RevokeTokenRequest;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.ClusterBackup;
import org.gridmarket.server.launcher.ClusterDirectory;
import org.gridmarket.server.launcher.ClusterMaintenance;
import org.gridmarket.server.launcher.ClusterSpecification;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.LocalClusterOptions;
import org.gridmarket.server.launcher.LoopbackPorts;
import org.gridmarket.server.node.DataDirectory;
import org.gridmarket.server.node.NodeBundle;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A restore and a forced recovery each lose a derating and a revocation, and an operator repeats both before trading resumes. */
@Timeout(180)
class RecoveryCommandsTest {
    private static final Scenario SCENARIO =
            Scenario.open(Path.of(System.getProperty("gridmarket.projectDirectory"), "examples", "small-network"));
    private static final ClockDefinition CLOCK = new ClockDefinition(true, SCENARIO.getStartMillis(), 1);

    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    private Path directory;

    private String revokedSecret;
    private String keptSecret;

    @Test
    void restoreTradesOnlyAfterItsConfirmation() throws Exception {
        Path original = directory.resolve("original");
        Path restored = directory.resolve("restored");
        long lostControlVersion;
        try (LocalCluster cluster = InProcessCluster.start(original, 3, SCENARIO, CLOCK)) {
            createTokens(cluster);
            runOn(original, 0, "cluster backup --output-directory " + directory.resolve("backup"));
            sendRestrictions(original);
            lostControlVersion = readControlVersion(cluster);
        }

        new ClusterDirectory(restored)
                .createCluster(
                        new ClusterSpecification(
                                List.of(LoopbackPorts.HOST, LoopbackPorts.HOST, LoopbackPorts.HOST),
                                LoopbackPorts.findFreeRange(9),
                                0,
                                CLOCK,
                                false),
                        new ClusterBackup(directory.resolve("backup")));

        assertThat(NodeBundle.read(restored.resolve("nodes/node-1"))
                        .initialState()
                        .getVersion())
                .isGreaterThan(lostControlVersion);
        assertTradingAwaitsConfirmation(restored);
        assertThat(runOn(restored, 0, "cluster issue-epoch")).isEqualToIgnoringWhitespace("2");
    }

    @Test
    void forcedRecoveryTradesOnlyAfterItsConfirmation() throws Exception {
        String oldOperatorSecret;
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, SCENARIO, CLOCK)) {
            oldOperatorSecret = cluster.getClusterFile().operatorToken();
            createTokens(cluster);
            awaitCondition()
                    .until(() -> cluster.awaitHealthy().getNodesList().stream()
                                    .map(node -> node.getReplicas(0).getLastLogIndex())
                                    .distinct()
                                    .count()
                            == 1);
            cluster.stopNode("node-1");
            sendRestrictions(directory);
        }

        runCommand(0, "cluster", "force-recovery", directory.resolve("nodes/node-1"), "--accept-data-loss");

        assertThat(ClusterFile.read(directory.resolve(ClusterFile.FILE_NAME)).operatorToken())
                .isNotEqualTo(oldOperatorSecret);
        assertTradingAwaitsConfirmation(directory);
    }

    @Test
    void recoveryNeedsNoBundleOfALostNode() throws Exception {
        InProcessCluster.start(directory, 3, SCENARIO, CLOCK).close();
        Files.delete(directory.resolve("nodes/node-1/node.json"));
        Files.createDirectory(directory.resolve("nodes/lost+found"));

        assertThat(runOn(directory, 0, "cluster issue-epoch")).isEqualToIgnoringWhitespace("1");
        assertThat(runCommand(0, "cluster", "force-recovery", directory.resolve("nodes/node-3"), "--accept-data-loss"))
                .contains("The new operator token is in");
    }

    @Test
    void hostWithoutTheClusterDirectoryNeedsAnIssuedEpoch() throws Exception {
        Path original = directory.resolve("original");
        InProcessCluster.start(original, 3, SCENARIO, CLOCK).close();
        Path bundle = Files.move(original.resolve("nodes/node-3"), directory.resolve("remote"));

        assertThat(runCommand(2, "cluster", "force-recovery", bundle, "--accept-data-loss"))
                .contains("cluster issue-epoch --above 0");
        List<String> epochs = Stream.of(0, 0, 5)
                .map(known -> runOn(original, 0, "cluster issue-epoch --above " + known)
                        .strip())
                .toList();
        String output = runCommand(0, "cluster", "force-recovery", bundle, "--accept-data-loss", "--epoch", 2);

        assertThat(epochs).containsExactly("1", "2", "6");
        assertThat(output)
                .doesNotContain(
                        Files.readString(bundle.resolve("data/recovery-token")).strip());
        assertThat(runCommand(2, "cluster", "force-recovery", bundle, "--accept-data-loss", "--epoch", 2))
                .contains("epoch of a recovery of node-3");
    }

    @Test
    void issuedEpochNamesTheCellsThatTheSurvivorsFilesLack() throws Exception {
        Path original = directory.resolve("original");
        Path bundle = directory.resolve("remote");
        InProcessCluster.start(original, 3, SCENARIO, CLOCK).close();
        NodeBundle peer = new ClusterDirectory(original).readBundles().get(0);
        peer.writeMembership(peer.initialState().toBuilder()
                .addAllShards(CellLayout.assignNewCells(peer.initialState().getMembersList(), 4))
                .build());
        Files.move(original.resolve("nodes/node-3"), bundle);

        String epoch = runOn(original, 0, "cluster issue-epoch").strip();
        runCommand(0, "cluster", "force-recovery", bundle, "--accept-data-loss", "--epoch", epoch);

        Files.delete(peer.directory().resolve("membership.txtpb"));
        Files.move(bundle, original.resolve("nodes/node-3"));
        ClusterFile file = ClusterFile.read(original.resolve("cluster.json"));
        String secret = Files.readString(original.resolve("nodes/node-3/data/recovery-token"))
                .strip();
        Process process = new ProcessBuilder(TestCommandLine.createProcessCommand(
                        "node", original.resolve("nodes/node-3").toString()))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (GridClient client = GridClient.create(new ClusterFile(secret, null, file.nodes()))) {
            ControlState state =
                    awaitCondition().ignoreExceptions().until(new ClusterMaintenance(client)::readState, read -> true);
            assertThat(new ControlView(state).countMissingCells()).isOne();
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    private void assertTradingAwaitsConfirmation(Path clusterDirectory) throws Exception {
        LocalClusterOptions options =
                LocalClusterOptions.create(clusterDirectory).withMode(LocalClusterOptions.Mode.IN_PROCESS);
        try (LocalCluster cluster = LocalCluster.start(options, null)) {
            runOn(clusterDirectory, 0, "order place ev-1 derated --energy-kwh 5 --deadline 23:00");
            runOn(clusterDirectory, 0, "order place ev-2 free --energy-kwh 5 --deadline 23:00");
            awaitCondition()
                    .during(Duration.ofSeconds(2))
                    .until(() -> !hasFill(cluster, "ev-1") && !hasFill(cluster, "ev-2"));
            assertThat(List.of(revokedSecret, keptSecret))
                    .allMatch(secret -> fetchCallerStatus(cluster, secret) == 401);
            assertThat(runOn(clusterDirectory, 1, "cluster status"))
                    .contains("markets fill nothing until", "tokens are refused until");

            sendRestrictions(clusterDirectory);
            addFeeder(cluster, "added-feeder");
            addFeeder(cluster, "retired-feeder");
            runOn(clusterDirectory, 0, "retire retired-feeder");
            assertThat(runOn(clusterDirectory, 0, "cluster confirm-recovery"))
                    .contains(
                            "added-feeder",
                            "south-1",
                            "north-1: rating",
                            "import limit 0 kW",
                            "kept: read-only",
                            "--yes")
                    .containsPattern("Retired markets:\\s+retired-feeder")
                    .containsOnlyOnce("retired-feeder")
                    .doesNotContain("leaked");
            assertThat(fetchCallerStatus(cluster, keptSecret)).isEqualTo(401);
            assertLaterRecoveryIsNotConfirmed(clusterDirectory);
            assertThat(runOn(clusterDirectory, 0, "cluster confirm-recovery --yes --tokens-only --reason checked"))
                    .contains("Confirmed 0 markets");
            assertThat(fetchCallerStatus(cluster, keptSecret)).isEqualTo(200);
            assertThat(runOn(clusterDirectory, 1, "cluster status")).contains("markets fill nothing until");
            runOn(clusterDirectory, 0, "cluster confirm-recovery --yes --reason checked");

            awaitCondition().until(() -> hasFill(cluster, "ev-2"));
            assertThat(hasFill(cluster, "ev-1")).isFalse();
            assertThat(fetchCallerStatus(cluster, keptSecret)).isEqualTo(200);
            assertThat(fetchCallerStatus(cluster, revokedSecret)).isEqualTo(401);
            awaitCondition().untilAsserted(() -> runOn(clusterDirectory, 0, "cluster status"));
            assertThat(runOn(clusterDirectory, 0, "cluster confirm-recovery --yes"))
                    .contains("No market or token");
            assertConfirmationIsRecorded(clusterDirectory);
        }
    }

    @Test
    void stalledConfirmationWithoutTheClusterDirectoryConfirmsNoLaterRecovery(@TempDir Path otherDirectory)
            throws Exception {
        InProcessCluster.start(directory, 3, SCENARIO, CLOCK).close();
        // The process blocks before it executes the command, until its arguments arrive.
        Process process = new ProcessBuilder(TestCommandLine.createProcessCommand("@/dev/stdin"))
                .redirectErrorStream(true)
                .start();
        runCommand(0, "cluster", "force-recovery", directory.resolve("nodes/node-1"), "--accept-data-loss");
        try (LocalCluster cluster = InProcessCluster.start(directory, 3, SCENARIO, CLOCK)) {
            Files.writeString(
                    otherDirectory.resolve(ClusterFile.FILE_NAME),
                    cluster.getClusterFile().toJson());
            try (Writer arguments = process.outputWriter()) {
                arguments.write("cluster confirm-recovery --yes --cluster=" + otherDirectory);
            }

            assertThat(process.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .contains("a node started after this command");
            assertThat(runOn(otherDirectory, 0, "cluster confirm-recovery --yes"))
                    .contains("Confirmed");
        } finally {
            process.destroy();
        }
    }

    @Test
    void nodeCertifiesTheBundlesOfAnEarlierRelease() throws Exception {
        InProcessCluster.start(directory, 3, SCENARIO, CLOCK).close();
        List<NodeBundle> bundles = new ClusterDirectory(directory).readBundles();
        for (NodeBundle bundle : bundles) {
            Files.delete(bundle.directory().resolve("node.pem"));
        }
        Path movedBundle = Files.move(bundles.get(2).directory(), directory.resolve("moved"));
        assertThat(runCommand(2, "node", movedBundle)).contains("has no certificate for its peer port");

        Process process = new ProcessBuilder(TestCommandLine.createProcessCommand(
                        "node", bundles.get(0).directory().toString()))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            awaitCondition()
                    .until(() -> new DataDirectory(bundles.get(0)).findProcess().isPresent());
            assertThat(bundles.subList(0, 2)).allMatch(NodeBundle::hasPeerCertificate);
        } finally {
            process.destroyForcibly().waitFor();
        }
    }

    /** An epoch whose time is in the future looks to the command like one that was issued while it stalled. */
    private static void assertLaterRecoveryIsNotConfirmed(Path clusterDirectory) throws IOException {
        Path epochFile = clusterDirectory.resolve("recovery-epoch");
        FileTime issueTime = Files.getLastModifiedTime(epochFile);
        Files.setLastModifiedTime(epochFile, FileTime.from(Instant.now().plus(Duration.ofHours(1))));
        assertThat(runOn(clusterDirectory, 1, "cluster confirm-recovery --yes")).contains("began after this command");
        Files.setLastModifiedTime(epochFile, issueTime);
    }

    private static long readControlVersion(LocalCluster cluster) {
        try (GridClient client = GridClient.create(cluster.getClusterFile())) {
            return new ClusterMaintenance(client).readState().getVersion();
        }
    }

    private static void assertConfirmationIsRecorded(Path clusterDirectory) {
        List<String> lines = runOn(clusterDirectory, 0, "changes --action confirm_recovery")
                .lines()
                .filter(line -> line.contains("confirm_recovery"))
                .toList();

        assertThat(lines).allSatisfy(line -> assertThat(line).containsPattern("(operator|recovery-1) +checked"));
        assertThat(lines)
                .filteredOn(line -> line.contains("north-1"))
                .singleElement()
                .asString()
                .contains("unconfirmedEpoch=1", "unconfirmedEpoch=0");
        assertThat(lines)
                .filteredOn(line -> line.contains("unconfirmedTokens=kept"))
                .hasSize(1);
    }

    private static void addFeeder(LocalCluster cluster, String feederId) {
        try (GridClient client = GridClient.create(cluster.getClusterFile())) {
            client.callAnyNode(
                            ControlGrpc.getAddFeederMethod(),
                            AddFeederRequest.newBuilder()
                                    .setId(feederId)
                                    .setParentId("south")
                                    .build())
                    .join();
        }
    }

    private void createTokens(LocalCluster cluster) {
        try (GridClient client = GridClient.create(cluster.getClusterFile())) {
            revokedSecret = createToken(client, "leaked", TokenScope.Role.OPERATOR);
            keptSecret = createToken(client, "kept", TokenScope.Role.READ_ONLY);
        }
    }

    private static String createToken(GridClient client, String name, TokenScope.Role role) {
        TokenScope scope = TokenScope.newBuilder().setName(name).setRole(role).build();
        return client.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope)
                .join()
                .getSecret();
    }

    private static void sendRestrictions(Path clusterDirectory) {
        runOn(clusterDirectory, 0, "limit north-1 --import-kw 0");
        try (GridClient client = GridClient.create(ClusterFile.read(clusterDirectory.resolve(ClusterFile.FILE_NAME)))) {
            client.callAnyNode(
                            ControlGrpc.getRevokeTokenMethod(),
                            RevokeTokenRequest.newBuilder().setName("leaked").build())
                    .join();
        }
    }

    private static boolean hasFill(LocalCluster cluster, String deviceId) {
        try (GridClient client = GridClient.create(cluster.getClusterFile())) {
            return client.getQueries().getDevice(deviceId).join().orders().stream()
                    .anyMatch(order -> !order.schedule().isEmpty());
        }
    }

    private int fetchCallerStatus(LocalCluster cluster, String secret) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(cluster.getClusterFile().nodes().get(0).httpUrl() + "/v1/caller"))
                .header("Authorization", "Bearer " + secret)
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .join()
                .statusCode();
    }

    private static String runOn(Path clusterDirectory, int expectedExitCode, String command) {
        return runCommand(expectedExitCode, (Object[]) (command + " --cluster " + clusterDirectory).split(" "));
    }

    private static ConditionFactory awaitCondition() {
        return await().atMost(Duration.ofSeconds(60));
    }
}
