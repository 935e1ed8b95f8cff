package org.gridmarket.scenario;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.market.Operation;
import org.gridmarket.scenario.csv.CsvOutput;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;

/** Reads and writes the optional events.csv. */
final class EventsFile {
    static final String NAME = "events.csv";
    private static final List<String> COLUMNS =
            List.of("time", "action", "node_id", "start", "end", "import_limit_kw", "export_limit_kw");

    private enum EventAction {
        SET_LIMIT
    }

    private EventsFile() {}

    static List<TimedOperation> read(Path directory, NetworkFile network, ProblemHandler problems) {
        List<TimedOperation> events = new ArrayList<>();
        CsvTable.readOptional(
                ScenarioFiles.findFile(directory, NAME),
                COLUMNS,
                problems,
                row -> events.add(new TimedOperation(
                        row.getTime("time"),
                        switch (row.getEnum("action", EventAction.values())) {
                            case SET_LIMIT -> parseLimit(row, network);
                        })));
        return events;
    }

    static void write(Path directory, List<TimedOperation> operations) {
        try (CsvOutput output = new CsvOutput(directory.resolve(NAME), COLUMNS)) {
            for (TimedOperation entry : operations) {
                if (entry.operation() instanceof Operation.SetLimit limit) {
                    output.addTime(entry.timeMillis()).addEnum(EventAction.SET_LIMIT);
                    output.addText(limit.marketId())
                            .addTime(limit.startMillis())
                            .addTime(limit.endMillis());
                    output.addKilo(limit.importLimitWatts()).addKilo(limit.exportLimitWatts());
                    output.endRow();
                }
            }
        }
    }

    private static Operation.SetLimit parseLimit(CsvTable row, NetworkFile network) {
        long startMillis = row.getTime("start");
        long endMillis = row.getTime("end");
        if (endMillis <= startMillis) {
            throw row.createError("end", "expected a time after start " + Instant.ofEpochMilli(startMillis));
        }
        return new Operation.SetLimit(
                network.readNodeId(row, "node_id"),
                startMillis,
                endMillis,
                row.getKilo("import_limit_kw", 0, InputBounds.MAX_NODE_WATTS),
                row.getKilo("export_limit_kw", 0, InputBounds.MAX_NODE_WATTS));
    }
}
