package org.gridmarket.scenario.importer;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.Units;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.LoggedTime;
import org.jspecify.annotations.Nullable;

/** Reads a charging log, and counts the rows that it skips or changes. */
public final class SessionLog {
    /** Above the fastest public chargers. */
    private static final long MAX_PLAUSIBLE_WATTS = 400_000;

    /** Before networked chargers, and after the dates of an unset clock: 1900, 1970, 1980, 2000 and 2001. */
    private static final long MIN_PLAUSIBLE_MILLIS =
            Instant.parse("2005-01-01T00:00:00Z").toEpochMilli();

    private static final long MAX_PLAUSIBLE_STAY_MILLIS = Duration.ofDays(365).toMillis();
    private static final int KWH_EXPONENT = 3;
    private static final List<SessionColumn> REQUIRED_COLUMNS =
            List.of(SessionColumn.DEVICE, SessionColumn.START, SessionColumn.END, SessionColumn.ENERGY);
    private static final List<SessionColumn> TIME_COLUMNS =
            List.of(SessionColumn.START, SessionColumn.END, SessionColumn.START_DATE, SessionColumn.END_DATE);

    private final ColumnMapping<SessionColumn> columns;

    /** The power of ten that converts the file's energies to kWh. */
    private final int energyExponent;

    private final Map<ChargingSession, Long> rowNumbersBySession = new LinkedHashMap<>();

    /** The key is a note's text, with {@code %d} for the row count. */
    private final Map<String, List<Long>> rowNumbersByNote = new TreeMap<>();

    private boolean hasLocalTimes;

    private SessionLog(Path file, Map<SessionColumn, String> columnOverrides) {
        columns = new ColumnMapping<>(file, SessionColumn.values(), columnOverrides);
        REQUIRED_COLUMNS.forEach(columns::getColumn);
        energyExponent =
                columns.getLabel(SessionColumn.ENERGY).findEnergyExponent().orElse(KWH_EXPONENT) - KWH_EXPONENT;
    }

    /**
     * Returns the usable sessions, each shortened to 24 hours.
     *
     * @param zone the zone of times for which the file states none
     */
    public static List<ChargingSession> readSessions(
            Path file, Map<SessionColumn, String> columnOverrides, ZoneId zone, Consumer<String> notes) {
        SessionLog log = new SessionLog(file, columnOverrides);
        ColumnMapping.FileZone fileZone = log.columns.selectZone(TIME_COLUMNS, zone);
        try (CsvTable row = log.columns.openTable(REQUIRED_COLUMNS, fileZone.id())) {
            while (row.readRow()) {
                log.addRow(row);
            }
        }
        List<ChargingSession> sessions = log.rowNumbersBySession.keySet().stream()
                .map(SessionLog::shortenStay)
                .toList();
        log.countOverlaps();
        if (log.hasLocalTimes) {
            notes.accept(fileZone.note());
        }
        log.rowNumbersByNote.forEach(
                (text, rowNumbers) -> notes.accept(text.replace("%d", String.valueOf(rowNumbers.size()))
                        + "; the first is row " + Collections.min(rowNumbers)));
        if (sessions.isEmpty()) {
            throw new InvalidInputException(file + ": the file has no usable session");
        }
        return sessions;
    }

    private void addRow(CsvTable row) {
        if (REQUIRED_COLUMNS.stream().anyMatch(role -> columns.isMissing(row, role))) {
            countRow("skipped %d rows in which a value is missing", row.getRowNumber());
            return;
        }
        ChargingSession session = parseRow(row);
        String defect = findDefect(session);
        if (defect != null) {
            countRow("skipped %d rows in which " + defect, row.getRowNumber());
        } else if (rowNumbersBySession.putIfAbsent(session, row.getRowNumber()) != null) {
            countRow("skipped %d rows that repeat an earlier one", row.getRowNumber());
        } else if (!shortenStay(session).equals(session)) {
            countRow(
                    "shortened %d stays to 24 hours, with a faster charger where their energy needs one",
                    row.getRowNumber());
        }
    }

    private void countOverlaps() {
        Map<String, Long> endMillisByOwner = new HashMap<>();
        rowNumbersBySession.entrySet().stream()
                .sorted(Map.Entry.comparingByKey(Comparator.comparingLong(ChargingSession::startMillis)))
                .forEachOrdered(entry -> {
                    ChargingSession session = shortenStay(entry.getKey());
                    if (session.startMillis() < endMillisByOwner.getOrDefault(session.ownerId(), 0L)) {
                        countRow(
                                "%d sessions overlap another of the same device, and count as further vehicles",
                                entry.getValue());
                    }
                    endMillisByOwner.merge(session.ownerId(), session.endMillis(), Math::max);
                });
    }

    private void countRow(String note, long rowNumber) {
        rowNumbersByNote.computeIfAbsent(note, key -> new ArrayList<>()).add(rowNumber);
    }

    private static ChargingSession shortenStay(ChargingSession session) {
        long endMillis = Math.min(session.endMillis(), session.startMillis() + ChargingSession.MAX_STAY_MILLIS);
        return new ChargingSession(session.ownerId(), session.startMillis(), endMillis, session.energyWh());
    }

    private static @Nullable String findDefect(ChargingSession session) {
        long stayMillis = session.endMillis() - session.startMillis();
        if (session.startMillis() < MIN_PLAUSIBLE_MILLIS
                || session.endMillis() > InputBounds.MAX_TIME_MILLIS
                || stayMillis > MAX_PLAUSIBLE_STAY_MILLIS) {
            return "a time is a placeholder: before 2005, after 2099 or over a year from the other";
        }
        if (stayMillis < 1000) {
            return "the end is not after the start";
        }
        if (session.energyWh() <= 0) {
            return "the energy is not above 0";
        }
        return session.energyWh() > InputBounds.MAX_ORDER_WH || session.computePowerWatts(0) > MAX_PLAUSIBLE_WATTS
                ? "the mean power is over " + MAX_PLAUSIBLE_WATTS / 1000 + " kW"
                : null;
    }

    private ChargingSession parseRow(CsvTable row) {
        long startMillis =
                parseTime(row, SessionColumn.START_DATE, SessionColumn.START).earlierMillis();
        return new ChargingSession(
                row.getId(columns.getColumn(SessionColumn.DEVICE)),
                startMillis,
                parseTime(row, SessionColumn.END_DATE, SessionColumn.END).resolveAfter(startMillis - 1),
                row.getNumber(
                        columns.getColumn(SessionColumn.ENERGY),
                        energy -> Units.fromKilo(energy.scaleByPowerOfTen(energyExponent))));
    }

    private LoggedTime parseTime(CsvTable row, SessionColumn dateRole, SessionColumn timeRole) {
        LoggedTime time = columns.hasColumn(dateRole)
                ? row.getLoggedTime(columns.getColumn(dateRole), columns.getColumn(timeRole))
                : row.getLoggedTime(columns.getColumn(timeRole));
        hasLocalTimes |= !time.hasOffset();
        return time;
    }
}
