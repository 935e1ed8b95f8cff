package org.gridmarket.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.network.DeviceBound;
import org.gridmarket.core.network.Network;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.scenario.csv.CsvOutput;
import org.gridmarket.scenario.csv.CsvTable;
import org.gridmarket.scenario.csv.ProblemHandler;
import org.jspecify.annotations.Nullable;

/** Reads and writes network.csv, and resolves the other files' references to its nodes. */
final class NetworkFile {
    static final String NAME = "network.csv";
    private static final List<String> COLUMNS =
            List.of("node_id", "parent_id", "kind", "import_limit_kw", "export_limit_kw");
    private static final String MARGIN_COLUMN = "margin_kw";
    private static final List<String> BOUND_COLUMNS = List.of("max_device_import_kw", "max_device_export_kw");
    private static final List<Pattern> BOUND_STEMS =
            List.of(Pattern.compile("deviceimport"), Pattern.compile("deviceexport"));
    private static final Pattern MARGIN_STEM = Pattern.compile("margin(?!al)");

    /** Includes the ids of malformed rows, so that a reference to one is not reported as a second problem. */
    private final Set<String> declaredIds = new HashSet<>();

    private final Map<String, NetworkNode> nodesById = new LinkedHashMap<>();
    private final Map<String, String> parentLocations = new HashMap<>();
    private final Map<String, Long> marginsById = new HashMap<>();
    private @Nullable Network network;

    private final String description;

    private NetworkFile(String description) {
        this.description = description;
    }

    /** Returns a resolver of references to {@code nodes}, which errors call {@code description}. */
    static NetworkFile ofNodes(Collection<NetworkNode> nodes, String description) {
        NetworkFile file = new NetworkFile(description);
        nodes.forEach(node -> file.nodesById.put(node.id(), node));
        file.declaredIds.addAll(file.nodesById.keySet());
        return file;
    }

    static NetworkFile read(Path directory, ProblemHandler problems) {
        NetworkFile file = new NetworkFile(NAME);
        CsvTable.readNonEmpty(ScenarioFiles.findFile(directory, NAME), COLUMNS, problems, file::addRow);
        for (NetworkNode node : file.nodesById.values()) {
            String reason = file.findParentProblem(node);
            if (reason != null) {
                problems.report(new InvalidInputException(file.parentLocations.get(node.id()) + ": " + reason));
            }
        }
        return file;
    }

    static void write(Path directory, Scenario scenario) {
        List<NetworkNode> nodes = scenario.getNetwork().getNodes();
        boolean hasMargins = nodes.stream().anyMatch(node -> scenario.getMarginWatts(node.id()) > 0);
        List<String> columns = new ArrayList<>(COLUMNS);
        if (hasMargins) {
            columns.add(MARGIN_COLUMN);
        }
        boolean hasBounds = nodes.stream().anyMatch(node -> !node.deviceBound().equals(DeviceBound.NONE));
        if (hasBounds) {
            columns.addAll(BOUND_COLUMNS);
        }
        try (CsvOutput output = new CsvOutput(directory.resolve(NAME), columns)) {
            for (NetworkNode node : nodes) {
                output.addText(node.id())
                        .addText(Objects.requireNonNullElse(node.parentId(), ""))
                        .addEnum(node.kind());
                output.addKilo(node.importLimitWatts()).addKilo(node.exportLimitWatts());
                if (hasMargins) {
                    output.addKilo(scenario.getMarginWatts(node.id()));
                }
                if (hasBounds) {
                    writeBound(output, node.deviceBound().importWatts());
                    writeBound(output, node.deviceBound().exportWatts());
                }
                output.endRow();
            }
        }
    }

    private static void writeBound(CsvOutput output, long watts) {
        if (watts == DeviceBound.UNBOUNDED) {
            output.addText("");
        } else {
            output.addKilo(watts);
        }
    }

    private static long readBound(CsvTable row, int index) {
        String column = BOUND_COLUMNS.get(index);
        row.checkColumnName(column, BOUND_STEMS.get(index));
        return row.isEmpty(column) ? DeviceBound.UNBOUNDED : row.getKilo(column, 0, DeviceBound.UNBOUNDED);
    }

    /** Requires that {@link #read} reported no problem. */
    synchronized Network getNetwork() {
        if (network == null) {
            network = new Network(List.copyOf(nodesById.values()));
        }
        return network;
    }

    /** Returns null for an unknown node, and for one whose row is malformed. */
    @Nullable
    NetworkNode findNode(String nodeId) {
        return nodesById.get(nodeId);
    }

    long getMarginWatts(String nodeId) {
        return marginsById.getOrDefault(nodeId, 0L);
    }

    String readNodeId(CsvTable row, String column) {
        return readNodeId(row, column, node -> true, "");
    }

    /** Returns the id in {@code column}. Throws if the node is unknown, or with {@code reason} if it fails {@code condition}. */
    String readNodeId(CsvTable row, String column, Predicate<NetworkNode> condition, String reason) {
        String id = row.getId(column);
        NetworkNode node = nodesById.get(id);
        if (node == null) {
            if (declaredIds.isEmpty() || declaredIds.contains(id)) {
                return id;
            }
            throw row.createError(column, "the node is not in " + description);
        }
        if (!condition.test(node)) {
            throw row.createError(column, reason);
        }
        return node.id();
    }

    private void addRow(CsvTable row) {
        String id = row.getId("node_id");
        if (!declaredIds.add(id)) {
            throw row.createError("node_id", "the node is defined twice");
        }
        nodesById.put(
                id,
                new NetworkNode(
                        id,
                        row.isEmpty("parent_id") ? null : row.getId("parent_id"),
                        row.getEnum("kind", NodeKind.values()),
                        row.getKilo("import_limit_kw", 0, InputBounds.MAX_NODE_WATTS),
                        row.getKilo("export_limit_kw", 0, InputBounds.MAX_NODE_WATTS),
                        new DeviceBound(readBound(row, 0), readBound(row, 1))));
        parentLocations.put(id, row.describeField("parent_id"));
        row.checkColumnName(MARGIN_COLUMN, MARGIN_STEM);
        if (!row.isEmpty(MARGIN_COLUMN)) {
            marginsById.put(id, row.getKilo(MARGIN_COLUMN, 0, InputBounds.MAX_NODE_WATTS));
        }
    }

    private @Nullable String findParentProblem(NetworkNode node) {
        if (node.parentId() != null && !declaredIds.contains(node.parentId())) {
            return "the node is not in " + NAME;
        }
        NetworkNode parent = nodesById.get(node.parentId());
        Set<String> path = new LinkedHashSet<>(List.of(node.id()));
        for (NetworkNode ancestor = parent; ancestor != null; ancestor = nodesById.get(ancestor.parentId())) {
            if (ancestor.equals(node)) {
                return "the network has a cycle: " + String.join(" -> ", path) + " -> " + node.id();
            }
            if (!path.add(ancestor.id())) {
                break; // The nodes on that cycle report it.
            }
            if (path.size() > InputBounds.MAX_NETWORK_DEPTH) {
                return "the node is deeper than " + InputBounds.MAX_NETWORK_DEPTH + " levels, or on a cycle";
            }
        }
        return parent != null && parent.kind() == NodeKind.FEEDER
                ? "the parent is a feeder; a node with children must be a substation or a gsp"
                : null;
    }
}
