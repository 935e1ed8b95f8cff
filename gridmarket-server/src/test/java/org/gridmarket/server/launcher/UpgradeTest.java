package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gridmarket.shard.ShardCluster.awaitCondition;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.FileRow;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.files.DurableFiles;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.NodeRequest;
import org.gridmarket.protocol.control.Parameters;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.replication.CommittedLog;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.shard.audit.Audit;
import org.gridmarket.shard.audit.Replay;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Runs this release on the data of each earlier one, which {@code tools/write_upgrade_fixture.py} describes. */
class UpgradeTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();
    private static final List<String> NODE_IDS = List.of("node-1", "node-2", "node-3");
    private static final List<String> ARCHIVE_NAMES =
            List.of("release-0.1.0.tar.xz", "release-rules-2.tar.xz", "release-0.2.0.tar.xz", "release-0.3.0.tar.xz");
    private static final String ORDER = """
            {"sequence": 4, "action": "place", "orderId": "upgraded", "side": "buy", "energyKwh": 1, "maxPowerKw": 7,
             "earliestStart": "2030-01-18T01:00:00Z", "deadline": "2030-01-18T03:00:00Z", "serviceLevel": "gold"}""";

    @TempDir
    Path directory;

    private void extractFixture(String archiveName) throws Exception {
        Path archive = Path.of(System.getProperty("gridmarket.projectDirectory"), "fixtures", archiveName);
        assertThat(new ProcessBuilder("tar", "-xJf", archive.toString())
                        .directory(directory.toFile())
                        .start()
                        .waitFor())
                .isZero();
        FixturePorts.assignFreePorts(directory.resolve("paused"));
        FixturePorts.assignFreePorts(directory.resolve("unpaused"));
    }

    @ParameterizedTest
    @FieldSource("ARCHIVE_NAMES")
    void pausedClusterOpensWholeAndTrades(String archiveName) throws Exception {
        extractFixture(archiveName);
        checkCluster(directory.resolve("paused"));
    }

    @ParameterizedTest
    @FieldSource("ARCHIVE_NAMES")
    void backupRestoresWholeAndTrades(String archiveName) throws Exception {
        extractFixture(archiveName);
        assertThat(Audit.checkCluster(directory.resolve("backup")).violations().listExamples())
                .isEmpty();
        ClusterSpecification specification = new ClusterSpecification(
                Collections.nCopies(3, LoopbackPorts.HOST),
                LoopbackPorts.findFreeRange(9),
                0,
                TestClusters.CLOCK,
                false);
        new ClusterDirectory(directory.resolve("restored"))
                .createCluster(specification, new ClusterBackup(directory.resolve("backup")));

        checkCluster(directory.resolve("restored"));
    }

    /** {@code add_network_changes} of the fixture's script describes this state. */
    @Test
    void switchMeasurementTransferRetirementAndKeyOutliveTheUpgrade() throws Exception {
        extractFixture("release-0.3.0.tar.xz");
        JsonNode expected = readExpected("network.json");
        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(directory.resolve("paused")), null)) {
            for (String feederId : List.of("switching", "retired", "metered")) {
                String market = "/v1/markets/" + feederId;
                String device = "/v1/devices/" + feederId + "-ev";
                assertSameValues(cluster, expected, market, "/parentId", "/retired", "/marginKw", "/money/chargedGbp");
                assertSameValues(cluster, expected, device, "/aggregatorId", "/removed", "/orders", "/transfers");
                assertSameValues(cluster, expected, device + "/events", "/lastSequence", "/events/0/changes");
            }
            assertSameValues(cluster, expected, "/v1/markets/metered", "/measurement");
            assertSameValues(cluster, expected, "/v1/markets/switching/switch", "/status", "/newParentId");
            String events = sendRequest(
                    createRequest(cluster, "/v1/devices/metered-ev/events"),
                    readExpected("token-bolt.json").get("token").asText());
            assertThat(events).contains("open-59").doesNotContain("open-57");

            sendChange(cluster, "/v1/markets/metered/margin", "later-margin", "{\"marginKw\": 2}");
            sendChange(cluster, "/v1/markets/metered/margin", "fixture-margin", "{\"marginKw\": 1}");
            assertThat(getJson(cluster, "/v1/markets/metered").get("marginKw").asDouble())
                    .isEqualTo(2);

            sendChange(cluster, "/v1/markets/switching/switch/confirm", "confirmation", "{}");
            awaitCondition()
                    .until(() -> getJson(cluster, "/v1/markets/switching/switch")
                            .get("status")
                            .asText()
                            .equals("none"));
            assertThat(getJson(cluster, "/v1/markets/switching").get("parentId").asText())
                    .isEqualTo("south");
            assertSameValues(cluster, expected, "/v1/devices/switching-ev", "/orders");
            cluster.takeFinalSnapshots();
        }
        assertThat(Audit.checkCluster(directory.resolve("paused")).violations().listExamples())
                .isEmpty();
    }

    private static void assertSameValues(LocalCluster cluster, JsonNode responses, String target, String... pointers)
            throws Exception {
        JsonNode actual = getJson(cluster, target);
        for (String pointer : pointers) {
            assertThat(actual.at(pointer))
                    .as(target + pointer)
                    .isEqualTo(responses.get(target).at(pointer));
        }
    }

    private static void sendChange(LocalCluster cluster, String target, String key, String body) throws Exception {
        sendRequest(
                createRequest(cluster, target)
                        .header("Idempotency-Key", key)
                        .POST(HttpRequest.BodyPublishers.ofString(body)),
                cluster.getClusterFile().operatorToken());
    }

    private static JsonNode getJson(LocalCluster cluster, String target) throws Exception {
        return MAPPER.readTree(getText(cluster, target));
    }

    @Test
    void unpausedClusterRefusesToRunAndKeepsItsLog() throws Exception {
        extractFixture(ARCHIVE_NAMES.get(0));
        Path unpaused = directory.resolve("unpaused");
        List<LogEntry> entries = readEntries(unpaused);
        String advice = "run 'gridmarket cluster pause'";

        assertThatThrownBy(() -> LocalCluster.start(TestClusters.createOptions(unpaused), null))
                .hasMessageContaining(advice);

        assertThatThrownBy(() -> Audit.checkCluster(unpaused)).hasMessageContaining(advice);
        assertThat(readEntries(unpaused)).isNotEmpty().isEqualTo(entries);
    }

    @ParameterizedTest
    @FieldSource("ARCHIVE_NAMES")
    void writesNothingNewWhileOneShardHasMissedThePause(String archiveName) throws Exception {
        extractFixture(archiveName);
        Path mixed = directory.resolve("paused");
        for (String nodeId : NODE_IDS) {
            String shardPath = "nodes/" + nodeId + "/data/shards/2";
            DurableFiles.deleteRecursively(mixed.resolve(shardPath));
            Files.move(directory.resolve("unpaused").resolve(shardPath), mixed.resolve(shardPath));
        }
        List<LogEntry> entries = readEntries(mixed);
        List<Path> stateFiles = listStateFiles(mixed);
        int storedFormatVersion =
                Map.of("release-0.2.0.tar.xz", 2, "release-0.3.0.tar.xz", 3).getOrDefault(archiveName, 1);

        try (LocalCluster cluster = new LocalCluster(TestClusters.createOptions(mixed));
                GridClient client = GridClient.create(
                        ClientOptions.of(cluster.getClusterFile()).withTimeout(Duration.ofSeconds(3)))) {
            for (String nodeId : NODE_IDS) {
                cluster.startNode(nodeId);
            }
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            awaitCondition()
                    .ignoreExceptions()
                    .until(() -> maintenance.readStatus().getShardsList().stream()
                                    .filter(shard -> !shard.getLeaderNodeId().isEmpty())
                                    .count()
                            == 3);

            awaitCondition()
                    .untilAsserted(() -> assertThatThrownBy(client.callAnyNode(
                                    ControlGrpc.getSetParametersMethod(),
                                    Parameters.newBuilder()
                                            .putValues("silver_weight", 3)
                                            .build())::join)
                            .hasMessageContaining("the upgrade waits"));
            String leaderId = maintenance.readStatus().getShards(1).getLeaderNodeId();
            assertThatThrownBy(maintenance.callNode(
                            leaderId, NodeRequest.newBuilder().setExportShardId(1))::join)
                    .isNotNull();
            awaitCondition()
                    .ignoreExceptions()
                    .until(() -> maintenance.readState().getFormatVersion() == storedFormatVersion);
            TestClusters.revokeToken(client, "north");
            assertThat(Codec.createReader(maintenance.readState().getChangeLog().asReadOnlyByteBuffer())
                            .getVersion())
                    .as("format of the change log, which release 0.3.0 reads up to version 4")
                    .isEqualTo(4);
        }

        assertThat(readEntries(mixed)).isEqualTo(entries);
        assertThat(listStateFiles(mixed)).isNotEmpty().isEqualTo(stateFiles);
    }

    @Test
    void changedMinimumPowerIsRefusedAfterAnUpgrade() throws Exception {
        extractFixture(ARCHIVE_NAMES.get(0));
        LocalClusterOptions options = TestClusters.createOptions(directory.resolve("paused"));
        try (LocalCluster cluster = LocalCluster.start(options, writeFixtureScenario(""));
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            ScenarioLoader loader = new ScenarioLoader(writeFixtureScenario("3"));

            assertThatThrownBy(() -> loader.loadInto(client, new ClusterMonitor(client, () -> {})))
                    .hasMessageContaining("min_power_kw");
        }
    }

    /** 0.1.0 recorded no file that it loaded, so a rerun of one looks like a new forecast. The operator set 2 kW up to hour 60. */
    @Test
    void firstScenarioAfterAnUpgradeFromTheFirstReleaseReplacesNoStoredValue() throws Exception {
        extractFixture(ARCHIVE_NAMES.get(0));
        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(directory.resolve("paused")), null);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            for (int run = 0; run < 2; run++) {
                assertThat(publishForecasts(client, 1)).isFalse();
                awaitBaseLoad(client, "south-1", 2000);
            }
            awaitBaseLoad(client, "north-2", 1000);

            assertThat(publishForecasts(client, 3)).isFalse();
            awaitBaseLoad(client, "south-1", 2000);
        }
    }

    @Test
    void newBaseLoadFileAppliesAfterAnUpgradeFromAReleaseThatRecordedItsFiles() throws Exception {
        extractFixture("release-0.2.0.tar.xz");
        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(directory.resolve("paused")), null);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            assertThat(publishForecasts(client, 1)).isTrue();
            awaitBaseLoad(client, "south-1", 1000);
        }
    }

    /** A lower forecast shows only once it is effective. */
    private static void awaitBaseLoad(GridClient client, String marketId, long expectedWatts) {
        awaitCondition()
                .until(() -> !client.getQueries()
                        .getMarket(marketId)
                        .join()
                        .overview()
                        .changeStatus()
                        .isPending());
        assertThat(getSlot(client, marketId, toFixtureMillis(55)).baseLoadWatts())
                .isEqualTo(expectedWatts);
    }

    /** Loads the fixtures' scenario with {@code loadKw} on two feeders in hour 55. Returns whether every row was applied. */
    private boolean publishForecasts(GridClient client, int loadKw) throws IOException {
        Path files = Files.createDirectories(directory.resolve("scenario"));
        Files.writeString(
                files.resolve("base_load.csv"),
                "node_id,start,load_kw\nsouth-1,%1$s,%2$d\nnorth-2,%1$s,%2$d\n"
                        .formatted(Instant.ofEpochMilli(toFixtureMillis(55)), loadKw));
        return new ScenarioLoader(writeFixtureScenario("")).publishForecasts(client);
    }

    /** The operator of each fixture set values up to hour 60, and paused the cluster at hour 26. */
    @ParameterizedTest
    @FieldSource("ARCHIVE_NAMES")
    void storedValuesOutliveRowsFromBeforeTheUpgrade(String archiveName) throws Exception {
        extractFixture(archiveName);
        List<Tranche> tranches = List.of(new Tranche(1000, 10_000));
        SlotSupply storedSlot = new SlotSupply(toFixtureMillis(59), tranches);
        SlotSupply newSlot = new SlotSupply(toFixtureMillis(60), tranches);
        BaseLoad equalLoad = new BaseLoad(toFixtureMillis(58), 2000);
        BaseLoad storedLoad = new BaseLoad(toFixtureMillis(59), 1000);
        BaseLoad newLoad = new BaseLoad(toFixtureMillis(60), 1000);
        long rowMillis = toFixtureMillis(24);
        List<Operation.Publication> rows = List.of(
                new Operation.PublishSupply("gsp", List.of(storedSlot, newSlot), rowMillis),
                new Operation.SetBaseLoad("south-1", List.of(equalLoad, storedLoad, newLoad), rowMillis));
        LocalClusterOptions options = TestClusters.createOptions(directory.resolve("paused"));
        try (LocalCluster cluster = LocalCluster.start(options, null)) {
            cluster.takeFinalSnapshots();
        }
        try (LocalCluster cluster = LocalCluster.start(options, null);
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            assertThat(client.getOperations().publish(rows).join())
                    .containsExactly(
                            new Operation.PublishSupply("gsp", List.of(storedSlot), rowMillis),
                            new Operation.SetBaseLoad("south-1", List.of(storedLoad), rowMillis));
            assertThat(client.getOperations()
                            .publish(rows.stream()
                                    .map(row -> row.withIssueTime(Operation.Publication.UPLOAD_TIME))
                                    .toList())
                            .join())
                    .isEmpty();
            assertStoredLimitStaysUntilItIsRemoved(
                    cluster, client, archiveName.contains("0.3.0") ? "operator" : "upgrade");
            cluster.takeFinalSnapshots();
        }
        assertThat(Audit.checkCluster(directory.resolve("paused")).violations().listExamples())
                .isEmpty();
    }

    /** The fixture has an import limit of 1 kW on north-1 from hour 51 to 53. */
    private static void assertStoredLimitStaysUntilItIsRemoved(LocalCluster cluster, GridClient client, String source)
            throws Exception {
        long startMillis = toFixtureMillis(51);
        long endMillis = toFixtureMillis(53);
        client.getOperations()
                .applyAll(List.of(
                        new Operation.SetLimit("north-1", startMillis, endMillis, 9000, 9000, new FileRow(1, 1)),
                        new Operation.AddLimit("north-1", "higher", startMillis, endMillis, 8000, 8000)))
                .join();
        JsonNode stored = MAPPER.readTree(getText(cluster, "/v1/limits?source=" + source))
                .get("limits")
                .valueStream()
                .filter(limit -> limit.get("marketId").asText().equals("north-1")
                        && limit.get("limitKw").asDouble() == 1
                        && limit.get("direction").asText().equals("import"))
                .findFirst()
                .orElseThrow();
        assertThat(Instant.parse(stored.get("start").asText())).isEqualTo(Instant.ofEpochMilli(startMillis));
        assertThat(getImportLimitWatts(client, startMillis)).isEqualTo(1000);

        client.getOperations()
                .apply(new Operation.RemoveLimit(
                        "north-1", stored.get("limitId").asText()))
                .join();

        assertThat(getImportLimitWatts(client, startMillis)).isEqualTo(8000);
    }

    private static long getImportLimitWatts(GridClient client, long slotMillis) {
        return getSlot(client, "north-1", slotMillis).importFlow().limitWatts();
    }

    private static MarketDetail.Slot getSlot(GridClient client, String marketId, long slotMillis) {
        return client.getQueries().getMarket(marketId).join().slots().stream()
                .filter(slot -> slot.startMillis() == slotMillis)
                .findAny()
                .orElseThrow();
    }

    private static long toFixtureMillis(int hours) {
        return Instant.parse("2030-01-15T17:00:00Z")
                .plus(Duration.ofHours(hours))
                .toEpochMilli();
    }

    /** Writes the network and the devices that the fixtures were loaded with. An empty {@code minPowerKw} changes nothing. */
    private Scenario writeFixtureScenario(String minPowerKw) throws IOException {
        Path files = Files.createDirectories(directory.resolve("scenario"));
        Files.writeString(files.resolve("network.csv"), """
                node_id,parent_id,kind,import_limit_kw,export_limit_kw
                gsp,,gsp,60,60
                north,gsp,substation,20,20
                south,gsp,substation,30,30
                north-1,north,feeder,12,12
                north-2,north,feeder,12,12
                south-1,south,feeder,12,12
                """);
        StringBuilder devices =
                new StringBuilder("device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw,min_power_kw\n");
        for (String feederId : List.of("north-1", "north-2", "south-1")) {
            for (int index = 0; index < 3; index++) {
                devices.append("""
                        %1$s-ev,%1$s,%2$s,ev,7,0,%3$s
                        %1$s-battery,%1$s,%2$s,battery,5,5,%3$s
                        """.formatted(feederId + "-home-" + index, feederId, minPowerKw));
            }
        }
        Files.writeString(files.resolve("devices.csv"), devices);
        Files.writeString(files.resolve("supply.csv"), """
                published_at,gsp_id,start,price_per_mwh,quantity_kw
                2030-01-15T17:00:00Z,gsp,2030-01-15T17:00:00Z,80,60
                """);
        return Scenario.open(files);
    }

    private static List<Path> listStateFiles(Path clusterDirectory) throws IOException {
        try (Stream<Path> files = Files.walk(clusterDirectory)) {
            return files.filter(file -> file.endsWith("markets")).sorted().toList();
        }
    }

    private void checkCluster(Path clusterDirectory) throws Exception {
        try (LocalCluster cluster = LocalCluster.start(TestClusters.createOptions(clusterDirectory), null)) {
            TestClusters.confirmRecovery(cluster);
            new ReleasedResponses(
                            readExpected("responses.json"),
                            clusterDirectory.endsWith("restored"),
                            target -> MAPPER.readTree(getText(cluster, target)))
                    .checkResponses();
            checkSettlement(getText(cluster, "/v1/settlement?from=2030-01-15T00:00:00Z&to=2030-01-20T00:00:00Z"));
            assertThat(getText(cluster, "/v1/parameters")).contains("\"max_orders_per_device\":17");

            sendRequest(
                    createRequest(cluster, "/v1/devices/north-2-home-0-ev/commands")
                            .POST(HttpRequest.BodyPublishers.ofString(ORDER)),
                    readExpected("token.json").get("token").asText());
            awaitCondition()
                    .until(() -> getText(cluster, "/v1/homes/north-2-home-0/statement")
                            .contains("upgraded"));
            awaitCondition().until(() -> !hasStoredOverload(cluster));
            cluster.takeFinalSnapshots();
        }
        assertThat(Audit.checkCluster(clusterDirectory).violations().listExamples())
                .isEmpty();
        Replay.writeResults(clusterDirectory, directory.resolve("replayed"));
        checkSettlement(Files.readString(directory.resolve("replayed/settlement.csv")));
        assertThat(directory.resolve("replayed/fills.csv")).content().contains("morning", "curtail", "upgraded");
    }

    /** Returns whether the buy that rules version 2 kept below a derating still has more than the 2 kWh that fit. */
    private static boolean hasStoredOverload(LocalCluster cluster) throws Exception {
        return MAPPER.readTree(getText(cluster, "/v1/devices/south-1-home-2-ev"))
                .get("orders")
                .valueStream()
                .anyMatch(order -> order.get("orderId").asText().equals("overload-58")
                        && order.get("filledKwh").asDouble() > 2);
    }

    /** Checks the slots that had closed before the upgrade. */
    private void checkSettlement(String csv) throws IOException {
        String expected = Files.readString(directory.resolve("expected/settlement.csv"));
        for (String column :
                List.of("charged_gbp", "paid_to_devices_gbp", "paid_to_supply_gbp", "congestion_rent_gbp")) {
            assertThat(parseColumn(csv, column)).as(column).isNotEmpty().isEqualTo(parseColumn(expected, column));
        }
    }

    private static Map<String, BigDecimal> parseColumn(String csv, String column) {
        List<List<String>> rows =
                csv.lines().map(line -> List.of(line.split(",", -1))).toList();
        return rows.stream()
                .filter(row -> row.get(0).compareTo("2030-01-17") < 0)
                .collect(Collectors.toMap(
                        row -> row.get(0) + row.get(1),
                        row -> new BigDecimal(row.get(rows.get(0).indexOf(column)))));
    }

    private static List<LogEntry> readEntries(Path clusterDirectory) throws IOException {
        Stream.Builder<LogEntry> entries = Stream.builder();
        for (int shardId : List.of(1, 2, 3)) {
            try (CommittedLog log = CommittedLog.open(NODE_IDS.stream()
                    .map(nodeId -> clusterDirectory.resolve("nodes/" + nodeId + "/data/shards/" + shardId + "/log"))
                    .toList())) {
                log.forEachEntry((index, term, data) -> entries.add(LogEntry.parseFrom(data)));
            }
        }
        return entries.build().toList();
    }

    private JsonNode readExpected(String fileName) throws IOException {
        return MAPPER.readTree(directory.resolve("expected").resolve(fileName).toFile());
    }

    private static String getText(LocalCluster cluster, String target) throws Exception {
        return sendRequest(
                createRequest(cluster, target)
                        .header("Accept", target.startsWith("/v1/settlement") ? "text/csv" : "*/*"),
                cluster.getClusterFile().operatorToken());
    }

    private static HttpRequest.Builder createRequest(LocalCluster cluster, String target) {
        return HttpRequest.newBuilder(
                URI.create(cluster.getClusterFile().nodes().get(0).httpUrl() + target));
    }

    private static String sendRequest(HttpRequest.Builder request, String token) throws Exception {
        HttpResponse<String> response = HTTP_CLIENT.send(
                request.header("Authorization", "Bearer " + token).build(), HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode())
                .as("%s: %s", response.uri(), response.body())
                .isEqualTo(200);
        return response.body();
    }
}
