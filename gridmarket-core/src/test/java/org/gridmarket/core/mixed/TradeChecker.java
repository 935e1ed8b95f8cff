package org.gridmarket.core.mixed;

import java.util.List;
import java.util.Objects;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.order.CauseKind;
import org.gridmarket.core.order.EventCause;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;

/** Checks that each event has a cause, and that a feeder's own changes restrict its trades at once. The grid checks the limits. */
final class TradeChecker {
    private final GridLedger ledger;
    private final Findings findings;

    TradeChecker(GridLedger ledger, Findings findings) {
        this.ledger = ledger;
        this.findings = findings;
    }

    /** Checks the events of one input, which the ledger already holds. */
    void checkTrades(List<RecordedEvent> events, long nowMillis) {
        for (RecordedEvent event : events) {
            for (RecordedEvent.Change change : event.changes()) {
                if (change.kind() == FillKind.CURTAILMENT) {
                    findings.require(
                            Check.FIRMNESS,
                            ledger.slots.get(Slots.toSlot(change.startMillis())).isDerated,
                            () -> "nothing has caused " + CheckedGrid.formatEvent(event));
                }
            }
            if (event.type() == EventType.CURTAILED || event.type() == EventType.EXPIRED) {
                findings.require(
                        Check.CAUSE,
                        isPlausibleCause(event),
                        () -> event.cause() + " for " + CheckedGrid.formatEvent(event));
            }
            if (ledger.removedDeviceIds.contains(event.deviceId())) {
                findings.require(
                        Check.REMOVAL,
                        event.changes().stream().noneMatch(change -> change.kind() == FillKind.FILL),
                        () -> "a removed device got " + event);
            }
        }
        events.stream()
                .map(RecordedEvent::feederId)
                .distinct()
                .forEach(feederId -> checkFeederTrades(
                        ledger.getNode(feederId),
                        events.stream()
                                .filter(event -> event.feederId().equals(feederId))
                                .toList(),
                        nowMillis));
    }

    /** Returns whether the binding market is above the device, and has had a change of the kind that the event names. */
    private boolean isPlausibleCause(RecordedEvent event) {
        EventCause cause = event.cause();
        NodeLedger node = ledger.getNode(Objects.requireNonNullElse(cause.bindingMarketId(), event.feederId()));
        NodeLedger feeder = ledger.getNode(event.feederId());
        if (event.type() == EventType.EXPIRED) {
            return switch (cause.kind()) {
                case NO_HEADROOM ->
                    cause.bindingMarketId() != null
                            && (feeder.path.contains(node) || (feeder.isInSwitch && node.isInSwitch));
                case LIMIT_PRICE -> ledger.ordersById.get(event.orderId()).terms.hasLimitPrice();
                case TERMS, NO_SUPPLY -> cause.bindingMarketId() == null;
                default -> false;
            };
        }
        return (feeder.path.contains(node) || (feeder.isInSwitch && node.isInSwitch))
                && switch (cause.kind()) {
                    case LIMIT, OUTAGE -> node.changeKinds.contains(CauseKind.LIMIT);
                    case MARGIN, BASE_LOAD, MEASUREMENT -> node.changeKinds.contains(cause.kind());
                    case BASE_LOAD_BELOW ->
                        node.wasInSwitch
                                || ledger.nodes.stream()
                                        .anyMatch(other -> other.path.indexOf(node) > 0
                                                && other.changeKinds.contains(CauseKind.BASE_LOAD));
                    case UNRESERVED_FLOW -> ledger.hasRecovery || node.wasInSwitch;
                    case LOST_OFFSET, MINIMUM_POWER -> true;
                    default -> false;
                };
    }

    /** A curtailment, or the release of a part-slot fill, may raise the opposite flow up to the old capacity. */
    private boolean mayExceedPendingLimit(RecordedEvent event, RecordedEvent.Change change) {
        return change.kind() == FillKind.CURTAILMENT
                || ledger.ordersById.get(event.orderId()).partSlotReleases.contains(change);
    }

    private void checkFeederTrades(NodeLedger feeder, List<RecordedEvent> events, long nowMillis) {
        if (nowMillis >= Slots.END_MILLIS) {
            return;
        }
        feeder.netImport.forEachStep(nowMillis, Slots.END_MILLIS, (millis, watts) -> {
            long addedWatts = events.stream()
                    .flatMap(event -> event.changes().stream()
                            .filter(change -> change.startMillis() <= millis && millis < change.endMillis())
                            .filter(change -> change.watts() * watts < 0 || !mayExceedPendingLimit(event, change)))
                    .mapToLong(RecordedEvent.Change::watts)
                    .sum();
            if (addedWatts * watts > 0) {
                Direction direction = watts > 0 ? Direction.IMPORT : Direction.EXPORT;
                long capacityWatts = feeder.computeTradingCapacityWatts(millis, direction);
                findings.require(
                        Check.SALES_RESTRICTED,
                        Math.abs(watts) <= capacityWatts,
                        () -> "after a trade, " + describeFlow(feeder, millis, direction, capacityWatts));
            }
        });
    }

    private static String describeFlow(NodeLedger node, long millis, Direction direction, long capacityWatts) {
        return "%s has an %s of %d W at %s, above its capacity of %d W"
                .formatted(
                        node,
                        direction,
                        Math.abs(node.netImport.getWatts(millis)),
                        Slots.formatTime(millis),
                        capacityWatts);
    }
}
