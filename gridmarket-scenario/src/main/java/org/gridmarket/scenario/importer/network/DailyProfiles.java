package org.gridmarket.scenario.importer.network;

import java.nio.file.Path;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.scenario.generator.LoadShapes;
import org.gridmarket.scenario.generator.ScenarioCalendar;
import org.gridmarket.scenario.generator.ScenarioKind;
import org.gridmarket.scenario.importer.network.PowerModel.Injection;
import org.gridmarket.scenario.importer.network.PowerModel.InjectionKind;
import org.jspecify.annotations.Nullable;

/** Computes one day of base load from a model's loads and generators. */
final class DailyProfiles {

    private static final long START_MILLIS = ScenarioKind.EVENING_PEAK
            .getDefaultStartDate()
            .atStartOfDay(ScenarioCalendar.ZONE)
            .toInstant()
            .toEpochMilli();

    private final BaseLoadOptions options;
    private final Consumer<String> notes;

    /** Each profile's half-hourly means, as factors of the stored power. */
    private final Map<String, double[]> factorsByColumn = new HashMap<>();

    DailyProfiles(BaseLoadOptions options, PowerModel model, Consumer<String> notes) {
        this.options = options;
        this.notes = notes;
        List<Injection> injections = model.injections();
        readProfiles(
                selectTables(options.loadProfiles(), model.loadProfiles()),
                injections.stream()
                        .filter(injection -> injection.kind() == InjectionKind.LOAD)
                        .toList());
        readProfiles(
                selectTables(options.generationProfiles(), model.generationProfiles()),
                injections.stream()
                        .filter(injection -> !injection.kind().isLoad())
                        .toList());
        if (options.profileDate() != null && factorsByColumn.isEmpty()) {
            notes.accept("--profile-date " + options.profileDate() + " has no effect, because no profile was read");
        }
        reportNegativePowers(injections);
        reportConstantGenerators(injections);
    }

    List<BaseLoad> computeBaseLoad(List<Injection> injections) {
        return IntStream.range(0, ProfileDay.PERIOD_COUNT)
                .mapToObj(period -> new BaseLoad(
                        START_MILLIS + period * BaseLoad.PERIOD_MILLIS,
                        Math.round(injections.stream()
                                .mapToDouble(injection -> computeWatts(injection, period))
                                .sum())))
                .toList();
    }

    /** Covers the stored power as well as the selected day, so that the bounds also hold for other days' forecasts. */
    FlowBounds computeBounds(Injection injection) {
        DoubleSummaryStatistics watts = IntStream.range(0, ProfileDay.PERIOD_COUNT)
                .mapToDouble(period -> computeWatts(injection, period))
                .summaryStatistics();
        watts.accept(0);
        watts.accept(computeScaledWatts(injection));
        return new FlowBounds(Math.round(watts.getMax()), Math.round(-watts.getMin()));
    }

    /** Returns the stored power as an import. A negative load generates. */
    private double computeScaledWatts(Injection injection) {
        double watts = injection.kind().isLoad() ? injection.watts() : -injection.watts();
        return watts * (injection.kind().isLoad() && watts > 0 ? options.loadScale() : options.generationScale());
    }

    private double computeWatts(Injection injection, int period) {
        double watts = computeScaledWatts(injection);
        double[] factors = factorsByColumn.get(getColumn(injection));
        if (factors != null) {
            return watts * factors[period];
        }
        long millis = START_MILLIS + period * BaseLoad.PERIOD_MILLIS;
        return switch (injection.kind()) {
            case LOAD -> watts < 0 ? watts : watts * LoadShapes.computeDemand(millis);
            case SOLAR -> watts * options.solarFactor() * LoadShapes.computeSolar(millis);
            case CONSTANT_LOAD, OTHER_GENERATION -> watts;
        };
    }

    private void reportNegativePowers(List<Injection> injections) {
        for (Injection injection : injections) {
            if (injection.watts() < 0) {
                notes.accept("'" + injection.name() + "' has a negative power, "
                        + Math.round(injection.watts()) / 1000.0 + " kW, so it counts as "
                        + (injection.kind().isLoad() ? "a generator" : "consumption"));
            }
        }
    }

    /** Generation adds import headroom, so an assumed output must not go unnoticed. */
    private void reportConstantGenerators(List<Injection> injections) {
        List<Injection> generators = injections.stream()
                .filter(injection -> injection.kind() != InjectionKind.SOLAR
                        && computeScaledWatts(injection) < 0
                        && !factorsByColumn.containsKey(getColumn(injection)))
                .toList();
        if (!generators.isEmpty()) {
            double watts =
                    -generators.stream().mapToDouble(this::computeScaledWatts).sum();
            notes.accept("constant output of " + Math.round(watts / 1000) + " kW is assumed for " + generators.size()
                    + " generator(s) without a profile, such as '"
                    + generators.get(0).name() + "'; see --generation-profiles and --generation-scale");
        }
    }

    private List<ProfileTable> selectTables(@Nullable Path file, List<ProfileTable> modelTables) {
        if (file != null) {
            return List.of(new CsvProfileTable(file));
        }
        return options.usesModelProfiles() ? modelTables : List.of();
    }

    private void readProfiles(List<ProfileTable> tables, List<Injection> injections) {
        if (tables.isEmpty()) {
            return;
        }
        Set<String> missingColumns = injections.stream()
                .filter(injection -> !injection.profile().isEmpty())
                .map(DailyProfiles::getColumn)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        for (ProfileTable table : tables) {
            List<String> columns = table.findColumns(List.copyOf(missingColumns));
            if (!columns.isEmpty()) {
                readDay(table, columns);
                columns.forEach(missingColumns::remove);
            }
        }
        String tableName = tables.get(0).getName();
        missingColumns.forEach(column ->
                notes.accept(tableName + " has no column '" + column + "'; a synthetic shape is used instead"));
        injections.stream()
                .filter(injection -> injection.profile().isEmpty())
                .findFirst()
                .ifPresent(injection -> notes.accept("elements such as '" + injection.name() + "' name no profile of "
                        + tableName + "; a synthetic shape is used instead"));
    }

    /** Stores the half-hourly means of {@code columns} on the selected day. */
    private void readDay(ProfileTable table, List<String> columns) {
        ProfileDay day = new ProfileDay(options.profileDate(), columns);
        table.forEachRow(day::addRow);
        factorsByColumn.putAll(day.computeMeans(table.getName(), notes));
    }

    private static String getColumn(Injection injection) {
        return injection.kind() == InjectionKind.LOAD ? injection.profile() + "_pload" : injection.profile();
    }
}
