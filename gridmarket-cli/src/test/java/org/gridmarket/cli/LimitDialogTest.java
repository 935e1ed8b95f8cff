package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.Limits;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.gateway.dashboard.Dashboard;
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
        replaceImportLimit(0, Limits.MAX_TIME_MILLIS, ScheduledLimit.NORMAL);
        browser.openUrl(Dashboard.formatSignInUrl(
                cluster.getClusterFile().nodes().get(0).httpUrl(),
                cluster.getClusterFile().operatorToken()));
        browser.followLink("#congestion", "#market=" + MARKET_ID);
        browser.clickElement("#set-limit[data-market-id=" + MARKET_ID + "]");
    }

    @Test
    void secondClickAndFocusDoNotPassToTheNextRow() {
        long startMillis = SCENARIO.getStartMillis();
        replaceImportLimit(0, startMillis + 2 * HOUR_MILLIS, 30_000);
        replaceImportLimit(startMillis + 3 * HOUR_MILLIS, startMillis + 4 * HOUR_MILLIS, 0);
        browser.waitForText("#limit-schedule", "Import 30 kW", "Import 0 kW");
        browser.driver().executeScript("window.firstButton = document.querySelector('#limit-schedule button')");

        browser.clickElement("#limit-schedule button");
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
    void higherLimitForTheSamePeriodNeedsConfirmation() {
        browser.enterText("#limit-import", "0", Keys.ENTER);
        browser.waitForText("#limit-schedule", "Import 0 kW");

        submitLimit("30").dismiss();
        browser.waitForText("#limit-error", "The limit is not set: the import limit of 0 kW has the same period");
        assertThat(listLimitWatts()).containsExactly(0L);

        submitLimit("30").accept();
        browser.waitForText("#limit-status", "The limit is set.");
        assertThat(listLimitWatts()).containsExactly(30_000L);

        browser.enterText("#limit-import", "-5", Keys.ENTER);
        assertThat(String.join("", browser.listTexts("#limit-status"))).isEmpty();
    }

    private static Alert submitLimit(String importKw) {
        browser.enterText("#limit-import", importKw, Keys.ENTER);
        Browser.retryUntilPassing(() -> browser.driver().switchTo().alert());
        return browser.driver().switchTo().alert();
    }

    private static void replaceImportLimit(long startMillis, long endMillis, long watts) {
        client.getOperations()
                .apply(new Operation.SetLimit(
                        MARKET_ID, startMillis, endMillis, watts, ScheduledLimit.UNCHANGED, /* replace= */ true))
                .join();
    }

    private static List<Long> listLimitWatts() {
        return client.getQueries().getMarket(MARKET_ID).join().scheduledLimits().stream()
                .map(ScheduledLimit::watts)
                .toList();
    }
}
