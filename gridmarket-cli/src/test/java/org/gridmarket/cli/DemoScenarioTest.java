package org.gridmarket.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gridmarket.cli.TestCommandLine.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.cli.demo.DemoScenario;
import org.gridmarket.scenario.ScenarioWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoScenarioTest {
    /** Two minutes into the demo. */
    private static final String ORDER_TIME = "2027-01-12T20:00:00";

    @Test
    void silverOrderOfTheReadmeGetsEnergyAtOnceAfterTheEveningShortage(@TempDir Path directory) throws IOException {
        Path scenario = directory.resolve("scenario");
        ScenarioWriter.write(new DemoScenario(Duration.ofHours(5)), scenario);
        List<String> rows = new ArrayList<>(Files.readAllLines(scenario.resolve("orders.csv")));
        rows.removeIf(row -> !row.startsWith("time,") && row.compareTo(ORDER_TIME) >= 0);
        rows.add(ORDER_TIME + "Z,place,demo-ev,o1,buy,30,," + DemoScenario.NEXT_MORNING + ",7,silver,");
        Files.write(scenario.resolve("orders.csv"), rows);

        runCommand(0, "simulate", scenario, "--no-comparison", "--output-directory", directory);

        long firmWh = Files.readAllLines(directory.resolve("fills.csv")).stream()
                .filter(row -> row.startsWith(ORDER_TIME + ".000Z,demo-ev,"))
                .mapToLong(row -> Long.parseLong(row.split(",", -1)[9]))
                .sum();
        assertThat(firmWh).isGreaterThanOrEqualTo(7500);
    }
}
