package org.gridmarket.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.gridmarket.cli.options.CsvOptions;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.ScenarioWriter;
import org.gridmarket.scenario.TimedOperation;
import org.gridmarket.scenario.generator.ScenarioCalendar;
import org.gridmarket.scenario.importer.PriceColumn;
import org.gridmarket.scenario.importer.PriceImporter;
import org.gridmarket.scenario.importer.PriceSeries;
import org.gridmarket.scenario.importer.PriceUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "prices",
        description = "Converts a price series to a scenario's supply.csv.",
        sortOptions = false,
        footer = """

        Each slot gets one tranche as large as the root's import limit, at the time-weighted mean price. If the file \
        ends before the scenario, it repeats. A gap in it is an error.

        These names need no --column: price_per_mwh, price, SystemSellPrice, ssp or 'Day-ahead Price [GBP/MWh]'; \
        settlement_date and settlement_period; start, StartTime, 'MTU (UTC)' or 'MTU (CET/CEST)'; end or EndTime. A \
        time zone or a unit in a column's name applies to its values. Another currency is taken at a rate of 1, with \
        a note.""")
final class ImportPricesCommand implements Runnable {
    @Parameters(paramLabel = "FILE", description = "A CSV file of prices, such as Elexon's system prices.")
    private Path file = Path.of("");

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "SCENARIO",
            description = "The existing scenario whose supply.csv is replaced.")
    private Path directory = Path.of("");

    @Option(
            names = "--price-date",
            paramLabel = "YYYY-MM-DD",
            description =
                    "The day of FILE that falls on the scenario's first day. Default: the same day if FILE has it, or else its first whole day.")
    private @Nullable LocalDate priceDate;

    @Option(
            names = "--column",
            paramLabel = "ROLE=NAME",
            description = "Names the column for price, start, end, date or period.")
    private Map<PriceColumn, String> columns = new HashMap<>();

    @Option(
            names = "--time-zone",
            paramLabel = "ZONE",
            description =
                    "The zone of settlement days and of times for which FILE states none. Default: ${DEFAULT-VALUE}.")
    private ZoneId zone = ScenarioCalendar.ZONE;

    @Option(
            names = "--period-minutes",
            paramLabel = "N",
            description = "The time that one row covers. Default: inferred from the rows.")
    private @Nullable Integer periodMinutes;

    @Option(
            names = "--price-unit",
            paramLabel = "gbp_per_mwh|gbp_per_kwh|pence_per_kwh",
            description = "The unit of the prices. Default: the one in the column's name, or else pounds per MWh.")
    private @Nullable PriceUnit unit;

    @Mixin
    CsvOptions csvOptions = new CsvOptions();

    @Override
    public void run() {
        Duration periodLength = periodMinutes == null ? null : Duration.ofMinutes(periodMinutes);
        List<TimedOperation> publications = PriceImporter.buildSupply(
                PriceSeries.read(
                        file, new PriceSeries.Options(columns, zone, periodLength, unit), ImportCommand::printNote),
                Scenario.openPartial(directory),
                priceDate,
                ImportCommand::printNote);
        ScenarioWriter.writeSupply(publications, directory);
        System.out.printf(Locale.ROOT, "Wrote supply.csv in %s: %,d publications%n", directory, publications.size());
    }
}
