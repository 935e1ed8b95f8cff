package org.gridmarket.simulation.bench;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.gridmarket.core.audit.Check;
import org.gridmarket.core.audit.EventAudit;
import org.gridmarket.core.audit.Violations;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.order.OrderTerms;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds each order's schedule from its events, and checks it against the order's window, power, energy and limit
 * price and the device's rating. It is not thread-safe.
 */
final class OrderAudit {
    /** A change starts on the next whole second, so until then the previous terms apply. */
    static final long NOTICE_MILLIS = 1000;

    /** Bounds of the benchmark's supply prices, including those of its price rise. */
    static final int MIN_SUPPLY_PRICE = -5000;

    static final int MAX_SUPPLY_PRICE = 65_000;

    private static final class DeviceOrders {
        final long maxImportWatts;
        final long maxExportWatts;

        @Nullable
        Order first;

        DeviceOrders(Device device) {
            maxImportWatts = device.maxImportWatts();
            maxExportWatts = device.maxExportWatts();
        }

        @Nullable
        Order find(String orderId) {
            Order order = first;
            while (order != null && !order.id.equals(orderId)) {
                order = order.next;
            }
            return order;
        }

        void remove(Order removed) {
            if (first == removed) {
                first = removed.next;
            }
            for (Order order = first; order != null; order = order.next) {
                if (order.next == removed) {
                    order.next = removed.next;
                }
            }
        }

        PowerSteps sumSchedules() {
            if (first != null && first.next == null) {
                return first.schedule;
            }
            PowerSteps sum = new PowerSteps();
            for (Order order = first; order != null; order = order.next) {
                sum.addAll(order.schedule);
            }
            return sum;
        }
    }

    /** Copies its terms, because retaining an object per amendment would lengthen the load generator's GC pauses. */
    private static final class Order {
        final String id;
        final PowerSteps schedule = new PowerSteps();
        final ExcludedEnergy excludedEnergy = new ExcludedEnergy(schedule::sumEnergyWh);

        @Nullable
        Order next;

        int sign;
        long energyWh;
        long earliestStartMillis;
        long deadlineMillis;
        long maxPowerWatts;
        int limitPrice;
        long filledWh;
        long amount;
        boolean isQueued;

        /** The lowest cost of one Wh that supply or a fill of the order has had. */
        long lowestCost = Long.MAX_VALUE;

        /** What later charges have left of the latest decision's maximum. */
        long maxLaterCharge;

        /** The hull of the windows with which the order was queued when a command changed it. The deadline is 0 if there is none. */
        long withdrawnStartMillis = Long.MAX_VALUE;

        long withdrawnDeadlineMillis;

        Order(String id, @Nullable Order next) {
            this.id = id;
            this.next = next;
        }

        /** Returns what the order has paid above the lowest cost of its energy. */
        long computeMaxRebate() {
            return amount - filledWh * lowestCost;
        }

        void setTerms(OrderTerms terms, long nowMillis) {
            excludedEnergy.setTerms(terms, nowMillis);
            sign = terms.side().getDirection().getSign();
            lowestCost = Math.min(lowestCost, sign > 0 ? MIN_SUPPLY_PRICE : -MAX_SUPPLY_PRICE);
            energyWh = terms.energyWh();
            earliestStartMillis = terms.earliestStartMillis();
            deadlineMillis = terms.deadlineMillis();
            maxPowerWatts = terms.maxPowerWatts();
            limitPrice = terms.limitPrice();
        }
    }

    private final Predicate<String> isCurtailableFeeder;
    private final Violations violations;
    private final Map<String, DeviceOrders> ordersByDeviceId = new HashMap<>();
    private final WithdrawnOrders withdrawnOrders = new WithdrawnOrders();

    OrderAudit(List<Device> devices, Predicate<String> isCurtailableFeeder, Violations violations) {
        this.isCurtailableFeeder = isCurtailableFeeder;
        this.violations = violations;
        devices.forEach(device -> ordersByDeviceId.put(device.id(), new DeviceOrders(device)));
    }

    void accept(DeviceEvent event) {
        DeviceOrders device = ordersByDeviceId.get(event.getDeviceId());
        if (device == null) {
            report(Check.EVENT_SEQUENCE, event, "was delivered to a client that does not own the device");
            return;
        }
        if (event.getType() == EventType.ACCEPTED) {
            device.first = new Order(event.getOrderId(), device.first);
        }
        Order order = device.find(event.getOrderId());
        if (order == null || event.getType() == EventType.REFUSED) {
            if (event.getChangeCount() > 0
                    && !withdrawnOrders.acceptPremium(event)
                    && !withdrawnOrders.acceptRebates(event)) {
                report(Check.SCHEDULE, event, "changes the schedule of an order that is not live");
            }
            return;
        }
        Command command = event.getCommand();
        if (command != null && order.isQueued) {
            order.withdrawnStartMillis = Math.min(order.withdrawnStartMillis, order.earliestStartMillis);
            order.withdrawnDeadlineMillis = Math.max(order.withdrawnDeadlineMillis, order.deadlineMillis);
        }
        order.isQueued = event.getQueuedWh() > 0;
        order.maxLaterCharge = command == null ? order.maxLaterCharge : event.getMaxLaterCharge();
        if (command != null && command.terms() != null) {
            order.setTerms(command.terms(), event.getTimeMillis());
        } else if (command != null) {
            order.energyWh = 0;
        }
        checkEnergy(event, order, applyChanges(event, order));
        checkPower(event, order, device);
        if (order.energyWh == 0
                && event.getPendingReleaseWh() == 0
                && order.schedule.isWithin(0, 0, event.getTimeMillis() + NOTICE_MILLIS)) {
            device.remove(order);
            if (order.computeMaxRebate() > 0) {
                withdrawnOrders.allowRebates(event, order.computeMaxRebate());
            }
            if (order.withdrawnDeadlineMillis > 0 && order.maxLaterCharge > 0) {
                withdrawnOrders.addOrder(
                        event,
                        order.withdrawnStartMillis,
                        order.withdrawnDeadlineMillis,
                        order.maxPowerWatts,
                        order.maxLaterCharge);
            }
        }
    }

    /** Adds the live orders' number, requested energy and firm energy to {@code totals}. */
    void addBookTotals(Map<Total, Long> totals) {
        for (DeviceOrders device : ordersByDeviceId.values()) {
            for (Order order = device.first; order != null; order = order.next) {
                Total.LIVE_ORDERS.addTo(totals, Long.signum(order.energyWh));
                Total.REQUESTED_WH.addTo(totals, order.energyWh);
                Total.FIRM_WH.addTo(totals, Math.min(order.filledWh, order.energyWh));
            }
        }
    }

    /** Returns whether any change is a fill. */
    private boolean applyChanges(DeviceEvent event, Order order) {
        boolean hasFill = false;
        for (int index = 0; index < event.getChangeCount(); index++) {
            int watts = event.getChangePowerWatts(index);
            order.schedule.add(event.getChangeStartMillis(index), event.getChangeEndMillis(index), watts);
            order.filledWh += (long) order.sign * event.getChangeEnergyWh(index);
            order.amount += event.getChangeAmount(index);
            boolean isCurtailment =
                    event.getChangeKind(index) == FillKind.CURTAILMENT && isCurtailableFeeder.test(event.getFeederId());
            FillKind reductionKind = isCurtailment ? FillKind.CURTAILMENT : FillKind.RELEASE;
            FillKind expectedKind = order.sign * watts > 0 ? FillKind.FILL : reductionKind;
            if (event.getChangeKind(index) != expectedKind) {
                report(Check.SCHEDULE, event, "has a " + event.getChangeKind(index) + " of " + watts + " W");
            } else if (expectedKind == FillKind.FILL) {
                hasFill = true;
                checkFill(event, index, order);
            } else if (watts == 0) {
                checkLaterAmount(event, event.getChangeAmount(index), order);
            }
        }
        return hasFill;
    }

    private void checkLaterAmount(DeviceEvent event, long amount, Order order) {
        order.maxLaterCharge -= Math.max(0, amount);
        if (amount > 0 && order.maxLaterCharge < 0) {
            report(Check.MONEY, event, "charges more than the order's decision has stated");
        } else if (amount < 0 && order.computeMaxRebate() < 0) {
            report(Check.MONEY, event, "has a rebate that takes the order below the lowest price of supply");
        }
    }

    private void checkFill(DeviceEvent event, int index, Order order) {
        long energyWh = Math.max(1, Math.abs(event.getChangeEnergyWh(index)));
        order.lowestCost = Math.min(order.lowestCost, Math.floorDiv(event.getChangeAmount(index), energyWh));
        if (event.getChangeStartMillis(index) < order.earliestStartMillis
                || event.getChangeEndMillis(index) > order.deadlineMillis) {
            report(Check.SCHEDULE, event, "fills outside the order's window");
        }
        if (order.limitPrice != OrderTerms.NO_LIMIT_PRICE
                && event.getChangeAmount(index) > (long) order.limitPrice * event.getChangeEnergyWh(index)) {
            report(Check.MONEY, event, "fills at a price worse than the limit price " + order.limitPrice);
        }
    }

    private void checkEnergy(DeviceEvent event, Order order, boolean hasFill) {
        if (event.getFilledWh() != order.filledWh) {
            report(
                    Check.SCHEDULE,
                    event,
                    "reports " + event.getFilledWh() + " Wh filled; the changes sum to " + order.filledWh + " Wh");
        }
        if (order.energyWh == 0
                && event.getPendingReleaseWh() == 0
                && !order.schedule.isWithin(0, 0, event.getTimeMillis() + NOTICE_MILLIS)) {
            report(Check.SCHEDULE, event, "keeps cancelled power without reporting a pending release");
        }
        if (hasFill
                && order.filledWh > order.energyWh
                && (order.energyWh == 0 || order.filledWh > order.energyWh + order.excludedEnergy.computeEnergyWh())) {
            report(
                    Check.SCHEDULE,
                    event,
                    "overfills: " + order.filledWh + " Wh of " + order.energyWh + " Wh, beside "
                            + order.excludedEnergy.computeEnergyWh() + " Wh that amendments left outside the window");
        }
    }

    private void checkPower(DeviceEvent event, Order order, DeviceOrders device) {
        long boundWatts = order.sign * order.maxPowerWatts;
        // The benchmark's amendments never change the maximum power, so it also bounds what waits for release.
        if (!order.schedule.isWithin(Math.min(0, boundWatts), Math.max(0, boundWatts), event.getTimeMillis())) {
            report(Check.SCHEDULE, event, "leaves the order's power outside 0 to " + boundWatts + " W");
        }
        if (!device.sumSchedules().isWithin(-device.maxExportWatts, device.maxImportWatts, event.getTimeMillis())) {
            report(Check.SCHEDULE, event, "exceeds the device's rating");
        }
    }

    private void report(Check check, DeviceEvent event, String problem) {
        violations.add(check, EventAudit.describeEvent(event) + " " + problem);
    }
}
