package org.gridmarket.cli;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Objects;
import org.gridmarket.cli.options.CsvOptions;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.generator.GeneratedScenario;
import org.gridmarket.scenario.generator.GeneratorOptions;
import org.gridmarket.scenario.generator.ScenarioKind;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "generate", description = "Writes a built-in scenario.", sortOptions = false)
final class GenerateCommand implements Runnable {
    private static final double DEFAULT_SCALE = 0.001;

    @Parameters(
            paramLabel = "NAME",
            description = "evening-peak, wind-drop, herding, hot-spot, scarce-fortnight, ample or export-congestion.")
    private String name = "";

    @Mixin
    private ScenarioOutput output = new ScenarioOutput();

    @Option(
            names = "--scale",
            paramLabel = "F",
            description =
                    "The size; 1.0 is 4 million devices. Default: 0.001, or with --network one device per 2 kW of peak load.")
    private @Nullable Double scale;

    @Option(names = "--seed", paramLabel = "N", description = "The random seed. Default: ${DEFAULT-VALUE}.")
    private long seed = 1;

    @Option(
            names = "--days",
            paramLabel = "N",
            description = "The number of days. Default: 1; hot-spot 4; scarce-fortnight 14.")
    private @Nullable Integer dayCount;

    @Option(
            names = "--start-date",
            paramLabel = "YYYY-MM-DD",
            description = "The first day, in Europe/London. Default: 2027-01-12; export-congestion 2027-06-15.")
    private @Nullable LocalDate startDate;

    @Option(
            names = "--shortage-percent",
            paramLabel = "N",
            description =
                    "The share of the requested energy that the limits exclude, from 0 to 50. The default depends on NAME.")
    private @Nullable Integer shortagePercent;

    @Option(
            names = "--no-limit-prices",
            description = "Gives no order a limit price, so that only rationing leaves energy unserved.")
    private boolean omitsLimitPrices;

    @Option(
            names = "--network",
            paramLabel = "SCENARIO",
            description = "Uses this scenario's network, base load and devices. Devices are generated if it has none.")
    private @Nullable Path networkDirectory;

    @Mixin
    CsvOptions csvOptions = new CsvOptions();

    @Override
    public void run() {
        if (networkDirectory == null) {
            output.writeScenario(new GeneratedScenario(createOptions(DEFAULT_SCALE)));
            return;
        }
        if (shortagePercent != null) {
            throw new InvalidInputException(
                    "--shortage-percent sets the limits, so it cannot be combined with --network");
        }
        Scenario source = Scenario.openPartial(networkDirectory);
        output.writeScenario(
                new GeneratedScenario(createOptions(GeneratedScenario.computeDefaultScale(source)), source));
    }

    private GeneratorOptions createOptions(double defaultScale) {
        GeneratorOptions defaults = GeneratorOptions.of(
                ScenarioKind.parseName(name), Objects.requireNonNullElse(scale, defaultScale), seed);
        GeneratorOptions options = defaults.withDayCount(Objects.requireNonNullElse(dayCount, defaults.dayCount()))
                .withStartDate(Objects.requireNonNullElse(startDate, defaults.startDate()))
                .withShortagePercent(Objects.requireNonNullElse(shortagePercent, defaults.shortagePercent()));
        return omitsLimitPrices ? options.withoutLimitPrices() : options;
    }
}
