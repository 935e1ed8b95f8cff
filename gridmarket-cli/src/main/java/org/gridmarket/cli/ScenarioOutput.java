package org.gridmarket.cli;

import java.nio.file.Path;
import java.util.Locale;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.ScenarioWriter;
import picocli.CommandLine.Option;

/** The output directory of a command that writes a scenario. */
final class ScenarioOutput {
    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "The scenario directory to write. Scenario files in it are replaced.")
    private Path directory = Path.of("");

    Path getDirectory() {
        return directory;
    }

    void writeScenario(Scenario scenario) {
        ScenarioWriter.RowCounts counts = ScenarioWriter.write(scenario, directory);
        System.out.printf(
                Locale.ROOT,
                "Wrote %s: %,d nodes, %,d devices, %,d commands%n",
                directory,
                counts.nodeCount(),
                counts.deviceCount(),
                counts.commandCount());
    }
}
