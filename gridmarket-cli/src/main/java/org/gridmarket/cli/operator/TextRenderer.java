package org.gridmarket.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Renders a JSON object for a terminal: its values one to a line, then each array of objects as a table. */
final class TextRenderer {
    private TextRenderer() {}

    static String render(JsonNode object) {
        List<List<String>> values = new ArrayList<>();
        StringBuilder tables = new StringBuilder();
        flatten(object).forEach((name, value) -> {
            if (value.path(0).isObject()) {
                tables.append('\n').append(name).append(":\n").append(renderTable(value));
            } else {
                values.add(List.of(name, formatValue(value)));
            }
        });
        return alignColumns(values) + tables;
    }

    private static String renderTable(JsonNode array) {
        List<Map<String, JsonNode>> objects =
                array.valueStream().map(TextRenderer::flatten).toList();
        List<String> header = objects.stream()
                .flatMap(object -> object.keySet().stream())
                .distinct()
                .toList();
        List<List<String>> rows = new ArrayList<>(List.of(header));
        objects.forEach(object -> rows.add(
                header.stream().map(name -> formatValue(object.get(name))).toList()));
        return alignColumns(rows);
    }

    /** Replaces nested objects by their members, under dotted names. */
    private static Map<String, JsonNode> flatten(JsonNode object) {
        Map<String, JsonNode> members = new LinkedHashMap<>();
        object.forEachEntry((name, value) -> {
            if (value.isObject()) {
                flatten(value).forEach((innerName, innerValue) -> members.put(name + "." + innerName, innerValue));
            } else {
                members.put(name, value);
            }
        });
        return members;
    }

    static String formatValue(@Nullable JsonNode value) {
        if (value == null || (value.isArray() && value.isEmpty())) {
            return "-";
        }
        if (value.isArray()) {
            return value.valueStream().map(TextRenderer::formatValue).collect(Collectors.joining(", "));
        }
        if (value.isObject()) {
            return value.propertyStream()
                    .map(member -> member.getKey() + "=" + formatValue(member.getValue()))
                    .collect(Collectors.joining(" ", "{", "}"));
        }
        return value.isNumber() ? value.decimalValue().toPlainString() : value.asText();
    }

    private static String alignColumns(List<List<String>> rows) {
        if (rows.isEmpty()) {
            return "";
        }
        String format = IntStream.range(0, rows.get(0).size())
                .map(column ->
                        rows.stream().mapToInt(row -> row.get(column).length()).reduce(1, Math::max))
                .mapToObj(width -> "%-" + width + "s")
                .collect(Collectors.joining("  "));
        return rows.stream()
                .map(row -> format.formatted(row.toArray()).stripTrailing() + "\n")
                .collect(Collectors.joining());
    }
}
