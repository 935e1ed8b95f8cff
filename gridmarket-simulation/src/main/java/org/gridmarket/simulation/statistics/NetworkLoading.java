package org.gridmarket.simulation.statistics;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Network;

/** The flow through every node, summed from base load and device events rather than read from the markets. */
public final class NetworkLoading {
    private final Map<String, NodeLoading> nodesById = new LinkedHashMap<>();
    private final SlotGrid grid;

    NetworkLoading(Network network, SlotGrid grid) {
        this.grid = grid;
        network.getNodes().forEach(node -> nodesById.put(node.id(), new NodeLoading(node, grid)));
    }

    public List<NodeLoading> getNodes() {
        return List.copyOf(nodesById.values());
    }

    NodeLoading getNode(String nodeId) {
        return requireNonNull(nodesById.get(nodeId), nodeId);
    }

    /**
     * Records the base load or the limit that {@code operation} sets. Each half hour's base load must be set once.
     * Operations of different trees may be added concurrently.
     */
    public void addOperation(Operation operation) {
        if (operation instanceof Operation.SetLimit limit) {
            getNode(limit.marketId()).limitChanges.add(limit);
        } else if (operation instanceof Operation.SetBaseLoad baseLoad) {
            SlotSeries watts = new SlotSeries(grid);
            for (BaseLoad load : baseLoad.loads()) {
                for (long offset = 0; offset < BaseLoad.PERIOD_MILLIS; offset += grid.slotMillis()) {
                    watts.add(load.startMillis() + offset, load.watts());
                }
            }
            visitPath(baseLoad.marketId(), node -> node.baseWatts.addAll(watts));
        }
    }

    void addFeeder(FeederRecord feeder) {
        visitPath(feeder.id, node -> {
            node.deviceCount += feeder.deviceCount;
            node.importJoules.addAll(feeder.importJoules);
            node.unmanagedImportJoules.addAll(feeder.unmanagedImportJoules);
        });
    }

    private void visitPath(String nodeId, Consumer<NodeLoading> visitor) {
        for (String id = nodeId; id != null; id = getNode(id).getNode().parentId()) {
            visitor.accept(getNode(id));
        }
    }
}
