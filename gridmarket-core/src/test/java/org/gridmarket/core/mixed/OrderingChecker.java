package org.gridmarket.core.mixed;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.ServiceLevel;

/**
 * Checks who gains and who loses from one change to an idle network, where no arrival blurs the order. Silver and bronze
 * share one ranking by shortfall, so only gold must be served first.
 */
final class OrderingChecker {
    private record Holding(OrderLedger order, int slot) {}

    private final GridLedger ledger;
    private final Findings findings;
    private final long nowMillis;
    private final Map<Holding, Long> initialWatts = new HashMap<>();

    /** The orders that have had no power in the period of the limit at some time since the change. */
    private final Set<OrderLedger> emptiedOrders = new HashSet<>();

    /** The orders below the limit's node that booked its period before their feeder had heard of it. */
    private final Set<OrderLedger> lateOrders = new HashSet<>();

    private NodeLedger limitNode;
    private long limitStartMillis;
    private long limitEndMillis;

    private final Set<Holding> curtailedHoldings = new HashSet<>();

    /** The slots and directions in which something other than the change has freed headroom. */
    private final Set<List<Object>> excludedRows = new HashSet<>();

    /** Records the schedules before the change. */
    OrderingChecker(GridLedger ledger, Findings findings, long nowMillis) {
        this.ledger = ledger;
        this.findings = findings;
        this.nowMillis = nowMillis;
        for (OrderLedger order : ledger.ordersById.values()) {
            for (int slot = Slots.toSlot(nowMillis); slot < Slots.COUNT; slot++) {
                initialWatts.put(
                        new Holding(order, slot),
                        order.summarizePower(slot, nowMillis).getMax());
            }
        }
    }

    void acceptEvent(RecordedEvent event, OrderLedger order) {
        if (limitStartMillis < limitEndMillis && !overlapsLimit(order)) {
            emptiedOrders.add(order);
        } else if (curtailedHoldings.isEmpty()
                && event.type() == EventType.FILLED
                && order.feeder.path.indexOf(limitNode) > 0) {
            lateOrders.add(order);
        }
        for (RecordedEvent.Change change : event.changes()) {
            Holding holding = new Holding(order, Slots.toSlot(change.startMillis()));
            if (change.kind() == FillKind.CURTAILMENT) {
                curtailedHoldings.add(holding);
            }
            if (event.command() == null) {
                excludedRows.add(List.of(holding.slot, change.watts() > 0 ? Direction.EXPORT : Direction.IMPORT));
            }
        }
    }

    /** Checks that no waiting gold order would fit without what the lower levels have booked since the change. */
    void checkLevelOrder(IdleChecker idle) {
        for (int slot = Slots.toSlot(nowMillis); slot < Slots.COUNT; slot++) {
            for (Direction direction : Direction.BOTH) {
                if (!excludedRows.contains(List.of(slot, direction))) {
                    checkLevelOrder(idle, slot, direction);
                }
            }
        }
    }

    private void checkLevelOrder(IdleChecker idle, int slot, Direction direction) {
        SlotFlows flows = new SlotFlows(ledger, slot, direction, nowMillis);
        SlotFlows earlierFlows = new SlotFlows(ledger, slot, direction, nowMillis);
        List<OrderLedger> orders = ledger.ordersById.values().stream()
                .filter(order -> order.getDirection() == direction)
                .toList();
        List<OrderLedger> servedOrders = orders.stream()
                .filter(order -> order.terms.serviceLevel() != ServiceLevel.GOLD && computeAddedWatts(order, slot) > 0)
                .toList();
        servedOrders.forEach(order -> earlierFlows.addWatts(order.feeder, -computeAddedWatts(order, slot)));
        for (OrderLedger order : orders) {
            boolean coversSlot = order.terms.earliestStartMillis() <= toSlotMillis(slot)
                    && order.terms.deadlineMillis() >= toSlotMillis(slot + 1);
            if (servedOrders.isEmpty()
                    || order.terms.serviceLevel() != ServiceLevel.GOLD
                    || !coversSlot
                    || !idle.acceptsAllPrices(order, slot)) {
                continue;
            }
            long watts = idle.computeRequestWatts(order, slot);
            if (watts > 0) {
                findings.require(
                        Check.LEVEL_ORDER,
                        !earlierFlows.fitsPath(
                                order.feeder, watts, false, node -> idle.computeReservedWatts(node, order, slot)),
                        () -> order + " waits for " + flows.describePath(order.feeder) + " after " + servedOrders);
            }
        }
    }

    private long computeAddedWatts(OrderLedger order, int slot) {
        return order.summarizePower(slot, nowMillis).getMax() - initialWatts.get(new Holding(order, slot));
    }

    /** Returns the orders that a limit of {@code node} may curtail in a slot without sells. Call it before the change. */
    List<OrderLedger> listCurtailableOrders(NodeLedger node, NodeLedger.Limit limit) {
        int slot = Slots.toSlot(limit.startMillis());
        limitNode = node;
        limitStartMillis = Math.max(nowMillis, node.isFeeder() ? limit.startMillis() : toSlotMillis(slot));
        limitEndMillis = node.isFeeder() ? limit.endMillis() : toSlotMillis(slot + 1);
        return ledger.ordersById.values().stream()
                .filter(order -> order.feeder.path.contains(node) && overlapsLimit(order))
                .toList();
    }

    private boolean overlapsLimit(OrderLedger order) {
        return order.summarizePeriod(limitStartMillis, limitEndMillis).getMax() > 0;
    }

    /** Checks the curtailments that one limit in {@code slot} has caused. */
    void checkCurtailments(List<OrderLedger> curtailableOrders, int slot) {
        for (OrderLedger order : ledger.ordersById.values()) {
            for (int curtailedSlot = 0; curtailedSlot < Slots.COUNT; curtailedSlot++) {
                if (!curtailedHoldings.contains(new Holding(order, curtailedSlot))) {
                    continue;
                }
                findings.require(
                        Check.CURTAILMENT_SCOPE,
                        curtailedSlot == slot && (curtailableOrders.contains(order) || lateOrders.contains(order)),
                        () -> order + " was curtailed outside the limit");
                // A minimum power above an ancestor's capacity goes whole, which can end the cut of a lower level's
                // pledge.
                boolean exceedsCapacity = !limitNode.isFeeder()
                        && order.getMinWatts()
                                > Math.max(0, limitNode.computeLowestCapacityWatts(slot, order.getDirection()));
                for (OrderLedger other : curtailableOrders) {
                    if (other.terms.serviceLevel().compareTo(order.terms.serviceLevel()) > 0
                            && !(exceedsCapacity && curtailedHoldings.contains(new Holding(other, slot)))) {
                        findings.require(
                                Check.CURTAILMENT_ORDER,
                                emptiedOrders.contains(other),
                                () -> order + " was curtailed in slot " + slot + " before " + other);
                    }
                }
            }
        }
    }
}
