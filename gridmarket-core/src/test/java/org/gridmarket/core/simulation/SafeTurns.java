package org.gridmarket.core.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gridmarket.core.fixture.NodeModel;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.view.DeviceDetail;

/** Computes the largest safe turn of curtailment in one slot, from the devices' schedules and the operator's settings alone. */
final class SafeTurns {
    /** A turn of this size or more counts as this size. */
    static final long MAX_TURN_WATTS = 500;

    /** One direction of a node's subtree. */
    private record Flow(NodeModel node, Direction direction) {
        Flow getOpposite() {
            return new Flow(node, direction.getOpposite());
        }
    }

    private final long startMillis;
    private final long endMillis;
    private final boolean assumesConfirmation;
    private final Set<NodeModel> feeders = new HashSet<>();

    /** The power of the fills that cover the rest of the slot, without netting. */
    private final Map<Flow, Long> soldWatts = new HashMap<>();

    /** Nothing relies on a part-slot fill, so its curtailment is always safe. */
    private final Set<Flow> partSlotFlows = new HashSet<>();

    /** @param assumesConfirmation whether a pending forecast that an ancestor may have confirmed counts as confirmed */
    SafeTurns(TestGrid grid, long slotStartMillis, boolean assumesConfirmation) {
        this.assumesConfirmation = assumesConfirmation;
        startMillis = Math.max(slotStartMillis, grid.getMarketMillis());
        endMillis = slotStartMillis + grid.getSlotMillis();
        long tradingMillis = (startMillis + 999) / 1000 * 1000;
        for (String deviceId : grid.listDeviceIds()) {
            DeviceDetail device = grid.getDevice(deviceId);
            NodeModel feeder = grid.getNode(device.device().feederId());
            feeders.add(feeder);
            device.orders().stream()
                    .flatMap(order -> order.schedule().stream())
                    .filter(fill -> fill.startMillis() < endMillis && fill.endMillis() > tradingMillis)
                    .forEach(fill -> addFill(
                            feeder,
                            fill.powerWatts(),
                            fill.startMillis() > tradingMillis || fill.endMillis() < endMillis));
        }
    }

    private void addFill(NodeModel feeder, long importWatts, boolean partSlot) {
        for (NodeModel node : feeder.listPath()) {
            Flow flow = new Flow(node, importWatts > 0 ? Direction.IMPORT : Direction.EXPORT);
            if (partSlot) {
                partSlotFlows.add(flow);
            } else {
                soldWatts.merge(flow, Math.abs(importWatts), Long::sum);
            }
        }
    }

    /** Returns the most by which one turn can lower the node's flow in {@code direction}. It is 0 if each would break a confirmed limit. */
    long computeTurnWatts(NodeModel node, Direction direction) {
        Flow flow = new Flow(node, direction);
        return partSlotFlows.contains(flow) ? MAX_TURN_WATTS : computeTurnWatts(flow, new HashSet<>());
    }

    /** @param waitingFlows the flows whose curtailment waits for this one, and so cannot free headroom for it */
    private long computeTurnWatts(Flow flow, Set<Flow> waitingFlows) {
        if (!waitingFlows.add(flow)) {
            return 0;
        }
        long turnWatts = 0;
        for (NodeModel feeder : listSellingFeeders(flow)) {
            long watts = MAX_TURN_WATTS;
            for (NodeModel node : feeder.listPath()) {
                watts = Math.min(
                        watts,
                        computeMaxRiseWatts(new Flow(node, flow.direction().getOpposite()), waitingFlows));
            }
            turnWatts = Math.max(turnWatts, watts);
        }
        waitingFlows.remove(flow);
        return turnWatts;
    }

    /** Returns by how much {@code flow} may rise after one turn of curtailment of its own fills. */
    private long computeMaxRiseWatts(Flow flow, Set<Flow> waitingFlows) {
        if (canDrain(flow)) {
            return MAX_TURN_WATTS;
        }
        long capacityWatts = flow.node().computeLowestCapacityWatts(startMillis, endMillis, flow.direction())
                - (assumesConfirmation ? flow.node().sumConfirmableBaseWatts(startMillis, flow.direction()) : 0);
        long headroomWatts = Math.max(0, capacityWatts - getNetWatts(flow));
        return headroomWatts >= MAX_TURN_WATTS ? headroomWatts : headroomWatts + computeTurnWatts(flow, waitingFlows);
    }

    /** Returns whether each feeder can curtail its fills in {@code flow} together with opposite ones. Then no limit applies to it. */
    private boolean canDrain(Flow flow) {
        return listSellingFeeders(flow).stream()
                .allMatch(feeder -> getNetWatts(new Flow(feeder, flow.direction())) <= 0);
    }

    private List<NodeModel> listSellingFeeders(Flow flow) {
        return feeders.stream()
                .filter(feeder -> soldWatts.containsKey(new Flow(feeder, flow.direction())))
                .filter(feeder -> feeder.listPath().contains(flow.node()))
                .toList();
    }

    private long getNetWatts(Flow flow) {
        return soldWatts.getOrDefault(flow, 0L) - soldWatts.getOrDefault(flow.getOpposite(), 0L);
    }
}
