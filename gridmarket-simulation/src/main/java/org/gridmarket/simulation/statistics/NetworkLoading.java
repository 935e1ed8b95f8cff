package org.gridmarket.simulation.statistics;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Direction;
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

    public NodeLoading getNode(String nodeId) {
        return requireNonNull(nodesById.get(nodeId), nodeId);
    }

    /**
     * Records the base load, supply, limit or margin that {@code operation} sets. Each half hour's base load must be set once.
     * A limit applies from {@code marketMillis} at the earliest. Operations of different trees may be added concurrently.
     */
    public void addOperation(Operation operation, long marketMillis) {
        if (operation instanceof Operation.SetLimit limit) {
            if (limit.endMillis() > marketMillis) {
                getNode(limit.marketId())
                        .limitChanges
                        .add(new Operation.SetLimit(
                                limit.marketId(),
                                Math.max(limit.startMillis(), marketMillis),
                                limit.endMillis(),
                                limit.importLimitWatts(),
                                limit.exportLimitWatts()));
            }
        } else if (operation instanceof Operation.SetMargin margin) {
            getNode(margin.marketId()).marginWatts = margin.marginWatts();
        } else if (operation instanceof Operation.PublishSupply supply) {
            supply.slots().forEach(getNode(supply.marketId()).supplyPrices::addSupply);
        } else if (operation instanceof Operation.SetBaseLoad baseLoad) {
            NodeLoading owner = getNode(baseLoad.marketId());
            SlotSeries watts = new SlotSeries(grid);
            for (BaseLoad load : baseLoad.loads()) {
                owner.forecastWatts.accept(load.watts());
                for (long offset = 0; offset < BaseLoad.PERIOD_MILLIS; offset += grid.slotMillis()) {
                    watts.add(load.startMillis() + offset, load.watts());
                    if (load.startMillis() + offset >= grid.startMillis()) {
                        owner.forecastSlots.set(grid.getSlotIndex(load.startMillis() + offset));
                    }
                }
            }
            listPath(baseLoad.marketId()).forEach(node -> node.baseWatts.addAll(watts));
        }
    }

    /** Announces a limit that arrives at {@code arrivalMillis}. It must precede all operations, because fills precede the limit. */
    public void expectLimit(Operation.SetLimit limit, long arrivalMillis) {
        NodeLoading node = nodesById.get(limit.marketId());
        if (node != null && limit.endMillis() > arrivalMillis) {
            node.expectLimit(limit, arrivalMillis);
        }
    }

    FeederRecord createFeeder(String feederId) {
        FeederRecord feeder = new FeederRecord(feederId, grid);
        for (NodeLoading node : listPath(feederId)) {
            feeder.importJoules.addEdges(node.edgesMillis);
            feeder.unmanagedImportJoules.addEdges(node.edgesMillis);
        }
        return feeder;
    }

    void addFeeder(FeederRecord feeder) {
        listPath(feeder.id).forEach(node -> {
            node.deviceCount += feeder.deviceCount;
            node.importJoules.addAll(feeder.importJoules);
            node.bookedImportWatts.addAll(feeder.bookedImportWatts);
            node.unmanagedImportJoules.addAll(feeder.unmanagedImportJoules);
        });
    }

    /** Counts each gap in a node's base load as its extreme in each direction, as the markets do. */
    void addAssumedLoads(int slotCount) {
        for (NodeLoading owner : nodesById.values()) {
            List<NodeLoading> path = listPath(owner.getNode().id());
            for (int slotIndex = 0; slotIndex < slotCount && owner.forecastWatts.getCount() > 0; slotIndex++) {
                if (owner.forecastSlots.get(slotIndex)
                        || !path.get(path.size() - 1).supplyPrices.hasSupply(slotIndex)) {
                    continue;
                }
                owner.hasForecastGap = true;
                long startMillis = grid.getSlotStartMillis(slotIndex);
                for (Direction direction : Direction.BOTH) {
                    long watts = Math.max(
                            0,
                            direction == Direction.IMPORT
                                    ? owner.forecastWatts.getMax()
                                    : -owner.forecastWatts.getMin());
                    path.forEach(
                            node -> node.assumedWatts.get(direction.getIndex()).add(startMillis, watts));
                }
            }
        }
    }

    /** Returns the node and its ancestors, the root last. */
    List<NodeLoading> listPath(String nodeId) {
        List<NodeLoading> path = new ArrayList<>();
        for (String id = nodeId; id != null; id = getNode(id).getNode().parentId()) {
            path.add(getNode(id));
        }
        return path;
    }
}
