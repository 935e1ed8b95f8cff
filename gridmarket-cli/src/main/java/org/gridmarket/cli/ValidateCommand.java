package org.gridmarket.cli;

import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.gridmarket.cli.options.CsvOptions;
import org.gridmarket.scenario.ScenarioValidator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "validate",
        description = "Lists all problems of a scenario. Exits with 2 if any of them prevents a run.")
final class ValidateCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", description = "The scenario directory.")
    private Path directory = Path.of("");

    private long errorCount;
    private long warningCount;

    @Mixin
    CsvOptions csvOptions = new CsvOptions();

    @Override
    public Integer call() {
        ScenarioValidator.validateDirectory(directory, this::printError, this::printWarning);
        System.out.printf(Locale.ROOT, "%s: %,d errors, %,d warnings%n", directory, errorCount, warningCount);
        return errorCount == 0 ? Main.EXIT_SUCCESS : Main.EXIT_BAD_INPUT;
    }

    private void printError(String message) {
        errorCount++;
        System.out.println("error: " + message);
    }

    private void printWarning(String message) {
        warningCount++;
        System.out.println("warning: " + message);
    }
}
