package org.gridmarket.scenario.importer;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Limits;
import org.gridmarket.core.Units;
import org.gridmarket.scenario.csv.CsvTable;
import org.jspecify.annotations.Nullable;

/** One stay of a vehicle at a charger. */
public record ChargingSession(String ownerId, long startMillis, long endMillis, long energyWh) {
    /** Above the fastest public chargers. */
    private static final long MAX_PLAUSIBLE_WATTS = 400_000;

    /** An order would otherwise wait for slots beyond the market's horizon. */
    private static final long MAX_STAY_MILLIS = Duration.ofHours(24).toMillis();

    private static final Set<String> MISSING_VALUES = Set.of("", "NA", "N/A", "NULL", "NAN");
    private static final List<SessionColumn> REQUIRED_COLUMNS =
            List.of(SessionColumn.DEVICE, SessionColumn.START, SessionColumn.END, SessionColumn.ENERGY);

    /** Reads a log and shortens each stay to 24 hours. {@code notes} receives a count of the skipped rows by reason. */
    public static List<ChargingSession> readLog(
            Path file, Map<SessionColumn, String> columnOverrides, ZoneId zone, Consumer<String> notes) {
        ColumnMapping<SessionColumn> columns = new ColumnMapping<>(file, SessionColumn.values(), columnOverrides);
        List<ChargingSession> sessions = new ArrayList<>();
        Map<String, List<Long>> skippedRows = new TreeMap<>();
        List<Long> shortenedRows = new ArrayList<>();
        try (CsvTable row = columns.openTable(REQUIRED_COLUMNS, zone)) {
            while (row.readRow()) {
                ChargingSession session = parseRow(row, columns, zone);
                String defect = session == null ? "a value is missing" : session.findDefect();
                if (session != null && defect == null) {
                    long endMillis = Math.min(session.endMillis, session.startMillis + MAX_STAY_MILLIS);
                    sessions.add(
                            new ChargingSession(session.ownerId, session.startMillis, endMillis, session.energyWh));
                    if (endMillis < session.endMillis) {
                        shortenedRows.add(row.getRowNumber());
                    }
                } else {
                    skippedRows
                            .computeIfAbsent(defect, key -> new ArrayList<>())
                            .add(row.getRowNumber());
                }
            }
        }
        skippedRows.forEach((defect, rows) -> notes.accept(
                "skipped " + rows.size() + " rows in which " + defect + "; the first is row " + rows.get(0)));
        if (!shortenedRows.isEmpty()) {
            notes.accept("shortened " + shortenedRows.size()
                    + " stays to 24 hours, with a faster charger where their energy needs one; the first is row "
                    + shortenedRows.get(0));
        }
        if (sessions.isEmpty()) {
            throw new InvalidInputException(file + ": the file has no usable session");
        }
        return sessions;
    }

    /** Returns this stay at the same local time on {@code date}, with an owner of its own for each original day. */
    public ChargingSession moveToDate(LocalDate date, ZoneId zone) {
        ZonedDateTime start = Instant.ofEpochMilli(startMillis).atZone(zone);
        long shiftMillis = start.with(date).toInstant().toEpochMilli() - startMillis;
        return new ChargingSession(
                ownerId + "_" + start.toLocalDate(), startMillis + shiftMillis, endMillis + shiftMillis, energyWh);
    }

    /** Returns {@code chargerWatts}, or more if the session's energy proves that the charger is faster. */
    long computePowerWatts(long chargerWatts) {
        return Math.max(
                chargerWatts,
                Units.computePowerWatts(energyWh, Math.min(endMillis - startMillis, MAX_STAY_MILLIS) / 1000));
    }

    private @Nullable String findDefect() {
        if (endMillis - startMillis < 1000) {
            return "the end is not after the start";
        }
        if (energyWh <= 0) {
            return "the energy is not above 0";
        }
        return energyWh > Limits.MAX_ORDER_WH || computePowerWatts(0) > MAX_PLAUSIBLE_WATTS
                ? "the mean power is over " + MAX_PLAUSIBLE_WATTS / 1000 + " kW"
                : null;
    }

    private static @Nullable ChargingSession parseRow(CsvTable row, ColumnMapping<SessionColumn> columns, ZoneId zone) {
        for (SessionColumn role : REQUIRED_COLUMNS) {
            if (MISSING_VALUES.contains(row.getText(columns.getColumn(role)).toUpperCase(Locale.ROOT))) {
                return null;
            }
        }
        long startMillis = parseTime(row, columns, SessionColumn.START_DATE, SessionColumn.START);
        long endMillis = parseTime(row, columns, SessionColumn.END_DATE, SessionColumn.END);
        if (endMillis < startMillis) {
            endMillis = Instant.ofEpochMilli(endMillis)
                    .atZone(zone)
                    .withLaterOffsetAtOverlap()
                    .toInstant()
                    .toEpochMilli();
        }
        return new ChargingSession(
                row.getId(columns.getColumn(SessionColumn.DEVICE)),
                startMillis,
                endMillis,
                row.getNumber(columns.getColumn(SessionColumn.ENERGY), Units::fromKilo));
    }

    private static long parseTime(
            CsvTable row, ColumnMapping<SessionColumn> columns, SessionColumn date, SessionColumn time) {
        return columns.hasColumn(date)
                ? row.getTime(columns.getColumn(date), columns.getColumn(time))
                : row.getTime(columns.getColumn(time));
    }
}
