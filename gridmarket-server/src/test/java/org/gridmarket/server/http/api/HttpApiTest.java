package org.gridmarket.server.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.Explanation;
import org.gridmarket.gateway.api.HttpApi;
import org.gridmarket.gateway.http.Gateway;
import org.gridmarket.gateway.http.Json;
import org.gridmarket.gateway.http.Router;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.ClusterMaintenance;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the HTTP API of one three-node cluster. Each test trades with its own devices. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpApiTest {
    private static final String START = "2030-01-15T17:00:00Z";
    private static final String TERMS = "'deadline': '2030-01-16T07:00:00Z', 'maxPowerKw': 7, 'serviceLevel': 'silver'";

    private static LocalCluster cluster;
    private static ApiCaller api;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        Scenario scenario =
                Scenario.open(Path.of(System.getProperty("gridmarket.projectDirectory"), "examples/small-network"));
        cluster = InProcessCluster.start(
                directory,
                3,
                scenario,
                new ClockDefinition(true, Instant.parse(START).toEpochMilli(), 1));
        String nodeUrl = cluster.getClusterFile().nodes().get(0).httpUrl();
        try (InputStream yaml = URI.create(nodeUrl + "/openapi.yaml").toURL().openStream()) {
            ApiDescription description = new ApiDescription(new String(yaml.readAllBytes(), StandardCharsets.UTF_8));
            api = new ApiCaller(nodeUrl, cluster.getClusterFile().operatorToken(), description);
        }
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void placesAmendsAndCancelsOrder() throws InterruptedException {
        String device = enrolDevice("lifecycle", "north-1");
        assertThat(api.post(device + "/commands", formatPlace(1, "buy"))
                        .get("type")
                        .asText())
                .isEqualTo("accepted");
        waitUntilFilled(device);
        assertThat(sumField(api.get(device + "/orders/o1/explanation").get("slots"), "bookedKw"))
                .isEqualByComparingTo("60");

        assertThat(api.post(device + "/commands", formatAmend(2))
                        .get("filledKwh")
                        .decimalValue())
                .isEqualByComparingTo("10.5");
        assertThat(api.post(device + "/commands", formatCancel(3)).get("status").asText())
                .isEqualTo("cancelled");
        assertThat(api.get(device).get("nextSequence").asInt()).isEqualTo(4);

        JsonNode events = api.get(device + "/events").get("events");
        assertThat(events.findValuesAsText("type"))
                .containsOnlyOnce("accepted")
                .containsSubsequence("accepted", "amended", "cancelled");
        assertThat(sumField(JsonNodeFactory.instance.arrayNode().addAll(events.findValues("changes")), "energyKwh"))
                .isZero();
        assertThat(api.get(device + "/events?after=1&limit=1").get("events")).containsExactly(events.get(1));
        api.call(410, "GET", device + "/events?after=" + Long.MAX_VALUE, "");
    }

    @Test
    void listsOwnOrdersWithTheCursorOfTheNextEvent() throws InterruptedException {
        String device = enrolDevice("snapshot-busy", "north-1");
        enrolDevice("snapshot-idle", "south-1");
        api.post(enrolDevice("unlisted", "south-1") + "/commands", formatCancel(1));
        ApiCaller aggregator =
                createTokenCaller("{'name': 'snapshot', 'role': 'aggregator', 'deviceIdPrefixes': ['snapshot-']}");
        JsonNode accepted =
                aggregator.post(device + "/commands", formatPlace(1, "buy").replace("30,", "1,"));
        assertThat(accepted.at("/requestedTerms/deadline").asText()).isEqualTo("2030-01-16T07:00:00Z");
        waitUntilFilled(device);

        JsonNode snapshot = aggregator.get("/v1/orders");

        assertThat(snapshot.findValuesAsText("deviceId")).containsExactly("snapshot-busy", "snapshot-idle");
        assertThat(snapshot.findValuesAsText("nextSequence")).containsExactly("2", "1");
        assertThat(snapshot.at("/orders/0").properties())
                .containsAll(api.get(device).at("/orders/0").properties());
        assertThat(aggregator.getText("/v1/orders", "text/csv").lines())
                .hasSize(2)
                .last(STRING)
                .matches(
                        "snapshot-busy,north-1,2,o1,filled,buy,1.000,1.000,[^,]*,2030-01-16T07:00:00Z,7.000,[^,]*,silver,");
        JsonNode cancelled = aggregator.post(device + "/commands", formatCancel(2));
        try (Stream<String> stream =
                aggregator.openEventStream("/v1/events", snapshot.get("cursor").asText())) {
            assertThat(stream.filter(line -> line.contains("deviceId")).findFirst())
                    .get(STRING)
                    .startsWith("data: {\"events\":[" + Json.encode(cancelled));
        }
    }

    @Test
    void invoicesOnlyAFinalPeriod() {
        String invoices = "/v1/invoices?from=2030-01-15T00:00:00Z";

        assertThat(api.get(invoices + "&to=" + START)).hasToString("{\"lines\":[],\"invoices\":[]}");
        assertThat(api.call(400, "GET", invoices + "&to=2030-01-16T00:00:00Z", "")
                        .get("message")
                        .asText())
                .contains("not final", "must be " + START);
        assertThat(api.call(400, "GET", invoices, "").get("field").asText()).isEqualTo("to");
    }

    @Test
    void continuesFromThePagesCursor() {
        String device = enrolDevice("cursor", "north-1");
        assertThat(api.get(device + "/events").get("cursor").asText()).isEqualTo("0@0");
        api.post(device + "/commands", formatCancel(1));
        String cursor = api.get(device + "/events?after=0@0").get("cursor").asText();
        assertThat(cursor).isEqualTo("1@0");
        assertThat(api.get(device + "/events?after=" + cursor).get("cursor").asText())
                .isEqualTo(cursor);
        api.call(410, "GET", device + "/events?after=2@0", "");
        api.call(400, "GET", device + "/events?after=1@", "");

        JsonNode second = api.post(device + "/commands", formatCancel(2));
        JsonNode page = api.get(device + "/events?after=" + cursor);
        assertThat(page.get("events")).containsExactly(second);
        try (Stream<String> stream = api.openEventStream(device + "/events", cursor)) {
            assertThat(stream.findFirst()).hasValue("id: " + page.get("cursor").asText());
        }
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void reportsPausedNodeAsUnhealthy() throws InterruptedException {
        try (GridClient client = GridClient.create(cluster.getClusterFile())) {
            ClusterMaintenance maintenance = new ClusterMaintenance(client);
            maintenance.pauseCluster();
            try {
                assertThat(api.call(503, "GET", "/readyz", "").get("message").asText())
                        .contains("is paused");
                waitUntil(() -> !api.get("/v1/cluster").get("healthy").asBoolean());
            } finally {
                maintenance.resumeCluster();
            }
        }
        waitUntil(() -> api.getStatus("/readyz") == 200
                && api.get("/v1/cluster").get("healthy").asBoolean());
    }

    @Test
    void executesCommandOnceOnAnyNode() {
        String commands = enrolDevice("repeat", "north-1") + "/commands";
        JsonNode decision = api.post(commands, formatPlace(1, "buy"));
        for (ClusterFile.Node node : cluster.getClusterFile().nodes()) {
            assertThat(createCaller(node).post(commands, formatPlace(1, "buy"))).isEqualTo(decision);
        }
        assertThat(api.call(400, "POST", commands, formatCancel(1)).get("error").asText())
                .isEqualTo("sequence_conflict");
        assertThat(api.call(429, "POST", commands, formatCancel(3))
                        .get("expectedSequence")
                        .asInt())
                .isEqualTo(2);
    }

    @Test
    void routesCommandByFeederParameter() {
        String commands = enrolDevice("routed", "north-1") + "/commands";
        api.call(404, "POST", commands + "?feederId=absent", formatPlace(1, "buy"));
        JsonNode decision = api.post(commands + "?feederId=north-1", formatPlace(1, "buy"));
        assertThat(api.post(commands, formatPlace(1, "buy"))).isEqualTo(decision);
    }

    @Test
    void amendmentWithoutSideKeepsSellSideAndCanBeRepeated() {
        String commands = enrolDevice("seller", "north-1") + "/commands";
        api.post(commands, formatPlace(1, "sell").replace("}", ", 'limitPricePerMwh': 90000}"));
        JsonNode decision = api.post(commands, formatAmend(2));
        assertThat(decision.get("type").asText()).isEqualTo("amended");
        api.post(commands, formatCancel(3));
        assertThat(api.post(commands, formatAmend(2))).isEqualTo(decision);
    }

    /** Each amendment is retried while its placement is in flight, so some read the device before the order exists. */
    @Test
    void amendmentWithoutSideWaitsForItsPlacement() {
        for (int index = 0; index < 30; index++) {
            String commands = enrolDevice("racing-" + index, "north-1") + "/commands";
            CompletableFuture<JsonNode> placement = CompletableFuture.supplyAsync(
                    () -> api.post(commands, formatPlace(1, "sell").replace("}", ", 'limitPricePerMwh': 90000}")));
            while (!placement.isDone()) {
                assertThat(api.postForStatus(commands, formatAmend(2))).isIn(200, 429);
            }

            assertThat(placement.join().get("type").asText()).isEqualTo("accepted");
            assertThat(api.post(commands, formatAmend(2)).get("type").asText()).isEqualTo("amended");
            api.post(commands, formatCancel(3));
        }
    }

    /** The supply point's rent account pays the seller on one shard and charges the buyer on another. */
    @Test
    void settlementOmitsARowWhosePostingsCancelOut() throws InterruptedException {
        String start = "2030-01-16T09:00:00Z";
        String end = "2030-01-16T09:30:00Z";
        api.post("/v1/markets/gsp/limits", "{'start': '%s', 'end': '%s', 'importLimitKw': 0}".formatted(start, end));
        api.post(
                "/v1/markets/gsp/supply",
                "{'slots': [{'start': '%s', 'tranches': [{'pricePerMwh': 100, 'quantityKw': 400}]}]}".formatted(start));
        String order = "{'sequence': 1, 'action': 'place', 'orderId': 'o1', 'energyKwh': 2, 'maxPowerKw': 4,"
                + " 'serviceLevel': 'gold', 'limitPricePerMwh': 300,"
                + " 'earliestStart': '%s', 'deadline': '%s', 'side': ".formatted(start, end);
        String buyer = enrolDevice("relief-buyer", "north-1");
        api.post(buyer + "/commands", order + "'buy'}");
        api.post(enrolDevice("relief-seller", "south-1") + "/commands", order + "'sell'}");
        waitUntilFilled(buyer);

        assertThat(api.get("/v1/settlement?from=" + start + "&to=" + end).findValuesAsText("marketId"))
                .containsExactlyInAnyOrder("north-1", "south-1");
    }

    @Test
    void refusesOrderAtExpiredQuote() throws InterruptedException {
        String commands = enrolDevice("quoted", "north-1") + "/commands";
        JsonNode quote = api.get("/v1/markets/north-1/quote");
        assertThat(quote.at("/slots/0/energyPricePerMwh").decimalValue()).isEqualByComparingTo("136");
        Thread.sleep(1100);
        JsonNode decision = api.post(
                commands, formatPlace(1, "buy").replace("}", ", 'quoteVersion': " + quote.get("version") + "}"));
        assertThat(decision.get("status").asText()).isEqualTo("refused");
        assertThat(decision.get("reason").asText()).isEqualTo("quote_expired");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            sequence         | 0                      | sequence '0' is invalid
            sequence         | 1.5                    | expected an integer
            action           | 'buy'                  | expected one of [place, amend, cancel]
            orderId          | 7                      | expected a string
            orderId          | 'a\\nb'                | unprintable
            side             | null                   | expected one of [buy, sell]
            energyKwh        | -1                     | energyKwh '-1' is invalid
            energyKwh        | 1e999999999            | out of range
            energyKwh        | 'NaN'                  | expected a number
            maxPowerKw       | [7]                    | expected a number
            deadline         | '2030-01-16T07:00:00'  | with an offset
            earliestStart    | '9999-01-01T00:00:00Z' | outside the years
            limitPricePerMwh | '1e-999999999'         | out of range
            limitPrice       | 50                     | unknown field
            """)
    void namesInvalidField(String field, String value, String expectedMessage) {
        String otherFields = formatPlace(1, "buy").replaceAll("'" + field + "': [^,]+, ", "");
        JsonNode error = api.call(
                400,
                "POST",
                "/v1/devices/ev-1/commands",
                otherFields.replace("}", ", '" + field + "': " + value + "}"));
        assertThat(error.get("field").asText()).isEqualTo(field);
        assertThat(error.get("message").asText()).contains(expectedMessage);
        assertThat(api.get("/v1/devices/ev-1").get("nextSequence").asInt()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "{", "[]", "{} {}", "{'sequence': 1, 'sequence': 2}"})
    void rejectsMalformedBody(String body) {
        assertThat(api.call(400, "POST", "/v1/devices/ev-1/commands", body)
                        .get("message")
                        .asText())
                .startsWith("body");
    }

    @Test
    void rejectsDeepNesting() {
        assertThat(api.call(400, "POST", "/v1/devices/ev-1/commands", "[".repeat(100_000))
                        .get("message")
                        .asText())
                .contains("nesting depth");
    }

    @Test
    void reportsUnknownIds() {
        api.call(404, "POST", "/v1/devices/absent/commands", formatCancel(1));
        api.call(404, "POST", "/v1/markets/absent/margin", "{'marginKw': 1}");
        for (String path : List.of(
                "devices/absent/events",
                "devices/ev-1/orders/absent/explanation",
                "markets/absent/quote",
                "homes/absent/statement")) {
            assertThat(api.call(404, "GET", "/v1/" + path, "").get("message").asText())
                    .contains("absent");
        }
    }

    @Test
    void everyPrivateRouteRejectsUnknownToken() {
        api.get("/v1/devices/ev-1");
        ApiCaller caller = api.withToken("unknown");
        caller.call(401, "POST", "/v1/devices/ev-1/commands", formatCancel(1));
        caller.call(401, "POST", "/v1/devices/absent/commands", formatCancel(1));
        caller.call(401, "POST", "/v1/markets/gsp/margin", "{'marginKw': 1}");
        api.description().operationsByRoute.forEach((route, operation) -> {
            if (!operation.has("security") && !operation.has("requestBody")) {
                String[] parts = route.replace("{marketId}", "north-1")
                        .replaceAll("\\{\\w+}", "ev-1")
                        .split(" ", -1);
                caller.call(401, parts[0], parts[1] + "?from=" + START, "");
            }
        });
    }

    @Test
    void aggregatorReachesOnlyItsDevicesUntilRevoked() {
        String device = enrolDevice("acme-1", "north-1");
        ApiCaller caller = createTokenCaller("{'name': 'acme', 'role': 'aggregator', 'deviceIdPrefixes': ['acme-']}");
        assertThat(api.get("/v1/tokens").findValuesAsText("name")).contains("acme");
        caller.post(device + "/commands", formatPlace(1, "buy"));
        for (String otherDevice : List.of("/v1/devices/ev-1", "/v1/devices/battery-1", "/v1/devices/absent")) {
            caller.call(403, "POST", otherDevice + "/commands", formatCancel(1));
            caller.call(403, "GET", otherDevice + "/events", "");
        }
        caller.call(403, "GET", "/v1/settlement?from=" + START, "");
        caller.call(403, "POST", "/v1/markets/gsp/margin", "{'marginKw': 1}");
        assertThat(caller.getStatus("/v1/homes/home-1/statement")).isIn(403, 404);

        try (Stream<String> lines = caller.openEventStream(device + "/events", 0)) {
            api.call(200, "DELETE", "/v1/tokens/acme", "");
            assertThatThrownBy(lines::toList).isInstanceOf(UncheckedIOException.class);
        }
        caller.call(401, "GET", device, "");
    }

    @Test
    void readOnlyTokenChangesNothing() {
        ApiCaller caller = createTokenCaller("{'name': 'viewer', 'role': 'read_only'}");
        caller.get("/v1/devices/ev-1");
        caller.call(403, "POST", "/v1/devices/ev-1/commands", formatCancel(1));
        caller.call(403, "DELETE", "/v1/devices/ev-1", "");
        caller.call(403, "POST", "/v1/tokens", "{'name': 'other', 'role': 'operator'}");
    }

    @Test
    void answersEachCommandOfBatch() {
        enrolDevice("batch-north", "north-1");
        enrolDevice("batch-south", "south-1");
        ApiCaller caller = createTokenCaller("{'name': 'batch', 'role': 'aggregator', 'deviceIdPrefixes': ['batch-']}");
        String batch = formatBatch(Stream.of(
                addDevice("batch-north", formatPlace(1, "buy")),
                addDevice("batch-north', 'feederId': 'north-1", formatCancel(2)),
                addDevice("batch-south', 'feederId': 'south-1", formatCancel(1)),
                addDevice("batch-south", formatCancel(3)),
                addDevice("batch-south", formatAmend(2)),
                addDevice("batch-absent", formatCancel(1)),
                addDevice("ev-1', 'feederId': 'north-1", formatCancel(1))));
        JsonNode results = caller.post("/v1/commands", batch).get("results");

        assertThat(results)
                .map(result -> result.get("status").asInt())
                .containsExactly(200, 200, 200, 429, 400, 404, 403);
        assertThat(results.findValuesAsText("type")).containsExactly("accepted", "cancelled", "refused");
        assertThat(results.at("/4/failure/field").asText()).isEqualTo("commands[4].side");
        assertThat(caller.post("/v1/commands", batch).get("results")).isEqualTo(results);
        caller.call(
                400,
                "POST",
                "/v1/commands",
                formatBatch(Stream.generate(() -> "{}").limit(4097)));
    }

    /** The backlog exceeds a message and the stream's queue, so batches are split and the subscription pauses. */
    @Test
    void resumesFleetStreamOnAnotherNode() {
        enrolDevice("fleet-north", "north-1");
        enrolDevice("fleet-south", "south-1");
        ApiCaller caller = createTokenCaller("{'name': 'fleet', 'role': 'aggregator', 'deviceIdPrefixes': ['fleet-']}");
        List<Integer> sequences = IntStream.rangeClosed(1, 2500).boxed().toList();
        for (String device : List.of("fleet-north', 'feederId': 'north-1", "fleet-south', 'feederId': 'south-1")) {
            caller.post(
                    "/v1/commands",
                    formatBatch(sequences.stream().map(sequence -> addDevice(device, formatCancel(sequence)))));
        }
        ListMultimap<String, Integer> received = ArrayListMultimap.create();
        String cursor = "start";
        try (Stream<String> stream = caller.openEventStream("/v1/events", cursor)) {
            for (Iterator<String> lines = stream.iterator(); received.isEmpty(); ) {
                cursor = readFleetMessage(lines, received);
            }
        }
        ApiCaller otherNode =
                createCaller(cluster.getClusterFile().nodes().get(1)).withToken(caller.token());
        try (Stream<String> stream = otherNode.openEventStream("/v1/events", cursor)) {
            Iterator<String> lines = stream.iterator();
            while (received.size() < 2 * sequences.size()) {
                readFleetMessage(lines, received);
            }
            assertThat(received.asMap()).isEqualTo(Map.of("fleet-north", sequences, "fleet-south", sequences));
            received.clear();
            caller.post("/v1/devices/fleet-north/commands", formatCancel(2501));
            while (received.isEmpty()) {
                readFleetMessage(lines, received);
            }
            assertThat(received.values()).containsExactly(2501);
            api.call(200, "DELETE", "/v1/tokens/fleet", "");
            assertThatThrownBy(() -> lines.forEachRemaining(line -> {})).isInstanceOf(UncheckedIOException.class);
        }
        api.call(400, "GET", "/v1/events?after=yesterday", "");
        // The refusal of shard 1 races with the backlog of the other shards.
        for (int attempt = 0; attempt < 15; attempt++) {
            api.call(410, "GET", "/v1/events?after=start-1.zzzzzzzzzzzz", "");
        }
        received.clear();
        try (Stream<String> stream = api.openEventStream("/v1/events", "now")) {
            api.post("/v1/devices/fleet-south/commands", formatCancel(2501));
            for (Iterator<String> lines = stream.iterator(); !received.containsKey("fleet-south"); ) {
                readFleetMessage(lines, received);
            }
        }
        assertThat(received.get("fleet-south")).containsExactly(2501);
    }

    private static String readFleetMessage(Iterator<String> lines, ListMultimap<String, Integer> sequencesByDevice) {
        String cursor = lines.next().substring("id: ".length());
        Json.parse(lines.next().substring("data: ".length()).getBytes(StandardCharsets.UTF_8))
                .get("events")
                .forEach(event -> sequencesByDevice.put(
                        event.get("deviceId").asText(), event.get("sequence").asInt()));
        return cursor;
    }

    private static String addDevice(String deviceId, String command) {
        return "{'deviceId': '" + deviceId + "', " + command.substring(1);
    }

    @Test
    void answersBatchWithManyScheduleChanges() throws InterruptedException {
        String device = enrolDevice("long", "north-1");
        api.post(
                device + "/commands",
                "{'sequence': 1, 'action': 'place', 'orderId': 'o1', 'side': 'buy', 'energyKwh': 1,"
                        + " 'deadline': '2030-01-16T07:00:00Z', 'maxPowerKw': 0.1, 'serviceLevel': 'gold'}");
        waitUntilFilled(device);
        JsonNode decision = api.post(device + "/commands", formatCancel(2));
        String repeat = formatCancel(2).replace("}", ", 'deviceId': 'long', 'feederId': 'north-1'}");

        JsonNode results = api.post(
                        "/v1/commands",
                        formatBatch(Stream.generate(() -> repeat).limit(1024)))
                .get("results");

        assertThat(decision.get("changes")).hasSizeGreaterThan(16);
        assertThat(results.findValues("decision")).hasSize(1024).containsOnly(decision);
    }

    private static String formatBatch(Stream<String> commands) {
        return commands.collect(Collectors.joining(",", "{'commands': [", "]}"));
    }

    @Test
    void limitWithoutPeriodKeepsPlannedOutage() {
        String limits = "/v1/markets/south/limits";
        JsonNode outage = api.post(
                limits, "{'exportLimitKw': 3, 'start': '2030-01-16T09:00:00Z', 'end': '2030-01-16T10:00:00Z'}");
        JsonNode standing = api.post(limits, "{'exportLimitKw': 150}");
        assertThat(standing.get("lowerLimitIds")).containsExactly(outage.get("limitId"));
        assertThat(api.get(limits).findValuesAsText("limitKw")).containsExactly("150.000", "3.000");
        assertThat(api.get("/v1/markets/south")
                        .at("/slots/32/exportFlow/limitKw")
                        .asInt())
                .isEqualTo(3);
        assertThat(api.call(
                                200,
                                "DELETE",
                                limits + "/" + standing.get("limitId").asText(),
                                "")
                        .findValuesAsText("limitKw"))
                .containsExactly("3.000");
        assertThat(api.get("/v1/limits?source=operator").findValues("limitId")).contains(outage.get("limitId"));
        assertThat(api.call(200, "DELETE", limits + "/" + outage.get("limitId").asText(), "")
                        .get("limits"))
                .isEmpty();
        assertThat(api.get("/v1/changes?marketId=south&limit=1").findValuesAsText("action"))
                .containsExactly("remove_limit");
        api.call(400, "POST", limits, "{}");
        api.call(400, "POST", limits, "{'exportLimitKw': 3, 'end': '2030-01-15T16:00:00Z'}");
    }

    @Test
    @ExpectedFailure("a late request without a key equals a new one")
    void limitWithoutAKeyIsNotAddedAfterItsRepeatWasRemoved() {
        api.post("/v1/markets", "{'marketId': 'late', 'parentId': 'north', 'importLimitKw': 9, 'exportLimitKw': 9}");
        String limits = "/v1/markets/late/limits";
        String delayedBody = "{'exportLimitKw': 3, 'start': '2030-01-16T09:00:00Z', 'end': '2030-01-16T10:00:00Z'}";
        JsonNode repeat = api.post(limits, delayedBody);
        api.call(200, "DELETE", limits + "/" + repeat.get("limitId").asText(), "");

        api.postForStatus(limits, delayedBody);

        assertThat(api.get(limits).get("limits")).isEmpty();
    }

    @Test
    void fillsAtLeastTheMinimumPower() throws InterruptedException {
        String device = enrolDevice("minimum", "north-1");
        assertThat(List.of("/v1/devices/ev-1", device))
                .map(path -> api.get(path).get("minPowerKw").asDouble())
                .containsExactly(1.38, 0.0);
        String command =
                "{'sequence': 1, 'action': 'place', 'orderId': 'o1', 'side': 'buy', 'energyKwh': 1, 'minPowerKw': 4, "
                        + TERMS + "}";
        JsonNode decision = api.post(device + "/commands", command);
        assertThat(api.post(device + "/commands", command)).isEqualTo(decision);
        waitUntilFilled(device);

        JsonNode order = api.get(device).at("/orders/0");
        assertThat(order.get("minPowerKw").asDouble()).isEqualTo(4);
        assertThat(order.findValues("powerKw")).isNotEmpty().allMatch(power -> power.asDouble() >= 4);
    }

    @Test
    void streamsEventsAfterLastEventId() {
        String device = enrolDevice("streamed", "north-1");
        api.post(device + "/commands", formatCancel(1));
        JsonNode storedEvent = api.post(device + "/commands", formatCancel(2));
        try (Stream<String> stream = api.openEventStream(device + "/events?after=0", 1)) {
            Iterator<String> lines = stream.iterator();
            assertThat(List.of(lines.next(), lines.next()))
                    .containsExactly("id: 2", "data: " + Json.encode(storedEvent));
            JsonNode liveEvent = api.post(device + "/commands", formatCancel(3));
            assertThat(List.of(lines.next(), lines.next())).containsExactly("id: 3", "data: " + Json.encode(liveEvent));
        }
    }

    @Test
    void deratingOfNewFeederAppearsInStatementAndSettlement() throws InterruptedException {
        api.post(
                "/v1/markets",
                "{'marketId': 'south-2', 'parentId': 'south', 'importLimitKw': 50, 'exportLimitKw': 50,"
                        + " 'baseLoad': [{'start': '" + START + "', 'loadKw': 0}]}");
        String device = enrolDevice("=SUM(1,2)", "south-2");
        String home = device.replace("devices", "homes");
        api.post(device + "/commands", formatPlace(1, "buy"));
        waitUntilFilled(device);
        api.post("/v1/markets/south-2/limits", "{'importLimitKw': 1, 'exportLimitKw': 50}");
        waitUntil(() ->
                api.get("/v1/markets/south-2/change").get("status").asText().equals("effective"));

        JsonNode detail = api.get(home + "/devices").at("/devices/0");
        assertThat(detail.findValues("powerKw")).isNotEmpty().allMatch(power -> power.asDouble() <= 1);
        JsonNode statement = api.get(home + "/statement");
        assertThat(statement.get("energyKwh")).isEqualTo(detail.at("/orders/0/filledKwh"));
        assertThat(statement.at("/lines/0/curtailedKwh").decimalValue()).isPositive();
        assertThat(api.get(home + "/statement?to=" + START).get("lines")).isEmpty();
        assertThat(api.getText(home + "/statement", "text/csv")).hasLineCount(2).contains("\n\"'=SUM(1,2)\",");

        // With six markets a window has 3,333 slots, so the second window ends in the middle of the night's fills.
        Instant from = Instant.parse("2030-01-16T02:00:00Z").minus(Duration.ofHours(3333));
        JsonNode rows = api.get("/v1/settlement?from=" + from).get("rows");
        assertThat(sumField(rows, "chargedGbp"))
                .isEqualByComparingTo(sumField(rows, "paidToDevicesGbp")
                        .add(sumField(rows, "paidToSupplyGbp"))
                        .add(sumField(rows, "congestionRentGbp")));
        BigDecimal feederCharges = api.getText("/v1/settlement?from=" + from, "text/csv")
                .lines()
                .filter(line -> line.contains(",south-2,"))
                .map(line -> new BigDecimal(line.split(",", -1)[2]))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        assertThat(feederCharges)
                .isPositive()
                .isEqualByComparingTo(statement.get("amountGbp").decimalValue());

        api.call(200, "DELETE", device, "");
        assertThat(api.get(home + "/devices").at("/devices/0/removed").asBoolean())
                .isTrue();
        assertThat(api.get(home + "/statement").at("/lines/0/curtailedKwh"))
                .isEqualTo(statement.at("/lines/0/curtailedKwh"));
    }

    @Test
    void statementCoversHistoryOfSeveralPages() throws InterruptedException {
        String device = enrolDevice("busy", "north-1");
        try (GridClient client = GridClient.create(cluster.getClusterFile())) {
            for (int sequence = 1; sequence <= 1000; sequence++) {
                client.send(
                        new Command("busy", sequence, Action.CANCEL, "o1", null, Command.NO_QUOTE),
                        "north-1",
                        result -> {});
            }
            client.awaitIdle();
        }
        api.post(device + "/commands", formatPlace(1001, "buy"));
        waitUntilFilled(device);
        assertThat(api.get(device + "/events").get("events")).hasSize(1000);
        assertThat(api.get("/v1/homes/busy/statement").get("energyKwh").decimalValue())
                .isEqualByComparingTo("30");
    }

    @Test
    void refusesAStartThatIsListedTwice() {
        String start = "'start': '2030-01-16T09:00:00Z'";
        String loads = "'baseLoad': [{" + start + ", 'loadKw': 90}, {" + start + ", 'loadKw': 1}]";
        String slot = "{" + start + ", 'tranches': [{'pricePerMwh': 5, 'quantityKw': 400}]}";

        assertThat(api.call(400, "POST", "/v1/markets/south-1/base-load", "{" + loads + "}")
                        .toString())
                .contains("baseLoad[1].start");
        assertThat(api.call(400, "POST", "/v1/markets/gsp/supply", "{'slots': [" + slot + ", " + slot + "]}")
                        .toString())
                .contains("slots[1].start");
    }

    @Test
    void changesMarginBaseLoadAndSupply() throws InterruptedException {
        String start = "'start': '2030-01-16T07:00:00Z'";
        api.post("/v1/markets/south-1/margin", "{'marginKw': 10}");
        api.post("/v1/markets/south-1/base-load", "{'baseLoad': [{" + start + ", 'loadKw': 25.5}]}");
        api.post(
                "/v1/markets/gsp/supply",
                "{'slots': [{" + start + ", 'tranches': [{'pricePerMwh': -5.25, 'quantityKw': 400}]}]}");
        waitUntil(() -> api.get("/v1/markets/south-1")
                .at("/slots/28/energyPricePerMwh")
                .asText()
                .equals("-5.25"));
        assertThat(api.get("/v1/markets/south-1")
                        .at("/slots/28/importFlow/capacityKw")
                        .decimalValue())
                .isEqualByComparingTo("64.5");
        assertThat(api.call(400, "POST", "/v1/markets/gsp/supply", "{'slots': [{" + start + ", 'tranches': [{}]}]}")
                        .get("field")
                        .asText())
                .isEqualTo("slots[0].tranches[0].pricePerMwh");
    }

    @Test
    void rejectsDeviceIdOfAnotherFeeder() {
        assertThat(api.call(400, "POST", "/v1/markets/south-1/devices", formatEnrolment("ev-1"))
                        .get("message")
                        .asText())
                .contains("north-1");
        assertThat(api.get("/v1/markets/south-1/devices").findValuesAsText("deviceId"))
                .containsExactly("ev-2");
    }

    @Test
    void searchesMarkets() {
        assertThat(api.get("/v1/markets?search=NORTH&kind=feeder").findValuesAsText("marketId"))
                .containsExactly("north-1");
        JsonNode page = api.get("/v1/markets?parentId=gsp&offset=1&limit=1");
        assertThat(page.get("matchCount").asInt()).isEqualTo(2);
        assertThat(page.findValuesAsText("marketId")).containsExactly("south");
        assertThat(api.get("/v1/markets?pathTo=south-1").findValuesAsText("marketId"))
                .containsExactly("gsp", "south", "south-1");
        assertThat(api.get("/v1/markets?state=root").findValuesAsText("marketId"))
                .containsExactly("gsp");
        JsonNode devicePage = api.get("/v1/markets/north-1/devices?homeId=home-1&offset=1&limit=1");
        assertThat(devicePage.get("matchCount").asInt()).isEqualTo(2);
        assertThat(devicePage.findValuesAsText("deviceId")).containsExactly("battery-1");
        assertThat(api.get("/v1/markets?sort=loading").findValues("peakLoadingPercent"))
                .map(JsonNode::decimalValue)
                .isSortedAccordingTo(Comparator.reverseOrder());
    }

    @ParameterizedTest
    @ValueSource(strings = {"markets", "cluster"})
    void checksTokenBeforeAnsweringFromCache(String name) throws InterruptedException {
        String path = "/v1/" + name;
        ApiCaller reader = createTokenCaller("{'name': 'reader-of-" + name + "', 'role': 'read_only'}");
        ApiCaller aggregator = createTokenCaller(
                "{'name': 'aggregator-of-" + name + "', 'role': 'aggregator', 'deviceIdPrefixes': ['ev']}");
        waitUntil(() -> aggregator.getStatus("/v1/caller") == 200);
        assertThat(reader.get("/v1/caller").get("role").asText()).isEqualTo("read_only");
        reader.get(path);
        aggregator.call(403, "GET", path, "");
        api.withToken("unknown").call(401, "GET", path, "");
    }

    @Test
    void changesParameters() {
        api.call(200, "PATCH", "/v1/parameters", "{'max_orders_per_device': 32}");
        api.call(400, "PATCH", "/v1/parameters", "{'max_orders_per_device': 0}");
        assertThat(api.get("/v1/parameters").get("max_orders_per_device").asInt())
                .isEqualTo(32);
    }

    @Test
    void reportsHealthAndMetrics() throws InterruptedException {
        waitUntil(() -> api.get("/v1/cluster").get("healthy").asBoolean());
        api.withToken("unknown").get("/healthz");
        api.withToken("unknown").get("/readyz");
        assertThat(api.get("/v1/clock").get("time").asText()).startsWith("2030-01-15T17");
        assertThat(api.getText("/metrics", "text/plain"))
                .containsPattern("gridmarket_shard_entries_total\\{shard=\"1\"} [1-9]")
                .contains("jvm_memory_used_bytes");
        assertThat(sumMetric("gridmarket_shard_leader{shard=\"0\"}")).isEqualTo(1);
        assertThat(sumMetric("gridmarket_supply_remaining_seconds{market=\"gsp\"}"))
                .isBetween(13.5 * 3600, 14.5 * 3600);
    }

    @Test
    void descriptionListsExactlyTheRoutes() {
        Router router = new Router();
        HttpApi.addRoutes(router, new Gateway(router, null), null, Path.of("unused"));
        Map<String, Set<String>> queryNamesByRoute = router.listRoutes().stream()
                .collect(Collectors.toMap(
                        route -> route.method() + " " + route.path().getDeclaration(),
                        route -> Sets.difference(Set.copyOf(route.queryNames()), Set.of("*"))));
        assertThat(api.description().listQueryNamesByRoute()).containsExactlyInAnyOrderEntriesOf(queryNamesByRoute);
    }

    @Test
    void rejectsUnknownQueryParameterBeforeExecuting() {
        String device = enrolDevice("mistyped", "north-1");
        assertThat(api.call(400, "GET", "/v1/homes/mistyped/statement?form=" + START, "")
                        .get("field")
                        .asText())
                .isEqualTo("form");
        api.call(400, "POST", device + "/commands?feeder=north-1", formatPlace(1, "buy"));
        assertThat(api.get(device).get("nextSequence").asInt()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            classes = {
                Side.class,
                ServiceLevel.class,
                OrderStatus.class,
                EventType.class,
                RefusalReason.class,
                NodeKind.class,
                DeviceKind.class,
                Explanation.Constraint.class
            })
    void descriptionListsEveryConstant(Class<?> type) {
        assertThat(api.description().document.at("/components/schemas/" + type.getSimpleName() + "/enum"))
                .hasToString(Json.encode(type.getEnumConstants()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"speed\": 1}", "{\"time\": \"\", \"speed\": 1, \"undescribed\": 1}"})
    void descriptionCheckDetectsMismatch(String body) {
        assertThatThrownBy(() -> api.description()
                        .checkExchange("GET", URI.create("/v1/clock"), "", 200, "application/json", body))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void survivesLossOfOneNodeAndReportsLossOfTwo() throws Exception {
        String device = enrolDevice("failover", "north-1");
        try (Stream<String> stream = api.openEventStream(device + "/events", 0)) {
            cluster.killNode("node-2");
            api.post(device + "/commands", formatCancel(1));
            assertThat(stream.findFirst()).hasValue("id: 1");
        }
        cluster.killNode("node-3");
        waitUntil(() -> api.getStatus("/readyz") == 503);
        api.get("/healthz");
        waitUntil(() -> !api.get("/v1/cluster").get("healthy").asBoolean());
        assertThat(api.getText("/metrics", "text/plain")).containsPattern("gridmarket_shard_ready\\{.*} 0");
        waitUntil(() -> api.get("/v1/markets").get("unavailableShardIds").size() == 3);
        assertThat(api.get("/v1/markets?parentId=gsp&offset=1")
                        .get("unavailableMarkets")
                        .findValuesAsText("marketId"))
                .containsExactly("south");
    }

    @Test
    @Order(Integer.MAX_VALUE - 3)
    void countsCommandsAndCurtailmentOnce() throws InterruptedException {
        api.post(
                "/v1/markets",
                "{'marketId': 'metered', 'parentId': 'south', 'importLimitKw': 50, 'exportLimitKw': 50,"
                        + " 'baseLoad': [{'start': '" + START + "', 'loadKw': 0}]}");
        String device = enrolDevice("metered", "metered");
        createTokenCaller("{'name': 'metered', 'role': 'aggregator', 'deviceIdPrefixes': ['metered']}")
                .post(device + "/commands", formatPlace(1, "buy"));
        waitUntilFilled(device);
        double earlierWh = sumMetric("gridmarket_curtailed_wh_total");
        api.post("/v1/markets/metered/limits", "{'importLimitKw': 0, 'exportLimitKw': 50}");
        waitUntil(() -> api.get(device).at("/orders/0/filledKwh").asDouble() == 0);

        assertThat(sumMetric("gridmarket_curtailed_wh_total") - earlierWh).isEqualTo(30_000);
        assertThat(sumMetric("gridmarket_token_commands_total{token=\"metered\"}"))
                .isEqualTo(1);
        assertThat(sumMetric("gridmarket_http_responses_total{status=\"200\",token=\"metered\"}"))
                .isEqualTo(1);
    }

    @Test
    @Order(Integer.MAX_VALUE - 2)
    void reportsDemandThatFullFeedersTurnAway() throws InterruptedException {
        for (int powerKw : List.of(3, 7)) {
            String id = "full-" + powerKw;
            api.post(
                    "/v1/markets",
                    "{'marketId': '" + id + "', 'parentId': 'north', 'importLimitKw': 2, 'exportLimitKw': 2,"
                            + " 'baseLoad': [{'start': '2030-01-15T17:30:00Z', 'loadKw': 2}]}");
            api.post(
                    enrolDevice(id, id) + "/commands",
                    "{'sequence': 1, 'action': 'place', 'orderId': 'o1', 'side': 'buy', 'serviceLevel': 'gold',"
                            + " 'energyKwh': " + 10 * powerKw + ","
                            + " 'deadline': '2030-01-15T18:00:00Z', 'maxPowerKw': " + powerKw + "}");
            waitUntil(() -> api.get("/v1/markets/" + id).get("quoting").asBoolean());
        }
        assertThat(List.of("full-3", "full-7", "north"))
                .map(id -> api.get("/v1/markets/" + id)
                        .at("/slots/1/importFlow/queuedKw")
                        .asDouble())
                .containsExactly(3.0, 7.0, 10.0);
        String search = "/v1/markets?search=full-&sort=loading";
        waitUntil(() -> api.get(search).findValuesAsText("peakLoadingPercent").equals(List.of("100.0", "100.0")));
        assertThat(api.get(search).findValuesAsText("marketId")).containsExactly("full-7", "full-3");
        assertThat(api.get(search + "&state=missing_forecast").findValuesAsText("forecastRemainingMillis"))
                .containsExactly("0", "0");
    }

    private static double sumMetric(String series) {
        return cluster.getClusterFile().nodes().stream()
                .flatMap(node ->
                        createCaller(node).getText("/metrics", "text/plain").lines())
                .filter(line -> line.startsWith(series + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
                .sum();
    }

    private static ApiCaller createCaller(ClusterFile.Node node) {
        return new ApiCaller(node.httpUrl(), api.token(), api.description());
    }

    private static ApiCaller createTokenCaller(String scope) {
        return api.withToken(api.post("/v1/tokens", scope).get("token").asText());
    }

    /** Enrols a device in a home with the same id, and returns the device's path. */
    private static String enrolDevice(String deviceId, String feederId) {
        api.post("/v1/markets/" + feederId + "/devices", formatEnrolment(deviceId));
        return "/v1/devices/" + URLEncoder.encode(deviceId, StandardCharsets.UTF_8);
    }

    private static String formatEnrolment(String deviceId) {
        return "{'devices': [{'deviceId': '%s', 'homeId': '%s', 'kind': 'ev', 'maxImportKw': 7, 'maxExportKw': 7, 'minPowerKw': 0}]}"
                .formatted(deviceId, deviceId);
    }

    private static String formatPlace(int sequence, String side) {
        return "{'sequence': %d, 'action': 'place', 'orderId': 'o1', 'side': '%s', 'energyKwh': 30, %s}"
                .formatted(sequence, side, TERMS);
    }

    private static String formatAmend(int sequence) {
        return "{'sequence': %d, 'action': 'amend', 'orderId': 'o1', 'energyKwh': 10.5, %s}".formatted(sequence, TERMS);
    }

    private static String formatCancel(int sequence) {
        return "{'sequence': %d, 'action': 'cancel', 'orderId': 'o1'}".formatted(sequence);
    }

    private static BigDecimal sumField(JsonNode node, String name) {
        return node.findValues(name).stream()
                .map(JsonNode::decimalValue)
                .reduce(BigDecimal::add)
                .orElseThrow();
    }

    private static void waitUntilFilled(String device) throws InterruptedException {
        waitUntil(() -> api.get(device).at("/orders/0/status").asText().equals("filled"));
    }

    /** Polls until the test's timeout interrupts it. */
    private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(50);
        }
    }
}
