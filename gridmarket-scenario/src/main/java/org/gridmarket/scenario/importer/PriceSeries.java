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
import java.util.TreeMap;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.scenario.csv.CsvTable;

/** The half-hourly prices of a file, in pence per MWh. */
public final class PriceSeries {
    private final Path file;
    private final ZoneId zone;
    private final NavigableMap<Long, Integer> pricesByStart = new TreeMap<>();

    private PriceSeries(Path file, ZoneId zone) {
        this.file = file;
        this.zone = zone;
    }

    /** Reads a file in which settlement period 1 starts at midnight in {@code zone}. */
    public static PriceSeries read(Path file, Map<PriceColumn, String> columnOverrides, ZoneId zone) {
        ColumnMapping<PriceColumn> columns = new ColumnMapping<>(file, PriceColumn.values(), columnOverrides);
        // A period is unambiguous at a clock change, whereas a start without an offset is not.
        boolean usesPeriods = columns.hasColumn(PriceColumn.PERIOD) && !columnOverrides.containsKey(PriceColumn.START);
        PriceSeries series = new PriceSeries(file, zone);
        try (CsvTable row = columns.openTable(
                List.of(PriceColumn.PRICE, usesPeriods ? PriceColumn.DATE : PriceColumn.START), zone)) {
            String timeColumn = columns.getColumn(usesPeriods ? PriceColumn.PERIOD : PriceColumn.START);
            while (row.readRow()) {
                long startMillis = usesPeriods
                        ? series.parsePeriodStart(row, columns.getColumn(PriceColumn.DATE), timeColumn)
                        : row.getAlignedTime(timeColumn, BaseLoad.PERIOD_MILLIS);
                if (series.pricesByStart.put(startMillis, row.getPrice(columns.getColumn(PriceColumn.PRICE))) != null) {
                    throw row.createError(timeColumn, "the half hour already has a price");
                }
            }
        }
        if (series.pricesByStart.isEmpty()) {
            throw new InvalidInputException(file + ": the file has no rows");
        }
        return series;
    }

    int getPrice(long startMillis) {
        Integer price = pricesByStart.get(startMillis);
        if (price == null) {
            throw new InvalidInputException(file + ": no price for " + Instant.ofEpochMilli(startMillis)
                    + "; the file runs from " + Instant.ofEpochMilli(pricesByStart.firstKey()) + " to "
                    + Instant.ofEpochMilli(getEndMillis()));
        }
        return price;
    }

    boolean coversTime(long millis) {
        return millis >= pricesByStart.firstKey() && millis < getEndMillis();
    }

    long getEndMillis() {
        return pricesByStart.lastKey() + BaseLoad.PERIOD_MILLIS;
    }

    LocalDate getFirstWholeDate() {
        return toLocalTime(pricesByStart.firstKey() - 1).toLocalDate().plusDays(1);
    }

    ZonedDateTime toLocalTime(long millis) {
        return Instant.ofEpochMilli(millis).atZone(zone);
    }

    private long parsePeriodStart(CsvTable row, String dateColumn, String periodColumn) {
        ZonedDateTime midnight = row.getDate(dateColumn).atStartOfDay(zone);
        long periodCount = Duration.between(midnight, midnight.plusDays(1)).toMillis() / BaseLoad.PERIOD_MILLIS;
        long period = row.getInteger(periodColumn);
        if (period < 1 || period > periodCount) {
            throw row.createError(
                    periodColumn, midnight.toLocalDate() + " has the periods 1 to " + periodCount + " in " + zone);
        }
        return midnight.toInstant().toEpochMilli() + (period - 1) * BaseLoad.PERIOD_MILLIS;
    }
}
