package org.gridmarket.scenario.importer;

import java.math.BigInteger;
import java.math.RoundingMode;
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
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.LoggedTime;
import org.gridmarket.scenario.importer.PriceSeries.Period;
import org.jspecify.annotations.Nullable;

/** Reads a price file, and determines the interval that each row covers. */
final class PriceFile {
    private static final Duration HALF_HOUR = Duration.ofMinutes(30);
    private static final Duration HOUR = Duration.ofHours(1);
    private static final Duration DAY = Duration.ofDays(1);
    private static final List<Duration> SETTLEMENT_LENGTHS =
            List.of(Duration.ofMinutes(5), Duration.ofMinutes(15), HALF_HOUR, HOUR);

    /** Periods start at multiples of this, so an end just before one is inclusive, as in 17:00 to 17:29. */
    private static final long GRID_MILLIS = Duration.ofMinutes(5).toMillis();

    /**
     * A row with a start time.
     *
     * @param end null if the row states none
     * @param location the file, row, field and value, for messages
     */
    private record TimedRow(LoggedTime start, @Nullable LoggedTime end, int price, String location) {}

    private final Path file;
    private final ColumnMapping<PriceColumn> columns;
    private final boolean usesPeriodNumbers;
    private final ZoneId zone;
    private final String zoneNote;
    private final @Nullable Duration statedLength;

    /** The power of ten that converts the file's prices to pounds per MWh. */
    private final int priceExponent;

    private final Consumer<String> notes;

    PriceFile(Path file, PriceSeries.Options options, Consumer<String> notes) {
        statedLength = options.periodLength();
        if (statedLength != null) {
            InputBounds.checkRange("period minutes", statedLength.toMinutes(), 1, DAY.toMinutes());
        }
        this.file = file;
        this.notes = notes;
        columns = new ColumnMapping<>(file, PriceColumn.values(), options.columnOverrides());
        // A period is unambiguous at a clock change, whereas a start without an offset is not.
        usesPeriodNumbers = columns.hasColumn(PriceColumn.PERIOD)
                && !options.columnOverrides().containsKey(PriceColumn.START);
        List<PriceColumn> timeRoles =
                usesPeriodNumbers ? List.of(PriceColumn.DATE) : List.of(PriceColumn.START, PriceColumn.END);
        ColumnMapping.FileZone fileZone = columns.selectZone(timeRoles, options.zone());
        zone = fileZone.id();
        zoneNote = fileZone.note();
        PriceUnit unit = options.unit();
        priceExponent = unit != null
                ? unit.getExponent()
                : PriceUnit.inferExponent(
                        columns.getLabel(PriceColumn.PRICE), columns.describeColumn(PriceColumn.PRICE), notes);
    }

    /** Returns the periods by their start in epoch milliseconds. */
    NavigableMap<Long, Period> readPeriods() {
        return usesPeriodNumbers ? readNumberedPeriods() : assignEnds(resolveStarts(readTimedRows()));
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
            Period period = new Period(startMillis + length.toMillis(), readPrice(row));
            Period first = periods.putIfAbsent(startMillis, period);
            if (first != null) {
                checkRepeatedRow(first.equals(period), row.describeField(periodColumn));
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

    private List<TimedRow> readTimedRows() {
        String column = columns.getColumn(PriceColumn.START);
        List<TimedRow> rows = new ArrayList<>();
        forEachRow(PriceColumn.START, row -> {
            List<LoggedTime> times = row.getLoggedTimes(column);
            InputBounds.checkTime(
                    row.describeField(column) + ": the time", times.get(0).earlierMillis());
            LoggedTime end = readEnd(row, times);
            // With stated ends, an omitted row cannot lengthen another one. It is an error only if a slot needs it.
            if (end == null || !columns.isMissing(row, PriceColumn.PRICE)) {
                rows.add(new TimedRow(times.get(0), end, readPrice(row), row.describeField(column)));
            } else {
                notes.accept(row.describeField(columns.getColumn(PriceColumn.PRICE))
                        + ": the row has no price, and is left out");
            }
        });
        if (rows.stream().anyMatch(row -> !row.start().hasOffset())) {
            notes.accept(zoneNote);
        }
        return rows;
    }

    private @Nullable LoggedTime readEnd(CsvTable row, List<LoggedTime> startFieldTimes) {
        if (statedLength != null) {
            return null;
        }
        if (startFieldTimes.size() > 1) {
            return startFieldTimes.get(1);
        }
        return columns.hasColumn(PriceColumn.END) && !columns.isMissing(row, PriceColumn.END)
                ? row.getLoggedTime(columns.getColumn(PriceColumn.END))
                : null;
    }

    /** A local time that occurs twice is resolved by the order of the rows, which may be oldest or newest first. */
    private NavigableMap<Long, TimedRow> resolveStarts(List<TimedRow> rows) {
        if (!rows.isEmpty()
                && rows.get(0).start().earlierMillis()
                        > rows.get(rows.size() - 1).start().earlierMillis()) {
            Collections.reverse(rows);
        }
        NavigableMap<Long, TimedRow> rowsByStart = new TreeMap<>();
        long previousMillis = Long.MIN_VALUE;
        for (TimedRow row : rows) {
            LoggedTime start = row.start();
            long startMillis =
                    previousMillis <= start.laterMillis() ? start.resolveAfter(previousMillis) : start.earlierMillis();
            TimedRow first = rowsByStart.putIfAbsent(startMillis, row);
            if (first != null && start.earlierMillis() != start.laterMillis()) {
                throw new InvalidInputException(
                        row.location() + ": the period already has a price; this time occurs twice in " + zone
                                + ", so put the rows in chronological order or add offsets");
            } else if (first != null) {
                checkRepeatedRow(
                        first.price() == row.price() && Objects.equals(first.end(), row.end()), row.location());
            }
            previousMillis = startMillis;
        }
        return rowsByStart;
    }

    private void checkRepeatedRow(boolean isEqual, String location) {
        if (!isEqual) {
            throw new InvalidInputException(location + ": the period already has a price");
        }
        notes.accept(location + ": the row is repeated, and counts once");
    }

    private NavigableMap<Long, Period> assignEnds(NavigableMap<Long, TimedRow> rowsByStart) {
        Duration fileLength = findCommonStep(List.copyOf(rowsByStart.keySet()));
        Map<LocalDate, Duration> lengthsByDate = rowsByStart.keySet().stream()
                .collect(Collectors.groupingBy(
                        startMillis -> toLocalTime(startMillis).toLocalDate(),
                        Collectors.collectingAndThen(Collectors.toList(), starts -> selectLength(starts, fileLength))));
        NavigableMap<Long, Period> periods = new TreeMap<>();
        rowsByStart.forEach((startMillis, row) -> {
            long nextMillis =
                    Objects.requireNonNullElse(rowsByStart.higherKey(startMillis), InputBounds.MAX_TIME_MILLIS);
            LoggedTime end = row.end();
            long endMillis = end != null
                    ? resolveEnd(startMillis, end, nextMillis, row.location())
                    : inferEnd(
                            startMillis,
                            lengthsByDate.getOrDefault(toLocalTime(startMillis).toLocalDate(), fileLength),
                            nextMillis);
            periods.put(startMillis, new Period(endMillis, row.price()));
        });
        return periods;
    }

    private long resolveEnd(long startMillis, LoggedTime end, long nextMillis, String location) {
        long endMillis = end.resolveAfter(startMillis);
        long shortfallMillis = Math.floorMod(-endMillis, GRID_MILLIS);
        if (startMillis % GRID_MILLIS == 0
                && shortfallMillis <= Duration.ofMinutes(1).toMillis()) {
            endMillis += shortfallMillis;
        }
        // When clocks go back, the first of the two rows "02:00 - 03:00" ends at the second one's start.
        if (!end.hasOffset() && measureLocalMillis(startMillis, endMillis) == nextMillis - startMillis) {
            return nextMillis;
        }
        if (endMillis <= startMillis || endMillis > nextMillis) {
            throw new InvalidInputException(location + ": the period ends at " + Instant.ofEpochMilli(endMillis)
                    + (endMillis > nextMillis ? ", after the next one starts" : ", which is not after its start"));
        }
        return endMillis;
    }

    private long inferEnd(long startMillis, Duration length, long nextMillis) {
        // A block of local time is an hour longer in the night when clocks go back.
        boolean isLocalBlock =
                length.compareTo(HOUR) > 0 && measureLocalMillis(startMillis, nextMillis) == length.toMillis();
        return isLocalBlock ? nextMillis : Math.min(startMillis + length.toMillis(), nextMillis);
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
        return (int) row.getNumber(
                columns.getColumn(PriceColumn.PRICE),
                price -> Units.fromPoundsPerMwh(price.scaleByPowerOfTen(priceExponent), RoundingMode.HALF_EVEN));
    }

    private LocalDateTime toLocalTime(long millis) {
        return LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), zone);
    }
}
