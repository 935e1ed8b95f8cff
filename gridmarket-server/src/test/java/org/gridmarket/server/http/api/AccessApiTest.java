package org.gridmarket.server.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.client.ClientException;
import org.gridmarket.client.ClientOptions;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.EventSelection;
import org.gridmarket.client.EventSubscription;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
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
import org.junit.jupiter.params.provider.EnumSource;

/** The rights of tokens, and the ownership of devices. */
@Timeout(120)
class AccessApiTest {
    private static final String SLOT = "2030-01-15T18:00:00Z";
    private static final String DEADLINE = "2030-01-15T23:00:00Z";

    @AutoClose
    private static LocalCluster cluster;

    private static ApiCaller api;
    private static ApiCaller otherNode;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        Scenario scenario =
                Scenario.open(Path.of(System.getProperty("gridmarket.projectDirectory"), "examples/small-network"));
        cluster =
                InProcessCluster.start(directory, 3, scenario, new ClockDefinition(true, scenario.getStartMillis(), 1));
        ClusterFile file = cluster.getClusterFile();
        try (InputStream yaml = URI.create(file.nodes().get(0).httpUrl() + "/openapi.yaml")
                .toURL()
                .openStream()) {
            ApiDescription description = new ApiDescription(new String(yaml.readAllBytes(), StandardCharsets.UTF_8));
            api = new ApiCaller(file.nodes().get(0).httpUrl(), file.operatorToken(), description);
            otherNode = new ApiCaller(file.nodes().get(1).httpUrl(), file.operatorToken(), description);
        }
    }

    private static ApiCaller createToken(String name, String role, String members) {
        String body = "{'name': '%s', 'role': '%s', %s}".formatted(name, role, members);
        return otherNode.withToken(api.post("/v1/tokens", body).get("token").asText());
    }

    private static ApiCaller createOwner(String aggregatorId, int deviceQuota) {
        return createToken(
                aggregatorId,
                "aggregator",
                "'aggregatorId': '%s', 'deviceQuota': %d".formatted(aggregatorId, deviceQuota));
    }

    /** The devices alternate between two feeders. */
    private static String formatDevices(String... deviceIds) {
        return IntStream.range(0, deviceIds.length)
                .mapToObj(index ->
                        formatDevice(deviceIds[index], deviceIds[index], index % 2 == 0 ? "north-1" : "south-1"))
                .collect(Collectors.joining(", ", "{'devices': [", "]}"));
    }

    private static String formatDevice(String deviceId, String homeId, String feederId) {
        return "{'deviceId': '%s', 'homeId': '%s', 'feederId': '%s', 'kind': 'ev', 'maxImportKw': 7, 'maxExportKw': 0}"
                .formatted(deviceId, homeId, feederId);
    }

    private static String formatOrder(int sequence, String level) {
        return ("{'sequence': %d, 'action': 'place', 'orderId': 'o%d', 'side': 'buy', 'energyKwh': 7, 'earliestStart': '%s',"
                        + " 'deadline': '%s', 'maxPowerKw': 7, 'serviceLevel': '%s'}")
                .formatted(sequence, sequence, SLOT, DEADLINE, level);
    }

    private static CommandResult placeOrder(GridClient client, String deviceId, long sequence, ServiceLevel level) {
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                1000,
                Instant.parse(SLOT).toEpochMilli(),
                Instant.parse(DEADLINE).toEpochMilli(),
                7000,
                level,
                OrderTerms.NO_LIMIT_PRICE);
        CompletableFuture<CommandResult> result = new CompletableFuture<>();
        client.send(
                new Command(deviceId, sequence, Action.PLACE, "o" + sequence, terms, Command.NO_QUOTE),
                "north-1",
                result::complete);
        return result.join();
    }

    private static void assertForbidden(CommandResult result) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        CommandResult.Failed.class,
                        failed -> assertThat(failed.exception().getKind())
                                .isEqualTo(ClientException.Kind.PERMISSION_DENIED));
    }

    @Test
    void expiryRefusesCallsAndEndsOpenStreams() {
        Instant expiry = Instant.ofEpochMilli(System.currentTimeMillis() + 10_000);
        ApiCaller caller = createToken("expiring", "read_only", "'expiresAt': '" + expiry + "'");
        assertThat(caller.get("/v1/caller").get("expiresAt").asText()).isEqualTo(expiry.toString());

        try (GridClient client = GridClient.create(cluster.getClusterFile());
                EventSubscription events = client.withToken(caller.token())
                        .subscribeEvents(EventSelection.FROM_START, (shardId, event) -> {});
                Stream<String> lines = caller.openEventStream("/v1/devices/ev-1/events", 0)) {
            // A read of the stream ignores the interrupt of a timeout.
            assertThatThrownBy(
                            () -> CompletableFuture.supplyAsync(lines::toList).get(60, TimeUnit.SECONDS))
                    .hasCauseInstanceOf(UncheckedIOException.class);
            assertThat(Instant.now()).isAfterOrEqualTo(expiry);
            assertThatThrownBy(events.getCompletion()::get).hasMessageContaining("expired at " + expiry);
        }

        assertThat(caller.call(401, "GET", "/v1/clock", "").toString()).contains("expired at " + expiry);
    }

    @ParameterizedTest
    @CsvSource({"limits, 0", "forecasts, 1", "billing, 2", "administration, 3", "trading, 4"})
    void eachPermissionAllowsOnlyItsOwnCalls(String permission, int groupIndex) {
        ApiCaller caller = createToken(permission, "operator", "'permissions': ['" + permission + "']");
        List<List<Integer>> statuses = List.of(
                List.of(
                        caller.postForStatus("/v1/markets/south/limits", "{'importLimitKw': 199}"),
                        caller.postForStatus("/v1/markets/south/margin", "{'marginKw': 1}")),
                List.of(caller.postForStatus(
                        "/v1/markets/south/base-load", "{'baseLoad': [{'start': '" + SLOT + "', 'loadKw': 1}]}")),
                List.of(
                        caller.getStatus("/v1/settlement?from=" + SLOT + "&to=" + DEADLINE),
                        caller.getStatus("/v1/homes/home-1/statement")),
                List.of(
                        caller.getStatus("/v1/tokens"),
                        caller.postForStatus("/v1/tokens", "{'name': 'created', 'role': 'read_only'}"),
                        caller.postForStatus("/v1/devices", formatDevices("administered"))),
                List.of(caller.postForStatus("/v1/devices/ev-2/commands", formatOrder(1, "gold"))));

        for (int index = 0; index < statuses.size(); index++) {
            assertThat(statuses.get(index))
                    .as("calls of group %d", index)
                    .containsOnly(index == groupIndex ? 200 : 403);
        }
        caller.get("/v1/markets/south");
    }

    @Test
    void addingAMarketNeedsTheForecastsPermissionOnlyWithABaseLoad() {
        ApiCaller caller = createToken("planner", "operator", "'permissions': ['administration']");
        String market = "{'marketId': 'planned', 'parentId': 'north', 'importLimitKw': 5, 'exportLimitKw': 5";

        caller.call(403, "POST", "/v1/markets", market + ", 'baseLoad': [{'start': '" + SLOT + "', 'loadKw': 1}]}");
        assertThat(caller.getStatus("/v1/markets/planned")).isEqualTo(404);

        caller.post("/v1/markets", market + "}");
        caller.get("/v1/markets/planned");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'role': 'operator', 'permissions': [] | permissions",
                "'role': 'operator', 'permissions': ['all'] | permissions[0]",
                "'role': 'read_only', 'permissions': ['limits'] | need the operator role",
                "'role': 'operator', 'serviceLevels': ['gold'] | need the aggregator role",
                "'role': 'operator', 'expiresAt': '2020-01-01T00:00:00Z' | expiresAt 2020",
                "'role': 'aggregator', 'aggregatorId': 'a', 'deviceIdPrefixes': ['a'] | both",
                "'role': 'aggregator', 'deviceIdPrefixes': ['a'], 'deviceQuota': 1 | needs an aggregatorId",
                "'role': 'aggregator' | without an aggregatorId"
            })
    void refusesAnInconsistentToken(String members, String expectedMessage) {
        assertThat(api.call(400, "POST", "/v1/tokens", "{'name': 'bad', " + members + "}")
                        .toString())
                .contains(expectedMessage);
    }

    @ParameterizedTest
    @EnumSource(names = {"DIRECT", "GATEWAY"})
    void transferMovesCommandsAndEventsToTheNewOwner(ClientOptions.Path path) {
        String deviceId = path + "-ev";
        api.post("/v1/devices", formatDevices(deviceId));
        String oldToken = createToken("old" + path, "aggregator", "'deviceIdPrefixes': ['" + path + "-']")
                .token();
        String newToken = createToken(
                        "new" + path, "aggregator", "'aggregatorId': '" + path + "', 'serviceLevels': ['silver']")
                .token();
        List<Long> oldSequences = new CopyOnWriteArrayList<>();
        List<Long> newSequences = new CopyOnWriteArrayList<>();
        try (GridClient client =
                GridClient.create(ClientOptions.of(cluster.getClusterFile()).withPath(path))) {
            GridClient oldOwner = client.withToken(oldToken);
            GridClient newOwner = client.withToken(newToken);
            EventSubscription oldEvents = oldOwner.subscribeEvents(
                    EventSelection.FROM_START, (shardId, event) -> oldSequences.add(event.getSequence()));
            newOwner.subscribeEvents(
                    EventSelection.FROM_START, (shardId, event) -> newSequences.add(event.getSequence()));
            await().until(() -> oldOwner.usesGateway() == (path == ClientOptions.Path.GATEWAY)
                    && oldOwner.usesGateway() == newOwner.usesGateway());
            assertForbidden(placeOrder(newOwner, deviceId, 1, ServiceLevel.SILVER));
            assertThat(placeOrder(oldOwner, deviceId, 1, ServiceLevel.SILVER))
                    .isInstanceOf(CommandResult.Decided.class);

            api.call(200, "PATCH", "/v1/devices/" + deviceId, "{'aggregatorId': '" + path + "'}");
            await().until(() -> api.get("/v1/devices/" + deviceId).has("aggregatorId"));

            long lastOldSequence = api.get("/v1/devices/" + deviceId)
                    .at("/transfers/0/lastEventSequence")
                    .asLong();
            assertForbidden(placeOrder(oldOwner, deviceId, 2, ServiceLevel.SILVER));
            assertThat(placeOrder(newOwner, deviceId, 1, ServiceLevel.SILVER))
                    .isInstanceOf(CommandResult.PayloadConflict.class);
            assertForbidden(placeOrder(newOwner, deviceId, 2, ServiceLevel.GOLD));
            assertThat(placeOrder(newOwner, deviceId, 2, ServiceLevel.SILVER))
                    .isInstanceOf(CommandResult.Decided.class);
            await().until(() -> !newSequences.isEmpty());
            oldEvents
                    .awaitPositions(
                            client.getQueries().getSettlement(0, 1).join().positionsByShardId())
                    .join();
            assertThat(oldSequences)
                    .hasSize((int) lastOldSequence)
                    .startsWith(1L, 2L)
                    .endsWith(lastOldSequence);
            assertThat(newSequences).startsWith(lastOldSequence + 1);
        }
    }

    @Test
    void newOwnerReadsNothingOfItsPredecessorWhichReadsOnlyItsStatement() {
        ApiCaller seller = createOwner("seller", 1);
        ApiCaller buyer = createOwner("buyer", 0);
        String device = "/v1/devices/sold";
        seller.post("/v1/devices", formatDevices("sold"));
        seller.post(device + "/commands", formatOrder(1, "gold"));
        seller.call(403, "PATCH", device, "{'maxImportKw': 22}");

        assertThat(api.call(200, "PATCH", device, "{'aggregatorId': 'buyer', 'reason': 'new contract'}"))
                .as("a response that needs no read, which could be refused after the transfer has executed")
                .isEmpty();
        await().until(() -> buyer.getStatus(device) == 200);

        assertThat(List.of("", "/events", "/orders/o1/explanation"))
                .map(suffix -> seller.getStatus(device + suffix))
                .containsOnly(403);
        assertThat(seller.getStatus("/v1/homes/sold/devices")).isEqualTo(404);
        assertThat(seller.get("/v1/markets/north-1/devices").get("devices")).isEmpty();
        seller.call(403, "DELETE", device, "");
        assertThat(buyer.get(device + "/events").get("events")).isEmpty();
        assertThat(buyer.get(device).has("transfers")).isFalse();
        buyer.post(device + "/commands", formatOrder(2, "gold"));
        await().until(() ->
                buyer.getText("/v1/homes/sold/statement", "text/csv").contains("o2"));
        assertThat(buyer.get(device + "/events").findValuesAsText("orderId")).containsOnly("o2");
        try (Stream<String> lines = buyer.openEventStream(device + "/events", 0)) {
            assertThat(lines.filter(line -> line.startsWith("data")).findFirst().orElseThrow())
                    .contains("o2");
        }
        assertThat(buyer.getText("/v1/homes/sold/statement", "text/csv")).doesNotContain("o1");
        assertThat(seller.getText("/v1/homes/sold/statement", "text/csv"))
                .contains("o1")
                .doesNotContain("o2");
        assertThat(api.getText("/v1/homes/sold/statement", "text/csv")).contains("o1");
    }

    @Test
    void changeOfARatingIsRecordedAndExecutesOnce() {
        api.post("/v1/devices", formatDevices("rerated"));
        String device = "/v1/devices/rerated";
        String version = api.getEntityTag("/v1/markets/north-1");
        api.post(device + "/commands", formatOrder(1, "gold"));

        api.withHeader("Idempotency-Key", "k").call(200, "PATCH", device, "{'maxImportKw': 5}");
        api.call(200, "PATCH", device, "{'maxImportKw': 3, 'reason': 'fuse'}");

        otherNode.withHeader("Idempotency-Key", "k").call(200, "PATCH", device, "{'maxImportKw': 5}");
        api.withHeader("If-Match", version).call(412, "PATCH", device, "{'maxImportKw': 7}");
        api.call(400, "PATCH", device, "{}");
        assertThat(api.call(400, "PATCH", device, "{'maxImportKw': -1}").toString())
                .contains("maxImportKw");
        api.call(404, "PATCH", "/v1/devices/absent", "{'maxImportKw': 1}");
        await().untilAsserted(() -> assertThat(api.get(device).findValues("powerKw"))
                .isNotEmpty()
                .allMatch(power -> power.asDouble() <= 3));
        assertThat(api.get("/v1/changes?marketId=north-1&action=change_device").get("changes"))
                .filteredOn(change -> change.get("deviceId").asText().equals("rerated"))
                .map(change -> change.at("/oldValue/maxImportKw").asInt() + " "
                        + change.at("/newValue/maxImportKw").asInt() + " "
                        + change.get("reason").asText())
                .containsExactlyInAnyOrder("7 5 ", "5 3 fuse");
    }

    @Test
    void bulkEnrolmentWithABadDeviceChangesNothing() {
        ApiCaller owner = createOwner("bulk", 3);
        api.post("/v1/devices", formatDevices("taken", "abandoned"));
        api.call(200, "DELETE", "/v1/devices/abandoned", "");

        assertThat(owner.call(403, "POST", "/v1/devices", formatDevices("b1", "b2", "b3", "b4"))
                        .toString())
                .contains("room for 3");
        owner.call(403, "POST", "/v1/devices", formatDevices("b1", "abandoned"));
        owner.call(
                403,
                "POST",
                "/v1/markets/south-1/devices",
                formatDevices("b1", "abandoned").replaceAll("'feederId': '[^']*', ", ""));
        owner.call(
                403, "POST", "/v1/devices", formatDevices("b1").replace("'kind'", "'aggregatorId': 'other', 'kind'"));
        owner.call(400, "POST", "/v1/devices", formatDevices("b1", "b1"));
        Map<String, Integer> statusesByDevice = Map.of(
                formatDevice("b2", "home-2", "north-1"), 403,
                formatDevice("b2", "home-1", "south-1"), 403,
                formatDevice("b2", "b3", "north-1"), 400,
                formatDevice("b2", "b2", "north"), 400);
        for (String bad : statusesByDevice.keySet()) {
            owner.call(
                    statusesByDevice.get(bad),
                    "POST",
                    "/v1/devices",
                    "{'devices': [" + formatDevice("b1", "b1", "north-1") + ", " + formatDevice("b3", "b3", "south-1")
                            + ", " + bad + "]}");
        }
        assertThat(List.of("b1", "b2", "b3"))
                .map(id -> api.getStatus("/v1/devices/" + id))
                .containsOnly(404);

        assertThat(owner.post("/v1/devices", formatDevices("b1", "b2"))
                        .get("newDeviceCount")
                        .asInt())
                .isEqualTo(2);
        owner.call(200, "DELETE", "/v1/devices/b1", "");
        assertThat(owner.call(400, "POST", "/v1/devices", formatDevices("b1", "b2", "b3"))
                        .toString())
                .contains("device 'b1' has been removed");
        assertThat(owner.get("/v1/devices/b1").get("removed").asBoolean()).isTrue();
        assertThat(api.getStatus("/v1/devices/b3")).isEqualTo(404);
        owner.post("/v1/markets/north-1/devices", formatDevices("b1").replace("'feederId': 'north-1', ", ""));
        assertThat(owner.post("/v1/devices", formatDevices("b1", "b2", "b3"))
                        .get("newDeviceCount")
                        .asInt())
                .isEqualTo(1);
        assertThat(owner.get("/v1/devices/b1").get("removed").asBoolean()).isFalse();
        createOwner("no-quota", 0).call(403, "POST", "/v1/devices", formatDevices("b5"));
    }

    @Test
    void aggregatorRestoresNoDeviceThatAnOperatorRemovedOrDerated() {
        ApiCaller owner = createOwner("restricted", 2);
        String path = "/v1/markets/north-1/devices";
        String removed = formatDevices("r1").replace("'feederId': 'north-1', ", "");
        String derated = formatDevices("r2").replace("'feederId': 'north-1', ", "");
        owner.post(path, removed);
        owner.post(path, derated);

        api.call(200, "DELETE", "/v1/devices/r1", "");
        owner.call(200, "DELETE", "/v1/devices/r1", "");
        api.call(200, "PATCH", "/v1/devices/r2", "{'maxImportKw': 3}");
        owner.post(path, derated.replaceFirst("'maxImportKw': [0-9.]+", "'maxImportKw': 3"));
        owner.call(200, "DELETE", "/v1/devices/r2", "");

        assertThat(owner.call(403, "POST", path, removed).toString()).contains("an operator", "'r1'");
        owner.call(403, "POST", path, derated);
        assertThat(owner.get("/v1/devices/r1").get("removed").asBoolean()).isTrue();

        api.post(path, removed.replace("'kind'", "'aggregatorId': 'restricted', 'kind'"));
        owner.call(200, "DELETE", "/v1/devices/r1", "");
        owner.post(path, removed);
        assertThat(owner.get("/v1/devices/r1").get("removed").asBoolean()).isFalse();
    }

    @Test
    void concurrentEnrolmentsOnSeveralShardsStayWithinTheQuota() {
        ApiCaller owner = createOwner("concurrent", 3);

        List<CompletableFuture<Integer>> statuses = IntStream.range(0, 8)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> owner.postForStatus(
                                "/v1/markets/" + (index % 2 == 0 ? "north-1" : "south-1") + "/devices",
                                formatDevices("c" + index).replace("'feederId': 'north-1', ", "")),
                        task -> new Thread(task).start()))
                .toList();

        assertThat(statuses)
                .map(CompletableFuture::join)
                .containsOnly(200, 403)
                .filteredOn(status -> status == 200)
                .hasSize(3);
    }
}
