package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.gridmarket.cli.demo.DemoServer;
import org.gridmarket.client.ChangeOptions;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.CommandResult;
import org.gridmarket.client.GridClient;
import org.gridmarket.client.RoutingTable;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.protocol.control.ControlGrpc;
import org.gridmarket.protocol.control.RevokeTokenRequest;
import org.gridmarket.protocol.control.TokenScope;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.gridmarket.simulation.fleet.LiveFleet;
import org.gridmarket.simulation.fleet.LiveFleetOptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;

/** Uses the dashboard in Chromium, on a cluster with the feeders in one cell and their ancestors in another. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DashboardTest {
    private static final Scenario SCENARIO =
            Scenario.open(Path.of(System.getProperty("gridmarket.projectDirectory"), "examples/small-network"));
    private static final long HOUR_MILLIS = 3_600_000;

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static GridClient client;

    @TempDir
    private static Path directory;

    /** Runs for each test, so that each one is reported as skipped without Chromium. */
    @BeforeEach
    void startBrowserAndClusterOnce() throws Exception {
        if (browser == null) {
            startBrowserAndCluster();
        }
        browser.openUrl("about:blank");
        browser.drainConsole();
    }

    private static void startBrowserAndCluster() throws Exception {
        browser = Browser.startOrSkipTest();
        cluster =
                InProcessCluster.start(directory, 6, SCENARIO, new ClockDefinition(true, SCENARIO.getStartMillis(), 1));
        client = GridClient.create(cluster.getClusterFile());
    }

    @Test
    void drillsDownToOrderExplanationWithoutErrorOrTokenInUrl() {
        placeOrder("ev-2", "cheap", 100);
        openAsOperator();
        browser.waitForText("#market", "gsp Supply point", "limit 400 kW", "£136.00", "Fairness");
        browser.waitForText("#cluster", "Healthy: 6 of 6 nodes");
        browser.clickElement("#tree a[href='#market=south']");
        browser.clickElement("#tree a[href='#market=south-1']");
        browser.waitForText("#market", "south-1 Feeder", "Queued orders 1 of 1 live");
        browser.clickElement("#market .column[href*='T18%3A00'] rect");
        browser.waitForText("#market", "requested for Tue 15 Jan 18:00", "Limit 100 kW");
        browser.clickElement("#members a[href*='home-2']");
        browser.waitForText("#market", "Buy 7 kWh by Tue 15 Jan 19:00", "Queued", "The order's limit price");
        browser.waitForText("#market", "Home's buy shortfall", "starts at the mean", "Mean buy shortfall");
        browser.enterText("#search", "north-1", Keys.ENTER);
        browser.waitForText("#market", "north-1 Feeder");

        assertThat(browser.drainConsole()).isEmpty();
        Object urls = browser.driver()
                .executeScript(
                        "return [location.href, ...performance.getEntriesByType('resource').map(entry => entry.name)]");
        assertThat((List<?>) urls)
                .hasSizeGreaterThan(20)
                .allSatisfy(url -> assertThat((String) url)
                        .startsWith(getNodeUrl())
                        .doesNotContain(cluster.getClusterFile().operatorToken()));
    }

    @Test
    void operatorSetsLimitThatCurtailsOrder() {
        placeOrder("ev-1", "firm", OrderTerms.NO_LIMIT_PRICE);
        openAsOperator();
        browser.enterText("#search", "NORTH-");
        browser.clickElement("#tree a[href='#market=north-1']");
        browser.waitForText("#market", "north-1", "Peak loading 7%");
        browser.clickElement("#set-limit");
        browser.enterText("#limit-import", "1e20", Keys.ENTER);
        Browser.retryUntilPassing(() -> browser.driver().switchTo().alert().accept());
        browser.waitForText("#limit-error", "The limit is not added: the import limit '1e20' is invalid");
        browser.enterText("#limit-import", "3.5", Keys.ENTER);
        browser.waitForText("#limit-dialog", "The limit is added.", "Import 3.5 kW Tue 15 Jan");
        browser.waitForText("#market", "limit 3.5 kW", "Queued orders 1 of 1 live");
        browser.waitForText("#congestion a:first-child", "north-1");
        MarketOverview feeder = client.getQueries().getMarket("north-1").join().overview();
        assertThat(List.of(feeder.importLimitWatts(), feeder.exportLimitWatts()))
                .containsExactly(3500L, 100_000L);
        assertThat(client.getQueries().getMarket("north-1").join().scheduledLimits())
                .hasSize(1);
    }

    @Test
    void homeShowsWhyALiveAndAnEndedOrderFellShort() {
        placeOrder("ev-2", "short", OrderTerms.NO_LIMIT_PRICE);
        Browser.retryUntilPassing(() -> assertThat(client.getQueries()
                        .explainOrder("ev-2", "short")
                        .join()
                        .order()
                        .filledWh())
                .isPositive());
        client.withChangeOptions(ChangeOptions.DEFAULTS.withReason("cable fault"))
                .getOperations()
                .apply(new Operation.AddLimit("south", "fault", 0, InputBounds.MAX_TIME_MILLIS, 0, 0))
                .join();
        try {
            Browser.retryUntilPassing(() -> assertThat(client.getQueries()
                            .explainOrder("ev-2", "short")
                            .join()
                            .order()
                            .filledWh())
                    .isZero());
            openAsOperator();
            browser.enterText("#search", "home-2", Keys.ENTER);
            browser.waitForText(
                    "#market article:has(.chart)", "order short", "Outage south Add limit by operator", "cable fault");
        } finally {
            client.submitNext(CommandRequest.cancel("ev-2", "short")).join();
            client.getOperations()
                    .apply(new Operation.RemoveLimit("south", "fault"))
                    .join();
        }

        openAsOperator();
        browser.enterText("#search", "home-2", Keys.ENTER);

        browser.waitForText("#market", "Ended order short", "Outage south Add limit by operator", "cable fault");
    }

    /** The example network expects no shortage, so the page gets the order's real explanation with another constraint. */
    @ParameterizedTest
    @CsvSource({"0, nothing", "2.5, at most 2.5 kWh"})
    void homeShowsTheEnergyThatItsAdvanceShareAllows(double advanceLimitKwh, String expectedEnergy) {
        String orderId = "advance-" + advanceLimitKwh;
        placeOrder("ev-2", orderId, 100);
        try {
            openAsOperator();
            browser.waitForText("#market", "gsp Supply point");
            browser.driver().executeScript("""
                    const [advanceLimitKwh, fetchFromNode] = [arguments[0], window.fetch];
                    window.fetch = async (target, options) => {
                      const response = await fetchFromNode(target, options);
                      if (!response.ok || !String(target).includes("/explanation")) {
                        return response;
                      }
                      const explanation = await response.json();
                      explanation.slots?.forEach((slot) => (slot.constraint = "advance_share"));
                      return Response.json({ ...explanation, advanceLimitKwh });
                    };""", advanceLimitKwh);
            browser.enterText("#search", "home-2", Keys.ENTER);

            browser.waitForText("#market", "the order may book " + expectedEnergy + " until nearer the slot");
        } finally {
            client.submitNext(CommandRequest.cancel("ev-2", orderId)).join();
        }
    }

    @Test
    void overloadByBaseLoadAlertsUntilLimitIsRemoved() {
        setBaseLoad(19_700);
        try {
            openAsOperator();
            browser.followLink("#congestion", "#market=south-1");
            browser.clickElement("#set-limit[data-market-id=south-1]");
            browser.enterText("#limit-import", "0", Keys.ENTER);
            browser.waitForText("#alerts", "south-1 will exceed its import limit by 19.7 kW");
            browser.waitForText("#market", "Peak loading >999%");
            browser.clickElement("#limit-schedule button");
            browser.driver().switchTo().alert().accept();
            browser.waitForText("#limit-status", "The limit is removed.");
            browser.waitForText("#market", "Peak loading 19.7%");
        } finally {
            resetBaseLoad();
        }
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void presentOverloadComesFirstAndTheOthersAreBehindALink() {
        long startMillis = SCENARIO.getStartMillis();
        List<String> plannedIds = List.of("north", "north-1", "south");
        try {
            for (String marketId : plannedIds) {
                BaseLoad load = new BaseLoad(startMillis + 8 * HOUR_MILLIS, 900_000);
                publishZeroLoad(marketId, 48);
                client.getOperations()
                        .apply(new Operation.SetBaseLoad(marketId, List.of(load)))
                        .join();
            }
            publishZeroLoad("south-1", 48);
            client.getOperations()
                    .apply(new Operation.SetBaseLoad("south-1", List.of(new BaseLoad(startMillis, 101_000))))
                    .join();
            openAsOperator();

            browser.waitForText("#alerts .alert:first-child", "south-1 exceeds its import limit by 1 kW");
            browser.waitForText("#alerts", "1 more overloaded");
            browser.clickElement("#alerts a[href*='alerts=overloaded']");
            browser.waitForText(
                    "#alerts",
                    "gsp will exceed",
                    "north will exceed",
                    "north-1 will exceed",
                    "south will exceed",
                    "Show fewer");
        } finally {
            plannedIds.forEach(marketId -> publishZeroLoad(marketId, 48));
            resetBaseLoad();
        }
    }

    @Test
    void readoutStaysOnThePhoneScreen() {
        browser.driver()
                .executeCdpCommand(
                        "Emulation.setDeviceMetricsOverride",
                        Map.of("width", 360, "height", 2000, "deviceScaleFactor", 1, "mobile", false));
        try {
            openAsOperator();
            Browser.retryUntilPassing(() -> {
                WebElement column =
                        browser.driver().findElement(By.cssSelector("#market .column[href*='T18%3A00'] rect"));
                new Actions(browser.driver()).moveToElement(column).perform();
                Object rightEdge = browser.driver()
                        .executeScript(
                                "const range = document.createRange(); const readout = document.querySelector('.column:hover .readout');"
                                        + " range.selectNodeContents(readout.firstElementChild ?? readout); return range.getBoundingClientRect().right");
                assertThat(((Number) rightEdge).doubleValue()).isBetween(200.0, 360.0);
            });
        } finally {
            browser.driver().executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }

    @Test
    void signsInOnceTheNodeAnswersAgain() {
        browser.driver().executeCdpCommand("Network.enable", Map.of());
        browser.driver().executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of("*/v1/*")));
        try {
            openAsOperator();
            browser.waitForText("#sign-in-error", "Cannot sign in");
        } finally {
            browser.driver().executeCdpCommand("Network.setBlockedURLs", Map.of("urls", List.of()));
        }

        browser.waitForText("#cluster", "6 of 6 nodes");
        assertThat(browser.listTexts("#sign-in")).isEmpty();
    }

    @Test
    void overviewShowsTheExportLimitOfAnExportingRoot() {
        client.getOperations()
                .apply(new Operation.SetBaseLoad("south-1", List.of(new BaseLoad(SCENARIO.getStartMillis(), -50_000))))
                .join();
        try {
            openAsOperator();
            browser.waitForText("#market", "gsp Supply point");
            browser.clickElement("a[href='#']");
            browser.waitForText("#market", "Supply points", "Export 50 kW");
        } finally {
            resetBaseLoad();
        }
    }

    @Test
    void exportingMarketOpensOnItsExportChart() {
        setBaseLoad(-50_000);
        try {
            openAsOperator();
            browser.followLink("#congestion", "#market=south-1");
            browser.waitForText("#market", "south-1 Feeder", "Export by slot");
            browser.clickElement("#market a[href*='direction=import']");
            browser.waitForText("#market", "Import by slot");
        } finally {
            resetBaseLoad();
        }
    }

    @Test
    void openMarketSwitchesToExportChartWhenExportStarts() {
        openAsOperator();
        browser.followLink("#congestion", "#market=south-1");
        browser.waitForText("#market", "south-1 Feeder", "Import by slot");
        setBaseLoad(-50_000);
        try {
            browser.waitForText("#market", "Export by slot");
        } finally {
            resetBaseLoad();
        }
    }

    @Test
    void missingForecastAlertsUntilItIsPublished() {
        publishZeroLoad("north", 26);
        try {
            openAsOperator();
            browser.waitForText("#alerts", "north has no base-load forecast for 2 of its open slots");
        } finally {
            publishZeroLoad("north", 48);
        }
        browser.waitForText("#alerts", "No market is overloaded");
    }

    private static void publishZeroLoad(String marketId, int slotCount) {
        List<BaseLoad> loads = LongStream.range(0, slotCount)
                .mapToObj(slot -> new BaseLoad(SCENARIO.getStartMillis() + slot * BaseLoad.PERIOD_MILLIS, 0))
                .toList();
        client.getOperations().apply(new Operation.SetBaseLoad(marketId, loads)).join();
    }

    private static void resetBaseLoad() {
        publishZeroLoad("south-1", 48);
        Browser.retryUntilPassing(
                () -> assertThat(client.getQueries().getMarket("gsp").join().slots())
                        .allMatch(slot -> slot.baseLoadWatts() == 0));
    }

    private static void setBaseLoad(long watts) {
        BaseLoad load = new BaseLoad(SCENARIO.getStartMillis() + 8 * HOUR_MILLIS, watts);
        client.getOperations()
                .apply(new Operation.SetBaseLoad("south-1", List.of(load)))
                .join();
    }

    @Test
    void markupInIdsStaysText() {
        String markup = "<img src=x onerror=alert(1)> a/b?c#d&e+%";
        Device device = new Device("device " + markup, markup, "south-1", DeviceKind.EV, 7000, 0);
        client.getOperations()
                .apply(new Operation.EnrolDevices("south-1", List.of(device)))
                .join();
        openAsOperator();
        browser.enterText("#search", markup, Keys.ENTER);
        browser.waitForText("#market", markup + " Home", device.id(), "No live order");
        assertThat(browser.driver()
                        .executeScript(
                                "try { document.body.innerHTML = '<b></b>' } catch (error) { return error.message }"))
                .asString()
                .contains("TrustedHTML");
    }

    @Test
    void readOnlyTokenSignsInWithoutControlsUntilRevoked() {
        String token = createReadOnlyToken("wall");
        browser.openUrl(getNodeUrl() + "/#token=wrong");
        browser.waitForText("#sign-in-error", "unknown or revoked");
        browser.enterText("#token", token, Keys.ENTER);
        browser.waitForText("#dashboard", "wall (read-only)", "Import by slot");
        assertThat(browser.listTexts("button")).containsExactly("Sign out");

        client.callAnyNode(
                        ControlGrpc.getRevokeTokenMethod(),
                        RevokeTokenRequest.newBuilder().setName("wall").build())
                .join();
        browser.waitForText("#sign-in", "Sign in to gridmarket");
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void onlyDemoHasTriggers() throws Exception {
        LiveFleetOptions options =
                LiveFleetOptions.DEFAULTS.withDeviceFilter(device -> device.kind() == DeviceKind.BATTERY);
        try (LiveFleet fleet = LiveFleet.start(cluster.getClusterFile(), SCENARIO, options);
                DemoServer server = new DemoServer(cluster, client, fleet, Duration.ofMinutes(10))) {
            assertThat(post(getNodeUrl(), "/demo/herd", "unknown")).isEqualTo(404);
            assertThat(post(server.getSignInUrl(), "/demo/herd", "unknown")).isEqualTo(401);
            String readOnlyToken = createReadOnlyToken("visitor");
            assertThat(post(server.getSignInUrl(), "/demo/herd", readOnlyToken)).isEqualTo(403);
            browser.openUrl(server.getSignInUrl().replaceFirst("code=.*", "token=" + readOnlyToken));
            browser.waitForText("#dashboard", "visitor (read-only)", "Import by slot");
            assertThat(browser.listTexts("button")).containsExactly("Sign out");
            browser.openUrl("about:blank");
            String signInUrl = server.getSignInUrl();
            assertThat(signInUrl).doesNotContain(cluster.getClusterFile().operatorToken());
            browser.openUrl(signInUrl);

            browser.clickElement("button[value=herd]");
            Browser.retryUntilPassing(() -> assertThat(
                            client.getQueries().getDevice("battery-1").join().orders())
                    .anyMatch(order ->
                            order.terms().side() == Side.BUY && !order.terms().hasLimitPrice()));
            browser.clickElement("button[value=wind-drop]");
            browser.clickElement("#market .column[href*='T20%3A00'] rect");
            browser.waitForText("#market", "Allowance 40 kW");

            cluster.killNode("node-6");
            browser.clickElement("button[value=node-failure]");
            browser.waitForText("#demo-status", "node-6 is down already");
            cluster.startNode("node-6");
            cluster.awaitHealthy();

            browser.clickElement("button[value=node-failure]");
            browser.waitForText("#cluster", "node-1 down", "5 of 6 nodes");
            browser.waitForText("#alerts", "No answer from node-1");
            browser.clickElement("button[value=node-failure]:enabled");
            browser.waitForText("#demo-status", "has not recovered");
        } finally {
            cluster.startNode("node-1");
            cluster.awaitHealthy();
        }
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void showsReachableMarketsAndPendingDeratingWhileFeedersAreDown() throws Exception {
        // An earlier test's base load gave the feeder more export allowance than its rating, which is still being
        // recalled.
        Browser.retryUntilPassing(
                () -> assertThat(client.getQueries().getMarket("north").join().slots())
                        .allMatch(slot -> slot.exportFlow().exposureWatts() <= 100_000));
        List<String> killedNodeIds = killMajorityOf("north-1");
        try {
            openAsOperator();
            browser.waitForText("#alerts", "Markets without data: 2");
            browser.waitForText("#cluster", "Degraded: 4 of 6 nodes");
            browser.followLink("#congestion", "#market=north");
            browser.waitForText("#tree", "north-1 Feeder no data");
            browser.clickElement("#set-limit[data-market-id=north]");
            browser.enterText("#limit-export", "1", Keys.ENTER);
            browser.waitForText("#alerts", "north has a pending change", "Excess: 99 kW", "Unreachable: north-1");
        } finally {
            for (String nodeId : killedNodeIds) {
                cluster.startNode(nodeId);
            }
            cluster.awaitHealthy();
        }
        browser.waitForText("#alerts", "no derating is pending");
    }

    /** Its alerts remain, so it follows the tests that expect none. */
    @Test
    @Order(Order.DEFAULT + 3)
    void measurementAlertsWhileItIsStaleOrBeyondALimit() {
        long nowMillis = client.getQueries().getClock().join().readingMillis();
        client.getOperations()
                .applyAll(List.of(
                        new Operation.ReportMeasurement("south", nowMillis - 120_000, 0),
                        new Operation.ReportMeasurement("south-1", nowMillis, 150_000)))
                .join();

        openAsOperator();

        browser.waitForText("#alerts", "south has no measurement since", "south-1 measures 150 kW, beyond its limit");
        browser.enterText("#search", "south-1", Keys.ENTER);
        browser.waitForText("#market", "south-1 Feeder", "Measured import 150 kW", "Scheduled import");
        browser.enterText("#search", "south", Keys.ENTER);
        browser.waitForText("#market", "south Substation", "Measured import 0 kW stale");
    }

    @Test
    @Order(Order.DEFAULT + 4)
    void reachesCutOffFeederThroughUnavailableParents() throws IOException {
        killMajorityOf("north");
        openAsOperator();
        browser.clickElement("#tree a[href='#market=north']");
        browser.clickElement("#tree a[href='#market=north-1']");
        browser.waitForText("#market", "north-1 is cut off", "Import by slot");
        browser.waitForText("#alerts", "Markets without data: 3", "south-1 is cut off");
    }

    /** Kills two replicas of a market, but not the node that serves the page, and returns their ids. */
    private static List<String> killMajorityOf(String marketId) throws IOException {
        RoutingTable table = client.getQueries().getRoutingTable().join();
        List<String> nodeIds = table.shards().get(table.getShardId(marketId)).replicaNodeIds().stream()
                .filter(nodeId -> !table.nodes().get(nodeId).httpUrl().equals(getNodeUrl()))
                .limit(2)
                .toList();
        for (String nodeId : nodeIds) {
            cluster.killNode(nodeId);
        }
        return nodeIds;
    }

    private static String createReadOnlyToken(String name) {
        TokenScope scope = TokenScope.newBuilder()
                .setName(name)
                .setRole(TokenScope.Role.READ_ONLY)
                .build();
        return client.callAnyNode(ControlGrpc.getCreateTokenMethod(), scope)
                .join()
                .getSecret();
    }

    private static String getNodeUrl() {
        return cluster.getClusterFile().nodes().get(1).httpUrl();
    }

    private static void openAsOperator() {
        browser.openUrl(getNodeUrl() + "/#token=" + cluster.getClusterFile().operatorToken());
    }

    private static void placeOrder(String deviceId, String orderId, int limitPrice) {
        long startMillis = SCENARIO.getStartMillis() + HOUR_MILLIS;
        OrderTerms terms = new OrderTerms(
                Side.BUY, 7000, startMillis, startMillis + HOUR_MILLIS, 7000, ServiceLevel.GOLD, limitPrice);
        assertThat(client.submitNext(CommandRequest.place(deviceId, orderId, terms))
                        .join())
                .isInstanceOf(CommandResult.Decided.class);
    }

    private static int post(String baseUrl, String path, String token) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(baseUrl).resolve(path))
                .header("Authorization", "Bearer " + token)
                .POST(HttpRequest.BodyPublishers.noBody())
                .build();
        return HttpClient.newHttpClient()
                .send(request, HttpResponse.BodyHandlers.discarding())
                .statusCode();
    }
}
