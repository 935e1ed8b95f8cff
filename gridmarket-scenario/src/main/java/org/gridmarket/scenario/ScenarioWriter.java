package org.gridmarket.scenario;

import java.nio.file.Path;
import java.util.List;
import org.gridmarket.core.InvalidInputException;

/** Writes a scenario directory. */
public final class ScenarioWriter {
    private static final List<String> FILE_NAMES = List.of(
            ParametersFile.NAME,
            NetworkFile.NAME,
            DevicesFile.NAME,
            BaseLoadFile.NAME,
            SupplyFile.NAME,
            EventsFile.NAME,
            OrdersFile.NAME);

    /** The row counts of the written network.csv, devices.csv and orders.csv. */
    public record RowCounts(int nodeCount, long deviceCount, long commandCount) {}

    private ScenarioWriter() {}

    /**
     * Replaces the scenario files in {@code directory} once all new ones are complete. A failure therefore changes
     * nothing, and {@code scenario} may itself be read from {@code directory}.
     */
    public static RowCounts write(Scenario scenario, Path directory) {
        try (TemporaryDirectory staging = new TemporaryDirectory(directory);
                Cursor<OrderRow> orders = scenario.openOrders(refusal -> {
                    throw new InvalidInputException(refusal);
                })) {
            Path path = staging.getPath();
            ParametersFile.write(path, scenario.getParameters());
            NetworkFile.write(path, scenario);
            long deviceCount = DevicesFile.write(path, scenario);
            BaseLoadFile.write(path, scenario);
            SupplyFile.write(path, scenario.getTimedOperations());
            EventsFile.write(path, scenario);
            long commandCount = OrdersFile.write(path.resolve(OrdersFile.NAME), orders);
            FILE_NAMES.forEach(staging::publishFile);
            return new RowCounts(scenario.getNetwork().getNodes().size(), deviceCount, commandCount);
        }
    }

    /** Replaces supply.csv alone. */
    public static void writeSupply(List<TimedOperation> publications, Path directory) {
        try (TemporaryDirectory staging = new TemporaryDirectory(directory)) {
            SupplyFile.write(staging.getPath(), publications);
            staging.publishFile(SupplyFile.NAME);
        }
    }
}
