package org.gridmarket.scenario.importer.network;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.InvalidInputException;

/** The tables of a file from pandapower's {@code to_json}. Each is a JSON string in the "split" layout of pandas. */
final class PandapowerFile {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private final Path file;
    private final JsonNode tables;

    PandapowerFile(Path file) {
        this.file = file;
        try {
            tables = MAPPER.readTree(file.toFile()).path("_object");
        } catch (JsonParseException exception) {
            throw new InvalidInputException(
                    file + ", line " + exception.getLocation().getLineNr()
                            + ": expected pandapower JSON or a SimBench directory: " + exception.getOriginalMessage(),
                    exception);
        } catch (IOException exception) {
            throw new InvalidInputException(
                    file + ": expected pandapower JSON or a SimBench directory: " + exception.getMessage(), exception);
        }
        if (!tables.has("bus")) {
            throw new InvalidInputException(file + ": not a pandapower network, because it has no table _object.bus");
        }
    }

    /** Returns no rows for an absent table. */
    List<PandapowerRow> readRows(String table) {
        if (!tables.has(table)) {
            return List.of();
        }
        JsonNode frame = parseFrame(table);
        JsonNode columns = frame.path("columns");
        List<PandapowerRow> rows = new ArrayList<>();
        for (JsonNode data : frame.path("data")) {
            Map<String, JsonNode> values = new HashMap<>();
            for (int index = 0; index < columns.size(); index++) {
                values.put(columns.path(index).asText(), data.path(index));
            }
            rows.add(new PandapowerRow(
                    file, table, frame.path("index").path(rows.size()).asText(), values));
        }
        return rows;
    }

    private JsonNode parseFrame(String table) {
        try {
            JsonNode frame = MAPPER.readTree(tables.path(table).path("_object").asText());
            if (!frame.has("columns")
                    || frame.path("index").size() != frame.path("data").size()) {
                throw new InvalidInputException(
                        file + ", table " + table + ": expected columns, and an index for each row of data");
            }
            return frame;
        } catch (IOException exception) {
            throw new InvalidInputException(file + ", table " + table + ": " + exception.getMessage(), exception);
        }
    }
}
