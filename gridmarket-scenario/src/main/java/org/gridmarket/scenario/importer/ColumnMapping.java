package org.gridmarket.scenario.importer;

import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.scenario.csv.CsvTable;

/** The column of a file for each role: the one that the user named, or else one with a known name. */
final class ColumnMapping<R extends Enum<R> & ColumnRole> {
    /** The zone of a file's times without an offset, and the note to print if it has such a time. */
    record FileZone(ZoneId id, String note) {}

    private static final Set<String> MISSING_VALUES = Set.of("", "-", "NA", "N/A", "N/E", "NULL", "NAN");

    private final Path file;
    private final Map<R, String> columns = new TreeMap<>();
    private final List<String> labels;

    ColumnMapping(Path file, R[] roles, Map<R, String> overrides) {
        this.file = file;
        List<String> candidates = new ArrayList<>(overrides.values());
        Arrays.stream(roles).forEach(role -> candidates.addAll(role.getKnownNames()));
        labels = CsvTable.readLabels(file, candidates);
        for (R role : roles) {
            role.getKnownNames().stream()
                    .filter(name -> findLabel(name).isPresent()
                            && overrides.values().stream().noneMatch(override -> CsvTable.isSameColumn(name, override)))
                    .findFirst()
                    .ifPresent(name -> columns.put(role, name));
        }
        columns.putAll(overrides);
    }

    boolean hasColumn(R role) {
        return columns.containsKey(role);
    }

    String getColumn(R role) {
        String column = columns.get(role);
        if (column == null) {
            throw new InvalidInputException(file + ": the header has none of the columns " + role.getKnownNames()
                    + "; name one with --column " + role.name().toLowerCase(Locale.ROOT) + "=NAME");
        }
        return column;
    }

    ColumnLabel getLabel(R role) {
        return new ColumnLabel(
                findLabel(getColumn(role)).orElse(getColumn(role)).trim());
    }

    /** Returns the file and the column, as the start of a message. */
    String describeColumn(R role) {
        return file + ": the column '" + getLabel(role).text() + "'";
    }

    /**
     * Returns the zone of the times without an offset: the one that the header states for any of {@code timeRoles}, or
     * else {@code defaultZone}.
     */
    FileZone selectZone(List<R> timeRoles, ZoneId defaultZone) {
        Map<ZoneId, R> rolesByZone = new LinkedHashMap<>();
        for (R role : timeRoles) {
            try {
                if (hasColumn(role)) {
                    getLabel(role).findZone().ifPresent(zone -> rolesByZone.putIfAbsent(zone, role));
                }
            } catch (DateTimeException exception) {
                throw new InvalidInputException(describeColumn(role) + ": " + exception.getMessage(), exception);
            }
        }
        if (rolesByZone.size() > 1) {
            throw new InvalidInputException(file + ": the columns "
                    + rolesByZone.values().stream()
                            .map(role -> getLabel(role).text())
                            .toList()
                    + " state different time zones; name columns of one zone with --column");
        }
        ZoneId zone = rolesByZone.keySet().stream().findFirst().orElse(defaultZone);
        return new FileZone(
                zone,
                "times without an offset are read in " + zone
                        + (rolesByZone.isEmpty() ? "; see --time-zone" : ", as the header states"));
    }

    boolean isMissing(CsvTable row, R role) {
        return MISSING_VALUES.contains(row.getText(getColumn(role)).toUpperCase(Locale.ROOT));
    }

    private Optional<String> findLabel(String name) {
        return labels.stream()
                .filter(label -> CsvTable.isSameColumn(label, name))
                .findFirst();
    }

    CsvTable openTable(List<R> requiredRoles, ZoneId zone) {
        requiredRoles.forEach(this::getColumn);
        return CsvTable.open(file, columns.values(), zone);
    }
}
