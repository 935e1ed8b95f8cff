package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.protocol.v1.ChangeRecord;
import org.gridmarket.protocol.v1.ListChangesRequest;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Alert;
import org.openqa.selenium.Keys;

/** Checks in Chromium that the dashboard lifts only the limit that the operator selected. */
@Timeout(180)
class LimitDialogTest {
    private static final Scenario SCENARIO =
            Scenario.open(Path.of(System.getProperty("gridmarket.projectDirectory"), "examples/small-network"));
    private static final long HOUR_MILLIS = 3_600_000;
    private static final String MARKET_ID = "north-1";

    @AutoClose
    private static Browser browser;

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static GridClient client;

    @TempDir
    private static Path directory;

    @BeforeEach
    void openDialogWithoutLimits() throws Exception {
        if (browser == null) {
            browser = Browser.startOrSkipTest();
            cluster = InProcessCluster.start(
                    directory, 3, SCENARIO, new ClockDefinition(true, SCENARIO.getStartMillis(), 1));
            client = GridClient.create(cluster.getClusterFile());
        }
        client.getOperations()
                .applyAll(client.getQueries().getMarket(MARKET_ID).join().scheduledLimits().stream()
                        .map(limit -> new Operation.RemoveLimit(MARKET_ID, limit.limitId()))
                        .distinct()
                        .toList())
                .join();
        browser.openUrl(cluster.getClusterFile().nodes().get(0).httpUrl() + "/#token="
                + cluster.getClusterFile().operatorToken());
        browser.followLink("#congestion", "#market=" + MARKET_ID);
        browser.clickElement("#set-limit[data-market-id=" + MARKET_ID + "]");
    }

    @Test
    void secondClickAndFocusDoNotPassToTheNextRow() {
        long startMillis = SCENARIO.getStartMillis();
        addImportLimit(0, startMillis + 2 * HOUR_MILLIS, 30_000);
        addImportLimit(startMillis + 3 * HOUR_MILLIS, startMillis + 4 * HOUR_MILLIS, 0);
        browser.waitForText("#limit-schedule", "Import 30 kW", "Import 0 kW");
        browser.driver().executeScript("window.firstButton = document.querySelector('#limit-schedule button')");

        browser.clickElement("#limit-schedule button");
        browser.driver().switchTo().alert().accept();
        Browser.retryUntilPassing(
                () -> assertThat(browser.listTexts("#limit-schedule button")).hasSize(1));
        // The form is inert while a request is in flight.
        Object startsRequest = browser.driver().executeScript("""
                document.querySelector('#limit-schedule button')
                    .dispatchEvent(new MouseEvent('click', {bubbles: true, detail: 2}));
                return document.querySelector('#limit-form').inert""");

        assertThat(startsRequest).isEqualTo(false);
        assertThat(browser.driver().executeScript("return firstButton.isConnected"))
                .isEqualTo(false);
        assertThat(listLimitWatts()).containsExactly(0L);
    }

    @Test
    void removalOfAnEmergencyLimitKeepsTheStandingOne() {
        browser.enterText("#limit-import", "12", Keys.ENTER);
        browser.waitForText("#limit-schedule", "Import 12 kW", "2030", "All changes are effective.");
        browser.enterText("#limit-reason", "cable fault");
        browser.enterText("#limit-import", "0", Keys.ENTER);
        browser.waitForText("#limit-schedule", "Import 12 kW", "Import 0 kW", "operator: cable fault");
        browser.clickElement("#limit-schedule tr:nth-child(2) button");
        browser.driver().switchTo().alert().dismiss();
        assertThat(listLimitWatts()).hasSize(2);

        browser.clickElement("#limit-schedule tr:nth-child(2) button");
        browser.driver().switchTo().alert().accept();

        browser.waitForText("#limit-status", "The limit is removed.");
        assertThat(listLimitWatts()).containsExactly(12_000L);
        ListChangesRequest request = ListChangesRequest.newBuilder()
                .setMarketId(MARKET_ID)
                .setMaxCount(2)
                .build();
        assertThat(client.getChangeQueries().listChanges(request).join())
                .extracting(ChangeRecord::getReason)
                .containsExactly("cable fault", "");
    }

    @Test
    void nextLimitStartsNowAndKeepsTheFocus() {
        browser.waitForText("#limit-schedule", "Normal rating");
        browser.driver().executeScript("document.querySelector('#limit-start').value = '2030-01-16T15:00'");

        browser.enterText("#limit-import", "0", Keys.ENTER);

        browser.waitForText("#limit-status", "The limit is added.");
        assertThat((String) browser.driver().executeScript("return document.querySelector('#limit-start').value"))
                .startsWith("2030-01-15T17:");
        assertThat(browser.driver().executeScript("return document.activeElement.id"))
                .isEqualTo("limit-import");
    }

    @Test
    void plannedOutageIsAWarningAndNoCongestion() {
        long startMillis = SCENARIO.getStartMillis() + 20 * HOUR_MILLIS;
        client.getOperations()
                .apply(new Operation.SetBaseLoad(MARKET_ID, List.of(new BaseLoad(startMillis, 10_000))))
                .join();

        addImportLimit(startMillis, startMillis + HOUR_MILLIS, 0);

        browser.waitForText("#alerts .warning", "north-1 will exceed its import limit by 10 kW");
        assertThat(client.getQueries().getMarket(MARKET_ID).join().overview().peakLoadingPermille())
                .isLessThan(1000);
    }

    @Test
    void tokenWithoutThePermissionGetsNoDialogAndLearnsOfItsRevocation() throws Exception {
        String option = "--cluster=" + cluster.getClusterFilePath();
        String created = TestCommandLine.runCommand(
                0, "token", "create", "clerk", "--role=operator", "--permission=billing", "--json", option);
        browser.driver()
                .executeScript(
                        "sessionStorage.setItem('gridmarket-token', arguments[0]); location.reload()",
                        new ObjectMapper().readTree(created).get("token").asText());

        browser.waitForText("#caller", "clerk");
        browser.waitForText("#market", "Peak loading");
        assertThat(browser.listTexts("#set-limit")).isEmpty();

        TestCommandLine.runCommand(0, "token", "revoke", "clerk", option);
        browser.waitForText("#sign-in-error", "has been revoked");
    }

    @Test
    void higherLimitLiftsNoOther() {
        addImportLimit(0, InputBounds.MAX_TIME_MILLIS, 0);

        browser.enterText("#limit-import", "30", Keys.ENTER);

        browser.waitForText("#limit-status", "A lower limit still applies");
        assertThat(listLimitWatts()).containsExactlyInAnyOrder(0L, 30_000L);
    }

    @Test
    void limitAboveTheRatingNeedsConfirmation() {
        submitLimit("800").dismiss();
        browser.waitForText("#limit-error", "The limit is not added: 800 kW is above the import rating");
        assertThat(listLimitWatts()).isEmpty();

        submitLimit("800").accept();
        browser.waitForText("#limit-status", "The limit is added.");
        assertThat(listLimitWatts()).containsExactly(800_000L);

        browser.enterText("#limit-import", "-5", Keys.ENTER);
        assertThat(String.join("", browser.listTexts("#limit-status"))).isEmpty();
    }

    @Test
    void confirmationDoesNotCoverALaterRating() {
        Alert confirmation = submitLimit("800");
        NetworkNode node =
                client.getQueries().getMarket(MARKET_ID).join().overview().node();
        client.getOperations()
                .apply(new Operation.SetRating(MARKET_ID, node.importLimitWatts() - 1000, node.exportLimitWatts()))
                .join();

        confirmation.accept();

        browser.waitForText("#limit-error", "The limit is not added", "rating settings");
        assertThat(listLimitWatts()).isEmpty();
    }

    private static Alert submitLimit(String importKw) {
        browser.enterText("#limit-import", importKw, Keys.ENTER);
        Browser.retryUntilPassing(() -> browser.driver().switchTo().alert());
        return browser.driver().switchTo().alert();
    }

    private static void addImportLimit(long startMillis, long endMillis, long watts) {
        client.getOperations()
                .apply(new Operation.AddLimit(
                        MARKET_ID,
                        UUID.randomUUID().toString(),
                        startMillis,
                        endMillis,
                        watts,
                        ScheduledLimit.UNCHANGED))
                .join();
    }

    private static List<Long> listLimitWatts() {
        return client.getQueries().getMarket(MARKET_ID).join().scheduledLimits().stream()
                .map(ScheduledLimit::watts)
                .toList();
    }
}
