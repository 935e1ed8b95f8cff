package org.gridmarket.scenario.importer.network;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.gridmarket.core.InvalidInputException;

/** A row of a pandapower table. Other rows refer to it by {@code index}, which need not be its position. */
record PandapowerRow(Path file, String table, String index, Map<String, Integer> columns, JsonNode values) {
    /** Returns the element's name, or its table and index if it has none. */
    String getName() {
        return getText("name").isEmpty() ? table + " " + index : getText("name");
    }

    JsonNode getValue(String column) {
        return values.path(columns.getOrDefault(column, -1));
    }

    /** Returns a numeric attribute of the Python object in {@code column}, or NaN if it has none. */
    double getAttribute(String column, String attribute) {
        try {
            JsonNode attributes = PandapowerFile.unwrapObject(getValue(column));
            return PandapowerFile.unwrapObject(attributes.path(attribute)).asDouble(Double.NaN);
        } catch (JsonProcessingException exception) {
            throw createError(column, "expected a serialized object: " + exception.getOriginalMessage());
        }
    }

    /** Returns an empty string for a missing value. */
    String getText(String column) {
        JsonNode value = getValue(column);
        return value.isNull() ? "" : value.asText().trim();
    }

    double getNumber(String column) {
        double value = getNumber(column, Double.NaN);
        if (!Double.isFinite(value)) {
            throw createError(column, "expected a number");
        }
        return value;
    }

    /** Returns {@code defaultValue} for a missing value, which pandas writes as null or NaN. */
    double getNumber(String column, double defaultValue) {
        try {
            double value = getText(column).isEmpty() ? Double.NaN : Double.parseDouble(getText(column));
            return Double.isNaN(value) ? defaultValue : value;
        } catch (NumberFormatException exception) {
            throw createError(column, "expected a number");
        }
    }

    /** Returns the index of another row, which pandas may have stored as a float. */
    String getReference(String column) {
        return String.valueOf((long) getNumber(column));
    }

    boolean isTrue(String column) {
        return Set.of("true", "1", "1.0").contains(getText(column).toLowerCase(Locale.ROOT));
    }

    boolean isFalse(String column) {
        return Set.of("false", "0", "0.0").contains(getText(column).toLowerCase(Locale.ROOT));
    }

    /** Returns the file, table, row, field and value, as the prefix of a message. */
    String describeField(String column) {
        return file + ", table " + table + ", row " + index + ", field " + column + ", value '" + getText(column) + "'";
    }

    InvalidInputException createError(String column, String reason) {
        return new InvalidInputException(describeField(column) + ": " + reason);
    }
}
