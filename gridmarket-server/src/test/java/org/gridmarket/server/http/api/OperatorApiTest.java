package org.gridmarket.server.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.core.fixture.ExpectedFailure;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Repeats, overlaps and lists an operator's HTTP calls. Each test has a feeder of its own. */
@Timeout(120)
class OperatorApiTest {
    private static final String SLOT = "2030-01-15T18:00:00Z";
    private static final String NEXT_SLOT = "2030-01-15T18:30:00Z";

    @AutoClose
    private static LocalCluster cluster;

    private static ApiCaller api;
    private static ApiCaller otherNode;

    private String feederId;
    private String market;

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

    @BeforeEach
    void addFeeder(TestInfo test) {
        feederId = test.getTestMethod().orElseThrow().getName();
        market = "/v1/markets/" + feederId;
        api.post(
                "/v1/markets",
                "{'marketId': '%s', 'parentId': 'north', 'importLimitKw': 100, 'exportLimitKw': 100, 'reason': 'new estate'}"
                        .formatted(feederId));
    }

    @Test
    void repeatWithoutAKeyDoesNotLiftALaterDerating() {
        for (int limitKw : new int[] {90, 5, 90}) {
            api.post(market + "/limits", "{'importLimitKw': " + limitKw + "}");
        }

        assertThat(getImportLimitKw()).isEqualTo(5);
    }

    @Test
    void endOfMeteringDiscardsAStaleMeasurement() {
        api.post(
                "/v1/measurements",
                "{'measurements': [{'marketId': '%s', 'time': '2030-01-15T00:00:00Z', 'powerKw': 5}]}"
                        .formatted(feederId));
        assertThat(api.get(market).has("measurement")).isTrue();

        api.call(200, "DELETE", market + "/measurement", "");

        assertThat(api.get(market).has("measurement")).isFalse();
        assertThat(api.get("/v1/changes?marketId=" + feederId).toString()).contains("end_metering");
    }

    @Test
    void versionOfAnEarlierTimePrecedesAChange() {
        long changedVersion = api.post(market + "/margin", "{'marginKw': 30}")
                .get("requestedVersion")
                .asLong();
        String target = "/v1/changes/version?marketId=" + feederId;

        assertThat(otherNode.get(target + "&ageMillis=60000").get("version").asLong())
                .isLessThan(changedVersion);
        api.call(400, "GET", target + "&ageMillis=-1", "");
        api.call(404, "GET", target + "-unknown", "");
    }

    @Test
    void removalNamesOneLimit() {
        api.post(market + "/limits", "{'importLimitKw': 12}");
        String emergency = market + "/limits/"
                + api.post(market + "/limits", "{'importLimitKw': 0}")
                        .get("limitId")
                        .asText();
        assertThat(api.call(400, "POST", market + "/limits", "{'importLimitKw': 'normal'}")
                        .toString())
                .contains("DELETE");

        api.withHeader("Idempotency-Key", "removal").call(200, "DELETE", emergency, "");

        otherNode.withHeader("Idempotency-Key", "removal").call(200, "DELETE", emergency, "");
        api.call(404, "DELETE", emergency, "");
        assertThat(getImportLimitKw()).isEqualTo(12);
    }

    @Test
    void repeatWithAKeyGetsTheSameIdAndRestoresNoRemovedLimit() {
        String body = "{'importLimitKw': 150, 'aboveRating': true}";
        api.call(400, "POST", market + "/limits", "{'importLimitKw': 150}");
        JsonNode limitId = api.withHeader("Idempotency-Key", "winter")
                .post(market + "/limits", body)
                .get("limitId");
        assertThat(getImportLimitKw()).isEqualTo(150);
        api.call(200, "DELETE", market + "/limits/" + limitId.asText(), "");

        ApiCaller repeating = otherNode.withHeader("Idempotency-Key", "winter");

        assertThat(repeating.post(market + "/limits", body).get("limitId")).isEqualTo(limitId);
        repeating.call(400, "POST", market + "/limits", body.replace("150", "160"));
        assertThat(getImportLimitKw()).isEqualTo(100);
    }

    @Test
    void lowerMarginNeedsTheCurrentVersion() {
        String outdatedTag = api.getEntityTag(market);
        api.post(market + "/margin", "{'marginKw': 10}");
        String currentTag = api.getEntityTag(market + "/change");
        api.post(market + "/limits", "{'importLimitKw': 50}");
        String body = "{'marginKw': 1}";

        assertThat(api.call(400, "POST", market + "/margin", body).toString()).contains("If-Match");
        api.withHeader("If-Match", "*").call(400, "POST", market + "/margin", body);
        for (String tag : List.of(outdatedTag, "\"999999\"", "\"other\"")) {
            api.withHeader("If-Match", tag).call(412, "POST", market + "/margin", body);
        }
        assertThat(api.get(market).get("marginKw").asInt()).isEqualTo(10);

        otherNode.withHeader("If-Match", currentTag).post(market + "/margin", body);
        assertThat(api.get(market).get("marginKw").asInt()).isEqualTo(1);
    }

    @Test
    void higherRatingNeedsTheCurrentVersion() {
        String outdatedTag = api.getEntityTag(market);
        api.call(200, "PATCH", market, "{'importLimitKw': 20, 'reason': 'smaller cable'}");
        String body = "{'importLimitKw': 150}";

        assertThat(api.call(400, "PATCH", market, body).toString()).contains("If-Match");
        api.withHeader("If-Match", outdatedTag).call(412, "PATCH", market, body);
        assertThat(api.call(400, "PATCH", market, "{'exportLimitKw': -1}").toString())
                .contains("exportLimitKw");
        api.call(400, "PATCH", market, "{}");
        assertThat(getImportLimitKw()).isEqualTo(20);

        JsonNode limits = api.withHeader("If-Match", api.getEntityTag(market)).call(200, "PATCH", market, body);
        assertThat(limits.get("normalImportLimitKw").asInt()).isEqualTo(150);
        assertThat(limits.get("normalExportLimitKw").asInt()).isEqualTo(100);
        JsonNode changes =
                api.get("/v1/changes?action=set_rating&marketId=" + feederId).get("changes");
        assertThat(changes.findValuesAsText("reason")).containsExactlyInAnyOrder("smaller cable", "");
        assertThat(changes.findValues("importLimitKw"))
                .extracting(JsonNode::asInt)
                .containsExactlyInAnyOrder(100, 20, 20, 150);
    }

    @Test
    void newTreeQuotesAndRetiresFromItsLeaves() {
        String ratings = "'importLimitKw': 50, 'exportLimitKw': 50}";
        api.call(400, "POST", "/v1/markets", "{'marketId': 'east', 'kind': 'gsp', 'parentId': 'gsp', " + ratings);
        api.call(400, "POST", "/v1/markets", "{'marketId': 'east', 'kind': 'substation', " + ratings);
        api.post("/v1/markets", "{'marketId': 'east', 'kind': 'gsp', " + ratings);
        api.post("/v1/markets", "{'marketId': 'east-s', 'kind': 'substation', 'parentId': 'east', " + ratings);
        api.post("/v1/markets", "{'marketId': 'east-f', 'parentId': 'east-s', " + ratings);
        api.post(
                "/v1/markets/east/supply",
                "{'slots': [{'start': '%s', 'tranches': [{'pricePerMwh': 77, 'quantityKw': 50}]}]}".formatted(SLOT));
        await().until(() -> api.get("/v1/markets/east-f/quote").get("slots").size() == 1);

        assertThat(api.call(400, "DELETE", "/v1/markets/east-s", "").toString()).contains("east-f");
        for (String marketId : List.of("east-f", "east-s", "east")) {
            api.call(200, "DELETE", "/v1/markets/" + marketId, "");
            await().until(() -> api.get("/v1/markets/" + marketId + "/change")
                    .get("status")
                    .asText()
                    .equals("effective"));
        }

        await().until(() -> api.get("/v1/markets?search=east").get("matchCount").asInt() == 0);
        assertThat(api.get("/v1/markets?search=east&state=retired")
                        .get("matchCount")
                        .asInt())
                .isEqualTo(3);
        api.call(400, "POST", "/v1/markets", "{'marketId': 'east-g', 'parentId': 'east-s', " + ratings);
        api.call(
                409,
                "POST",
                "/v1/markets/east-f/base-load",
                "{'baseLoad': [{'start': '%s', 'loadKw': 5}]}".formatted(SLOT));
    }

    @Test
    void replacementNeedsAVersionThatCoversEveryLimit() {
        String replacement = "{'importLimitKw': 80, 'replace': true}";
        String outdatedTag = api.getEntityTag(market + "/limits");
        String version = api.post(market + "/limits", "{'importLimitKw': 3}")
                .get("requestedVersion")
                .asText();

        api.call(400, "POST", market + "/limits", replacement);
        api.withHeader("If-Match", outdatedTag).call(412, "POST", market + "/limits", replacement);
        assertThat(getImportLimitKw()).isEqualTo(3);

        api.withHeader("If-Match", version).post(market + "/limits", replacement);
        assertThat(getImportLimitKw()).isEqualTo(80);
    }

    @Test
    void laterIssueWinsInEachHalfHour() {
        String forecast = "{'issuedAt': '2030-01-15T%s:00:00Z', 'baseLoad': [%s]}";
        api.post(market + "/base-load", forecast.formatted("12", formatLoad(SLOT, 40)));

        api.call(409, "POST", market + "/base-load", forecast.formatted("11", formatLoad(SLOT, 1)));
        JsonNode partial = api.post(
                market + "/base-load", forecast.formatted("11", formatLoad(SLOT, 2) + ", " + formatLoad(NEXT_SLOT, 3)));
        api.call(400, "POST", market + "/base-load", forecast.formatted("23", formatLoad(SLOT, 4)));
        api.post(market + "/base-load", "{'baseLoad': [%s]}".formatted(formatLoad(SLOT, 5)));

        assertThat(partial.get("outdatedStarts")).map(JsonNode::asText).containsExactly(SLOT);
        JsonNode changes = api.get("/v1/changes?action=set_base_load&limit=3&marketId=" + feederId);
        assertThat(changes.findValues("oldValue"))
                .map(value -> value.findValuesAsText("loadKw"))
                .containsExactly(List.of(), List.of(), List.of("40.000"));
        assertThat(changes.findValues("newValue"))
                .flatMap(value -> value.findValuesAsText("loadKw"))
                .containsExactly("40.000", "3.000", "5.000");
    }

    @Test
    void recordsCallerReasonAndValues() {
        ApiCaller alice = api.withToken(api.post("/v1/tokens", "{'name': 'alice', 'role': 'operator'}")
                .get("token")
                .asText());
        String limitId = alice.post(market + "/limits", "{'importLimitKw': 7, 'reason': 'hot joint'}")
                .get("limitId")
                .asText();
        alice.post(market + "/margin", "{'marginKw': 2, 'reason': 'losses'}");
        api.call(200, "DELETE", market + "/limits/" + limitId + "?reason=repaired", "");
        alice.call(400, "POST", market + "/margin", "{'marginKw': 3, 'reason': '" + "x".repeat(513) + "'}");

        List<JsonNode> changes = otherNode
                .get("/v1/changes?marketId=" + feederId)
                .get("changes")
                .valueStream()
                .filter(change -> !change.get("action").asText().equals("set_base_load"))
                .toList();

        assertThat(changes)
                .map(change -> Stream.of("/action", "/caller", "/reason")
                        .map(name -> change.at(name).asText())
                        .collect(Collectors.joining(" ")))
                .containsExactly(
                        "add_market operator new estate",
                        "add_limit alice hot joint",
                        "set_margin alice losses",
                        "remove_limit operator repaired");
        assertThat(changes.get(1).findValuesAsText("importLimitKw")).containsExactly("100.000", "7.000");
        assertThat(changes.get(2).findValuesAsText("marginKw")).containsExactly("0.000", "2.000");
        assertThat(changes.get(3).findValuesAsText("importLimitKw")).containsExactly("7.000", "100.000");
        assertThat(api.get("/v1/changes?action=create_token").findValuesAsText("tokenName"))
                .contains("alice");
    }

    @Test
    void repeatedTokenCreationReturnsItsSecretAndRevivesNothing() {
        String body = "{'name': 'repeated', 'role': 'read_only'}";
        String outdatedTag = api.getEntityTag("/v1/tokens");
        JsonNode secret = api.withHeader("Idempotency-Key", "creation")
                .post("/v1/tokens", body)
                .get("token");
        assertThat(otherNode
                        .withHeader("Idempotency-Key", "creation")
                        .post("/v1/tokens", body)
                        .get("token"))
                .isEqualTo(secret);
        api.call(200, "DELETE", "/v1/tokens/repeated", "");

        api.withHeader("Idempotency-Key", "creation").post("/v1/tokens", body);
        api.withHeader("If-Match", outdatedTag).call(412, "POST", "/v1/tokens", body);

        assertThat(api.get("/v1/tokens").findValuesAsText("name")).doesNotContain("repeated");
    }

    @Test
    void measurementReducesTheCapacityAndIsNoChange() {
        api.post(market + "/base-load", "{'baseLoad': [%s]}".formatted(formatLoad(SLOT, 0)));
        int changeCount =
                api.get("/v1/changes?marketId=" + feederId).get("changes").size();

        api.post("/v1/measurements", formatMeasurements(-120, 5));
        // A node caches the list of markets.
        await().until(() -> listMarketIds("stale_measurement").contains(feederId));
        api.post("/v1/measurements", formatMeasurements(0, 118));
        JsonNode receipt = otherNode.post("/v1/measurements", formatMeasurements(-90, 0));

        assertThat(receipt.get("staleCount").asInt()).isEqualTo(1);
        assertThat(api.get(market).at("/measurement/importReductionKw").asInt()).isEqualTo(118);
        assertThat(api.get(market).at("/slots/1/importFlow/capacityKw").asInt()).isEqualTo(-18);
        await().until(() -> otherNode
                .get("/v1/markets?state=measured_overload")
                .findValuesAsText("marketId")
                .contains(feederId));
        assertThat(api.get("/v1/changes?marketId=" + feederId).get("changes")).hasSize(changeCount);
    }

    @Test
    void invalidMeasurementRefusesTheWholeCall() {
        String valid = formatMeasurement(feederId, 0, "7");
        Map.of(
                        formatMeasurement("north", 3600, "1"), "measurements[1].time",
                        formatMeasurement("north", 0, "'high'"), "measurements[1].powerKw",
                        formatMeasurement("north", 0, "1e20"), "measurements[1].powerKw")
                .forEach((invalid, field) -> assertThat(api.call(
                                        400,
                                        "POST",
                                        "/v1/measurements",
                                        "{'measurements': [%s, %s]}".formatted(valid, invalid))
                                .toString())
                        .contains(field));
        api.call(
                404,
                "POST",
                "/v1/measurements",
                "{'measurements': [%s, %s]}".formatted(valid, formatMeasurement("unknown", 0, "1")));
        String token = api.post("/v1/tokens", "{'name': 'no-meter', 'role': 'read_only'}")
                .get("token")
                .asText();
        api.withToken(token).call(403, "POST", "/v1/measurements", formatMeasurements(0, 7));

        assertThat(api.get(market).has("measurement")).isFalse();
    }

    private static List<String> listMarketIds(String state) {
        return api.get("/v1/markets?state=" + state).findValuesAsText("marketId");
    }

    private String formatMeasurements(int offsetSeconds, int powerKw) {
        return "{'measurements': [%s]}".formatted(formatMeasurement(feederId, offsetSeconds, String.valueOf(powerKw)));
    }

    private static String formatMeasurement(String marketId, int offsetSeconds, String powerKw) {
        Instant time = Instant.parse(api.get("/v1/clock").get("time").asText()).plusSeconds(offsetSeconds);
        return "{'marketId': '%s', 'time': '%s', 'powerKw': %s}".formatted(marketId, time, powerKw);
    }

    @Test
    void endedOrderNamesTheChangeThatCurtailedIt() {
        String device = "/v1/devices/short-1";
        String explanation = device + "/orders/night/explanation";
        String time = curtailAndCancelOrder("short");

        JsonNode ended = otherNode.get(explanation);

        assertThat(ended.at("/order/status").asText()).isEqualTo("cancelled");
        assertThat(ended.at("/shortfalls/0/bindingMarketId").asText()).isEqualTo(feederId);
        assertThat(ended.at("/shortfalls/0/energyKwh").asDouble()).isEqualTo(1);
        assertThat(ended.findValuesAsText("reason")).containsExactly("cable fault");
        assertThat(ended.has("levelShortfallPercent")).isTrue();
        assertThat(api.get(device + "/ended-orders").get("orders")).containsExactly(ended);
        assertThat(api.get(explanation + "?at=" + time)).isEqualTo(ended);
        api.call(404, "GET", explanation + "?at=2030-01-01T00:00:00Z", "");
        String token = api.post("/v1/tokens", "{'name': 'short', 'role': 'aggregator', 'deviceIdPrefixes': ['short']}")
                .get("token")
                .asText();
        JsonNode aggregatorView = api.withToken(token).get(explanation);
        assertThat(aggregatorView.findValuesAsText("cause")).containsExactly("outage");
        assertThat(aggregatorView.get("changes")).isEmpty();
    }

    @Test
    @ExpectedFailure("an event does not hold its change, and the market drops the oldest records by size")
    void endedOrderNamesItsChangeAfterManyLaterOnes() {
        String explanation = "/v1/devices/dated-1/orders/night/explanation";
        curtailAndCancelOrder("dated");
        await().until(() -> api.get(explanation).findValuesAsText("reason").contains("cable fault"));

        for (int count = 0; count < 150; count++) {
            JsonNode limit =
                    api.post(market + "/limits", "{'importLimitKw': 60, 'reason': 'a later inspection of the cable'}");
            api.call(
                    200,
                    "DELETE",
                    market + "/limits/" + limit.findValue("limitId").asText(),
                    "");
        }

        assertThat(api.get(explanation).findValuesAsText("reason")).containsExactly("cable fault");
    }

    /** Returns the time of the cancel. */
    private String curtailAndCancelOrder(String homeId) {
        String device = "/v1/devices/" + homeId + "-1";
        String explanation = device + "/orders/night/explanation";
        api.post(
                market + "/base-load",
                "{'baseLoad': [%s, %s]}".formatted(formatLoad(SLOT, 0), formatLoad(NEXT_SLOT, 0)));
        api.post(
                market + "/devices",
                "{'devices': [{'deviceId': '%s-1', 'homeId': '%s', 'kind': 'battery', 'maxImportKw': 7, 'maxExportKw': 7}]}"
                        .formatted(homeId, homeId));
        String command =
                "{'sequence': %d, 'action': '%s', 'orderId': 'night', 'side': 'buy', 'energyKwh': 1, 'maxPowerKw': 7, 'serviceLevel': 'gold', 'earliestStart': '"
                        + SLOT + "', 'deadline': '" + NEXT_SLOT + "'}";
        api.post(device + "/commands", command.formatted(1, "place"));
        await().until(() -> api.get(explanation).at("/order/status").asText().equals("filled"));
        api.post(
                market + "/limits",
                "{'importLimitKw': 0, 'start': '%s', 'reason': 'another period'}".formatted(NEXT_SLOT));
        api.post(
                market + "/limits",
                "{'importLimitKw': 0, 'exportLimitKw': 0, 'end': '%s', 'reason': 'cable fault'}".formatted(NEXT_SLOT));
        api.post(market + "/limits", "{'importLimitKw': 50, 'reason': 'not the lowest'}");
        await().until(() ->
                api.get(device + "/events").findValuesAsText("cause").contains("outage"));
        return api.post(device + "/commands", command.formatted(2, "cancel"))
                .get("time")
                .asText();
    }

    @Test
    void aggregatorReadsNoChanges() {
        String body = "{'name': 'trader', 'role': 'aggregator', 'deviceIdPrefixes': ['ev']}";
        ApiCaller aggregator =
                api.withToken(api.post("/v1/tokens", body).get("token").asText());

        assertThat(List.of("/v1/changes", "/v1/limits"))
                .map(aggregator::getStatus)
                .containsOnly(403);
    }

    private static String formatLoad(String start, int loadKw) {
        return "{'start': '%s', 'loadKw': %d}".formatted(start, loadKw);
    }

    private int getImportLimitKw() {
        return api.get(market).at("/slots/1/importFlow/limitKw").asInt();
    }
}
