package org.gridmarket.scenario;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.Units;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.scenario.csv.CsvOutput;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;

/** Reads and writes the optional events.csv. */
final class EventsFile {
    static final String NAME = "events.csv";
    private static final List<String> COLUMNS =
            List.of("time", "action", "node_id", "start", "end", "import_limit_kw", "export_limit_kw");
    private static final String ABOVE_RATING_COLUMN = "above_rating";

    private enum EventAction {
        SET_LIMIT
    }

    private enum Confirmation {
        YES,
        NO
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

    static void write(Path directory, Scenario scenario) {
        List<TimedOperation> operations = scenario.getTimedOperations();
        Predicate<TimedOperation> needsConfirmation = entry -> entry.operation() instanceof Operation.SetLimit limit
                && findExcess(limit, scenario.getNetwork().getNode(limit.marketId()))
                        .isPresent();
        boolean hasConfirmations = operations.stream().anyMatch(needsConfirmation);
        List<String> columns = new ArrayList<>(COLUMNS);
        if (hasConfirmations) {
            columns.add(ABOVE_RATING_COLUMN);
        }
        try (CsvOutput output = new CsvOutput(directory.resolve(NAME), columns)) {
            for (TimedOperation entry : operations) {
                if (entry.operation() instanceof Operation.SetLimit limit) {
                    output.addTime(entry.timeMillis()).addEnum(EventAction.SET_LIMIT);
                    output.addText(limit.marketId())
                            .addTime(limit.startMillis())
                            .addTime(limit.endMillis());
                    output.addKilo(limit.importLimitWatts()).addKilo(limit.exportLimitWatts());
                    if (hasConfirmations) {
                        output.addEnum(needsConfirmation.test(entry) ? Confirmation.YES : Confirmation.NO);
                    }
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
        Operation.SetLimit limit = new Operation.SetLimit(
                network.readNodeId(row, "node_id"),
                startMillis,
                endMillis,
                row.getKilo("import_limit_kw", 0, InputBounds.MAX_NODE_WATTS),
                row.getKilo("export_limit_kw", 0, InputBounds.MAX_NODE_WATTS));
        boolean isConfirmed = !row.isEmpty(ABOVE_RATING_COLUMN)
                && row.getEnum(ABOVE_RATING_COLUMN, Confirmation.values()) == Confirmation.YES;
        NetworkNode node = network.findNode(limit.marketId());
        if (node != null && !isConfirmed) {
            findExcess(limit, node).ifPresent(direction -> {
                throw row.createError(
                        direction == Direction.IMPORT ? "import_limit_kw" : "export_limit_kw",
                        "the limit is above the rating of node '" + node.id() + "', "
                                + Units.toKilo(node.getRatingWatts(direction))
                                        .stripTrailingZeros()
                                        .toPlainString()
                                + " kW; to confirm it, give the row the value yes in the column "
                                + ABOVE_RATING_COLUMN);
            });
        }
        return limit;
    }

    /** Returns a direction in which {@code limit} exceeds the rating of {@code node}. */
    private static Optional<Direction> findExcess(Operation.SetLimit limit, NetworkNode node) {
        return Stream.of(Direction.values())
                .filter(direction -> limit.getWatts(direction) > node.getRatingWatts(direction))
                .findFirst();
    }
}
