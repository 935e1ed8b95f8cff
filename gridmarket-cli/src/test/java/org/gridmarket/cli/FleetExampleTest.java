package org.gridmarket.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gridmarket.client.GridClient;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.server.launcher.InProcessCluster;
import org.gridmarket.server.launcher.LocalCluster;
import org.gridmarket.shard.clock.ClockDefinition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code examples/charge_fleet.py}. It is skipped unless Python, preferably that of {@code .ci/run}, has grpcio-tools. */
@Timeout(120)
class FleetExampleTest {
    private static final Path PROJECT = Path.of(System.getProperty("gridmarket.projectDirectory"));
    private static final int DEVICE_COUNT = 5000;

    @Test
    void ordersForMoreDevicesThanFitOneBatch(@TempDir Path directory) throws Exception {
        Path toolsPython = PROJECT.resolve(".tools/bin/python3");
        String python = Files.exists(toolsPython) ? toolsPython.toString() : "python3";
        assumeTrue(
                new ProcessBuilder(python, "-c", "import grpc_tools").start().waitFor() == 0,
                "grpcio-tools is not installed");
        Scenario scenario = Scenario.open(PROJECT.resolve("examples/small-network"));
        List<Device> devices = IntStream.range(0, DEVICE_COUNT)
                .mapToObj(index -> new Device("car-" + index, "house-" + index, "north-1", DeviceKind.EV, 7000, 0))
                .toList();

        try (LocalCluster cluster = InProcessCluster.start(
                        directory, 3, scenario, new ClockDefinition(true, scenario.getStartMillis(), 1));
                GridClient client = GridClient.create(cluster.getClusterFile())) {
            client.getOperations()
                    .apply(new Operation.EnrolDevices("north-1", devices))
                    .join();
            List<String> command = new ArrayList<>(List.of(
                    python,
                    "-B",
                    PROJECT.resolve("examples/charge_fleet.py").toString(),
                    cluster.getClusterFilePath().toString()));
            devices.forEach(device -> command.add(device.id()));
            Process process = new ProcessBuilder(command)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            try {
                assertThat(process.inputReader(UTF_8)
                                .lines()
                                .filter(line -> line.contains(" accepted"))
                                .limit(DEVICE_COUNT)
                                .count())
                        .isEqualTo(DEVICE_COUNT);
            } finally {
                process.destroy();
            }
        }
    }
}
