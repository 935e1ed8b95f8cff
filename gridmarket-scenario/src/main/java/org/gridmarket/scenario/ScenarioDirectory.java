package org.gridmarket.scenario;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.Network;
import org.gridmarket.scenario.csv.ProblemHandler;

/** A scenario in CSV files. Devices and orders stay on disk; the other files are held in memory. */
final class ScenarioDirectory implements Scenario {
    private final Path directory;
    private final MarketParameters parameters;
    private final NetworkFile networkFile;
    private final boolean readsDevices;
    private final Map<String, List<BaseLoad>> baseLoadByNode;
    private final List<TimedOperation> timedOperations;

    ScenarioDirectory(Path directory, ProblemHandler problems) {
        this(directory, Set.of(DevicesFile.NAME, SupplyFile.NAME), problems);
    }

    /** Reads an absent devices.csv or supply.csv as empty, unless {@code requiredFileNames} has it. */
    ScenarioDirectory(Path directory, Set<String> requiredFileNames, ProblemHandler problems) {
        if (!Files.isDirectory(directory)) {
            throw new InvalidInputException("scenario directory " + directory + " does not exist");
        }
        this.directory = directory;
        for (String name : List.of(BaseLoadFile.NAME, EventsFile.NAME, ParametersFile.NAME)) {
            ScenarioFiles.reportMisnamedFiles(directory, name, problems);
        }
        parameters = ParametersFile.read(directory, problems);
        networkFile = NetworkFile.read(directory, problems);
        Predicate<String> shouldRead =
                name -> requiredFileNames.contains(name) || Files.exists(ScenarioFiles.findFile(directory, name));
        readsDevices = shouldRead.test(DevicesFile.NAME);
        if (readsDevices) {
            DevicesFile.check(directory, networkFile, problems);
        }
        baseLoadByNode = BaseLoadFile.read(directory, networkFile, problems);
        List<TimedOperation> operations = new ArrayList<>(EventsFile.read(directory, networkFile, problems));
        if (shouldRead.test(SupplyFile.NAME)) {
            operations.addAll(SupplyFile.read(directory, networkFile, parameters.getSlotMillis(), problems));
        }
        timedOperations = operations.stream().sorted(TimelineEntry.BY_TIME).toList();
    }

    @Override
    public Network getNetwork() {
        return networkFile.getNetwork();
    }

    @Override
    public MarketParameters getParameters() {
        return parameters;
    }

    @Override
    public long getMarginWatts(String nodeId) {
        return networkFile.getMarginWatts(nodeId);
    }

    @Override
    public List<BaseLoad> getBaseLoad(String nodeId) {
        return baseLoadByNode.getOrDefault(nodeId, List.of());
    }

    @Override
    public void forEachDevice(Consumer<Device> action) {
        if (readsDevices) {
            DevicesFile.read(directory, networkFile, action);
        }
    }

    @Override
    public List<TimedOperation> getTimedOperations() {
        return timedOperations;
    }

    @Override
    public Cursor<OrderRow> openOrders(Consumer<String> refusalHandler) {
        return OrdersFile.openSorted(directory, refusalHandler);
    }
}
