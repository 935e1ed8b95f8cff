package org.gridmarket.core.mixed;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.view.DeviceDetail;

/** Compares the live orders that an aggregator would recover from with those that the events describe. */
record LiveOrderChecker(TestGrid grid, GridLedger ledger, Findings findings) {
    void checkOrders(long nowMillis) {
        Map<String, List<OrderLedger>> ordersByDeviceId =
                ledger.ordersById.values().stream().collect(Collectors.groupingBy(order -> order.device.id()));
        ordersByDeviceId.forEach((deviceId, orders) -> {
            Map<String, DeviceDetail.Order> listedById = grid.getDevice(deviceId).orders().stream()
                    .collect(Collectors.toMap(DeviceDetail.Order::orderId, Function.identity()));
            for (OrderLedger order : orders) {
                DeviceDetail.Order listed = listedById.get(order.id);
                findings.require(
                        Check.LIVE_ORDERS,
                        listed == null ? hasEnded(order, nowMillis) : matchesEvents(listed, order, nowMillis),
                        () -> order + " is listed as " + listed);
            }
        });
    }

    private static boolean hasEnded(OrderLedger order, long nowMillis) {
        return (order.cancelled || order.expired || order.terms.deadlineMillis() <= nowMillis)
                && order.summarizePeriod(nowMillis, Slots.END_MILLIS).getMax() == 0;
    }

    private static boolean matchesEvents(DeviceDetail.Order listed, OrderLedger order, long nowMillis) {
        // A window starts no earlier than its command.
        OrderTerms terms = order.terms;
        long startMillis = listed.terms().earliestStartMillis();
        OrderTerms expectedTerms = new OrderTerms(
                terms.side(),
                terms.energyWh(),
                Math.max(terms.earliestStartMillis(), Math.min(startMillis, nowMillis)),
                terms.deadlineMillis(),
                terms.maxPowerWatts(),
                terms.serviceLevel(),
                terms.limitPrice(),
                terms.minPowerWatts());
        if (!listed.terms().equals(expectedTerms) || listed.filledWh() != order.filledWh) {
            return false;
        }
        for (int slot = Slots.toSlot(nowMillis); slot < Slots.COUNT; slot++) {
            long lastMillis = TestGrid.toSlotMillis(slot + 1) - 1;
            long listedWatts = listed.schedule().stream()
                    .filter(fill -> fill.startMillis() <= lastMillis && lastMillis < fill.endMillis())
                    .mapToLong(fill -> Math.abs(fill.powerWatts()))
                    .sum();
            if (listedWatts != order.power.getWatts(lastMillis)) {
                return false;
            }
        }
        return true;
    }
}
