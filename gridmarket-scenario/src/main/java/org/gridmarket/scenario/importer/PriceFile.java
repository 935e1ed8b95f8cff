package org.gridmarket.scenario.importer;

import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.importer.PriceSeries.Period;
import org.jspecify.annotations.Nullable;

/** Reads a price file, and determines the interval that each row covers. */
final class PriceFile {
    private static final Duration HALF_HOUR = Duration.ofMinutes(30);
    private static final Duration HOUR = Duration.ofHours(1);
    private static final Duration DAY = Duration.ofDays(1);
    private static final List<Duration> SETTLEMENT_LENGTHS =
            List.of(Duration.ofMinutes(5), Duration.ofMinutes(15), HALF_HOUR, HOUR);

    /**
     * A row with a start time. The two instants differ only for a local time that occurs twice.
     *
     * @param location the file, row, field and value, for messages
     */
    private record TimedRow(long earlierMillis, long laterMillis, int price, String location) {}

    private final Path file;
    private final ColumnMapping<PriceColumn> columns;
    private final boolean usesPeriodNumbers;
    private final ZoneId zone;
    private final @Nullable Duration statedLength;

    PriceFile(Path file, Map<PriceColumn, String> columnOverrides, ZoneId zone, @Nullable Duration statedLength) {
        if (statedLength != null) {
            Limits.checkRange("period minutes", statedLength.toMinutes(), 1, DAY.toMinutes());
        }
        this.file = file;
        this.zone = zone;
        this.statedLength = statedLength;
        columns = new ColumnMapping<>(file, PriceColumn.values(), columnOverrides);
        // A period is unambiguous at a clock change, whereas a start without an offset is not.
        usesPeriodNumbers = columns.hasColumn(PriceColumn.PERIOD) && !columnOverrides.containsKey(PriceColumn.START);
    }

    /** Returns the periods by their start in epoch milliseconds. */
    NavigableMap<Long, Period> readPeriods() {
        return usesPeriodNumbers ? readNumberedPeriods() : assignEnds(readPricesByStart());
    }

    private NavigableMap<Long, Period> readNumberedPeriods() {
        Duration length = Objects.requireNonNullElseGet(statedLength, this::inferSettlementLength);
        String periodColumn = columns.getColumn(PriceColumn.PERIOD);
        NavigableMap<Long, Period> periods = new TreeMap<>();
        forEachRow(PriceColumn.DATE, row -> {
            LocalDate date = row.getDate(columns.getColumn(PriceColumn.DATE));
            long number = row.getInteger(periodColumn);
            if (number < 1 || number > countPeriods(date, length)) {
                throw row.createError(
                        periodColumn,
                        date + " has the periods 1 to " + countPeriods(date, length) + " in " + zone
                                + " with --period-minutes " + length.toMinutes());
            }
            long startMillis = date.atStartOfDay(zone).toInstant().toEpochMilli() + (number - 1) * length.toMillis();
            if (periods.put(startMillis, new Period(startMillis + length.toMillis(), readPrice(row))) != null) {
                throw row.createError(periodColumn, "the period already has a price");
            }
        });
        return periods;
    }

    /** Returns the shortest length at which some day is complete and none is too long, or else half an hour. */
    private Duration inferSettlementLength() {
        Map<LocalDate, Long> lastNumbers = new HashMap<>();
        forEachRow(
                PriceColumn.DATE,
                row -> lastNumbers.merge(
                        row.getDate(columns.getColumn(PriceColumn.DATE)),
                        row.getInteger(columns.getColumn(PriceColumn.PERIOD)),
                        Math::max));
        Duration length = SETTLEMENT_LENGTHS.stream()
                .filter(candidate -> lastNumbers.entrySet().stream()
                                .mapToLong(day -> day.getValue() - countPeriods(day.getKey(), candidate))
                                .max()
                                .orElse(-1)
                        == 0)
                .findFirst()
                .orElse(HALF_HOUR);
        if (length.equals(HOUR) && lastNumbers.size() == 1) {
            throw new InvalidInputException(file + ": the periods are ambiguous, because they can be a day of hours or"
                    + " half a day of half hours; pass --period-minutes 60 or --period-minutes 30");
        }
        return length;
    }

    private long countPeriods(LocalDate date, Duration length) {
        return Duration.between(date.atStartOfDay(zone), date.plusDays(1).atStartOfDay(zone))
                .dividedBy(length);
    }

    /** A local time that occurs twice is resolved by the order of the rows, which may be oldest or newest first. */
    private NavigableMap<Long, Integer> readPricesByStart() {
        String column = columns.getColumn(PriceColumn.START);
        List<TimedRow> rows = new ArrayList<>();
        forEachRow(
                PriceColumn.START,
                row -> rows.add(new TimedRow(
                        row.getTime(column), row.getLaterTime(column), readPrice(row), row.describeField(column))));
        if (!rows.isEmpty()
                && rows.get(0).earlierMillis() > rows.get(rows.size() - 1).earlierMillis()) {
            Collections.reverse(rows);
        }
        NavigableMap<Long, Integer> prices = new TreeMap<>();
        long previousMillis = Long.MIN_VALUE;
        for (TimedRow row : rows) {
            boolean isSecondOccurrence = row.earlierMillis() <= previousMillis && previousMillis <= row.laterMillis();
            long startMillis = isSecondOccurrence ? row.laterMillis() : row.earlierMillis();
            if (prices.put(startMillis, row.price()) != null) {
                throw new InvalidInputException(row.location() + ": the period already has a price"
                        + (row.earlierMillis() == row.laterMillis()
                                ? ""
                                : "; this time occurs twice in " + zone
                                        + ", so put the rows in chronological order or add offsets"));
            }
            previousMillis = startMillis;
        }
        return prices;
    }

    private NavigableMap<Long, Period> assignEnds(NavigableMap<Long, Integer> pricesByStart) {
        Duration fileLength = findCommonStep(List.copyOf(pricesByStart.keySet()));
        Map<LocalDate, Duration> lengthsByDate = pricesByStart.keySet().stream()
                .collect(Collectors.groupingBy(
                        startMillis -> toLocalTime(startMillis).toLocalDate(),
                        Collectors.collectingAndThen(Collectors.toList(), starts -> selectLength(starts, fileLength))));
        NavigableMap<Long, Period> periods = new TreeMap<>();
        pricesByStart.forEach((startMillis, price) -> {
            Duration length =
                    lengthsByDate.getOrDefault(toLocalTime(startMillis).toLocalDate(), fileLength);
            long endMillis = startMillis + length.toMillis();
            long nextMillis = Objects.requireNonNullElse(pricesByStart.higherKey(startMillis), endMillis);
            // A block of local time is an hour longer in the night when clocks go back.
            boolean isLocalBlock =
                    length.compareTo(HOUR) > 0 && measureLocalMillis(startMillis, nextMillis) == length.toMillis();
            periods.put(startMillis, new Period(isLocalBlock ? nextMillis : Math.min(endMillis, nextMillis), price));
        });
        return periods;
    }

    /** A whole day of hourly rows is hourly even in a finer file, because markets change their resolution. */
    private Duration selectLength(List<Long> dayStarts, Duration fileLength) {
        if (statedLength != null) {
            return statedLength;
        }
        boolean isHourly =
                dayStarts.size() == countPeriods(toLocalTime(dayStarts.get(0)).toLocalDate(), HOUR)
                        && findCommonStep(dayStarts).equals(HOUR);
        return isHourly ? HOUR : fileLength;
    }

    /**
     * Returns the longest divisor of a day that also divides every step between {@code starts}, or half an hour for one
     * start. Steps are measured both in UTC and on the local clock, on which blocks of several hours are regular.
     */
    private Duration findCommonStep(List<Long> starts) {
        if (starts.size() == 1) {
            return HALF_HOUR;
        }
        BigInteger stepMillis = BigInteger.valueOf(DAY.toMillis());
        BigInteger localStepMillis = stepMillis;
        for (int index = 1; index < starts.size(); index++) {
            stepMillis = stepMillis.gcd(BigInteger.valueOf(starts.get(index) - starts.get(index - 1)));
            localStepMillis = localStepMillis.gcd(
                    BigInteger.valueOf(measureLocalMillis(starts.get(index - 1), starts.get(index))));
        }
        return Duration.ofMillis(stepMillis.max(localStepMillis).longValueExact());
    }

    private long measureLocalMillis(long fromMillis, long toMillis) {
        return Duration.between(toLocalTime(fromMillis), toLocalTime(toMillis)).toMillis();
    }

    private void forEachRow(PriceColumn timeRole, Consumer<CsvTable> action) {
        try (CsvTable row = columns.openTable(List.of(PriceColumn.PRICE, timeRole), zone)) {
            while (row.readRow()) {
                action.accept(row);
            }
        }
    }

    private int readPrice(CsvTable row) {
        return row.getPrice(columns.getColumn(PriceColumn.PRICE));
    }

    private LocalDateTime toLocalTime(long millis) {
        return LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), zone);
    }
}
