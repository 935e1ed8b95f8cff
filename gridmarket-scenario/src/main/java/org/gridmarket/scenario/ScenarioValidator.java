package org.gridmarket.scenario;

import java.nio.file.Path;
import java.util.Set;
import java.util.function.Consumer;
import org.gridmarket.core.market.Operation;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;

/** Finds all problems of a scenario directory, where {@link Scenario#open} stops at the first. */
public final class ScenarioValidator {
    private ScenarioValidator() {}

    /**
     * Reads every row of every file.
     *
     * @param errors receives each problem that prevents a run; at most one per row and rule
     * @param warnings receives each order row that a run would skip, because no market can accept it, and each that begins after the last supply
     */
    public static void validateDirectory(Path directory, Consumer<String> errors, Consumer<String> warnings) {
        ProblemHandler problems = problem -> errors.accept(String.valueOf(problem.getMessage()));
        ScenarioDirectory scenario = new ScenarioDirectory(directory, problems);
        boolean hasSupply = scenario.getTimedOperations().stream()
                .anyMatch(entry -> entry.operation() instanceof Operation.PublishSupply);
        long endMillis = hasSupply ? scenario.getEndMillis() : Long.MAX_VALUE;
        if (!hasSupply) {
            warnings.accept(
                    ScenarioFiles.findFile(directory, SupplyFile.NAME) + ": no supply is published, so no slot opens");
        }
        Set<String> deviceIds = DevicesFile.readIds(directory);
        CsvTable.readOptional(ScenarioFiles.findFile(directory, OrdersFile.NAME), OrdersFile.COLUMNS, problems, row -> {
            OrderRow order = OrdersFile.parseRow(row, warnings);
            if (order != null && !deviceIds.contains(order.deviceId())) {
                warnings.accept(row.describeField("device_id") + ": the device is not in " + DevicesFile.NAME);
            } else if (order != null
                    && order.terms() != null
                    && Math.max(order.timeMillis(), order.terms().earliestStartMillis()) >= endMillis) {
                warnings.accept(
                        row.describeField("order_id") + ": the order begins after the last supply, so it cannot fill");
            }
        });
    }
}
