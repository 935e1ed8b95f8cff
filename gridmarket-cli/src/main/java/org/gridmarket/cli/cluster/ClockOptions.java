package org.gridmarket.cli.cluster;

import java.time.OffsetDateTime;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.ScenarioLoader;
import org.gridmarket.shard.clock.ClockDefinition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define a new cluster's market clock. */
final class ClockOptions {
    @Option(
            names = "--clock-start",
            paramLabel = "TIME",
            description =
                    "Simulates market time from here, such as 2027-01-12T16:00:00Z (default: UTC, or the scenario's"
                            + " start if it has no supply for the present).")
    private @Nullable OffsetDateTime start;

    @Option(names = "--clock-speed", paramLabel = "X", description = "Market seconds per real second (default: 1).")
    private double speed = 1;

    ClockDefinition createDefinition(@Nullable Scenario scenario) {
        long nowMillis = System.currentTimeMillis();
        if (start != null) {
            return new ClockDefinition(true, start.toInstant().toEpochMilli(), speed);
        }
        if (scenario != null && !ScenarioLoader.hasOpenSlot(scenario, nowMillis)) {
            return new ClockDefinition(true, scenario.getStartMillis(), speed);
        }
        return speed == 1 ? ClockDefinition.UTC : new ClockDefinition(true, nowMillis, speed);
    }
}
