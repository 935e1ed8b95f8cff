package org.gridmarket.shard;

import java.nio.file.Path;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.shard.clock.ClockDefinition;

/** The example network, and a clock that starts with it. */
public final class TestScenario {
    public static final Scenario SCENARIO =
            Scenario.open(Path.of(System.getProperty("gridmarket.projectDirectory"), "examples", "small-network"));
    public static final ClockDefinition CLOCK = new ClockDefinition(true, SCENARIO.getStartMillis(), 1);

    private TestScenario() {}
}
