package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** A switch moves markets between shards, so it does not share the cluster of {@link DashboardTest}. */
@Timeout(180)
class DashboardSwitchTest {
    @Test
    void openSwitchShowsItsStatusAndBothParents(@TempDir Path directory) throws Exception {
        Scenario scenario =
                Scenario.open(Path.of(System.getProperty("gridmarket.projectDirectory"), "examples/small-network"));
        try (Browser browser = Browser.startOrSkipTest();
                LocalCluster cluster = InProcessCluster.start(
                        directory, 3, scenario, new ClockDefinition(true, scenario.getStartMillis(), 1))) {
            String url = cluster.getClusterFile().nodes().get(0).httpUrl();
            String token = cluster.getClusterFile().operatorToken();
            HttpRequest request = HttpRequest.newBuilder(URI.create(url + "/v1/markets/north-1/switch"))
                    .header("Authorization", "Bearer " + token)
                    .header("Content-Type", "application/json")
                    .POST(HttpRequest.BodyPublishers.ofString("{\"parentId\": \"south\"}"))
                    .build();
            HttpResponse<String> response =
                    HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
            assertThat(response.body()).contains("newParentId");
            String alert = "north-1 has an open switch from north to south, which is reserved";

            browser.openUrl(url + "/#token=" + token);

            browser.waitForText("#alerts", alert);
            browser.enterText("#search", "north-1", Keys.ENTER);
            browser.waitForText("#market", "north-1 Feeder", alert);
            browser.waitForText("#tree", "gsp Supply point", "north Substation", "north-1 Feeder");
            browser.enterText("#search", "home-1", Keys.ENTER);
            browser.waitForText("#market", "home-1 Home", alert);
        }
    }
}
