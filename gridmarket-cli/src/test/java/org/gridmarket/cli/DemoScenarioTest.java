package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.gridmarket.cli.demo.DemoScenario.IDLE_DEVICE_ID;

import java.nio.file.Path;
import java.time.Duration;
import org.gridmarket.cli.demo.DemoScenario;
import org.gridmarket.client.CommandRequest;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.view.Explanation;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.gridmarket.simulation.fleet.LiveFleet;
import org.gridmarket.simulation.fleet.LiveFleetOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class DemoScenarioTest {
    /** By this time, the evening's limits have left orders of the fleet unserved. */
    private static final long ORDER_MILLIS =
            DemoScenario.CLOCK_START.plus(Duration.ofMinutes(35)).toEpochMilli();

    @Test
    void silverOrderOfTheReadmeMayBookAheadAfterAShortage(@TempDir Path directory) throws Exception {
        DemoScenario scenario = new DemoScenario(Duration.ofHours(5));
        ClockDefinition clock = new ClockDefinition(true, DemoScenario.CLOCK_START.toEpochMilli(), 60);
        LiveFleetOptions options = LiveFleetOptions.DEFAULTS.withDeviceFilter(
                device -> !device.id().equals(IDLE_DEVICE_ID));
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                30_000,
                ORDER_MILLIS,
                DemoScenario.NEXT_MORNING.toEpochMilli(),
                7000,
                ServiceLevel.SILVER,
                OrderTerms.NO_LIMIT_PRICE);

        try (LocalCluster cluster = InProcessCluster.start(directory, 3, scenario, clock);
                GridClient client = GridClient.create(cluster.getClusterFile());
                LiveFleet fleet = LiveFleet.start(cluster.getClusterFile(), scenario, options)) {
            await().atMost(Duration.ofMinutes(2)).until(() -> fleet.getFigures().marketMillis() >= ORDER_MILLIS);
            client.submitNext(CommandRequest.place(IDLE_DEVICE_ID, "o1", terms)).join();

            Explanation explanation =
                    client.getQueries().explainOrder(IDLE_DEVICE_ID, "o1").join();
            assertThat(explanation.advanceLimitWh()).isGreaterThanOrEqualTo(15_000);
            assertThat(explanation.order().filledWh()).isPositive();
        }
    }
}
