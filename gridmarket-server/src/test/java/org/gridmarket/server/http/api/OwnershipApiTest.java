package org.gridmarket.server.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.gridmarket.core.fixture.ExpectedFailure;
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
import org.junit.jupiter.params.provider.ValueSource;

/** What aggregators read and enrol while devices change their owners. */
@Timeout(120)
class OwnershipApiTest {
    private static final String OPENADR_PATH = "/openadr3/3.1.0";

    @AutoClose
    private static LocalCluster cluster;

    private static ApiCaller api;
    private static String nodeUrl;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        Scenario scenario =
                Scenario.open(Path.of(System.getProperty("gridmarket.projectDirectory"), "examples/small-network"));
        cluster =
                InProcessCluster.start(directory, 3, scenario, new ClockDefinition(true, scenario.getStartMillis(), 1));
        nodeUrl = cluster.getClusterFile().nodes().get(0).httpUrl();
        try (InputStream yaml = URI.create(nodeUrl + "/openapi.yaml").toURL().openStream()) {
            ApiDescription description = new ApiDescription(new String(yaml.readAllBytes(), StandardCharsets.UTF_8));
            api = new ApiCaller(nodeUrl, cluster.getClusterFile().operatorToken(), description);
        }
        api.post(
                "/v1/markets",
                "{'marketId': 'north-2', 'parentId': 'north', 'importLimitKw': 100, 'exportLimitKw': 100}");
    }

    @Test
    void returnedDeviceHasAllEventsOfItsOwnerAndNoneOfAnother() {
        ApiCaller owner = createOwner("lender");
        ApiCaller interimOwner = createOwner("borrower");
        owner.post("/v1/markets/north-1/devices", formatDevice("lent", "lent"));
        placeOrder(owner, "lent", 1);
        transferDevice("lent", "borrower");
        placeOrder(interimOwner, "lent", 2);
        transferDevice("lent", "lender");
        placeOrder(owner, "lent", 3);

        List<String> events = new ArrayList<>();
        JsonNode page = owner.get("/v1/devices/lent/events?after=0");
        for (;
                !page.get("events").isEmpty();
                page = owner.get(
                        "/v1/devices/lent/events?after=" + page.get("cursor").asText())) {
            page.get("events")
                    .forEach(event -> events.add(event.get("orderId").asText() + " "
                            + event.get("type").asText()));
        }

        assertThat(events)
                .containsSubsequence("o1 accepted", "o1 released", "o3 accepted")
                .noneMatch(event -> event.startsWith("o2"));
        assertThat(owner.getText("/v1/homes/lent/statement", "text/csv"))
                .contains(",o1,", ",o3,")
                .doesNotContain(",o2,");
    }

    @Test
    @ExpectedFailure("another aggregator's device gets 403, and an unknown one 404")
    void foreignDeviceLooksLikeAnUnknownOne() {
        createOwner("holder").post("/v1/markets/north-1/devices", formatDevice("held", "held"));
        ApiCaller prober = createOwner("prober");

        assertThat(prober.getStatus("/v1/devices/held")).isEqualTo(prober.getStatus("/v1/devices/absent"));
    }

    @Test
    void removedDeviceLeavesTheQuotaAndNeedsRoomToReturn() {
        ApiCaller owner = createOwner("churner");
        for (int index = 0; index < 9; index++) {
            owner.post("/v1/markets/south-1/devices", formatDevice("churned-" + index, "churned"));
        }
        owner.call(403, "POST", "/v1/markets/north-1/devices", formatDevice("successor", "successor"));

        owner.call(200, "DELETE", "/v1/devices/churned-0", "");

        owner.post("/v1/markets/north-1/devices", formatDevice("successor", "successor"));
        owner.call(403, "POST", "/v1/markets/south-1/devices", formatDevice("churned-0", "churned"));
    }

    @Test
    void removedDevicesCountBeyondAHundredTimesTheQuota() {
        ApiCaller owner = createOwner("hoarder", 1);
        for (int index = 0; index <= 100; index++) {
            owner.post("/v1/markets/north-1/devices", formatDevice("hoarded-" + index, "hoarded"));
            owner.call(200, "DELETE", "/v1/devices/hoarded-" + index, "");
        }

        owner.call(403, "POST", "/v1/markets/north-1/devices", formatDevice("hoarded-101", "hoarded"));
    }

    @Test
    void statementKeepsTheLinesOfATransferredDevice() {
        ApiCaller seller = createOwner("seller");
        ApiCaller buyer = createOwner("buyer");
        for (String deviceId : List.of("kept", "sold")) {
            seller.post("/v1/markets/north-1/devices", formatDevice(deviceId, "split"));
            placeOrder(seller, deviceId, 1);
        }
        transferDevice("sold", "buyer");
        placeOrder(buyer, "sold", 2);

        assertThat(seller.getText("/v1/homes/split/statement", "text/csv"))
                .contains("kept,o1", "sold,o1")
                .doesNotContain("sold,o2");
        assertThat(buyer.getText("/v1/homes/split/statement", "text/csv"))
                .contains("sold,o2")
                .doesNotContain(",o1,");
        assertThat(seller.get("/v1/homes/split/devices").findValuesAsText("deviceId"))
                .containsExactly("kept");
        assertThat(createOwner("stranger").getStatus("/v1/homes/split/statement"))
                .isEqualTo(404);
    }

    @Test
    void orderThatIsPlacedDuringAReadIsNotListedAsEnded() {
        ApiCaller owner = createOwner("busy");
        owner.post("/v1/markets/south-1/devices", formatDevice("busy", "busy"));

        CompletableFuture<?> placements = CompletableFuture.runAsync(() -> IntStream.rangeClosed(1, 40)
                .forEach(sequence -> owner.post("/v1/devices/busy/commands", formatOrder(sequence))));

        do {
            assertThat(owner.get("/v1/devices/busy/ended-orders").get("orders")).isEmpty();
        } while (!placements.isDone());
        placements.join();
    }

    @Test
    void openAdrPagesFollowATransferAtOnce() throws Exception {
        ApiCaller owner = createOwner("ven");
        api.post("/v1/markets/north-1/devices", formatDevice("arriving", "arriving"));
        owner.post("/v1/markets/north-1/devices", formatDevice("staying", "staying"));
        owner.post("/v1/markets/south-1/devices", formatDevice("southern", "southern"));
        assertThat(listResourceNames(owner, "")).containsExactly("staying", "southern");

        transferDevice("arriving", "ven");
        assertThat(listResourceNames(owner, "")).containsExactly("arriving", "staying", "southern");

        transferDevice("arriving", "other");
        assertThat(listResourceNames(owner, "?limit=2")).containsExactly("staying", "southern");
    }

    @Test
    void openAdrEventsAreNotForbiddenDuringATransfer() throws Exception {
        ApiCaller owner = createOwner("polling");
        owner.post("/v1/markets/north-1/devices", formatDevice("travelling", "travelling"));

        CompletableFuture<?> transfers = CompletableFuture.runAsync(() -> IntStream.range(0, 60)
                .forEach(index -> transferDevice("travelling", index % 2 == 0 ? "other" : "polling")));

        do {
            assertThat(getOpenAdr(owner, "/events").statusCode()).isIn(200, 503);
        } while (!transfers.isDone());
        transfers.join();
    }

    @Test
    void operatorsDeratingOutlastsItsOwnRemovalAndRestore() {
        ApiCaller owner = createOwner("derated");
        String path = "/v1/markets/north-1/devices";
        String device = formatDevice("derated", "derated");
        owner.post(path, device);
        api.call(200, "PATCH", "/v1/devices/derated", "{'maxImportKw': 3}");
        api.call(200, "DELETE", "/v1/devices/derated", "");
        api.post(path, device.replace("'maxImportKw': 7", "'maxImportKw': 3, 'aggregatorId': 'derated'"));

        owner.call(200, "DELETE", "/v1/devices/derated", "");

        owner.call(403, "POST", path, device);
    }

    @Test
    void operatorsHigherMinimumPowerOutlastsTheOwnersRemoval() {
        ApiCaller owner = createOwner("minimum");
        owner.post("/v1/markets/north-1/devices", formatDevice("minimum", "minimum"));
        api.call(200, "PATCH", "/v1/devices/minimum", "{'minPowerKw': 4}");

        owner.call(200, "DELETE", "/v1/devices/minimum", "");

        owner.call(403, "POST", "/v1/markets/north-1/devices", formatDevice("minimum", "minimum"));
    }

    /** The feeders are the device's own, another of its shard, and one of another shard. */
    @ParameterizedTest
    @ValueSource(strings = {"north-1", "north-2", "south-1"})
    void aggregatorNeitherEntersNorLocatesAnothersHome(String feederId) {
        String id = "foreign-" + Integer.toHexString(feederId.hashCode());
        ApiCaller owner = createOwner(id);
        ApiCaller other = createOwner("not-" + id);
        owner.post("/v1/markets/north-1/devices", formatDevice(id, id));

        for (String body : List.of(formatDevice(id, "own-" + id), formatDevice("own-" + id, id))) {
            assertThat(other.call(403, "POST", "/v1/markets/" + feederId + "/devices", body)
                            .toString())
                    .doesNotContain("north");
            assertThat(other.call(
                                    403,
                                    "POST",
                                    "/v1/devices",
                                    body.replace("'kind'", "'feederId': '" + feederId + "', 'kind'"))
                            .toString())
                    .doesNotContain("north");
        }

        String sharing = formatDevice("shared-" + id, id).replace("'kind'", "'aggregatorId': 'not-" + id + "', 'kind'");
        api.post("/v1/markets/north-1/devices", sharing);
        other.call(200, "DELETE", "/v1/devices/shared-" + id, "");
        other.post("/v1/markets/north-1/devices", sharing);
    }

    private static List<String> listResourceNames(ApiCaller caller, String query) throws Exception {
        return new ObjectMapper()
                .readTree(getOpenAdr(caller, "/resources" + query).body())
                .findValuesAsText("resourceName");
    }

    private static HttpResponse<String> getOpenAdr(ApiCaller caller, String path) throws Exception {
        return ApiCaller.HTTP_CLIENT.send(
                HttpRequest.newBuilder(URI.create(nodeUrl + OPENADR_PATH + path))
                        .header("Authorization", "Bearer " + caller.token())
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }

    private static ApiCaller createOwner(String aggregatorId) {
        return createOwner(aggregatorId, 9);
    }

    private static ApiCaller createOwner(String aggregatorId, int deviceQuota) {
        String body = "{'name': '%s', 'role': 'aggregator', 'aggregatorId': '%s', 'deviceQuota': %d}"
                .formatted(aggregatorId, aggregatorId, deviceQuota);
        return api.withToken(api.post("/v1/tokens", body).get("token").asText());
    }

    private static void transferDevice(String deviceId, String aggregatorId) {
        api.call(200, "PATCH", "/v1/devices/" + deviceId, "{'aggregatorId': '" + aggregatorId + "'}");
        await().pollDelay(Duration.ZERO)
                .until(() -> api.get("/v1/devices/" + deviceId)
                        .path("aggregatorId")
                        .asText()
                        .equals(aggregatorId));
    }

    /** Returns once the order is filled. */
    private static void placeOrder(ApiCaller owner, String deviceId, int sequence) {
        owner.post("/v1/devices/" + deviceId + "/commands", formatOrder(sequence));
        await().until(() -> owner.get("/v1/devices/" + deviceId)
                .at("/orders/0/status")
                .asText()
                .equals("filled"));
    }

    private static String formatOrder(int sequence) {
        return ("{'sequence': %d, 'action': 'place', 'orderId': 'o%d', 'side': 'buy', 'energyKwh': 1, 'earliestStart': '2030-01-15T18:00:00Z',"
                        + " 'deadline': '2030-01-15T23:00:00Z', 'maxPowerKw': 7, 'serviceLevel': 'gold'}")
                .formatted(sequence, sequence);
    }

    private static String formatDevice(String deviceId, String homeId) {
        return "{'devices': [{'deviceId': '%s', 'homeId': '%s', 'kind': 'ev', 'maxImportKw': 7, 'maxExportKw': 0}]}"
                .formatted(deviceId, homeId);
    }
}
