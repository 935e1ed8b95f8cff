package org.gridmarket.scenario.importer.network;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.generator.LoadShapes;
import org.gridmarket.scenario.generator.ScenarioCalendar;
import org.gridmarket.scenario.generator.ScenarioKind;
import org.gridmarket.scenario.importer.network.PowerModel.Injection;
import org.gridmarket.scenario.importer.network.PowerModel.InjectionKind;
import org.jspecify.annotations.Nullable;

/** Computes one day of base load from a model's loads and generators. */
final class DailyProfiles {
    private static final int PERIOD_COUNT = 48;
    private static final long START_MILLIS = ScenarioKind.EVENING_PEAK
            .getDefaultStartDate()
            .atStartOfDay(ScenarioCalendar.ZONE)
            .toInstant()
            .toEpochMilli();

    private final BaseLoadOptions options;

    /** Each profile's half-hourly means, as factors of the stored power. */
    private final Map<String, double[]> factorsByColumn = new HashMap<>();

    DailyProfiles(BaseLoadOptions options, List<Injection> injections, Consumer<String> notes) {
        this.options = options;
        readProfiles(
                options.loadProfiles(),
                injections.stream().filter(injection -> injection.kind() == InjectionKind.LOAD),
                notes);
        readProfiles(
                options.generationProfiles(),
                injections.stream().filter(injection -> injection.kind() != InjectionKind.LOAD),
                notes);
        reportConstantGenerators(injections, notes);
    }

    List<BaseLoad> computeBaseLoad(List<Injection> injections) {
        return IntStream.range(0, injections.isEmpty() ? 0 : PERIOD_COUNT)
                .mapToObj(period -> new BaseLoad(
                        START_MILLIS + period * BaseLoad.PERIOD_MILLIS,
                        Math.round(injections.stream()
                                .mapToDouble(injection -> computeWatts(injection, period))
                                .sum())))
                .toList();
    }

    private double computeWatts(Injection injection, int period) {
        double watts = injection.watts()
                * (injection.kind() == InjectionKind.LOAD ? options.loadScale() : -options.generationScale());
        double[] factors = factorsByColumn.get(getColumn(injection));
        if (factors != null) {
            return watts * factors[period];
        }
        long millis = START_MILLIS + period * BaseLoad.PERIOD_MILLIS;
        return switch (injection.kind()) {
            case LOAD -> watts * LoadShapes.computeDemand(millis);
            case SOLAR -> watts * options.solarFactor() * LoadShapes.computeSolar(millis);
            case OTHER_GENERATION -> watts;
        };
    }

    /** Generation adds import headroom, so an assumed output must not go unnoticed. */
    private void reportConstantGenerators(List<Injection> injections, Consumer<String> notes) {
        List<Injection> generators = injections.stream()
                .filter(injection -> injection.kind() == InjectionKind.OTHER_GENERATION
                        && !factorsByColumn.containsKey(getColumn(injection)))
                .toList();
        double watts = -generators.stream()
                .mapToDouble(generator -> computeWatts(generator, 0))
                .sum();
        if (watts > 0) {
            notes.accept("constant output of " + Math.round(watts / 1000) + " kW is assumed for " + generators.size()
                    + " generator(s) without a profile, such as '"
                    + generators.get(0).name() + "'; see --generation-profiles and --generation-scale");
        }
    }

    private void readProfiles(@Nullable Path file, Stream<Injection> injections, Consumer<String> notes) {
        if (file == null) {
            return;
        }
        List<String> expectedColumns =
                injections.map(DailyProfiles::getColumn).distinct().toList();
        List<String> columns = CsvTable.findColumns(file, expectedColumns);
        expectedColumns.stream()
                .filter(column -> !columns.contains(column))
                .forEach(column ->
                        notes.accept(file + " has no column '" + column + "'; a synthetic shape is used instead"));
        double[][] sums = new double[columns.size()][PERIOD_COUNT];
        int[] rowCounts = sumDay(file, columns, sums);
        for (int index = 0; index < columns.size(); index++) {
            double[] factors = sums[index];
            Arrays.setAll(factors, period -> factors[period] / rowCounts[period]);
            factorsByColumn.put(columns.get(index), factors);
        }
    }

    /** Adds the selected day's rows to {@code sums}, by column and half hour, and returns the row counts by half hour. */
    private int[] sumDay(Path file, List<String> columns, double[][] sums) {
        int[] rowCounts = new int[PERIOD_COUNT];
        LocalDate date = options.profileDate();
        try (CsvTable row = CsvTable.open(file, List.of("time"))) {
            while (row.readRow()) {
                date = Objects.requireNonNullElse(date, row.getDate("time"));
                if (date.equals(row.getDate("time"))) {
                    int period = (int) (row.getTime("time") / BaseLoad.PERIOD_MILLIS % PERIOD_COUNT);
                    rowCounts[period]++;
                    for (int index = 0; index < columns.size(); index++) {
                        sums[index][period] +=
                                row.getDecimal(columns.get(index)).doubleValue();
                    }
                }
            }
        }
        if (Arrays.stream(rowCounts).anyMatch(count -> count == 0)) {
            throw new InvalidInputException(
                    file + ": expected a row for every half hour of " + Objects.toString(date, "a day"));
        }
        return rowCounts;
    }

    private static String getColumn(Injection injection) {
        return injection.kind() == InjectionKind.LOAD ? injection.profile() + "_pload" : injection.profile();
    }
}
