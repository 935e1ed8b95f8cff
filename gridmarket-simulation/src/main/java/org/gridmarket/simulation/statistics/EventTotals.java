package org.gridmarket.simulation.statistics;

import java.util.EnumMap;
import java.util.Map;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.settlement.SettlementRow;

/** Sums over events and settlement rows that need no knowledge of the order. Amounts are in 10^-8 pounds. */
public final class EventTotals {
    /** Net of releases and curtailment, like {@link #soldWh}. */
    public final SlotSeries boughtWh;

    public final SlotSeries soldWh;
    public final SlotSeries curtailedWh;
    public final SlotSeries charged;
    public final SlotSeries paidToDevices;
    public final SlotSeries paidToSupply;
    public final SlotSeries networkRent;
    public final SlotSeries releaseMargin;
    public final SlotSeries supplySpread;
    public final SlotSeries unfundedPremium;

    final Map<RefusalReason, Long> refusalCounts = new EnumMap<>(RefusalReason.class);
    private long eventCount;
    long commandCount;
    long placedOrderCount;
    long filledOnPlacementCount;
    long curtailmentCount;
    long filledWh;
    long filledAtCommandWh;

    public EventTotals(SlotGrid grid) {
        boughtWh = new SlotSeries(grid);
        soldWh = new SlotSeries(grid);
        curtailedWh = new SlotSeries(grid);
        charged = new SlotSeries(grid);
        paidToDevices = new SlotSeries(grid);
        paidToSupply = new SlotSeries(grid);
        networkRent = new SlotSeries(grid);
        releaseMargin = new SlotSeries(grid);
        supplySpread = new SlotSeries(grid);
        unfundedPremium = new SlotSeries(grid);
    }

    public long getEventCount() {
        return eventCount;
    }

    public long getCommandCount() {
        return commandCount;
    }

    public long countRefusals() {
        return refusalCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    public void add(DeviceEvent event) {
        eventCount++;
        boolean isDecision = event.getCommand() != null;
        commandCount += isDecision ? 1 : 0;
        curtailmentCount += event.getType() == EventType.CURTAILED ? 1 : 0;
        if (event.getType() == EventType.ACCEPTED) {
            placedOrderCount++;
            filledOnPlacementCount += event.getStatus() == OrderStatus.FILLED ? 1 : 0;
        }
        RefusalReason reason = event.getRefusalReason();
        if (reason != null) {
            refusalCounts.merge(reason, 1L, Long::sum);
        }
        for (int index = 0; index < event.getChangeCount(); index++) {
            addChange(
                    event.getChangeKind(index),
                    event.getChangeStartMillis(index),
                    event.getChangeEnergyWh(index),
                    isDecision);
        }
    }

    private void addChange(FillKind kind, long startMillis, int importWh, boolean isDecision) {
        boolean isPurchase = (kind == FillKind.FILL) == (importWh > 0);
        if (isPurchase) {
            boughtWh.add(startMillis, importWh);
        } else {
            soldWh.add(startMillis, -importWh);
        }
        if (kind == FillKind.FILL) {
            filledWh += Math.abs(importWh);
            filledAtCommandWh += isDecision ? Math.abs(importWh) : 0;
        } else if (kind == FillKind.CURTAILMENT) {
            curtailedWh.add(startMillis, Math.abs(importWh));
        }
    }

    void add(SettlementRow row) {
        charged.add(row.slotStartMillis(), row.money().charged().longValueExact());
        paidToDevices.add(row.slotStartMillis(), row.money().paidToDevices().longValueExact());
        paidToSupply.add(row.slotStartMillis(), row.money().paidToSupply().longValueExact());
        networkRent.add(row.slotStartMillis(), row.money().computeNetworkRent().longValueExact());
        releaseMargin.add(row.slotStartMillis(), row.money().releaseMargin().longValueExact());
        supplySpread.add(row.slotStartMillis(), row.money().supplySpread().longValueExact());
        unfundedPremium.add(row.slotStartMillis(), row.money().unfundedPremium().longValueExact());
    }

    void addAll(EventTotals other) {
        boughtWh.addAll(other.boughtWh);
        soldWh.addAll(other.soldWh);
        curtailedWh.addAll(other.curtailedWh);
        charged.addAll(other.charged);
        paidToDevices.addAll(other.paidToDevices);
        paidToSupply.addAll(other.paidToSupply);
        networkRent.addAll(other.networkRent);
        releaseMargin.addAll(other.releaseMargin);
        supplySpread.addAll(other.supplySpread);
        unfundedPremium.addAll(other.unfundedPremium);
        other.refusalCounts.forEach((reason, count) -> refusalCounts.merge(reason, count, Long::sum));
        eventCount += other.eventCount;
        commandCount += other.commandCount;
        placedOrderCount += other.placedOrderCount;
        filledOnPlacementCount += other.filledOnPlacementCount;
        curtailmentCount += other.curtailmentCount;
        filledWh += other.filledWh;
        filledAtCommandWh += other.filledAtCommandWh;
    }
}
