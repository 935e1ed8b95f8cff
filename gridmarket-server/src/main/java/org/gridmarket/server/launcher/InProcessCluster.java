package org.gridmarket.server.launcher;

import java.io.IOException;
import java.nio.file.Path;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.shard.clock.ClockDefinition;

/** Starts a whole cluster in this JVM on free ports, for tests of gridmarket and of its clients. */
public final class InProcessCluster {
    private InProcessCluster() {}

    public static LocalCluster start(Path directory, int nodeCount, Scenario scenario, ClockDefinition clock)
            throws IOException, InterruptedException {
        return LocalCluster.start(
                LocalClusterOptions.create(directory)
                        .withNodeCount(nodeCount)
                        .withClock(clock)
                        .withMode(LocalClusterOptions.Mode.IN_PROCESS),
                scenario);
    }
}
