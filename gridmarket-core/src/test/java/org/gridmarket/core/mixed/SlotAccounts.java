package org.gridmarket.core.mixed;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;

/**
 * The supply of one slot, and its energy and money summed from events. A <em>period</em> lasts from one change of supply or
 * base load to the next. It is exact if it began with a publication on an idle network, so that each trade has a known curve.
 */
final class SlotAccounts {
    /** Signed import, and the amount paid for it. */
    record Total(long energyWh, long amount) {
        Total plus(Total other) {
            return new Total(energyWh + other.energyWh, amount + other.amount);
        }
    }

    final IntSummaryStatistics publishedPrices = new IntSummaryStatistics();
    final Map<String, Total> totalsByHomeId = new HashMap<>();
    final Set<OrderLedger> filledOrders = new HashSet<>();

    /** The {@link #filledOrders} at the start of the period. */
    final Set<OrderLedger> earlierOrders = new HashSet<>();

    Total total = new Total(0, 0);
    Money settlement = Money.ZERO;

    /** The energy of {@link #total} when {@link #settlement} was read. */
    long settledWh;

    int changeCount;
    int periodCount;
    boolean isPeriodExact;
    boolean areAllPeriodsExact = true;

    /** Whether a capacity may have fallen or a device with fills was removed. */
    boolean isDerated;

    /** Whether that has happened since the network was last idle. */
    boolean isNewlyDerated;

    /** Whether a period has begun since the network was last idle. */
    boolean hasNewPeriod;

    /** A release that an operator forces counts too, because both refund what was paid. */
    boolean hasCurtailment;

    /** The network rent when the network was last idle, or the lowest during a later unconfirmed recovery. */
    long rentFloor;

    /** The energy that may have been sold as relief to another shard since the network was last idle. */
    long reliefSaleWh;

    /** The part of that energy that may have been unbought during a recovery. */
    long excusedSaleWh;

    /** The maximum of that energy since the last exact period began. A recovery of the round's own market leaves it unreversed. */
    long lostSaleWh;

    /** The real time of the last publication. */
    long publicationMillis;

    private List<Tranche> previousTranches = List.of();
    private List<Tranche> tranches = List.of();
    private long baseWatts;
    private long periodStartWh;
    private long earlierCost;
    private Money periodStartSettlement = Money.ZERO;

    void beginPeriod(List<Tranche> newTranches, long newBaseWatts, boolean exact) {
        earlierCost += computePeriodCost();
        previousTranches = tranches;
        tranches = newTranches;
        baseWatts = newBaseWatts;
        periodStartWh = total.energyWh;
        periodStartSettlement = settlement;
        periodCount++;
        hasNewPeriod = true;
        lostSaleWh = exact ? 0 : lostSaleWh;
        earlierOrders.addAll(filledOrders);
        isPeriodExact = exact;
        areAllPeriodsExact &= exact;
        tranches.forEach(tranche -> publishedPrices.accept(tranche.price()));
    }

    /** Leaves out of the period a rebate that its feeder has paid before the new curve arrived. */
    void moveRebateToPreviousPeriod(long amount) {
        BigInteger zero = BigInteger.ZERO;
        BigInteger rebate = BigInteger.valueOf(amount);
        periodStartSettlement = periodStartSettlement.plus(new Money(rebate, zero, rebate, zero, zero, zero, zero));
    }

    /** Makes the period inexact if {@code amount} for {@code energyWh} is a price that only the previous curve had. */
    void detectPreviousCurve(long energyWh, long amount) {
        Predicate<Tranche> hasPrice = tranche -> amount == energyWh * tranche.price();
        if ((previousTranches.stream().anyMatch(hasPrice) && tranches.stream().noneMatch(hasPrice))
                || (spansPrice(previousTranches, energyWh, amount) && !spansPrice(tranches, energyWh, amount))) {
            isPeriodExact = false;
            areAllPeriodsExact = false;
        }
    }

    /** Returns whether the mean price lies between the cheapest and the dearest of {@code curve}. */
    private static boolean spansPrice(List<Tranche> curve, long energyWh, long amount) {
        return curve.stream().anyMatch(tranche -> energyWh * tranche.price() <= amount)
                && curve.stream().anyMatch(tranche -> energyWh * tranche.price() >= amount);
    }

    void markDerated(boolean derated) {
        isDerated |= derated;
        isNewlyDerated |= derated;
    }

    long computePriceRange() {
        return (long) publishedPrices.getMax() - publishedPrices.getMin();
    }

    long computeNetworkRent() {
        return settlement.computeNetworkRent().longValueExact();
    }

    /** A recovered market fills nothing, so a sale of relief may lose its purchase. The energy is reversed only when the round ends. */
    void excuseOpenReliefSales() {
        if (computeNetworkRent() < rentFloor) {
            excusedSaleWh = reliefSaleWh;
            lostSaleWh = Math.max(lostSaleWh, reliefSaleWh);
        }
        rentFloor = Math.min(rentFloor, computeNetworkRent());
    }

    List<Tranche> getTranches() {
        return tranches;
    }

    Money computePeriodSettlement() {
        return settlement.plus(periodStartSettlement.negate());
    }

    long computePeriodCost() {
        return computeCost(total.energyWh) - computeCost(periodStartWh);
    }

    long computeTotalCost() {
        return earlierCost + computePeriodCost();
    }

    /** Returns whether {@code change} is a fill at a better price than any published one, which only a sale of relief has. */
    boolean earnsPremium(RecordedEvent.Change change) {
        return change.kind() == FillKind.FILL
                && change.amount()
                        < Math.min(
                                change.energyWh() * publishedPrices.getMin(),
                                change.energyWh() * publishedPrices.getMax());
    }

    /** Returns the price of the Wh that follows a flexible import of {@code importWh}. */
    long findPrice(long importWh) {
        return computeCost(importWh + 1) - computeCost(importWh);
    }

    /** Net export earns the cheapest tranche's price. A half hour at 2 W is 1 Wh. */
    private long computeCost(long importWh) {
        long remainingWatts = baseWatts + 2 * importWh;
        long doubledCost = 0;
        for (Tranche tranche : tranches) {
            long watts = Math.min(remainingWatts, tranche.quantityWatts());
            doubledCost += watts * tranche.price();
            remainingWatts -= watts;
        }
        return doubledCost / 2;
    }
}
