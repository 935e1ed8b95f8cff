package org.gridmarket.core.mixed;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.FillKind;

/** Checks after each input that no feeder has curtailed a fill while it could curtail one of a lower level, at once or after a grant. */
final class CurtailmentChecker {
    private final GridLedger ledger;
    private final Findings findings;

    CurtailmentChecker(GridLedger ledger, Findings findings) {
        this.ledger = ledger;
        this.findings = findings;
    }

    /** Checks the events of one input, which the ledger already holds. */
    void checkLevels(List<RecordedEvent> events, long nowMillis) {
        Set<String> filledOrderIds = events.stream()
                .filter(event -> event.changes().stream().anyMatch(change -> change.kind() == FillKind.FILL))
                .map(RecordedEvent::orderId)
                .collect(Collectors.toSet());
        for (RecordedEvent event : events) {
            for (RecordedEvent.Change change : event.changes()) {
                OrderLedger order = ledger.ordersById.get(event.orderId());
                if (change.kind() != FillKind.CURTAILMENT || order.remainderCurtailments.contains(change)) {
                    continue;
                }
                for (OrderLedger other : ledger.ordersById.values()) {
                    if (other.feeder == order.feeder
                            && other.getDirection() == order.getDirection()
                            && other.terms.serviceLevel().compareTo(order.terms.serviceLevel()) > 0
                            && other.hasFilled[Slots.toSlot(change.startMillis())]) {
                        findings.require(
                                Check.FEEDER_CURTAILMENT_ORDER,
                                filledOrderIds.contains(other.id)
                                        || !couldReplace(other, order, change, events, nowMillis),
                                () -> CheckedGrid.formatEvent(event) + " of " + order + " precedes " + other);
                    }
                }
            }
        }
    }

    /** A part-slot fill needs no opposite headroom, so it goes first if a lower level's whole-slot fill can get none. */
    private boolean couldReplace(
            OrderLedger other,
            OrderLedger order,
            RecordedEvent.Change change,
            List<RecordedEvent> events,
            long nowMillis) {
        int slot = Slots.toSlot(change.startMillis());
        if (other.summarizePeriod(Math.max(change.startMillis(), nowMillis), change.endMillis())
                        .getMin()
                == 0) {
            return false;
        }
        return !order.partSlotCurtailments.contains(change)
                || other.summarizePower(slot, nowMillis).getMin() == 0
                || !(ledger.mayStallGrants
                        || mayLackHeadroom(
                                order.feeder, slot, order.getDirection().getOpposite(), events, nowMillis));
    }

    /** Returns whether the feeder has had no headroom during the input, or the fills below an ancestor may not fit it without netting. */
    private boolean mayLackHeadroom(
            NodeLedger feeder, int slot, Direction direction, List<RecordedEvent> events, long nowMillis) {
        long removedWatts = events.stream()
                .filter(event -> event.feederId().equals(feeder.id))
                .flatMap(event -> event.changes().stream())
                .filter(change -> Slots.toSlot(change.startMillis()) == slot)
                .mapToLong(change -> Math.max(0, -direction.getSign() * change.watts()))
                .sum();
        long feederWatts = new SlotFlows(ledger, slot, direction, nowMillis).sumWatts(feeder, false) + removedWatts;
        // The ledger has no capacity for the earlier forecast, or for the other parent of a switch.
        return ledger.getRoot().hasPendingForecast()
                || feeder.path.stream().anyMatch(node -> node.isInSwitch)
                || feederWatts >= feeder.computeLowestCapacityWatts(slot, direction)
                || feeder.path.stream()
                        .skip(1)
                        .anyMatch(node -> sumPeakWatts(node, slot, direction)
                                >= node.computeLowestCapacityWatts(slot, direction));
    }

    private long sumPeakWatts(NodeLedger node, int slot, Direction direction) {
        return ledger.ordersById.values().stream()
                .filter(order -> order.getDirection() == direction && order.feeder.path.contains(node))
                .mapToLong(order -> order.peakWatts[slot])
                .sum();
    }
}
