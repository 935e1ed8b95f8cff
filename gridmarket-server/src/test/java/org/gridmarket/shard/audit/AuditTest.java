package org.gridmarket.shard.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.shard.ShardCluster.awaitCondition;
import static org.gridmarket.shard.TestGrid.FAR_SHARD;
import static org.gridmarket.shard.TestGrid.ROOT_SHARD;
import static org.gridmarket.shard.TestGrid.createCommand;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.replication.ReplicationOptions;
import org.gridmarket.scenario.result.FillSink;
import org.gridmarket.scenario.result.FillsWriter;
import org.gridmarket.scenario.result.SettlementWriter;
import org.gridmarket.shard.ShardCluster;
import org.gridmarket.shard.ShardDirectory;
import org.gridmarket.shard.ShardObserver;
import org.gridmarket.shard.ShardReplica;
import org.gridmarket.shard.TestClient;
import org.gridmarket.shard.TestGrid;
import org.gridmarket.shard.history.History;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replay and audit of one recorded run, in which the supply point's limit binds and is then lowered. */
class AuditTest {
    @TempDir
    static Path recordedDirectory;

    @TempDir
    static Path expectedDirectory;

    @TempDir
    Path directory;

    @BeforeAll
    static void recordRun() throws IOException {
        runCluster(recordedDirectory, ReplicationOptions.DEFAULTS, expectedDirectory);
    }

    @Test
    void passesACorrectRun() {
        AuditReport report = Audit.checkCluster(recordedDirectory);

        assertThat(report.violations().listExamples()).isEmpty();
        assertThat(report.totals().decisionCount()).isEqualTo(128);
        assertThat(report.totals().eventCount()).isGreaterThan(128);
        assertThat(report.checkedFromMillis()).isZero();
    }

    @Test
    void replaysWhatTheClientsReceived() {
        assertThat(Replay.writeResults(recordedDirectory, directory).fillCount())
                .isPositive();

        assertSameResults(directory, expectedDirectory);
        assertThat(directory.resolve(FillsWriter.FILE_NAME)).content().contains("curtailment");
    }

    @Test
    void replaysAndAuditsLogsThatHavePassedTheirRetention() throws IOException {
        Path dataDirectory = directory.resolve("data");
        runCluster(
                dataDirectory,
                ReplicationOptions.DEFAULTS.withArchiveRetention(Duration.ofMillis(1)),
                directory.resolve("expected"));

        AuditReport report = Audit.checkCluster(dataDirectory);
        Replay.writeResults(dataDirectory, directory.resolve("replayed"));

        assertThat(report.checkedFromMillis()).isPositive();
        assertThat(report.violations().listExamples()).isEmpty();
        assertSameResults(directory.resolve("replayed"), directory.resolve("expected"));

        // As in a backup, only the snapshots hold the history.
        for (String nodeId : ShardCluster.NODE_IDS) {
            MoreFiles.deleteRecursively(getReplica(dataDirectory, nodeId).getHistoryDirectory());
        }
        Replay.writeResults(dataDirectory, directory.resolve("from-snapshots"));
        assertSameResults(directory.resolve("from-snapshots"), directory.resolve("expected"));

        // One intact history suffices.
        for (String nodeId : ShardCluster.NODE_IDS) {
            Replay.writeResults(dataDirectory, directory.resolve(nodeId));
            assertSameResults(directory.resolve(nodeId), directory.resolve("expected"));
            damageFirstHistoryRecord(new ShardDirectory(getReplica(dataDirectory, nodeId)
                    .path()
                    .resolveSibling(String.valueOf(TestGrid.SHARD_IDS.get(0)))));
        }
        assertThatThrownBy(() -> Audit.checkCluster(dataDirectory)).hasMessageStartingWith("cannot read shard");
    }

    private static void damageFirstHistoryRecord(ShardDirectory replica) throws IOException {
        Path segment = Collections.min(MoreFiles.listFiles(replica.getHistoryDirectory()));
        byte[] bytes = Files.readAllBytes(segment);
        bytes[12] ^= 1;
        // A snapshot may link the file.
        Files.delete(segment);
        Files.write(segment, bytes);
    }

    @Test
    void upgradeExecutesNoEntryOfTheEarlierRules() throws IOException {
        Path dataDirectory = directory.resolve("data");
        try (ShardCluster cluster = new ShardCluster(dataDirectory)) {
            pauseAndStopNodes(cluster);
            startNodes(cluster, MarketShard.RULES_VERSION - 1);
            TestClient client = TestClient.loadGrid(cluster);
            submitForAllDevices(client, 1, 18_000);
            pauseAndStopNodes(cluster);
            MoreFiles.deleteRecursively(dataDirectory.resolve("c"));
            startNodes(cluster, MarketShard.RULES_VERSION);
            submitForAllDevices(client, 2, 17_000);
            TestGrid.SHARD_IDS.forEach(shardId -> cluster.awaitHistory("c", shardId));
            cluster.takeSnapshots();
            writeResults(client, directory.resolve("expected"));
        }

        AuditReport report = Audit.checkCluster(dataDirectory);
        Replay.Summary summary = Replay.writeResults(dataDirectory, directory.resolve("replayed"));

        assertThat(report.violations().listExamples()).isEmpty();
        assertThat(report.totals().decisionCount()).isEqualTo(128);
        assertThat(summary.recomputedFromMillis()).isPositive();
        assertSameResults(directory.resolve("replayed"), directory.resolve("expected"));
    }

    @Test
    void nodesAndAuditRefuseEntriesOfOtherRules() throws IOException {
        try (ShardCluster cluster = new ShardCluster(directory)) {
            pauseAndStopNodes(cluster);
            startNodes(cluster, MarketShard.RULES_VERSION - 1);
            TestClient client = TestClient.loadGrid(cluster);
            ShardCluster.NODE_IDS.forEach(cluster::stopNode);
            startNodes(cluster, MarketShard.RULES_VERSION);

            awaitCondition()
                    .until(() -> ShardCluster.NODE_IDS.stream()
                            .anyMatch(nodeId -> cluster.getHost(nodeId)
                                    .requireReplica(FAR_SHARD)
                                    .getLog()
                                    .getStatus()
                                    .waitingFor()
                                    .contains("start the release that wrote it")));

            ShardCluster.NODE_IDS.forEach(cluster::stopNode);
            startNodes(cluster, MarketShard.RULES_VERSION - 1);
            assertThat(client.getQuoteVersion("far")).isPositive();
        }
        assertThatThrownBy(() -> Audit.checkCluster(directory)).hasMessageContaining("has rules version");
    }

    @Test
    void findsAChangedByteInOneHistory() throws IOException {
        copyRecordedRun();
        Path segment = findHistorySegment();
        byte[] bytes = Files.readAllBytes(segment);
        bytes[bytes.length / 2] ^= 1;
        Files.write(segment, bytes);

        assertThat(listFailedChecks()).containsExactly(Check.HISTORY);
    }

    @Test
    void acceptsAHistoryThatLostUnsyncedWrites() throws IOException {
        copyRecordedRun();
        Path segment = findHistorySegment();
        byte[] bytes = Files.readAllBytes(segment);
        Arrays.fill(bytes, bytes.length - 100, bytes.length, (byte) 0);
        Files.write(segment, bytes);
        Files.createFile(segment.resolveSibling("%019d.v1.history".formatted(1L << 30)));

        assertThat(listFailedChecks()).isEmpty();
    }

    @Test
    void acceptsALostSectorButNoShorterRunOfZeros() throws IOException {
        copyRecordedRun();
        Path segment = findHistorySegment();
        byte[] bytes = Files.readAllBytes(segment);
        int sectorEnd = (bytes.length - 100) / 512 * 512;
        Arrays.fill(bytes, sectorEnd - 100, sectorEnd, (byte) 0);
        Files.write(segment, bytes);
        assertThat(listFailedChecks()).isEmpty();

        Arrays.fill(bytes, sectorEnd + 10, sectorEnd + 50, (byte) 0);
        Files.write(segment, bytes);
        assertThat(listFailedChecks()).containsExactly(Check.HISTORY);
    }

    @Test
    void findsStoredEventsThatTheLogDoesNotProduce() throws IOException {
        copyRecordedRun();
        Path segment = findHistorySegment();
        Files.write(segment, Files.readAllBytes(segment), StandardOpenOption.APPEND);

        assertThat(listFailedChecks()).containsExactly(Check.HISTORY);
        assertThatThrownBy(() -> Replay.writeResults(directory, directory.resolve("replayed")))
                .hasMessageContaining("log entries are missing");
    }

    @Test
    void findsMessagesFromALogThatIsLost() throws IOException {
        copyRecordedRun();
        for (String nodeId : ShardCluster.NODE_IDS) {
            MoreFiles.deleteRecursively(getReplica(directory, nodeId).path());
        }

        assertThat(listFailedChecks()).containsExactly(Check.REPLICA_LOGS);
    }

    @Test
    void findsAReplicaWithAnotherLog(@TempDir Path otherDirectory) throws IOException {
        copyRecordedRun();
        try (ShardCluster cluster = new ShardCluster(otherDirectory)) {
            TestClient.loadGrid(cluster);
            cluster.awaitHistory("a", FAR_SHARD);
        }
        MoreFiles.deleteRecursively(getReplica(directory, "a").getLogDirectory());
        Files.move(
                getReplica(otherDirectory, "a").getLogDirectory(),
                getReplica(directory, "a").getLogDirectory());

        assertThat(listFailedChecks()).contains(Check.REPLICA_LOGS);
    }

    @Test
    void rejectsADirectoryWithoutShards() {
        assertThatThrownBy(() -> Audit.checkCluster(directory))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("holds no shard");
    }

    /** Trades, and writes the result files from what the running cluster returns. */
    private static void runCluster(Path dataDirectory, ReplicationOptions options, Path outputDirectory)
            throws IOException {
        try (ShardCluster cluster = new ShardCluster(dataDirectory, options, nodeId -> ShardObserver.NONE)) {
            TestClient client = TestClient.loadGrid(cluster);
            submitForAllDevices(client, 1, 18_000);
            cluster.takeSnapshots();
            client.advanceToSlot(1);
            cluster.takeSnapshots();
            submitForAllDevices(client, 2, 17_000);
            cluster.takeSnapshots();
            long endMillis = TestGrid.START_MILLIS + TestGrid.SLOT_COUNT * TestGrid.SLOT_MILLIS;
            client.applyOperations(
                    ROOT_SHARD,
                    List.of(new Operation.AddLimit("root", "derating", TestGrid.START_MILLIS, endMillis, 100_000, 0)));
            awaitCondition()
                    .until(() ->
                            !client.getMarket("root").overview().changeStatus().isPending());
            writeResults(client, outputDirectory);
        }
    }

    private static void pauseAndStopNodes(ShardCluster cluster) {
        for (int shardId : TestGrid.SHARD_IDS) {
            cluster.getHost(cluster.awaitLeaderId(shardId))
                    .requireLeader(shardId)
                    .awaitFirstTick()
                    .join();
            List<ShardReplica> replicas = ShardCluster.NODE_IDS.stream()
                    .map(nodeId -> cluster.getHost(nodeId).requireReplica(shardId))
                    .toList();
            replicas.forEach(replica -> replica.setPaused(true));
            awaitCondition().ignoreExceptions().until(() -> {
                replicas.forEach(replica -> replica.getLog().takeSnapshot().join());
                return replicas.stream()
                                .map(replica -> replica.getLog().getStatus())
                                .flatMap(status -> Stream.of(status.snapshotIndex(), status.lastLogIndex()))
                                .distinct()
                                .count()
                        == 1;
            });
        }
        ShardCluster.NODE_IDS.forEach(cluster::stopNode);
    }

    private static void startNodes(ShardCluster cluster, int rulesVersion) throws IOException {
        cluster.setRulesVersion(rulesVersion);
        for (String nodeId : ShardCluster.NODE_IDS) {
            cluster.startNode(nodeId);
        }
    }

    private static void writeResults(TestClient client, Path outputDirectory) {
        try (FillsWriter fills = new FillsWriter(outputDirectory)) {
            client.advanceToSlot(TestGrid.SLOT_COUNT);
            FillSink sink = fills.createSink();
            List<SettlementRow> rows = new ArrayList<>();
            for (String feederId : List.of("near", "far")) {
                listDeviceIds(feederId)
                        .forEach(id -> client.listEvents(id, 0, 0).forEach(sink::addEvent));
                rows.addAll(client.listSettlement(TestGrid.getShardId(feederId)));
            }
            fills.finish();
            SettlementWriter.write(outputDirectory, rows);
        }
    }

    private static void submitForAllDevices(TestClient client, long sequence, long energyWh) {
        for (String feederId : List.of("near", "far")) {
            client.submit(listDeviceIds(feederId).stream()
                    .map(id -> createCommand(id, sequence, energyWh))
                    .toList());
        }
    }

    private static List<String> listDeviceIds(String feederId) {
        return IntStream.range(0, 32).mapToObj(index -> feederId + "-" + index).toList();
    }

    private static void assertSameResults(Path actual, Path expected) {
        for (String name : List.of(FillsWriter.FILE_NAME, SettlementWriter.FILE_NAME)) {
            assertThat(actual.resolve(name)).hasSameTextualContentAs(expected.resolve(name));
        }
    }

    private static ShardDirectory getReplica(Path dataDirectory, String nodeId) {
        return ShardDirectory.of(dataDirectory.resolve(nodeId).resolve(ShardDirectory.PARENT_NAME), FAR_SHARD);
    }

    private void copyRecordedRun() throws IOException {
        try (Stream<Path> paths = Files.walk(recordedDirectory)) {
            for (Path path : paths.skip(1).toList()) {
                Files.copy(path, directory.resolve(recordedDirectory.relativize(path)));
            }
        }
    }

    private Path findHistorySegment() throws IOException {
        try (History history = new History(getReplica(directory, "b").getHistoryDirectory())) {
            return history.listSegments().get(0).file();
        }
    }

    private List<Check> listFailedChecks() {
        Violations violations = Audit.checkCluster(directory).violations();
        return Stream.of(Check.values())
                .filter(check -> violations.getCount(check) > 0)
                .toList();
    }
}
