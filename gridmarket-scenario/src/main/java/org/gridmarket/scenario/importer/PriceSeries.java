package org.gridmarket.scenario.importer;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.gridmarket.core.InvalidInputException;
import org.jspecify.annotations.Nullable;

/** The prices of a file, in pence per MWh, for periods of any length. */
public final class PriceSeries {
    record Period(long endMillis, int price) {}

    private final Path file;
    private final ZoneId zone;
    private final NavigableMap<Long, Period> periodsByStart;

    private PriceSeries(Path file, ZoneId zone, NavigableMap<Long, Period> periodsByStart) {
        if (periodsByStart.isEmpty()) {
            throw new InvalidInputException(file + ": the file has no rows");
        }
        this.file = file;
        this.zone = zone;
        this.periodsByStart = periodsByStart;
    }

    /**
     * How to read a price file.
     *
     * @param zone the zone of days, and of times for which the file states none
     * @param periodLength the time that one row covers, or null to take it from the rows
     * @param unit the unit of the prices, or null to take it from the header
     */
    public record Options(
            Map<PriceColumn, String> columnOverrides,
            ZoneId zone,
            @Nullable Duration periodLength,
            @Nullable PriceUnit unit) {}

    /** Reads a file in which settlement period 1 starts at midnight. {@code notes} receives each assumption. */
    public static PriceSeries read(Path file, Options options, Consumer<String> notes) {
        return new PriceSeries(file, options.zone(), new PriceFile(file, options, notes).readPeriods());
    }

    /** Returns the time-weighted mean price, and throws if the file omits any part of the interval. */
    int computeMeanPrice(long startMillis, long durationMillis) {
        long endMillis = startMillis + durationMillis;
        long weightedSum = 0;
        for (long fromMillis = startMillis; fromMillis < endMillis; ) {
            Period period = findPeriod(fromMillis);
            long toMillis = Math.min(endMillis, period.endMillis());
            weightedSum += period.price() * (toMillis - fromMillis);
            fromMillis = toMillis;
        }
        return (int) Math.rint((double) weightedSum / durationMillis);
    }

    /** Returns the distinct lengths of the periods, in ascending order. */
    List<Long> listPeriodMinutes() {
        return periodsByStart.entrySet().stream()
                .map(entry -> Duration.ofMillis(entry.getValue().endMillis() - entry.getKey())
                        .toMinutes())
                .distinct()
                .sorted()
                .toList();
    }

    boolean coversTime(long millis) {
        return millis >= periodsByStart.firstKey() && millis < getEndMillis();
    }

    long getEndMillis() {
        return periodsByStart.lastEntry().getValue().endMillis();
    }

    LocalDate getFirstWholeDate() {
        return toLocalTime(periodsByStart.firstKey() - 1).toLocalDate().plusDays(1);
    }

    ZonedDateTime toLocalTime(long millis) {
        return Instant.ofEpochMilli(millis).atZone(zone);
    }

    private Period findPeriod(long millis) {
        Map.Entry<Long, Period> entry = periodsByStart.floorEntry(millis);
        if (entry == null || entry.getValue().endMillis() <= millis) {
            throw new InvalidInputException(file + ": no price for " + Instant.ofEpochMilli(millis)
                    + "; the file runs from " + Instant.ofEpochMilli(periodsByStart.firstKey()) + " to "
                    + Instant.ofEpochMilli(getEndMillis())
                    + ", and --period-minutes sets the time that one row covers");
        }
        return entry.getValue();
    }
}
