package org.gridmarket.scenario.importer.network;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;

/**
 * The tables of a file from pandapower's {@code to_json}. Each is a JSON string in the "split" layout of pandas. A table
 * inside a dictionary is named by its path, such as {@code profiles/load}.
 */
final class PandapowerFile {
    /** SimBench's profile tables, the largest known content, are 116 MB in total. */
    private static final int MAX_FILE_BYTES = 500_000_000;

    private static final ObjectReader READER = new ObjectMapper(JsonFactory.builder()
                    .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxStringLength(MAX_FILE_BYTES)
                            .build())
                    .build())
            .readerFor(JsonNode.class);

    private final Path file;
    private final JsonNode tables;

    PandapowerFile(Path file) {
        this.file = file;
        InputBounds.checkRange(file + ": size in bytes", file.toFile().length(), 0, MAX_FILE_BYTES);
        try (InputStream input = new FileInputStream(file.toFile())) {
            tables = unwrapObject(READER.readTree(input));
        } catch (JsonParseException exception) {
            throw new InvalidInputException(
                    file + ", line " + exception.getLocation().getLineNr()
                            + ": expected pandapower JSON or a SimBench directory: " + exception.getOriginalMessage(),
                    exception);
        } catch (IOException exception) {
            throw new InvalidInputException(
                    file + ": expected pandapower JSON or a SimBench directory: " + exception.getMessage(), exception);
        }
        if (!hasTable("bus")) {
            throw new InvalidInputException(file + ": not a pandapower network, because it has no table _object.bus");
        }
        String version = tables.path("version").asText();
        if (version.startsWith("1.")) {
            throw new InvalidInputException(file + ": pandapower " + version
                    + " has other units and signs; load the file and save it again with pandapower 2.0 or later");
        }
    }

    /** Returns the content of a serialized Python object, which is either nested JSON or a string of JSON. */
    static JsonNode unwrapObject(JsonNode node) throws JsonProcessingException {
        JsonNode content = node.path("_object");
        if (content.isMissingNode()) {
            return node;
        }
        return content.isTextual() ? READER.readTree(content.asText()) : content;
    }

    List<String> listTables() {
        return tables.properties().stream()
                .filter(entry -> entry.getValue().path("_class").asText().equals("DataFrame"))
                .map(Map.Entry::getKey)
                .toList();
    }

    boolean hasTable(String table) {
        return !tables.at("/" + table).isMissingNode();
    }

    String describeTable(String table) {
        return file + ", table " + table;
    }

    /** Returns the position of each column by name. */
    Map<String, Integer> readColumns(String table) {
        Map<String, Integer> positions = new HashMap<>();
        JsonNode columns = readMember(table, "columns");
        for (int position = 0; position < columns.size(); position++) {
            positions.put(columns.path(position).asText(), position);
        }
        return positions;
    }

    /** A repeated branch would count as a parallel one, and double a limit. */
    List<PandapowerRow> readRows(String table, Consumer<String> notes) {
        Map<String, PandapowerRow> rowsByIndex = new LinkedHashMap<>();
        forEachRow(table, row -> {
            PandapowerRow first = rowsByIndex.putIfAbsent(row.index(), row);
            if (first != null && !first.equals(row)) {
                throw new InvalidInputException(
                        describeTable(table) + ": the index " + row.index() + " occurs twice, with different values");
            } else if (first != null) {
                notes.accept(describeTable(table) + ": '" + row.getName() + "' is repeated, and counts once");
            }
        });
        return List.copyOf(rowsByIndex.values());
    }

    /** Parses one row at a time, because a year of profiles has millions of values. An absent table has no rows. */
    void forEachRow(String table, Consumer<PandapowerRow> action) {
        if (!hasTable(table)) {
            return;
        }
        Map<String, Integer> columns = readColumns(table);
        JsonNode indexes = readMember(table, "index");
        int rowCount = 0;
        try (MappingIterator<JsonNode> rows = READER.at("/data").readValues(getFrameText(table))) {
            while (rows.hasNextValue()) {
                action.accept(
                        new PandapowerRow(file, table, indexes.path(rowCount++).asText(), columns, rows.nextValue()));
            }
        } catch (IOException exception) {
            throw createParseError(table, exception);
        }
        if (!indexes.isArray() || indexes.size() != rowCount || (rowCount > 0 && columns.isEmpty())) {
            throw new InvalidInputException(
                    describeTable(table) + ": expected columns, and an index for each row of data");
        }
    }

    private JsonNode readMember(String table, String member) {
        try {
            return READER.at("/" + member).readTree(getFrameText(table));
        } catch (JsonProcessingException exception) {
            throw createParseError(table, exception);
        }
    }

    private String getFrameText(String table) {
        return tables.at("/" + table + "/_object").asText();
    }

    private InvalidInputException createParseError(String table, IOException cause) {
        return new InvalidInputException(describeTable(table) + ": " + cause.getMessage(), cause);
    }
}
