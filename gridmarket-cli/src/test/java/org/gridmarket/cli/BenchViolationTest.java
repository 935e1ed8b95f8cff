package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.Operation;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.server.launcher.LocalClusterOptions;
import org.gridmarket.shard.clock.ClockDefinition;
import org.gridmarket.simulation.bench.BenchScenario;
import org.gridmarket.simulation.bench.Benchmark;
import org.gridmarket.simulation.bench.ClientSettings;
import org.gridmarket.simulation.bench.Disturbances;
import org.gridmarket.simulation.bench.LoadProfile;
import org.gridmarket.simulation.bench.Servers;
import org.gridmarket.simulation.bench.Workload;
import org.gridmarket.simulation.fleet.Partition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BenchViolationTest {
    private static final Workload WORKLOAD = new Workload(
            new LoadProfile(50, 0, 10, 1, 0, 0),
            new Disturbances(false, Disturbances.NONE, Disturbances.NONE, Disturbances.NONE, false),
            ClientSettings.DEFAULTS);

    @Test
    void printsAViolationOfARunThatWritesNoReport(@TempDir Path directory) throws Exception {
        BenchScenario scenario = new BenchScenario(400, 2, 7);
        LocalClusterOptions options = LocalClusterOptions.create(directory.resolve("cluster"))
                .withMode(LocalClusterOptions.Mode.IN_PROCESS)
                .withClock(new ClockDefinition(true, scenario.getStartMillis(), 1));
        List<String> messages = new CopyOnWriteArrayList<>();
        try (LocalCluster cluster = LocalCluster.start(options, scenario);
                GridClient operator = GridClient.create(cluster.getClusterFile())) {
            // The benchmark does not know this derating, so its curtailments are violations.
            Operation derating = new Operation.AddLimit(
                    scenario.getNetwork().getRoots().get(0).id(), "outage", 0, InputBounds.MAX_TIME_MILLIS, 0, 0);
            Consumer<String> progressListener = message -> {
                messages.add(message);
                if (message.startsWith("Measuring")) {
                    operator.getOperations().apply(derating).join();
                } else if (message.startsWith("Waiting for the last answers")) {
                    throw new CancellationException();
                }
            };
            try (Benchmark benchmark = new Benchmark(
                    scenario, WORKLOAD, new Partition(1, 1), cluster.getClusterFile(), progressListener)) {
                assertThatThrownBy(() -> benchmark.run(new Servers(3, 1, false, false), List.of()))
                        .isInstanceOf(CancellationException.class);
            }
        }

        assertThat(messages).anyMatch(message -> message.startsWith("Violation of SCHEDULE: "));
    }
}
