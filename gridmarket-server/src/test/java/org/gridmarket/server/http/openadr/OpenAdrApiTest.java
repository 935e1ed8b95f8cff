package org.gridmarket.server.http.openadr;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.gateway.http.Json;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls a three-node cluster as an aggregator that owns ev-1 and ev-3 on one feeder and ev-2 on another. */
@Timeout(120)
class OpenAdrApiTest {
    private static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();
    private static final String LONG_DEVICE_ID = "ev-3 /é" + "x".repeat(120);

    private static LocalCluster cluster;
    private static GridClient operator;
    private static String token;
    private static String batteryToken;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        Scenario scenario =
                Scenario.open(Path.of(System.getProperty("gridmarket.projectDirectory"), "examples/small-network"));
        cluster =
                InProcessCluster.start(directory, 3, scenario, new ClockDefinition(true, scenario.getStartMillis(), 1));
        operator = GridClient.create(cluster.getClusterFile());
        token = createToken("vehicle fleet", "ev-");
        batteryToken = createToken("batteries", "battery-");
        Device device = new Device(LONG_DEVICE_ID, "home-3", "north-1", DeviceKind.EV, 7000, 0);
        operator.getOperations()
                .apply(new Operation.EnrolDevices("north-1", List.of(device)))
                .join();
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                10_500,
                scenario.getStartMillis() + 3_600_000,
                scenario.getEndMillis(),
                7000,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE);
        operator.submitNext(CommandRequest.place("ev-1", "tonight", terms)).join();
        await().atMost(Duration.ofMinutes(1))
                .until(() -> operator.getQueries()
                                .getDevice("ev-1")
                                .join()
                                .orders()
                                .get(0)
                                .status()
                        == OrderStatus.FILLED);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        operator.close();
        cluster.close();
    }

    @Test
    void issuesTokenForFormOrBasicCredentials() {
        assertThat(get("", "/auth/server").get("tokenURL").asText()).isEqualTo(formatUrl(0, "/auth/token"));
        JsonNode grant =
                requestToken(200, "grant_type=client_credentials&client_id=vehicle+fleet&client_secret=" + token);
        assertThat(get(grant.get("access_token").asText(), "/vens").findValuesAsText("venName"))
                .containsExactly("vehicle fleet");

        String credentials =
                Base64.getEncoder().encodeToString(("vehicle+fleet:" + token).getBytes(StandardCharsets.UTF_8));
        assertThat(sendRequest(
                        200,
                        createTokenRequest("grant_type=client_credentials")
                                .header("Authorization", "Basic " + credentials)))
                .isEqualTo(grant);
    }

    @ParameterizedTest
    @CsvSource({
        "401, invalid_client, grant_type=client_credentials&client_id=batteries&client_secret=SECRET",
        "401, invalid_client, grant_type=client_credentials&client_id=vehicle+fleet&client_secret=wrong",
        "400, unsupported_grant_type, grant_type=password&client_id=vehicle+fleet&client_secret=SECRET",
        "400, invalid_request, grant_type=client_credentials&client_secret=SECRET",
        "400, invalid_request, grant_type=client_credentials&client_id=vehicle+fleet&client_secret=SECRET%"
    })
    void refusesBadTokenRequestWithoutEchoingSecret(int status, String error, String form) {
        JsonNode problem = requestToken(status, form.replace("SECRET", token));
        assertThat(problem.get("error").asText()).isEqualTo(error);
        assertThat(problem.get("error_description")).isNotNull().isEqualTo(problem.get("detail"));
        assertThat(problem.toString()).doesNotContain(token);
    }

    @Test
    void tokenEndpointFollowsOAuth() throws Exception {
        String form = "grant_type=client_credentials&client_id=batteries&client_secret=" + batteryToken;
        HttpResponse<Void> granted =
                HTTP_CLIENT.send(createTokenRequest(form).build(), HttpResponse.BodyHandlers.discarding());
        HttpResponse<Void> refused = HTTP_CLIENT.send(
                createTokenRequest("grant_type=client_credentials")
                        .header("Authorization", "Basic YTpi")
                        .build(),
                HttpResponse.BodyHandlers.discarding());

        assertThat(granted.headers().allValues("Pragma")).containsExactly("no-cache");
        assertThat(refused.headers().allValues("WWW-Authenticate")).containsExactly("Basic realm=\"gridmarket\"");
        assertThat(requestToken(200, form + "&scope=read_targets+write_reports").has("scope"))
                .isFalse();
    }

    @Test
    void tokenUrlHasTheAuthorityThatTheClientCalled() throws IOException {
        URI node = URI.create(formatUrl(0, "/auth/server"));
        try (Socket socket = new Socket(node.getHost(), node.getPort())) {
            String request =
                    "GET " + node.getPath() + " HTTP/1.0\r\nHost: vtn.example\r\nX-Forwarded-Proto: https\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));

            assertThat(socket.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .contains("\"https://vtn.example/openadr3/3.1.0/auth/token\"");
        }
    }

    @Test
    void acceptsAPeriodOnEventsAndListsNoNotifier() throws IOException {
        assertThat(get(token, "/events?dateStart=2030-01-15T00:00:00Z&dateEnd=2030-01-17T00:00:00Z"))
                .hasSize(5);
        JsonNode notifiers = get(token, "/notifiers");
        assertThat(notifiers).hasToString("{\"WEBHOOK\":false}");
        assertThat(Specification.readOrSkipTest().listViolations("get", "/notifiers", 200, notifiers))
                .isEmpty();
    }

    @Test
    void pagesOwnResourcesAndEventsOnEveryNode() {
        List<String> resourceNames = List.of("ev-1", LONG_DEVICE_ID, "ev-2");
        List<String> eventNames = List.of(
                "Prices of north-1",
                "Prices of south-1",
                "Schedule of ev-1",
                "Schedule of " + LONG_DEVICE_ID,
                "Schedule of ev-2");
        for (int skip = 0; skip <= 5; skip++) {
            for (int limit = 0; limit <= 3; limit++) {
                String query = "?skip=" + skip + "&limit=" + limit;
                assertThat(sendRequest(200, createRequest(skip % 3, token, "/resources" + query))
                                .findValuesAsText("resourceName"))
                        .isEqualTo(
                                resourceNames.stream().skip(skip).limit(limit).toList());
                assertThat(sendRequest(200, createRequest(skip % 3, token, "/events" + query))
                                .findValuesAsText("eventName"))
                        .isEqualTo(eventNames.stream().skip(skip).limit(limit).toList());
            }
        }
    }

    @Test
    void resourceTargetsSelectFeederPricesAndFirmSchedule() {
        JsonNode targets = get(token, "/resources?resourceName=ev-1").at("/0/targets");
        JsonNode events = get(
                token,
                "/events?programID=gridmarket&targets=" + targets.get(0).asText() + "&targets="
                        + targets.get(1).asText());
        assertThat(events.findValuesAsText("eventName")).containsExactly("Prices of north-1", "Schedule of ev-1");

        JsonNode firstSlot = events.at("/0/intervals/0");
        assertThat(firstSlot.get("intervalPeriod"))
                .map(JsonNode::asText)
                .containsExactly("2030-01-15T17:00:00Z", "PT30M");
        assertThat(firstSlot.findValuesAsText("type")).containsExactly("PRICE", "EXPORT_PRICE");
        assertThat(firstSlot.at("/payloads/0/values/0").decimalValue()).isEqualByComparingTo("0.136");

        double importKwh = 0;
        for (JsonNode interval : events.at("/1/intervals")) {
            assertThat(interval.findValuesAsText("type"))
                    .startsWith("DISPATCH_SETPOINT")
                    .noneMatch(type -> type.endsWith("_LIMIT"));
            Duration duration =
                    Duration.parse(interval.at("/intervalPeriod/duration").asText());
            importKwh += interval.at("/payloads/0/values/0").asDouble() * (double) duration.toSeconds() / 3600;
        }
        assertThat(importKwh).isBetween(10.49, 10.51);

        // A client that keeps only the event of the highest priority, which is the lowest number, still has every
        // price.
        assertThat(events.findValuesAsText("priority")).containsExactly("1", "0");
        Map<String, List<JsonNode>> pricesByEnd = new HashMap<>();
        for (JsonNode interval : events.at("/1/intervals")) {
            pricesByEnd.put(
                    formatEnd(interval),
                    interval.get("payloads").valueStream().skip(1).toList());
        }
        for (JsonNode slot : events.at("/0/intervals")) {
            assertThat(pricesByEnd.get(formatEnd(slot))).containsExactlyElementsOf(slot.get("payloads"));
        }
    }

    private static String formatEnd(JsonNode interval) {
        return Instant.parse(interval.at("/intervalPeriod/start").asText())
                .plus(Duration.parse(interval.at("/intervalPeriod/duration").asText()))
                .toString();
    }

    @Test
    void hidesObjectsOfOtherAggregators() {
        assertThat(get(batteryToken, "/events").findValuesAsText("eventName"))
                .containsExactly("Prices of north-1", "Schedule of battery-1");
        for (JsonNode resource : get(token, "/resources")) {
            String id = resource.get("id").asText();
            assertThat(get(token, "/resources/" + id)).isEqualTo(resource);
            String eventId = get(token, "/events?targets=" + id).at("/0/id").asText();
            for (String path : List.of(
                    "/resources/" + id,
                    "/events/" + eventId,
                    "/vens/" + resource.get("venID").asText())) {
                sendRequest(404, createRequest(0, batteryToken, path));
            }
            assertThat(get(batteryToken, "/events?targets=" + id)).isEmpty();
            assertThat(get(
                                    batteryToken,
                                    "/resources?targets="
                                            + resource.at("/targets/1").asText())
                            .findValuesAsText("resourceName"))
                    .isSubsetOf("battery-1");
        }
        assertThat(get(batteryToken, "/resources?resourceName=ev-1")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/events?programID=other",
                "/events?targets=x",
                "/resources?venID=other",
                "/resources?resourceName=ev-9",
                "/resources?resourceName=ev-1&targets=x",
                "/vens?venName=batteries",
                "/programs?skip=1",
                "/reports",
                "/subscriptions"
            })
    void returnsEmptyListWithoutMatch(String target) {
        assertThat(get(token, target)).hasToString("[]");
    }

    @ParameterizedTest
    @CsvSource({"/programs, programID", "/vens, venID", "/resources, resourceID", "/events, eventID"})
    void collectionMatchesSpecification(String path, String idName) throws IOException {
        Specification specification = Specification.readOrSkipTest();
        String objectTemplate = path + "/{" + idName + "}";
        JsonNode objects = get(token, path);
        assertThat(specification.listViolations("get", path, 200, objects)).isEmpty();
        assertThat(objects).isNotEmpty().allSatisfy(listed -> {
            ObjectNode object =
                    (ObjectNode) get(token, path + "/" + listed.get("id").asText());
            assertThat(specification.listViolations("get", objectTemplate, 200, object))
                    .isEmpty();
            object.put("id", "not URL-safe").put("createdDateTime", "yesterday");
            assertThat(specification.listViolations("get", objectTemplate, 200, object))
                    .hasSize(2);
        });
        assertProblem(specification, path, 400, createRequest(0, token, path + "?limit=51"));
        assertProblem(specification, path, 401, createRequest(0, "unknown", path));
        assertProblem(
                specification,
                path,
                403,
                createRequest(0, token, path).POST(HttpRequest.BodyPublishers.ofString("{}")));
        assertProblem(
                specification,
                objectTemplate,
                403,
                createRequest(0, token, path + "/x").DELETE());
        assertProblem(specification, objectTemplate, 404, createRequest(0, token, path + "/x"));
    }

    @Test
    void authenticationMatchesSpecification() throws IOException {
        Specification specification = Specification.readOrSkipTest();
        JsonNode grant =
                requestToken(200, "grant_type=client_credentials&client_id=batteries&client_secret=" + batteryToken);
        assertThat(specification.listViolations("post", "/auth/token", 200, grant))
                .isEmpty();
        assertThat(specification.listViolations("get", "/auth/server", 200, get("", "/auth/server")))
                .isEmpty();
        assertProblem(specification, "/auth/token", 400, createTokenRequest(""));
    }

    private static void assertProblem(
            Specification specification, String pathTemplate, int status, HttpRequest.Builder request) {
        JsonNode problem = sendRequest(status, request);
        assertThat(problem.get("status").asInt()).isEqualTo(status);
        assertThat(specification.listViolations(
                        request.build().method().toLowerCase(Locale.ROOT), pathTemplate, status, problem))
                .isEmpty();
    }

    private static String createToken(String name, String deviceIdPrefix) {
        TokenScope scope = TokenScope.newBuilder()
                .setName(name)
                .setRole(TokenScope.Role.AGGREGATOR)
                .addDeviceIdPrefixes(deviceIdPrefix)
                .build();
        return operator.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope)
                .join()
                .getSecret();
    }

    private static JsonNode get(String bearerToken, String target) {
        return sendRequest(200, createRequest(0, bearerToken, target));
    }

    private static JsonNode requestToken(int expectedStatus, String form) {
        return sendRequest(expectedStatus, createTokenRequest(form));
    }

    private static HttpRequest.Builder createTokenRequest(String form) {
        return HttpRequest.newBuilder(URI.create(formatUrl(0, "/auth/token")))
                .header("Content-Type", "application/x-www-form-urlencoded")
                .POST(HttpRequest.BodyPublishers.ofString(form));
    }

    private static HttpRequest.Builder createRequest(int nodeIndex, String bearerToken, String target) {
        return HttpRequest.newBuilder(URI.create(formatUrl(nodeIndex, target)))
                .header("Authorization", "Bearer " + bearerToken);
    }

    private static String formatUrl(int nodeIndex, String target) {
        return cluster.getClusterFile().nodes().get(nodeIndex).httpUrl() + "/openadr3/3.1.0" + target;
    }

    private static JsonNode sendRequest(int expectedStatus, HttpRequest.Builder request) {
        HttpResponse<byte[]> response = HTTP_CLIENT
                .sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
                .join();
        JsonNode body = Json.parse(response.body());
        assertThat(response.statusCode()).as("%s: %s", response.uri(), body).isEqualTo(expectedStatus);
        return body;
    }
}
