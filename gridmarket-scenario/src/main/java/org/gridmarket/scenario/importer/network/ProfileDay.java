package org.gridmarket.scenario.importer.network;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** Averages one day of a profile table by half hour. */
final class ProfileDay {
    static final int PERIOD_COUNT = 48;
    private static final int PERIOD_MINUTES = 30;

    /** The longest run of half hours without a row: hourly rows, on the day when local time skips an hour. */
    private static final int MAX_GAP_PERIODS = 3;

    private final Map<String, double[]> sumsByColumn = new LinkedHashMap<>();
    private final int[] rowCounts = new int[PERIOD_COUNT];
    private @Nullable LocalDate date;

    /** If {@code date} is null, the first row selects the day. */
    ProfileDay(@Nullable LocalDate date, List<String> columns) {
        this.date = date;
        columns.forEach(column -> sumsByColumn.put(column, new double[PERIOD_COUNT]));
    }

    void addRow(LocalDateTime time, ToDoubleFunction<String> valueByColumn) {
        date = Objects.requireNonNullElse(date, time.toLocalDate());
        if (date.equals(time.toLocalDate())) {
            int period = time.toLocalTime().toSecondOfDay() / 60 / PERIOD_MINUTES;
            rowCounts[period]++;
            sumsByColumn.forEach((column, sums) -> sums[period] += valueByColumn.applyAsDouble(column));
        }
    }

    /** Returns each column's means. A half hour without a row repeats the one before it. */
    Map<String, double[]> computeMeans(String tableName, Consumer<String> notes) {
        int[] sourcePeriods = IntStream.range(0, PERIOD_COUNT)
                .map(period -> findSourcePeriod(period, tableName))
                .toArray();
        long emptyCount = Arrays.stream(rowCounts).filter(count -> count == 0).count();
        notes.accept("base load follows " + date + " of " + tableName
                + (emptyCount == 0
                        ? ""
                        : ", where " + emptyCount + " half hours have no row and repeat the previous one"));
        Map<String, double[]> means = new LinkedHashMap<>();
        sumsByColumn.forEach((column, sums) -> means.put(
                column,
                Arrays.stream(sourcePeriods)
                        .mapToDouble(period -> sums[period] / rowCounts[period])
                        .toArray()));
        return means;
    }

    private int findSourcePeriod(int period, String tableName) {
        for (int source = period; source >= Math.max(0, period - MAX_GAP_PERIODS); source--) {
            if (rowCounts[source] > 0) {
                return source;
            }
        }
        throw new InvalidInputException(tableName + ": expected rows for all of " + Objects.toString(date, "a day")
                + ", but there is none for " + LocalTime.MIDNIGHT.plusMinutes((long) period * PERIOD_MINUTES));
    }
}
