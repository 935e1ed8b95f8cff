package org.gridmarket.core.supply;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;

/**
 * The bounds of each device's amount over a period in one slot, computed from the events and the published supply alone. A trade's
 * price lies between those of the lowest and the highest import that the trades of the period can reach. Relief has one price on both sides.
 */
final class SlotTrades {
    /** @param spread what the trades that may pay a spread cost above their value: those at a command, and after a timeout */
    record Amounts(long actual, long lowest, long highest, long spread) {
        Amounts plus(Amounts other) {
            return new Amounts(
                    actual + other.actual, lowest + other.lowest, highest + other.highest, spread + other.spread);
        }
    }

    /** @param cost what the change adds to the merit-order cost */
    private record Trade(int eventIndex, RecordedEvent event, RecordedEvent.Change change, long cost) {}

    private final List<Trade> trades = new ArrayList<>();

    /** The amounts per Wh of each order's fills. */
    private final Map<String, LongSummaryStatistics> fillCostsByOrderId = new HashMap<>();

    /** The orders whose release began before the period. All its parts together are priced as one. */
    private final Set<String> releasingOrderIds = new HashSet<>();

    private final long minPrice;
    private final long maxPrice;

    /** The period starts at {@code firstEventIndex}, with a net import of {@code oldImportWh}. */
    SlotTrades(
            List<RecordedEvent> events,
            int firstEventIndex,
            int slot,
            SupplyModel supply,
            long oldImportWh,
            long roundingWh) {
        long importWh = oldImportWh;
        for (int index = 0; index < events.size(); index++) {
            RecordedEvent event = events.get(index);
            for (RecordedEvent.Change change : event.changes()) {
                if (change.energyWh() == 0
                        || change.startMillis() < toSlotMillis(slot)
                        || change.startMillis() >= toSlotMillis(slot + 1)) {
                    continue;
                }
                if (change.kind() == FillKind.FILL) {
                    fillCostsByOrderId
                            .computeIfAbsent(event.orderId(), id -> new LongSummaryStatistics())
                            .accept(Math.floorDiv(change.amount(), Math.abs(change.energyWh())));
                } else if (index < firstEventIndex) {
                    releasingOrderIds.add(event.orderId());
                }
                if (index >= firstEventIndex) {
                    trades.add(new Trade(
                            index, event, change, supply.computeCost(importWh, importWh + change.energyWh())));
                    importWh += change.energyWh();
                }
            }
        }
        // Feeders trade concurrently, so the events' order is only one of those that are possible.
        long boughtWh = trades.stream()
                .mapToLong(trade -> Math.max(0, trade.change.energyWh()))
                .sum();
        minPrice = supply.findPrice(importWh - boughtWh - roundingWh);
        maxPrice = supply.findPrice(oldImportWh + boughtWh + roundingWh);
    }

    /** @param timeoutEventIndex the first event whose trades may have timed out */
    Map<String, Amounts> sumAmountsByDeviceId(int timeoutEventIndex) {
        Map<String, Amounts> amountsByDeviceId = new TreeMap<>();
        for (Trade trade : trades) {
            boolean paysSpread = trade.event.type() == EventType.ACCEPTED || trade.eventIndex >= timeoutEventIndex;
            amountsByDeviceId.merge(trade.event.deviceId(), computeAmounts(trade, paysSpread), Amounts::plus);
        }
        return amountsByDeviceId;
    }

    private Amounts computeAmounts(Trade trade, boolean paysSpread) {
        long amount = trade.change.amount();
        if (isRelief(trade)) {
            return new Amounts(amount, amount, amount, 0);
        }
        long energyWh = trade.change.energyWh();
        long lowest = Math.min(energyWh * minPrice, energyWh * maxPrice);
        long highest = Math.max(energyWh * minPrice, energyWh * maxPrice);
        if (trade.change.kind() == FillKind.RELEASE) {
            LongSummaryStatistics fillCosts = fillCostsByOrderId.get(trade.event.orderId());
            highest = Math.max(highest, -Math.abs(energyWh) * fillCosts.getMin());
            long fullRefund = -Math.abs(energyWh) * (fillCosts.getMax() + 1);
            lowest = releasingOrderIds.contains(trade.event.orderId()) ? fullRefund : Math.max(lowest, fullRefund);
        }
        return new Amounts(amount, lowest, highest, paysSpread ? Math.max(0, amount - trade.cost) : 0);
    }

    long countReliefFills() {
        return trades.stream().filter(this::isRelief).count();
    }

    /** Returns whether a queued order has filled outside the merit-order prices, and an opposite one at the same price. */
    private boolean isRelief(Trade trade) {
        long price = trade.change.amount() / trade.change.energyWh();
        return trade.event.type() == EventType.FILLED
                && (price < minPrice || price > maxPrice)
                && trades.stream()
                        .anyMatch(other -> other.event.type() == EventType.FILLED
                                && other.change.energyWh() * trade.change.energyWh() < 0
                                && other.change.amount() >= price * other.change.energyWh());
    }
}
