package org.gridmarket.core.supply;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;

/**
 * The bounds of each device's amount over a period in one slot, computed from the events and the published supply alone. A trade's
 * price lies between those of the lowest and the highest import that the trades of the period can reach. Relief has one price on both sides.
 */
final class SlotTrades {
    static final int MAX_RELIEF_RENT = 50_000;

    /** @param spread what the trades cost above their value, up to what the rules allow each of them */
    record Amounts(long actual, long lowest, long highest, long spread) {
        Amounts plus(Amounts other) {
            return new Amounts(
                    actual + other.actual, lowest + other.lowest, highest + other.highest, spread + other.spread);
        }
    }

    /** @param cost what the change adds to the merit-order cost */
    private record Trade(RecordedEvent event, RecordedEvent.Change change, long cost) {}

    private final List<Trade> trades = new ArrayList<>();

    /** The amounts per Wh of each order's fills. */
    private final Map<String, LongSummaryStatistics> fillCostsByOrderId = new HashMap<>();

    private final Map<String, Long> rebatesByDeviceId = new HashMap<>();
    private final Map<String, OrderTerms> termsByOrderId = new HashMap<>();
    private final SupplyModel supply;
    private final Map<String, Integer> wattsByFeederId;
    private final long oldImportWh;
    private final long minPrice;
    private final long maxPrice;

    /** The period starts at {@code firstEventIndex}, with a net import of {@code oldImportWh}. */
    SlotTrades(
            List<RecordedEvent> events,
            int firstEventIndex,
            int slot,
            SupplyModel supply,
            long oldImportWh,
            Map<String, Integer> wattsByFeederId) {
        this.wattsByFeederId = wattsByFeederId;
        this.oldImportWh = oldImportWh;
        this.supply = supply;
        long importWh = oldImportWh;
        Map<String, Long> filledWhByOrderId = new HashMap<>();
        Map<String, Long> paidAmountsByOrderId = new HashMap<>();
        for (int index = 0; index < events.size(); index++) {
            RecordedEvent event = events.get(index);
            if (event.type() == EventType.ACCEPTED || event.type() == EventType.AMENDED) {
                termsByOrderId.put(event.orderId(), event.command().terms());
            }
            for (RecordedEvent.Change change : event.changes()) {
                if ((change.energyWh() == 0 && !change.isRebate())
                        || change.startMillis() < toSlotMillis(slot)
                        || change.startMillis() >= toSlotMillis(slot + 1)) {
                    continue;
                }
                if (change.isRebate()) {
                    long paidAmount = paidAmountsByOrderId.merge(event.orderId(), change.amount(), Long::sum);
                    fillCostsByOrderId
                            .get(event.orderId())
                            .accept(Math.floorDiv(paidAmount, filledWhByOrderId.get(event.orderId())));
                    rebatesByDeviceId.merge(
                            event.deviceId(), index >= firstEventIndex ? change.amount() : 0, Long::sum);
                    continue;
                }
                if (change.kind() == FillKind.FILL) {
                    filledWhByOrderId.merge(event.orderId(), Math.abs(change.energyWh()), Long::sum);
                    paidAmountsByOrderId.merge(event.orderId(), change.amount(), Long::sum);
                    fillCostsByOrderId
                            .computeIfAbsent(event.orderId(), id -> new LongSummaryStatistics())
                            .accept(Math.floorDiv(change.amount(), Math.abs(change.energyWh())));
                }
                if (index >= firstEventIndex) {
                    trades.add(new Trade(event, change, supply.computeCost(importWh, importWh + change.energyWh())));
                    importWh += change.energyWh();
                }
            }
        }
        // Feeders trade concurrently, so the events' order is only one of those that are possible.
        long boughtWh = trades.stream()
                .mapToLong(trade -> Math.max(0, trade.change.energyWh()))
                .sum();
        long roundingWh = 2L * wattsByFeederId.size();
        minPrice = supply.findPrice(importWh - boughtWh - roundingWh);
        maxPrice = supply.findPrice(oldImportWh + boughtWh + roundingWh);
    }

    /** @param sharded whether a shard may have only a part of the curve */
    Map<String, Amounts> sumAmountsByDeviceId(boolean sharded) {
        Map<String, Amounts> amountsByDeviceId = new TreeMap<>();
        for (Trade trade : trades) {
            long maxSpread = sharded ? trade.change.energyWh() * findWorstShardPrice(trade) - trade.cost : 0;
            Amounts amounts = computeAmounts(trade, Math.max(0, maxSpread));
            amountsByDeviceId.merge(trade.event.deviceId(), amounts, Amounts::plus);
        }
        rebatesByDeviceId.forEach(
                (deviceId, amount) -> amountsByDeviceId.merge(deviceId, new Amounts(amount, 0, 0, 0), Amounts::plus));
        return amountsByDeviceId;
    }

    /** Returns the price that a shard of only the trade's feeder would reach with all the period's energy in its direction, and no round. */
    private long findWorstShardPrice(Trade trade) {
        int sign = Long.signum(trade.change.energyWh());
        long energyWh = trades.stream()
                .mapToLong(other -> Math.max(0, sign * other.change.energyWh()))
                .sum();
        return findWorstShardPrice(supply, oldImportWh, sign * energyWh, wattsByFeederId, trade.event.feederId());
    }

    /** Returns the price after {@code importWh} more on the share of {@code feederId} alone. */
    static long findWorstShardPrice(
            SupplyModel supply,
            long oldImportWh,
            long importWh,
            Map<String, Integer> wattsByFeederId,
            String feederId) {
        long totalWatts =
                wattsByFeederId.values().stream().mapToLong(Integer::longValue).sum();
        return supply.findPrice(oldImportWh + importWh * totalWatts / wattsByFeederId.get(feederId));
    }

    private Amounts computeAmounts(Trade trade, long maxSpread) {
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
            lowest = Math.max(lowest, fullRefund);
        }
        return new Amounts(amount, lowest, highest, IntegerMath.clamp(amount - trade.cost, 0, maxSpread));
    }

    long countReliefFills() {
        return trades.stream().filter(this::isRelief).count();
    }

    /**
     * Returns whether a queued order has filled outside the merit-order prices, at the limit price of an order that relieves the congestion
     * and within the cap, and whether fills at that price net to zero. Each of them rounds its own energy.
     */
    private boolean isRelief(Trade trade) {
        long price = trade.change.amount() / trade.change.energyWh();
        List<Trade> fills = trades.stream()
                .filter(other -> other.event.type() == EventType.FILLED
                        && other.change.amount() == price * other.change.energyWh())
                .toList();
        Side offeringSide = price > maxPrice ? Side.SELL : Side.BUY;
        return (price < minPrice || price > maxPrice)
                && price >= minPrice - MAX_RELIEF_RENT
                && price <= maxPrice + MAX_RELIEF_RENT
                && fills.contains(trade)
                && fills.stream()
                        .map(fill -> termsByOrderId.get(fill.event.orderId()))
                        .anyMatch(terms ->
                                terms.side() == offeringSide && (terms.limitPrice() == price || isPublished(price)))
                && canNetToZero(trade, fills);
    }

    /** An offer without a limit price asks the energy price of its shard. */
    private boolean isPublished(long price) {
        return supply.tranches().stream().anyMatch(tranche -> tranche.price() == price);
    }

    /** Other fills can have the relief's price too, so any subset of {@code fills} with {@code trade} counts. */
    private static boolean canNetToZero(Trade trade, List<Trade> fills) {
        // Bit i is set if a subset sums to minSumWh + i. Omitting a sale raises the sum as including a purchase does.
        BigInteger sums = BigInteger.ONE;
        long minSumWh = trade.change.energyWh();
        for (Trade fill : fills) {
            if (!fill.equals(trade)) {
                minSumWh += Math.min(0, fill.change.energyWh());
                sums = sums.or(sums.shiftLeft(Math.toIntExact(Math.abs(fill.change.energyWh()))));
            }
        }
        return LongStream.rangeClosed(Math.max(0, -fills.size() - minSumWh), fills.size() - minSumWh)
                .mapToInt(Math::toIntExact)
                .anyMatch(sums::testBit);
    }
}
