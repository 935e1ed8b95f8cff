package org.gridmarket.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.scenario.csv.CsvOutput;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;

/** Reads and writes the optional base_load.csv. */
final class BaseLoadFile {
    static final String NAME = "base_load.csv";
    private static final List<String> COLUMNS = List.of("node_id", "start", "load_kw");
    private static final Comparator<BaseLoad> BY_START = Comparator.comparingLong(BaseLoad::startMillis);

    private BaseLoadFile() {}

    /** Returns each node's loads in time order. */
    static Map<String, List<BaseLoad>> read(Path directory, NetworkFile network, ProblemHandler problems) {
        return readFile(ScenarioFiles.findFile(directory, NAME), network, InputBounds.MAX_TIME_MILLIS, problems);
    }

    /** @param marketMillis the time after which a load may start by at most {@link InputBounds#MAX_FORECAST_DAYS} */
    static Map<String, List<BaseLoad>> readFile(
            Path file, NetworkFile network, long marketMillis, ProblemHandler problems) {
        Map<String, List<BaseLoad>> loadsByNode = new LinkedHashMap<>();
        CsvTable.readOptional(file, COLUMNS, problems, row -> {
            String nodeId = network.readNodeId(row, "node_id");
            BaseLoad load = new BaseLoad(
                    row.getAlignedTime("start", BaseLoad.PERIOD_MILLIS),
                    row.getKilo("load_kw", -InputBounds.MAX_NODE_WATTS, InputBounds.MAX_NODE_WATTS));
            try {
                load.checkLeadTime(marketMillis);
            } catch (InvalidInputException exception) {
                throw row.createError("start", String.valueOf(exception.getMessage()));
            }
            List<BaseLoad> loads = loadsByNode.computeIfAbsent(nodeId, id -> new ArrayList<>());
            int index = Collections.binarySearch(loads, load, BY_START);
            if (index >= 0) {
                throw row.createError("start", "node '" + nodeId + "' already has a load for this half hour");
            }
            loads.add(-index - 1, load);
        });
        loadsByNode.replaceAll((nodeId, loads) -> List.copyOf(loads));
        return loadsByNode;
    }

    static void write(Path directory, Scenario scenario) {
        try (CsvOutput output = new CsvOutput(directory.resolve(NAME), COLUMNS)) {
            for (NetworkNode node : scenario.getNetwork().getNodes()) {
                for (BaseLoad load : scenario.getBaseLoad(node.id())) {
                    output.addText(node.id())
                            .addTime(load.startMillis())
                            .addKilo(load.watts())
                            .endRow();
                }
            }
        }
    }
}
