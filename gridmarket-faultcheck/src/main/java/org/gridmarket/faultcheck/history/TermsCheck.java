package org.gridmarket.faultcheck.history;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.Table;
import com.google.common.collect.TreeRangeMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;
import org.gridmarket.protocol.DecodedEvent;
import org.gridmarket.simulation.bench.ExcludedEnergy;

/** Rebuilds each order's power from the delivered events, and compares every fill with the order's latest accepted terms. */
final class TermsCheck implements Consumer<Observation> {
    private static final long HOUR_MILLIS = 3_600_000;

    private record Order(OrderTerms terms, RangeMap<Long, Long> wattsByMillis, ExcludedEnergy excludedEnergy) {
        void addPower(Range<Long> period, long watts) {
            Map<Range<Long>, Long> oldPowers =
                    Map.copyOf(wattsByMillis.subRangeMap(period).asMapOfRanges());
            wattsByMillis.put(period, watts);
            oldPowers.forEach((part, oldWatts) -> wattsByMillis.put(part, oldWatts + watts));
        }
    }

    private final Findings findings;
    private final int maxSupplyPrice;
    private final Table<String, String, Order> ordersByDeviceAndId = HashBasedTable.create();
    private long fixedPowerFillCount;
    private long saleCount;
    private long reliefSaleCount;

    TermsCheck(Findings findings, int maxSupplyPrice) {
        this.findings = findings;
        this.maxSupplyPrice = maxSupplyPrice;
    }

    @Override
    public void accept(Observation observation) {
        if (observation instanceof Observation.EventDelivered delivered) {
            DecodedEvent event = delivered.event();
            recordTerms(event);
            Order order = ordersByDeviceAndId.get(event.getDeviceId(), event.getOrderId());
            for (int index = 0; order != null && index < event.getChangeCount(); index++) {
                applyChange(order, event, index);
            }
        }
    }

    private void recordTerms(DecodedEvent event) {
        Command command = event.getCommand();
        OrderTerms terms = command == null ? null : command.terms();
        if (terms != null && event.getType() != EventType.REFUSED) {
            Order previous = event.getType() == EventType.AMENDED
                    ? ordersByDeviceAndId.get(event.getDeviceId(), event.getOrderId())
                    : null;
            // This bounds the memory. An order is kept for a slot after its deadline, in which a late fill is still
            // found.
            ordersByDeviceAndId
                    .row(event.getDeviceId())
                    .values()
                    .removeIf(order -> order.terms().deadlineMillis() + Slots.LENGTH_MILLIS < event.getTimeMillis());
            RangeMap<Long, Long> powers = previous == null ? TreeRangeMap.create() : previous.wattsByMillis();
            ExcludedEnergy excludedEnergy = previous == null
                    ? new ExcludedEnergy((fromMillis, toMillis) -> sumEnergyWh(powers, fromMillis, toMillis))
                    : previous.excludedEnergy();
            excludedEnergy.setTerms(terms, event.getTimeMillis());
            ordersByDeviceAndId.put(event.getDeviceId(), event.getOrderId(), new Order(terms, powers, excludedEnergy));
        }
    }

    /** Each fill is rounded up. */
    private static long sumEnergyWh(RangeMap<Long, Long> powers, long fromMillis, long toMillis) {
        return powers.subRangeMap(Range.closedOpen(fromMillis, toMillis)).asMapOfRanges().entrySet().stream()
                .filter(step -> step.getValue() > 0)
                .mapToLong(step -> 1
                        + step.getValue()
                                * (step.getKey().upperEndpoint() - step.getKey().lowerEndpoint())
                                / HOUR_MILLIS)
                .sum();
    }

    private void applyChange(Order order, DecodedEvent event, int index) {
        OrderTerms terms = order.terms();
        Range<Long> period = Range.closedOpen(event.getChangeStartMillis(index), event.getChangeEndMillis(index));
        order.addPower(period, (long) terms.side().getDirection().getSign() * event.getChangePowerWatts(index));
        if (event.getChangeKind(index) != FillKind.FILL) {
            return;
        }
        long energyWh = event.getChangeEnergyWh(index);
        long amount = event.getChangeAmount(index);
        RangeMap<Long, Long> powers = order.wattsByMillis().subRangeMap(period);
        findings.checkThat(
                Promise.ORDER_TERMS,
                Range.closedOpen(terms.earliestStartMillis(), terms.deadlineMillis())
                                .encloses(period)
                        && Range.closed(terms.minPowerWatts(), terms.maxPowerWatts())
                                .containsAll(powers.asMapOfRanges().values())
                        && event.getFilledWh() - order.excludedEnergy().computeEnergyWh() <= terms.energyWh()
                        && (!terms.hasLimitPrice() || amount <= energyWh * terms.limitPrice()),
                () -> EventAudit.describeEvent(event) + " fills " + energyWh + " Wh for " + amount + ", and leaves "
                        + event.getFilledWh() + " Wh and the powers " + powers + ", outside " + terms);
        fixedPowerFillCount += terms.minPowerWatts() == terms.maxPowerWatts() ? 1 : 0;
        if (terms.side() == Side.SELL) {
            saleCount++;
            reliefSaleCount += amount < energyWh * maxSupplyPrice ? 1 : 0;
        }
    }

    String formatCoverage() {
        return "Fills at a fixed power: " + fixedPowerFillCount + ", sales: " + saleCount
                + ", sales of relief above every supply price: " + reliefSaleCount;
    }
}
