package org.gridmarket.scenario.importer.network;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.gridmarket.core.InvalidInputException;

/** A row of a pandapower table. Other rows refer to it by {@code index}, which need not be its position. */
record PandapowerRow(Path file, String table, String index, Map<String, JsonNode> values) {
    /** Returns the element's name, or its table and index if it has none. */
    String getName() {
        return getText("name").isEmpty() ? table + " " + index : getText("name");
    }

    /** Returns an empty string for a missing value. */
    String getText(String column) {
        JsonNode value = values.get(column);
        return value == null || value.isNull() ? "" : value.asText().trim();
    }

    double getNumber(String column) {
        double value = getNumber(column, Double.NaN);
        if (!Double.isFinite(value)) {
            throw createError(column, "expected a number");
        }
        return value;
    }

    double getNumber(String column, double defaultValue) {
        try {
            return getText(column).isEmpty() ? defaultValue : Double.parseDouble(getText(column));
        } catch (NumberFormatException exception) {
            throw createError(column, "expected a number");
        }
    }

    /** Returns the index of another row, which pandas may have stored as a float. */
    String getReference(String column) {
        return String.valueOf((long) getNumber(column));
    }

    boolean isFalse(String column) {
        return Set.of("false", "0", "0.0").contains(getText(column).toLowerCase(Locale.ROOT));
    }

    InvalidInputException createError(String column, String reason) {
        return new InvalidInputException(file + ", table " + table + ", row " + index + ", field " + column
                + ", value '" + getText(column) + "': " + reason);
    }
}
