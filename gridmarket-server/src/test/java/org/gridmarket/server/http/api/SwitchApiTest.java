package org.gridmarket.server.http.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.client.ClusterFile;
import org.gridmarket.client.Futures;
import org.gridmarket.client.GridClient;
import org.gridmarket.control.rebalancing.MarketMover;
import org.gridmarket.control.rebalancing.PlannedMove;
import org.gridmarket.core.market.Operation;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.TestClusters;
import org.gridmarket.shard.audit.Audit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Switches a feeder with 42 kW booked to a substation of 10 kW on another shard, and back. */
@Timeout(180)
class SwitchApiTest {
    private static final String SWITCH = "/v1/markets/big/switch";
    private static final String SLOT = "2030-01-15T20:00:00Z";

    private LocalCluster cluster;
    private GridClient client;
    private ApiDescription description;
    private ApiCaller api;

    @Test
    void limitsHoldOnBothPathsAcrossLeaderChanges(@TempDir Path directory) throws Exception {
        try (LocalCluster started = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(started.getClusterFile())) {
            cluster = started;
            client = operator;
            setUpNetwork();

            assertThat(api.call(400, "POST", SWITCH, "{'parentId': 'south-1'}").toString())
                    .contains("is a feeder");
            api.call(400, "POST", SWITCH + "/confirm", "");
            api.post(SWITCH, "{'parentId': 'small'}");
            awaitStatus("reserved");
            assertThat(getCommittedWatts()).isEqualTo(10_000);
            assertThat(api.call(200, "DELETE", SWITCH, "").get("parentId").asText())
                    .isEqualTo("north");
            awaitStatus("none");
            await().until(() -> getCommittedWatts() == 42_000);

            switchAcrossLeaderChange("small");
            assertThat(getCommittedWatts()).isEqualTo(10_000);
            switchAcrossLeaderChange("north");
            await().until(() -> getCommittedWatts() == 42_000);

            assertThat(api.get("/v1/changes?marketId=big&action=confirm_switch").findValuesAsText("reason"))
                    .containsExactly("closed", "closed");
        }
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void aCallForAnEarlierSwitchLeavesTheOpenSwitchUnchanged(@TempDir Path directory) throws Exception {
        try (LocalCluster started = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(started.getClusterFile())) {
            cluster = started;
            client = operator;
            setUpNetwork();
            ApiCaller otherOperator = api.withToken(api.post("/v1/tokens", "{'name': 'other', 'role': 'operator'}")
                    .get("token")
                    .asText());
            ApiCaller withKey = api.withHeader("Idempotency-Key", "first-switch");
            withKey.post(SWITCH, "{'parentId': 'south'}");
            awaitStatus("reserved");
            ApiCaller withEarlierVersion = api.withHeader("If-Match", api.getEntityTag(SWITCH));
            api.post(SWITCH + "/confirm", "");
            otherOperator.post(SWITCH, "{'parentId': 'small'}");
            awaitStatus("reserved");

            assertThat(api.call(400, "POST", SWITCH + "/confirm", "").toString())
                    .contains("token 'other'", "If-Match");
            api.call(400, "DELETE", SWITCH, "");
            for (Operation step : List.of(new Operation.ConfirmSwitch("big", 0), new Operation.AbandonSwitch("big"))) {
                assertThatThrownBy(() -> Futures.await(operator.getOperations().apply(step)))
                        .hasMessageContaining("token 'other' began the switch");
            }
            withEarlierVersion.call(412, "POST", SWITCH + "/confirm", "");
            withEarlierVersion.call(412, "DELETE", SWITCH, "");
            JsonNode repeated = withKey.post(SWITCH, "{'parentId': 'south'}");

            assertThat(repeated.get("status").asText()).isEqualTo("reserved");
            assertThat(repeated.get("newParentId").asText()).isEqualTo("small");
            api.withHeader("If-Match", api.getEntityTag(SWITCH)).post(SWITCH + "/confirm", "");
            assertThat(api.call(400, "POST", SWITCH, "{'parentId': 'small'}").toString())
                    .contains("already its parent");
        }
    }

    @Test
    void secondSwitchJoinsTheShardOfAnOpenOne(@TempDir Path directory) throws Exception {
        try (LocalCluster started = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(started.getClusterFile())) {
            cluster = started;
            client = operator;
            setUpNetwork();
            MarketMover mover = new MarketMover(client);
            int otherShardId = getShardId() % 3 + 1;
            mover.runMoves(mover.planMoves(List.of("north"), true, getShardId()), result -> {});
            mover.runMoves(mover.planMoves(List.of("south"), true, otherShardId), result -> {});
            api.post(SWITCH, "{'parentId': 'small'}");

            api.post("/v1/markets/south-1/switch", "{'parentId': 'small'}");

            assertThat(client.getQueries().getShard(getShardId()).join().marketIds())
                    .contains("gsp", "north", "small", "south", "south-1");
            List<String> errors = new ArrayList<>();
            mover.runMoves(mover.planMoves(List.of("gsp"), false, otherShardId), result -> errors.add(result.error()));
            assertThat(errors).singleElement().asString().contains("takes part in an open switch");
            assertThat(mover.removeSwitchingMarkets(mover.planMoves(List.of("north"), true, otherShardId)))
                    .flatMap(PlannedMove::listMarketIds)
                    .containsExactly("north-1");
            awaitStatus("reserved");
        }
        assertThat(Audit.checkCluster(directory).violations().listExamples()).isEmpty();
    }

    @Test
    void repeatedAdditionOfASwitchingFeederHasNoEffect(@TempDir Path directory) throws Exception {
        try (LocalCluster started = InProcessCluster.start(directory, 3, TestClusters.SCENARIO, TestClusters.CLOCK);
                GridClient operator = GridClient.create(started.getClusterFile())) {
            cluster = started;
            client = operator;
            setUpNetwork();
            ApiCaller withKey = api.withHeader("Idempotency-Key", "addition");
            String addition = "{'marketId': 'added', 'parentId': 'north', 'importLimitKw': 10, 'exportLimitKw': 10}";
            withKey.post("/v1/markets", addition);
            api.post("/v1/markets/added/switch", "{'parentId': 'south'}");
            await().until(() -> client.getQueries()
                    .getRoutingTable()
                    .join()
                    .listPathIds("added")
                    .contains("south"));

            withKey.post("/v1/markets", addition);

            assertThat(client.getQueries().getMarket("north").join().childIds()).doesNotContain("added");
        }
    }

    private void setUpNetwork() throws Exception {
        ClusterFile.Node node = cluster.getClusterFile().nodes().get(0);
        try (InputStream yaml =
                URI.create(node.httpUrl() + "/openapi.yaml").toURL().openStream()) {
            description = new ApiDescription(new String(yaml.readAllBytes(), StandardCharsets.UTF_8));
        }
        connectTo(node);
        api.post(
                "/v1/markets",
                "{'marketId': 'small', 'kind': 'substation', 'parentId': 'gsp', 'importLimitKw': 10, 'exportLimitKw': 10}");
        api.post(
                "/v1/markets",
                "{'marketId': 'big', 'parentId': 'north', 'importLimitKw': 100, 'exportLimitKw': 100,"
                        + " 'baseLoad': [{'start': '%s', 'loadKw': 0}]}".formatted(SLOT));
        api.post(
                "/v1/markets/big/devices",
                "{'devices': [{'deviceId': 'depot', 'homeId': 'depot', 'kind': 'ev', 'maxImportKw': 42, 'maxExportKw': 0}]}");
        api.post(
                "/v1/devices/depot/commands",
                "{'sequence': 1, 'action': 'place', 'orderId': 'o', 'side': 'buy', 'energyKwh': 21, 'maxPowerKw': 42,"
                        + " 'earliestStart': '%s', 'deadline': '2030-01-15T20:30:00Z', 'serviceLevel': 'gold'}"
                                .formatted(SLOT));
        MarketMover mover = new MarketMover(client);
        mover.runMoves(mover.planMoves(List.of("small"), false, getShardId() % 3 + 1), result -> {});
        await().until(() -> getCommittedWatts() == 42_000);
    }

    private void connectTo(ClusterFile.Node node) {
        api = new ApiCaller(node.httpUrl(), cluster.getClusterFile().operatorToken(), description);
    }

    private void switchAcrossLeaderChange(String parentId) throws Exception {
        String leaderId = cluster.awaitHealthy().getShards(getShardId()).getLeaderNodeId();
        connectTo(cluster.getClusterFile().nodes().stream()
                .filter(node -> !node.id().equals(leaderId))
                .findFirst()
                .orElseThrow());
        api.post(SWITCH, "{'parentId': '" + parentId + "'}");
        cluster.killNode(leaderId);
        awaitStatus("reserved");
        cluster.startNode(leaderId);

        JsonNode confirmed = api.post(SWITCH + "/confirm?reason=closed", "");

        assertThat(confirmed.get("parentId").asText()).isEqualTo(parentId);
        await().until(() ->
                client.getQueries().getRoutingTable().join().listPathIds("big").contains(parentId));
    }

    private int getShardId() {
        return client.getQueries().getRoutingTable().join().getShardId("big");
    }

    private void awaitStatus(String status) {
        await().atMost(Duration.ofSeconds(60))
                .until(() -> api.get(SWITCH).get("status").asText().equals(status));
    }

    private long getCommittedWatts() {
        return client.getQueries().getMarket("big").join().slots().stream()
                .filter(slot -> slot.startMillis() == Instant.parse(SLOT).toEpochMilli())
                .mapToLong(slot -> slot.importFlow().positionWatts())
                .sum();
    }
}
