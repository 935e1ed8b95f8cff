package org.gridmarket.core.mixed;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.gridmarket.core.network.Direction;

/**
 * The headroom that the fills take in one slot and direction. A fill over part of the slot takes it for the whole slot, and
 * frees none in the other direction.
 */
final class SlotFlows {
    private final GridLedger ledger;
    private final int slot;
    private final Direction direction;
    private final Map<NodeLedger, Long> wattsByFeeder = new HashMap<>();

    SlotFlows(GridLedger ledger, int slot, Direction direction, long nowMillis) {
        this.ledger = ledger;
        this.slot = slot;
        this.direction = direction;
        for (OrderLedger order : ledger.ordersById.values()) {
            if (order.hasFilled[slot]) {

                addWatts(
                        order.feeder,
                        order.getDirection() == direction
                                ? order.summarizePower(slot, nowMillis).getMax()
                                : -order.computeWholeSlotWatts(slot, nowMillis));
            }
        }
    }

    void addWatts(NodeLedger feeder, long watts) {
        wattsByFeeder.merge(feeder, watts, Long::sum);
    }

    /** Returns the flow through {@code node}. Unless {@code netted}, one feeder's opposite flow frees nothing for another. */
    long sumWatts(NodeLedger node, boolean netted) {
        long watts = wattsByFeeder.getOrDefault(node, 0L);
        for (NodeLedger child : node.children) {
            long childWatts = sumWatts(child, netted);
            watts += netted ? childWatts : Math.max(0, childWatts);
        }
        return watts;
    }

    /** Returns whether every node's flow fits without netting between feeders. */
    boolean fitsWithoutNetting() {
        return ledger.nodes.stream()
                .allMatch(node -> sumWatts(node, false) <= node.computeLowestCapacityWatts(slot, direction));
    }

    /** Returns whether {@code watts} more on {@code feeder} leave {@code reservedWatts} free at each node above, none of which has an outage. */
    boolean fitsPath(NodeLedger feeder, long watts, boolean netted, ToLongFunction<NodeLedger> reservedWatts) {
        addWatts(feeder, watts);
        boolean fits = feeder.path.stream()
                .allMatch(node -> sumWatts(node, netted) + reservedWatts.applyAsLong(node)
                                <= node.computeLowestCapacityWatts(slot, direction)
                        && node.listStepsMillis(slot).stream().noneMatch(node.getSettings()::isOutage));
        addWatts(feeder, -watts);
        return fits;
    }

    String describePath(NodeLedger feeder) {
        return "%s in slot %s: %s"
                .formatted(
                        direction,
                        Slots.formatTime(toSlotMillis(slot)),
                        feeder.path.stream()
                                .map(node -> "%s %d (net %d) of %d W"
                                        .formatted(
                                                node,
                                                sumWatts(node, false),
                                                sumWatts(node, true),
                                                node.computeLowestCapacityWatts(slot, direction)))
                                .toList());
    }
}
