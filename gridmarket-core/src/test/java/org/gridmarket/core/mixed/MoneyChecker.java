package org.gridmarket.core.mixed;

import static org.gridmarket.core.fixture.TestGrid.toSlotMillis;

import java.util.Arrays;
import java.util.List;
import org.gridmarket.core.fixture.RecordedEvent;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.time.ShardClock;
import org.gridmarket.core.view.Quote;

/** Compares the amounts of each order, each home and the supplier with a merit order of its own. */
final class MoneyChecker {
    /** The time in which a publication reaches every shard of a healthy network. */
    private static final int CURVE_DELAY_MILLIS = 1000;

    private final GridLedger ledger;
    private final Findings findings;
    private final int shardCount;
    private final int maxPremium;

    /** By slot, whether a trade that may have a release margin has occurred since the last call of {@link #checkSettlement}. */
    private final boolean[] mayAddMargin = new boolean[Slots.COUNT];

    MoneyChecker(GridLedger ledger, Findings findings, int shardCount, int maxPremium) {
        this.ledger = ledger;
        this.findings = findings;
        this.shardCount = shardCount;
        this.maxPremium = maxPremium;
    }

    /** Posts and checks an event that {@code order} already holds. */
    void postEvent(RecordedEvent event, OrderLedger order) {
        for (RecordedEvent.Change change : event.changes()) {
            int slot = Slots.toSlot(change.startMillis());
            SlotAccounts accounts = ledger.slots.get(slot);
            SlotAccounts.Total total = new SlotAccounts.Total(change.energyWh(), change.amount());
            accounts.total = accounts.total.plus(total);
            accounts.totalsByHomeId.merge(order.device.homeId(), total, SlotAccounts.Total::plus);
            if (change.isRebate()) {
                checkRebate(change, order, slot);
                if (mayHavePreviousCurve(accounts) && accounts.earlierOrders.contains(order)) {
                    accounts.moveRebateToPreviousPeriod(change.amount());
                }
                continue;
            }
            accounts.changeCount++;
            accounts.hasCurtailment |= change.kind() == FillKind.CURTAILMENT
                    || (change.kind() == FillKind.RELEASE && (order.isRestricted || order.feeder.isRetired));

            mayAddMargin[slot] |= change.kind() != FillKind.FILL || ledger.hasOppositeHomeFill(order, slot);
            if (change.kind() == FillKind.FILL) {
                accounts.filledOrders.add(order);
                if (shardCount > 1 && maxPremium > 0 && mayBeReliefSale(event, change, order)) {
                    accounts.reliefSaleWh += Math.abs(change.energyWh());
                }
                if (mayHavePreviousCurve(accounts)) {
                    accounts.detectPreviousCurve(change.energyWh(), change.amount());
                }
                checkFillPrice(change, accounts, order);
            } else if (change.watts() == 0 && change.amount() > 0) {
                findings.addCount("premiums of withdrawn orders");
                // A new curve can raise the loss above the maximum that the order's decision has stated.
                accounts.isNewlyDerated |= accounts.hasNewPeriod && order.maxLaterCharge <= 0;
            }
        }
        event.changes().stream()
                .filter(change -> change.kind() != FillKind.FILL)
                .mapToInt(change -> Slots.toSlot(change.startMillis()))
                .distinct()
                .forEach(slot -> checkRefund(order, slot));
    }

    private void checkRebate(RecordedEvent.Change rebate, OrderLedger order, int slot) {
        findings.addCount("rebates");
        findings.require(Check.REFUND, shardCount > 1 && order.hasFilled[slot], () -> order + " got " + rebate);
    }

    /** On one shard, the next tick applies a publication, and may first serve a queue. */
    private boolean mayHavePreviousCurve(SlotAccounts accounts) {
        return ledger.realMillis - accounts.publicationMillis
                <= (shardCount > 1 ? CURVE_DELAY_MILLIS : ShardClock.TICK_MILLIS);
    }

    /** A premium may be zero, so the amount does not identify a sale of relief. */
    private boolean mayBeReliefSale(RecordedEvent event, RecordedEvent.Change fill, OrderLedger order) {
        return event.command() == null
                && ledger.ordersById.values().stream()
                        .anyMatch(other -> other.getDirection() != order.getDirection()
                                && other.hasWindow[Slots.toSlot(fill.startMillis())]);
    }

    private void checkFillPrice(RecordedEvent.Change change, SlotAccounts accounts, OrderLedger order) {
        long lowestAmount = change.energyWh() * (accounts.publishedPrices.getMin() - maxPremium);
        long highestAmount = change.energyWh() * (accounts.publishedPrices.getMax() + maxPremium);
        findings.require(
                Check.FILL_PRICE,
                change.amount() >= Math.min(lowestAmount, highestAmount)
                        && change.amount() <= Math.max(lowestAmount, highestAmount),
                () -> order + " got " + change + " at prices of " + accounts.publishedPrices);
        if (accounts.earnsPremium(change)) {
            findings.addCount("fills with a relief premium");
        }
    }

    private void checkRefund(OrderLedger order, int slot) {
        if (order.summarizePower(slot, 0).getMax() == 0) {
            findings.require(
                    Check.REFUND,
                    order.changed ? order.amounts[slot] >= 0 : order.amounts[slot] == 0,
                    () -> order + " has paid " + order.amounts[slot] + " for nothing in slot " + slot);
        }
    }

    void checkQuotedPrices(RecordedEvent decision, Quote quote) {
        for (RecordedEvent.Change change : decision.changes()) {
            long slotStartMillis = toSlotMillis(Slots.toSlot(change.startMillis()));
            for (Quote.SlotPrice price : quote.slots()) {
                if (change.kind() == FillKind.FILL && price.startMillis() == slotStartMillis) {
                    findings.require(
                            Check.QUOTED_PRICE,
                            change.amount() <= change.energyWh() * price.price(),
                            () -> decision.orderId() + " got " + change + " at a quote of " + price.price());
                }
            }
        }
    }

    /** Checks what holds after every input. */
    void checkSettlement(List<SettlementRow> rows, boolean isIdle) {
        Money[] totals = new Money[Slots.COUNT];
        Arrays.fill(totals, Money.ZERO);
        for (SettlementRow row : rows) {
            int slot = Slots.toSlot(row.slotStartMillis());
            if (slot < Slots.COUNT) {
                totals[slot] = totals[slot].plus(row.money());
            }
        }
        for (int slot = 0; slot < Slots.COUNT; slot++) {
            SlotAccounts accounts = ledger.slots.get(slot);
            long addedMargin = totals[slot]
                    .releaseMargin()
                    .subtract(accounts.settlement.releaseMargin())
                    .longValueExact();
            boolean changed = !accounts.settlement.equals(totals[slot]);
            if (mayHavePreviousCurve(accounts)) {
                // The amount of a release, or of a fill at its cost floor, does not show the curve.
                accounts.detectPreviousCurve(
                        accounts.total.energyWh() - accounts.settledWh,
                        totals[slot]
                                .paidToSupply()
                                .subtract(accounts.settlement.paidToSupply())
                                .longValueExact());
            }
            accounts.settledWh = accounts.total.energyWh();
            accounts.settlement = totals[slot];
            if (isIdle) {
                accounts.reliefSaleWh = 0;
            }
            if (changed) {
                traceAccounts(slot, accounts);
            }
            if (accounts.changeCount > 0) {
                checkIdentity(slot, accounts);
                checkMargin(slot, accounts, addedMargin);
                checkCost(slot, accounts);
                checkHomes(slot, accounts);
            }
        }
        Arrays.fill(mayAddMargin, false);
    }

    private void traceAccounts(int slot, SlotAccounts accounts) {
        findings.trace(() -> "    slot %d: supplier and spread above the cost %d, release margin %d, rent %d"
                .formatted(
                        slot,
                        accounts.settlement
                                        .paidToSupply()
                                        .add(accounts.settlement.supplySpread())
                                        .longValueExact()
                                - accounts.computeTotalCost(),
                        accounts.settlement.releaseMargin(),
                        accounts.settlement.computeNetworkRent()));
    }

    private void checkIdentity(int slot, SlotAccounts accounts) {
        Money money = accounts.settlement;
        findings.require(
                Check.MONEY_IDENTITY,
                money.charged().subtract(money.paidToDevices()).longValueExact() == accounts.total.amount()
                        && money.paidToSupply().add(money.rent()).longValueExact() == accounts.total.amount(),
                () -> "the events of slot %d sum to %d, and the settlement is %s"
                        .formatted(slot, accounts.total.amount(), money));
    }

    private void checkMargin(int slot, SlotAccounts accounts, long addedMargin) {
        long margin = accounts.settlement.releaseMargin().longValueExact();
        findings.require(
                Check.RELEASE_MARGIN,
                (addedMargin == 0 || mayAddMargin[slot]) && (margin >= 0 || accounts.hasCurtailment),
                () -> "the release margin of slot " + slot + " changed by " + addedMargin + " to " + margin);
    }

    private void checkCost(int slot, SlotAccounts accounts) {
        if (!accounts.isPeriodExact) {
            return;
        }
        Money money = accounts.computePeriodSettlement();
        long cost = accounts.computePeriodCost();
        long supplierAmount = money.paidToSupply().longValueExact();
        long spread = money.supplySpread().longValueExact();
        long tolerance = computeEdgeTolerance(accounts);
        // Between shards, a sale of relief precedes its purchase, and moves no load on the supply curve.
        long reliefTolerance = Math.max(accounts.reliefSaleWh, accounts.lostSaleWh) * accounts.computePriceRange();
        findings.require(
                Check.SOLVENCY,
                supplierAmount + spread >= cost - tolerance - reliefTolerance,
                () -> describeCost(slot, supplierAmount, spread, cost));
        if (shardCount == 1) {
            findings.require(
                    Check.SUPPLIER,
                    Math.abs(supplierAmount - cost) <= tolerance && Math.abs(spread) <= tolerance,
                    () -> "on one shard, " + describeCost(slot, supplierAmount, spread, cost));
        }
    }

    private void checkHomes(int slot, SlotAccounts accounts) {
        if (accounts.periodCount > 1 || accounts.hasCurtailment) {
            return;
        }
        accounts.totalsByHomeId.forEach((homeId, total) -> {
            if (total.energyWh() == 0) {
                findings.require(
                        Check.WASH_TRADE,
                        total.amount() >= 0,
                        () -> homeId + " has gained " + -total.amount() + " with no net flow in slot " + slot);
            }
        });
    }

    /** Checks the slots from {@code firstOpenSlot} on an idle network. */
    void checkRent(int firstOpenSlot) {
        for (int slot = firstOpenSlot; slot < Slots.COUNT; slot++) {
            SlotAccounts accounts = ledger.slots.get(slot);
            long rent = accounts.computeNetworkRent();
            long rentFloor = accounts.rentFloor - accounts.excusedSaleWh * accounts.computePriceRange();
            String slotName = "slot " + slot;
            if (!accounts.isNewlyDerated && accounts.changeCount > 0) {
                // Each side of a relief trade rounds its own energy.
                findings.require(
                        Check.RENT,
                        rent >= rentFloor - (long) maxPremium * accounts.changeCount,
                        () -> "the network rent of " + slotName + " has fallen from " + rentFloor + " to " + rent);
            }
            accounts.rentFloor = rent;
            accounts.excusedSaleWh = 0;
            accounts.isNewlyDerated = false;
            accounts.hasNewPeriod = false;
        }
    }

    /** Checks the supplier's amounts when every slot is final. */
    void checkFinalCosts() {
        for (int slot = 0; slot < Slots.COUNT; slot++) {
            SlotAccounts accounts = ledger.slots.get(slot);
            if (accounts.areAllPeriodsExact && accounts.changeCount > 0) {
                long supplierAmount = accounts.settlement.paidToSupply().longValueExact();
                long cost = accounts.computeTotalCost();
                String description = describeCost(
                        slot, supplierAmount, accounts.settlement.supplySpread().longValueExact(), cost);
                findings.require(
                        Check.SUPPLIER,
                        Math.abs(supplierAmount - cost) <= accounts.periodCount * computeEdgeTolerance(accounts),
                        () -> "finally, " + description);
            }
        }
    }

    /** Each market may round its part of every tranche edge by 1 Wh, at the start of a period and at its end. */
    private long computeEdgeTolerance(SlotAccounts accounts) {
        return 2L * ledger.nodes.size() * accounts.computePriceRange() + 1;
    }

    private static String describeCost(int slot, long supplierAmount, long spread, long cost) {
        return "slot %d has paid the supplier %d with a spread of %d, for a merit-order cost of %d"
                .formatted(slot, supplierAmount, spread, cost);
    }
}
