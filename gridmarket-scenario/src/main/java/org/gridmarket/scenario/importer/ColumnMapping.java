package org.gridmarket.scenario.importer;

import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.scenario.csv.CsvTable;

/** The column of a file for each role: the one that the user named, or else one with a known name. */
final class ColumnMapping<R extends Enum<R> & ColumnRole> {
    private final Path file;
    private final Map<R, String> columns = new TreeMap<>();

    ColumnMapping(Path file, R[] roles, Map<R, String> overrides) {
        this.file = file;
        List<String> candidates = new ArrayList<>(overrides.values());
        Arrays.stream(roles).forEach(role -> candidates.addAll(role.getKnownNames()));
        List<String> present = CsvTable.findColumns(file, candidates);
        for (R role : roles) {
            role.getKnownNames().stream()
                    .filter(name -> present.contains(name)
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

    CsvTable openTable(List<R> requiredRoles, ZoneId zone) {
        requiredRoles.forEach(this::getColumn);
        return CsvTable.open(file, columns.values(), zone);
    }
}
