package org.gridmarket.scenario;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.config.Parameter;
import org.gridmarket.scenario.csv.CsvOutput;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;

/** Reads and writes the optional parameters.csv. */
final class ParametersFile {
    static final String NAME = "parameters.csv";
    private static final List<String> COLUMNS = List.of("name", "value");

    private ParametersFile() {}

    static MarketParameters read(Path directory, ProblemHandler problems) {
        Path file = ScenarioFiles.findFile(directory, NAME);
        Map<String, Long> values = new LinkedHashMap<>();
        Map<String, String> locations = new LinkedHashMap<>();
        CsvTable.readOptional(file, COLUMNS, problems, row -> {
            String key = row.getEnum("name", Parameter.values()).getKey();
            if (values.put(key, row.getInteger("value")) != null) {
                throw row.createError("name", "the parameter is set twice");
            }
            locations.put(key, row.describeField("value"));
        });
        // Values are applied together, because one parameter's range can depend on another.
        while (true) {
            try {
                return MarketParameters.DEFAULTS.withValues(values);
            } catch (InvalidInputException exception) {
                String reason = String.valueOf(exception.getMessage());
                String key = values.keySet().stream()
                        .filter(reason::startsWith)
                        .findFirst()
                        .orElse(values.keySet().iterator().next());
                problems.report(new InvalidInputException(locations.get(key) + ": " + reason, exception));
                values.remove(key);
            }
        }
    }

    static void write(Path directory, MarketParameters parameters) {
        if (parameters.equals(MarketParameters.DEFAULTS)) {
            return;
        }
        try (CsvOutput output = new CsvOutput(directory.resolve(NAME), COLUMNS)) {
            for (Parameter parameter : Parameter.values()) {
                if (parameters.get(parameter) != parameter.getDefaultValue()) {
                    output.addText(parameter.getKey())
                            .addInteger(parameters.get(parameter))
                            .endRow();
                }
            }
        }
    }
}
